// Decides when a client repeats a search on a second gateway. clients/python has the same rules, and
// journal/client-hedging.md their measurements.
#pragma once

#include <array>
#include <vector>

#include "common/concurrency/mutex.h"
#include "common/types.h"

namespace driftless {

// A search is hedged when its gateway's silence or its own age exceeds a threshold. Each threshold adapts so
// that 1% of the searches get a hedge from it that loses. At most 5% are hedged. Thread-safe.
class HedgePolicy {
 public:
  enum class Trigger : uint8_t { kSilence, kAge };

  struct Search {
    size_t gateway_index = 0;
    TimePoint start_time;
    TimePoint check_time;  // Of the next call of try_start_hedge.
    // Those of its hedge.
    Trigger trigger = Trigger::kSilence;
    double threshold_s = 0;
  };

  explicit HedgePolicy(size_t gateway_count) : response_times_(gateway_count) {}

  Search start_search(TimePoint now, size_t gateway_index);
  // Returns false, and advances search.check_time, unless the caller has to send the hedge now.
  bool try_start_hedge(TimePoint now, Search& search);
  // Call it for the response to any request. The refusal of a search, with status 429, empties the budget.
  void record_response(TimePoint now, size_t gateway_index, bool is_refusal);
  // Call it if the first request of a hedged search gives the answer.
  void record_lost_hedge(const Search& search);

 private:
  // Returns the time at which a hedge is due, and sets the search's trigger and threshold_s.
  TimePoint select_trigger(Search& search) const EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Mutex mutex_;
  std::vector<TimePoint> response_times_ GUARDED_BY(mutex_);          // The last one of each gateway.
  std::array<double, 2> thresholds_s_ GUARDED_BY(mutex_){0.05, 0.1};  // By Trigger.
  double available_hedge_count_ GUARDED_BY(mutex_) = 10;
};

}  // namespace driftless
