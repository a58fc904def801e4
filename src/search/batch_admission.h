// Admits the searches of batch priority. Their clients care about throughput, so those beyond the limit wait.
#pragma once

#include <deque>
#include <stop_token>

#include "search/admission_control.h"

namespace driftless {

// The limit follows the batch searches' own queueing delay, which includes the time for which they yield to
// interactive ones. Not thread-safe.
class BatchAdmission {
 public:
  // A waiting search holds its client's connection, which slows that client for less than refusals cost.
  static constexpr size_t kMaxWaitingCount = 8192;

  using Waiter = Callback<void(Status)>;
  struct Decision {
    Waiter waiter;
    Status status;  // Each success needs one release.
  };

  explicit BatchAdmission(const SearchOptions& options) : control_(options, /*admits_bursts=*/false) {}

  bool is_full() const { return waiting_.size() >= kMaxWaitingCount; }
  bool has_waiters() const { return !waiting_.empty(); }
  void add_waiter(TimePoint deadline, std::stop_token cancellation, Waiter waiter);
  void release(TimePoint now, std::optional<Duration> latency) { control_.release(now, latency); }

  // Admits the oldest waiters, up to the limit, once there is room for all or for many.
  void admit_waiters(size_t gateway_count, std::vector<Decision>& decisions);
  // Refuses the waiters whose deadline has passed or whose client has disconnected.
  void expire_waiters(TimePoint now, std::vector<Decision>& decisions);

 private:
  struct WaitingSearch {
    TimePoint deadline;
    std::stop_token cancellation;
    Waiter waiter;
  };

  AdmissionControl control_;
  std::deque<WaitingSearch> waiting_;
  TimePoint next_cancellation_check_time_;
};

}  // namespace driftless
