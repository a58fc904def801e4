#include "storage/changes/change_cache.h"

#include <algorithm>

namespace driftless {
namespace {

constexpr size_t kMaxListedIdCount = 16384;

}  // namespace

Result<ChangeRulePointer> ChangeCache::load_rule(const ChangeSource& source, const std::string& change_id) {
  if (const MutexLock lock(mutex_); rules_.contains(change_id)) {
    return rules_.at(change_id);
  }
  Result<ChangeRulePointer> rule = source.read_change_definition(change_id).and_then(ChangeRule::parse);
  DRIFTLESS_RETURN_IF_ERROR(rule);
  const MutexLock lock(mutex_);
  return rules_[change_id] = std::move(*rule);
}

void ChangeCache::add_lost_texts(std::span<const Version> versions) {
  const MutexLock lock(mutex_);
  lost_versions_.insert(versions.begin(), versions.end());
}

bool ChangeCache::is_text_lost(Version version) const {
  const MutexLock lock(mutex_);
  return lost_versions_.contains(version);
}

void ChangeCache::add_match_ids(const std::string& change_id, MatchIds matches) {
  const MutexLock lock(mutex_);
  match_batches_[change_id].push_back({std::move(matches), generation_});
}

MatchIds ChangeCache::list_match_ids(const std::string& change_id, uint64_t first_index) const {
  const MutexLock lock(mutex_);
  MatchIds listed{.first_index = first_index};
  const auto batches = match_batches_.find(change_id);
  if (batches == match_batches_.end()) {
    return listed;
  }
  listed.first_index = std::max(first_index, batches->second.front().matches.first_index);
  for (const auto& [matches, generation] : batches->second) {
    for (uint64_t index = listed.first_index + listed.ids.size() - matches.first_index;
         index < matches.ids.size() && listed.ids.size() < kMaxListedIdCount; ++index) {
      listed.ids.push_back(matches.ids[index]);
    }
  }
  return listed;
}

void ChangeCache::expire_entries() {
  blocked_documents_.clear();
  const MutexLock lock(mutex_);
  rules_.clear();
  for (auto& [change_id, batches] : match_batches_) {
    while (!batches.empty() && batches.front().generation < generation_) {
      batches.pop_front();
    }
  }
  absl::erase_if(match_batches_, [](const auto& entry) { return entry.second.empty(); });
  ++generation_;
}

}  // namespace driftless
