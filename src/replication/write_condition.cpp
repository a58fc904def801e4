#include "replication/write_condition.h"

#include <algorithm>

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

}  // namespace

std::optional<Version> find_skip_reason(const proto::Mutation& mutation,
                                        proto::WallVerdict::Outcome wall_outcome,
                                        const std::optional<CurrentPassage>& current) {
  if (wall_outcome == proto::WallVerdict::DOCUMENT_HIDDEN) {
    return kHiddenPassageVersion;
  }
  const proto::WriteCondition& condition = mutation.condition();
  const bool is_visible = current && wall_outcome != proto::WallVerdict::PASSAGE_HIDDEN;
  const auto matches = [&](const proto::PassageMatcher& matcher) {
    return is_visible && matches_passage(matcher, *current);
  };
  if ((condition.has_if_match() && !matches(condition.if_match())) ||
      (condition.has_if_none_match() && matches(condition.if_none_match()))) {
    return kConditionFailedVersion;
  }
  if (wall_outcome == proto::WallVerdict::PASSAGE_HIDDEN) {
    return kHiddenPassageVersion;
  }
  if (wall_outcome == proto::WallVerdict::LIFTS_WALL) {
    return kWallFieldOmittedVersion;
  }
  return std::nullopt;
}

}  // namespace driftless
