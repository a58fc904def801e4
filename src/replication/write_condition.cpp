#include "replication/write_condition.h"

#include <algorithm>

#include "schema/document_attributes.h"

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

bool omits_wall_field(const proto::Mutation& mutation, const BatchFilters& filters,
                      const CurrentPassage& current) {
  return !mutation.is_delete() && find_wall_field_change(filters.wall_fields, filters.wall_removal,
                                                         current.metadata, mutation.metadata());
}

bool is_accessible(const BatchFilters& filters, std::string_view id, const CurrentPassage& current) {
  return filters.access_filter.conditions.empty() ||
         filters.access_filter.matches(extract_passage_attributes(id, current.metadata));
}

}  // namespace

Result<BatchFilters> parse_batch_filters(const proto::WriteBatch& batch) {
  Result<Filter> access_filter = parse_filter_text(batch.access_filter());
  DRIFTLESS_RETURN_IF_ERROR(access_filter);
  BatchFilters filters{.access_filter = std::move(*access_filter)};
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
