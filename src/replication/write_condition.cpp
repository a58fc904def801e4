#include "replication/write_condition.h"

#include <algorithm>

namespace driftless {
namespace {

bool matches_passage(const proto::PassageMatcher& matcher, const CurrentPassage& passage) {
  return matcher.matches_any() || std::ranges::count(matcher.versions(), passage.version) != 0 ||
         std::ranges::count(matcher.content_hashes(),
                            compute_content_hash(passage.text_hash, passage.metadata)) != 0;
}

}  // namespace

std::optional<Version> find_skip_reason(const proto::WriteCondition& condition, const Filter& access_filter,
                                        const std::optional<CurrentPassage>& current) {
  const bool is_visible = current && (access_filter.conditions.empty() ||
                                      access_filter.matches(extract_attributes(current->metadata)));
  const auto matches = [&](const proto::PassageMatcher& matcher) {
    return is_visible && matches_passage(matcher, *current);
  };
  if ((condition.has_if_match() && !matches(condition.if_match())) ||
      (condition.has_if_none_match() && matches(condition.if_none_match()))) {
    return kConditionFailedVersion;
  }
  return current && !is_visible ? std::optional(kHiddenPassageVersion) : std::nullopt;
}

}  // namespace driftless
