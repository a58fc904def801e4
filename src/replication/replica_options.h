// Limits and timeouts of a Replica. None of them affects safety.
#pragma once

#include <cstddef>
#include <cstdint>

namespace driftless {

// Sizes count each entry as its payload plus a fixed overhead. A batch holds at least one entry.
struct ReplicaOptions {
  // The size of the entries in one message, log read or apply.
  size_t max_batch_bytes = size_t{2} << 20;
  // The entries sent to one member and not yet durable there.
  size_t max_in_flight_bytes = size_t{8} << 20;
  // propose() refuses while more than this is not yet applied on every in-sync member.
  size_t max_pending_bytes = size_t{32} << 20;
  // The entries not yet applied on every in-sync member, at which is_proposal_window_full() holds. An
  // entry stays in the window for two round trips, a sync and an apply. See journal/proposal-window.md.
  uint64_t proposal_window_entry_count = 512;
  // A member outside the in-sync set is admitted when it lags by at most this.
  size_t max_admission_lag_bytes = size_t{4} << 20;
  // The log keeps between one and two times this much beyond what its members need.
  size_t min_retained_bytes = size_t{1} << 20;
  // A stalled member that lags by more than this gets a snapshot when it returns.
  size_t max_retained_bytes = size_t{256} << 20;

  // The fields that end in _intervals are multiples of kReplicaTimerInterval.
  uint32_t retransmission_intervals = 4;
  uint32_t fence_timeout_intervals = 20;
  // Scans see an indexed entry after one to two times this long, even if another member has not indexed it.
  // That must stay below the time for which superseded texts are kept.
  uint32_t visibility_timeout_intervals = 20;
  // A member is stalled after this long without storing, or without applying, outstanding entries.
  uint32_t log_stall_intervals = 30;
  uint32_t apply_stall_intervals = 100;
};

}  // namespace driftless
