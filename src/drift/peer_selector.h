// Chooses the other processes that witness, arbitrate and donate bundles.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <random>
#include <span>
#include <string>
#include <vector>

#include "common/concurrency/mutex.h"
#include "common/types.h"

namespace driftless {

// Thread-safe.
class PeerSelector {
 public:
  static constexpr Duration kPenaltyTime = std::chrono::seconds(2);

  void set_peers(std::vector<std::string> addresses);

  // Returns up to `count` distinct peers that are not excluded, in random order. Penalized peers
  // come last.
  std::vector<std::string> select(size_t count, std::span<const std::string> excluded = {},
                                  TimePoint now = Clock::now());

  // Marks a peer that failed or was slow, for kPenaltyTime.
  void penalize(const std::string& address, TimePoint now = Clock::now());

 private:
  Mutex mutex_;
  std::vector<std::string> addresses_ GUARDED_BY(mutex_);
  absl::flat_hash_map<std::string, TimePoint> penalty_ends_ GUARDED_BY(mutex_);
  std::minstd_rand random_ GUARDED_BY(mutex_){std::random_device{}()};
};

}  // namespace driftless
