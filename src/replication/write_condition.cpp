#include "replication/write_condition.h"

#include <algorithm>

#include "common/json.h"

namespace driftless {
namespace {

bool matches_passage(const proto::PassageMatcher& matcher, const CurrentPassage& passage) {
  return matcher.matches_any() || std::ranges::count(matcher.versions(), passage.version) != 0 ||
         std::ranges::count(matcher.content_hashes(),
                            compute_content_hash(passage.text_hash, passage.metadata)) != 0;
}

// A field whose value is null counts as named, although extract_attributes leaves it out.
bool is_field_named(std::string_view metadata, const Condition& condition) {
  if (metadata.empty()) {
    return false;
  }
  const Result<boost::json::value> object = parse_json(metadata);
  return std::ranges::any_of(object.value().as_object(), [&](const auto& member) {
    return condition.fields.contains(encode_field(member.key()));
  });
}

bool omits_wall_field(const proto::Mutation& mutation, const Filter& wall_filter,
                      const CurrentPassage& current) {
  if (mutation.is_delete() || wall_filter.conditions.empty()) {
    return false;
  }
  const std::vector<FieldAttributes> fields = extract_attributes(current.metadata);
  return std::ranges::any_of(wall_filter.conditions, [&](const Condition& condition) {
    return !condition.matches(fields) && !is_field_named(mutation.metadata(), condition);
  });
}

}  // namespace

Result<BatchFilters> parse_batch_filters(const proto::WriteBatch& batch) {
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
  return BatchFilters{std::move(*access_filter), std::move(*wall_filter)};
}

std::optional<Version> find_skip_reason(const proto::Mutation& mutation, const BatchFilters& filters,
                                        const std::optional<CurrentPassage>& current) {
  const proto::WriteCondition& condition = mutation.condition();
  const auto& [access_filter, wall_filter] = filters;
  const bool is_visible = current && (access_filter.conditions.empty() ||
                                      access_filter.matches(extract_attributes(current->metadata)));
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
  if (current && omits_wall_field(mutation, wall_filter, *current)) {
    return kWallFieldOmittedVersion;
  }
  return std::nullopt;
}

}  // namespace driftless
