#include "benchmark/gateway_chooser.h"

namespace driftless {

size_t GatewayChooser::start_request(TimePoint now) {
  const MutexLock lock(mutex_);
  for (; !failures_.empty() && failures_.front().expiry_time <= now; failures_.pop_front()) {
    --open_counts_[failures_.front().gateway_index];
  }
  size_t best_index = next_index_;
  for (size_t offset = 1; !is_round_robin_ && offset < open_counts_.size(); ++offset) {
    const size_t index = (next_index_ + offset) % open_counts_.size();
    best_index = open_counts_[index] < open_counts_[best_index] ? index : best_index;
  }
  next_index_ = (best_index + 1) % open_counts_.size();
  ++open_counts_[best_index];
  return best_index;
}

void GatewayChooser::finish_request(TimePoint now, size_t gateway_index, bool has_failed) {
  const MutexLock lock(mutex_);
  if (has_failed) {
    failures_.push_back({now + kFailurePenalty, gateway_index});
  } else {
    --open_counts_[gateway_index];
  }
}

}  // namespace driftless
