#include "migration/entries/write_condition.h"

#include <algorithm>

#include "common/hash.h"
#include "common/json.h"
#include "migration/value_rules/document_attributes.h"

namespace driftless::legacy {
namespace {

constexpr Version kHiddenPassageVersion = 0;
constexpr Version kConditionFailedVersion = UINT64_MAX;
constexpr Version kWallFieldOmittedVersion = UINT64_MAX - 1;

uint64_t compute_content_hash(const PassageRecord& passage) {
  return hash_bytes(passage.metadata, passage.text_hash);
}

std::string compute_content_digest(const PassageRecord& passage) {
  return encode_value_digest(
      compute_value_digest(encode_value_digest(passage.text_digest) + passage.metadata));
}

bool has_content_tag(const PassageRecord& passage, const proto::legacy::ContentTag& tag) {
  // A record without a digest is older than every such tag, so a tag that was issued for its ID is its own.
  return tag.hash() == compute_content_hash(passage) &&
         (passage.text_digest == 0 || tag.digest() == compute_content_digest(passage));
}

bool matches_passage(const proto::legacy::PassageMatcher& matcher, const PassageRecord& passage) {
  return matcher.matches_any() || std::ranges::count(matcher.versions(), passage.version) != 0 ||
         std::ranges::any_of(matcher.content_tags(), std::bind_front(has_content_tag, std::cref(passage))) ||
         std::ranges::count(matcher.content_hashes(), compute_content_hash(passage)) != 0;
}

boost::json::object parse_metadata(std::string_view metadata) {
  return metadata.empty() ? boost::json::object() : std::move(parse_json(metadata).value().as_object());
}

// A field whose value is null counts as named, although extract_attributes leaves it out.
bool is_field_named(std::string_view metadata, const std::function<bool(std::string_view)>& matches_field) {
  return std::ranges::any_of(parse_metadata(metadata), matches_field, &boost::json::key_value_pair::key);
}

// True if stored has a value that condition excludes, and metadata neither names that very field, nor keeps
// the value under another spelling of the field that condition covers.
bool omits_stored_field(std::string_view metadata, const Condition& condition,
                        const FieldAttributes& stored) {
  const auto is_excluded = std::bind_front(&Condition::matches_attribute, &condition);
  if (!condition.fields.contains(stored.field) || std::ranges::none_of(stored.attributes, is_excluded) ||
      is_field_named(metadata, [&](std::string_view name) { return encode_field(name) == stored.field; })) {
    return false;
  }
  return std::ranges::none_of(extract_attributes(metadata), [&](const FieldAttributes& written) {
    return condition.fields.contains(written.field) &&
           std::ranges::includes(written.attributes, stored.attributes);
  });
}

bool omits_wall_field(std::string_view metadata, const BatchFilters& filters, const PassageRecord& current) {
  if (filters.protects_all_fields) {
    return std::ranges::any_of(extract_attributes(current.metadata), [&](const FieldAttributes& stored) {
      return !is_field_named(metadata,
                             [&](std::string_view name) { return encode_field(name) == stored.field; });
    });
  }
  if (filters.wall_filter.conditions.empty()) {
    // Under version 3, every spelling of the field that the condition covers counts as naming it.
    return std::ranges::any_of(filters.early_wall_filter.conditions, [&](const EarlyCondition& condition) {
      return !condition.matches(parse_metadata(current.metadata)) &&
             !is_field_named(metadata, condition.matches_field);
    });
  }
  return std::ranges::any_of(extract_attributes(current.metadata), [&](const FieldAttributes& stored) {
    return std::ranges::any_of(filters.wall_filter.conditions, [&](const Condition& condition) {
      return omits_stored_field(metadata, condition, stored);
    });
  });
}

bool is_accessible(const BatchFilters& filters, std::string_view id, const PassageRecord& current) {
  return filters.access_filter.conditions.empty()
             ? filters.early_access_filter.matches(current.metadata)
             : filters.access_filter.matches(extract_passage_attributes(id, current.metadata));
}

Result<BatchFilters> parse_early_filters(const proto::legacy::WriteBatch& batch, ValueRules rules) {
  Result<EarlyFilter> access_filter = parse_early_filter(batch.access_filter(), rules);
  DRIFTLESS_RETURN_IF_ERROR(access_filter);
  Result<EarlyFilter> wall_filter = parse_early_filter(batch.wall_filter(), rules);
  DRIFTLESS_RETURN_IF_ERROR(wall_filter);
  for (const std::string& field : batch.wall_fields()) {
    add_early_wall_field(*wall_filter, field);
  }
  return BatchFilters{.early_access_filter = std::move(*access_filter),
                      .early_wall_filter = std::move(*wall_filter)};
}

}  // namespace

Result<BatchFilters> parse_batch_filters(const proto::legacy::WriteBatch& batch) {
  if (const ValueRules rules{batch.value_rules()}; is_earlier_version(rules)) {
    return parse_early_filters(batch, rules);
  }
  Result<Filter> access_filter = parse_filter_text(batch.access_filter());
  DRIFTLESS_RETURN_IF_ERROR(access_filter);
  Result<Filter> wall_filter = parse_filter_text(batch.wall_filter());
  DRIFTLESS_RETURN_IF_ERROR(wall_filter);
  for (const std::string& field : batch.wall_fields()) {
    // A deny folds the names of fields, and an allow does not.
    for (const TextMatch match : {TextMatch::kFolded, TextMatch::kCanonical}) {
      wall_filter->conditions.push_back({find_equal_fields(field, match), {{"", "\xFF"}}, /*negated=*/true});
    }
  }
  return BatchFilters{.access_filter = std::move(*access_filter),
                      .wall_filter = std::move(*wall_filter),
                      .protects_all_fields = batch.protects_all_fields()};
}

std::optional<Version> find_skip_reason(const proto::legacy::Mutation& mutation, std::string_view metadata,
                                        const BatchFilters& filters,
                                        const std::optional<PassageRecord>& current) {
  if (mutation.is_document_hidden()) {
    return kHiddenPassageVersion;
  }
  const proto::legacy::WriteCondition& condition = mutation.condition();
  const bool is_visible = current && is_accessible(filters, mutation.id(), *current);
  const auto matches = [&](const proto::legacy::PassageMatcher& matcher) {
    return is_visible && matches_passage(matcher, *current);
  };
  if ((condition.has_if_match() && !matches(condition.if_match())) ||
      (condition.has_if_none_match() && matches(condition.if_none_match()))) {
    return kConditionFailedVersion;
  }
  if (current && !is_visible) {
    return kHiddenPassageVersion;
  }
  if (current && !mutation.is_delete() && omits_wall_field(metadata, filters, *current) &&
      mutation.checked_metadata_digest() != compute_sha256(current->metadata)) {
    return kWallFieldOmittedVersion;
  }
  return std::nullopt;
}

}  // namespace driftless::legacy
