#include "drift/peer_selector.h"

#include <algorithm>

namespace driftless {

void PeerSelector::set_peers(std::vector<std::string> addresses) {
  const MutexLock lock(mutex_);
  addresses_ = std::move(addresses);
}

std::vector<std::string> PeerSelector::select(size_t count, std::span<const std::string> excluded,
                                              TimePoint now) {
  const MutexLock lock(mutex_);
  std::vector<std::string> selected;
  std::vector<std::string> penalized;
  // A Fisher-Yates shuffle that stops once enough peers are drawn.
  for (size_t index = 0; index < addresses_.size() && selected.size() < count; ++index) {
    std::swap(addresses_[index], addresses_[index + random_() % (addresses_.size() - index)]);
    const std::string& address = addresses_[index];
    if (std::ranges::find(excluded, address) != excluded.end()) {
      continue;
    }
    const auto penalty = penalty_ends_.find(address);
    (penalty != penalty_ends_.end() && penalty->second > now ? penalized : selected).push_back(address);
  }
  selected.insert(selected.end(), penalized.begin(), penalized.end());
  selected.resize(std::min(selected.size(), count));
  return selected;
}

void PeerSelector::penalize(const std::string& address, TimePoint now) {
  const MutexLock lock(mutex_);
  absl::erase_if(penalty_ends_, [&](const auto& penalty) { return penalty.second <= now; });
  penalty_ends_[address] = now + kPenaltyTime;
}

}  // namespace driftless
