// Limits hedges and retries to a fraction of the work, so that they cannot cause or prolong an overload.
#pragma once

#include <algorithm>

#include "search/search_options.h"

namespace driftless {

// A token bucket, in which a token is the work of one whole search. Hedges may use its upper half. The lower
// half is kept for the requests of peers that refuse or are silent.
class RetryBudget {
 public:
  explicit RetryBudget(const SearchOptions& options)
      : objective_(options.objective), ratio_(options.hedge_budget_ratio) {}

  void record_search() { token_count_ = std::min(kCapacity, token_count_ + ratio_); }
  // Time counts as work too, so that a few waiting searches can always fail over.
  void record_check() { record_search(); }

  // Rises as the hedges' half empties, and so settles where hedges spend what searches earn.
  Duration get_hedge_delay() const {
    const Duration range = objective_.get_max_hedge_delay() - objective_.get_min_hedge_delay();
    const double spent_share = std::min(1.0, 2 - 2 * token_count_ / kCapacity);
    return objective_.get_min_hedge_delay() + std::chrono::duration_cast<Duration>(range * spent_share);
  }

  bool try_spend_on_hedge(double token_count) { return try_spend(token_count, kCapacity / 2); }
  bool try_spend_on_failover(double token_count) { return try_spend(token_count, 0); }

 private:
  static constexpr double kCapacity = 100;

  bool try_spend(double token_count, double reserved_count) {
    const bool is_affordable = token_count_ - token_count >= reserved_count;
    token_count_ -= is_affordable ? token_count : 0;
    return is_affordable;
  }

  const LatencyObjective objective_;
  const double ratio_;
  double token_count_ = kCapacity;
};

}  // namespace driftless
