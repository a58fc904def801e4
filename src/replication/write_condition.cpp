#include "replication/write_condition.h"

#include <algorithm>

#include "common/json.h"
#include "common/passages/document_attributes.h"

namespace driftless {
namespace {

bool has_content_tag(const CurrentPassage& passage, const proto::ContentTag& tag) {
  // A record without a digest is older than every such tag, so a tag that was issued for its ID is its own.
  return tag.hash() == compute_content_hash(passage.text_hash, passage.metadata) &&
         (passage.text_digest == 0 ||
          tag.digest() == compute_content_digest(passage.text_digest, passage.metadata));
}

bool matches_passage(const proto::PassageMatcher& matcher, const CurrentPassage& passage) {
  return matcher.matches_any() || std::ranges::count(matcher.versions(), passage.version) != 0 ||
         std::ranges::any_of(matcher.content_tags(), std::bind_front(has_content_tag, passage)) ||
         std::ranges::count(matcher.content_hashes(),
                            compute_content_hash(passage.text_hash, passage.metadata)) != 0;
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

bool omits_wall_field(const proto::Mutation& mutation, const BatchFilters& filters,
                      const CurrentPassage& current) {
  if (mutation.is_delete()) {
    return false;
  }
  if (find_wall_field_change(filters.wall_fields, filters.wall_removal, current.metadata,
                             mutation.metadata())) {
    return true;
  }
  if (filters.protects_all_fields) {
    return std::ranges::any_of(extract_attributes(current.metadata), [&](const FieldAttributes& stored) {
      return !is_field_named(mutation.metadata(),
                             [&](std::string_view name) { return encode_field(name) == stored.field; });
    });
  }
  if (filters.wall_filter.conditions.empty()) {
    // Under version 3, every spelling of the field that the condition covers counts as naming it.
    return std::ranges::any_of(filters.released_wall_filter.conditions,
                               [&](const ReleasedCondition& condition) {
                                 return !condition.matches(parse_metadata(current.metadata)) &&
                                        !is_field_named(mutation.metadata(), condition.matches_field);
                               });
  }
  return std::ranges::any_of(extract_attributes(current.metadata), [&](const FieldAttributes& stored) {
    return std::ranges::any_of(filters.wall_filter.conditions, [&](const Condition& condition) {
      return omits_stored_field(mutation.metadata(), condition, stored);
    });
  });
}

bool is_accessible(const BatchFilters& filters, std::string_view id, const CurrentPassage& current) {
  return filters.access_filter.conditions.empty()
             ? filters.released_access_filter.matches(current.metadata)
             : filters.access_filter.matches(extract_passage_attributes(id, current.metadata));
}

Result<BatchFilters> parse_released_filters(const proto::WriteBatch& batch, ValueRules rules) {
  Result<ReleasedFilter> access_filter = parse_released_filter(batch.access_filter(), rules);
  DRIFTLESS_RETURN_IF_ERROR(access_filter);
  Result<ReleasedFilter> wall_filter = parse_released_filter(batch.wall_filter(), rules);
  DRIFTLESS_RETURN_IF_ERROR(wall_filter);
  for (const std::string& field : batch.wall_fields()) {
    add_released_wall_field(*wall_filter, field);
  }
  return BatchFilters{.released_access_filter = std::move(*access_filter),
                      .released_wall_filter = std::move(*wall_filter)};
}

}  // namespace

Result<BatchFilters> parse_batch_filters(const proto::WriteBatch& batch) {
  if (const ValueRules rules{batch.value_rules()}; is_earlier_version(rules)) {
    return parse_released_filters(batch, rules);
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
  BatchFilters filters{.access_filter = std::move(*access_filter),
                       .wall_filter = std::move(*wall_filter),
                       .protects_all_fields = batch.protects_all_fields()};
  if (const proto::WallProtection& protection = batch.wall_protection(); batch.has_wall_protection()) {
    filters.wall_removal = protection.is_strict() ? WallRemoval::kStrict : WallRemoval::kRefuse;
    if (!protection.covers_all_fields()) {
      filters.wall_fields.emplace(protection.folded_field_names().begin(),
                                  protection.folded_field_names().end());
    }
  }
  return filters;
}

std::optional<Version> find_skip_reason(const proto::Mutation& mutation, const BatchFilters& filters,
                                        const std::optional<CurrentPassage>& current) {
  if (mutation.is_document_hidden()) {
    return kHiddenPassageVersion;
  }
  const proto::WriteCondition& condition = mutation.condition();
  const bool is_visible = current && is_accessible(filters, mutation.id(), *current);
  const auto matches = [&](const proto::PassageMatcher& matcher) {
    return is_visible && matches_passage(matcher, *current);
  };
  if ((condition.has_if_match() && !matches(condition.if_match())) ||
      (condition.has_if_none_match() && matches(condition.if_none_match()))) {
    return kConditionFailedVersion;
  }
  if (current && !is_visible) {
    return kHiddenPassageVersion;
  }
  if (current && omits_wall_field(mutation, filters, *current) &&
      mutation.checked_metadata_digest() != compute_sha256(current->metadata)) {
    return kWallFieldOmittedVersion;
  }
  return std::nullopt;
}

}  // namespace driftless
