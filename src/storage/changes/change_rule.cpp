#include "storage/changes/change_rule.h"

#include <deque>

#include "access/wall_expansion.h"
#include "common/concurrency/mutex.h"
#include "common/hash.h"
#include "common/json.h"
#include "common/passages/document_id.h"
#include "query/undecided_values.h"
#include "schema/document_attributes.h"
#include "schema/document_source.h"
#include "schema/passage.h"

namespace driftless {

namespace json = boost::json;

namespace {

// Each shard of a node meets a change's filter up to three times, and parsing a long one takes far longer
// than hashing it. Thread-safe.
class LongFilterCache {
 public:
  Result<std::shared_ptr<const Filter>> parse_filter(const std::string& text,
                                                     AmbiguousMatches ambiguous_matches) {
    const std::string digest = text.size() > kMaxInlineFilterBytes
                                   ? compute_sha256(text) + static_cast<char>(ambiguous_matches)
                                   : "";
    if (const MutexLock lock(mutex_); !digest.empty()) {
      for (const auto& [known_digest, filter] : filters_) {
        if (known_digest == digest) {
          return filter;
        }
      }
    }
    return parse_expanded_filter(text, ambiguous_matches).map([&](Filter parsed) {
      auto filter = std::make_shared<const Filter>(std::move(parsed));
      if (const MutexLock lock(mutex_); !digest.empty()) {
        filters_.emplace_front(digest, filter);
        filters_.resize(std::min(filters_.size(), kMaxFilterCount));
      }
      return filter;
    });
  }

 private:
  static constexpr size_t kMaxFilterCount = 4;

  Mutex mutex_;
  std::deque<std::pair<std::string, std::shared_ptr<const Filter>>> filters_ GUARDED_BY(mutex_);
};

}  // namespace

bool is_delete_mark_update(const proto::FilterChangeDefinition& definition) {
  const std::string& assignments = definition.update().assignments();
  return has_delete_mark(assignments) && parse_metadata(assignments).size() == 1;
}

Result<ChangeRulePointer> ChangeRule::parse(const proto::FilterChangeDefinition& definition) {
  static LongFilterCache cache;
  Result<std::shared_ptr<const Filter>> filter = cache.parse_filter(
      definition.filter(),
      definition.skips_undecided_values() ? AmbiguousMatches::kSkippable : AmbiguousMatches::kKept);
  DRIFTLESS_RETURN_IF_ERROR(filter);
  if (definition.operation_case() == proto::FilterChangeDefinition::OPERATION_NOT_SET) {
    return make_error(ErrorCode::kInvalidArgument, "a change by filter is neither an update nor a delete");
  }
  auto rule = std::make_shared<ChangeRule>();
  rule->filter_ = std::move(*filter);
  Result<std::shared_ptr<const Filter>> wall_filter =
      cache.parse_filter(definition.update().wall_filter(), AmbiguousMatches::kKept);
  DRIFTLESS_RETURN_IF_ERROR(wall_filter);
  rule->wall_filter_ = std::move(*wall_filter);
  if (const auto& removal = definition.removal(); !removal.covers_all_fields()) {
    rule->wall_fields_.emplace(removal.folded_field_names().begin(), removal.folded_field_names().end());
  }
  rule->document_id_ = definition.document_id();
  rule->is_update_ = definition.has_update();
  rule->marks_deletes_ = is_delete_mark_update(definition);
  rule->reports_ids_ = definition.reports_ids();
  rule->awaits_declarations_ = definition.awaits_declarations();
  for (const Condition& condition : rule->filter_->conditions) {
    if (definition.skips_undecided_values() && !condition.undecided_intervals.empty() &&
        (condition.negated || condition.list_decided_intervals() != condition.intervals)) {
      rule->guessing_conditions_.push_back(&condition);
    }
  }
  rule->assignments_ = parse_metadata(definition.update().assignments());
  for (const json::key_value_pair& assignment : rule->assignments_) {
    rule->changed_fields_.insert(encode_field(assignment.key()));
  }
  for (const std::string& field : definition.update().removed_fields()) {
    rule->changed_fields_.insert(encode_field(field));
  }
  return rule;
}

bool ChangeRule::matches_passage(std::string_view id, std::string_view metadata) const {
  if (!document_id_.empty()) {
    const std::optional<PassageLocation> location = parse_passage_id(id);
    if (!location || location->document_id != document_id_) {
      return false;
    }
  }
  return filter_->matches(extract_passage_attributes(id, metadata));
}

Status ChangeRule::check_match_is_decided(std::string_view id, std::string_view metadata) const {
  if (guessing_conditions_.empty()) {
    return {};
  }
  const std::vector<FieldAttributes> fields = extract_passage_attributes(id, metadata);
  for (const Condition* condition : guessing_conditions_) {
    DRIFTLESS_RETURN_IF_ERROR(check_condition_is_decided(*condition, id, fields));
  }
  return {};
}

Result<std::string> ChangeRule::update_metadata(std::string_view id, std::string_view metadata,
                                                const MetadataCheck& check) const {
  if (!wall_filter_->conditions.empty() && !wall_filter_->matches(extract_passage_attributes(id, metadata))) {
    return make_error(
        ErrorCode::kConflict,
        "the update would take passage \"{}\" out of a wall: narrow the filter, or lift the wall "
        "with --allow-wall-removal or the header Wall-Removal: allow",
        id);
  }
  json::object fields;
  for (const auto& [field, value] : parse_metadata(metadata)) {
    // An assigned field keeps its position, so that an update that changes no value yields the same text.
    if (assignments_.contains(field) || !changed_fields_.contains(encode_field(field))) {
      fields[field] = value;
    }
  }
  for (const auto& [field, value] : assignments_) {
    fields[field] = value;
  }
  std::string text = fields.empty() ? "" : format_json(std::move(fields));
  if (text.size() > kMaxMetadataBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the metadata of passage \"{}\" would have {} bytes, the limit is {} (16 KiB)", id,
                      text.size(), kMaxMetadataBytes);
  }
  DRIFTLESS_RETURN_IF_ERROR(check.check_metadata(text));
  return text;
}

}  // namespace driftless
