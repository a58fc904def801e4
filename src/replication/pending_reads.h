// The reads that wait for the fences of one Replica. journal/scan-fence.md proves their guarantees.
#pragma once

#include <chrono>
#include <deque>
#include <map>
#include <optional>

#include "replication/replica.h"

namespace driftless {

enum class ReadKind : uint8_t {
  // Follows its fence, and sees every entry that any replica applied before it began.
  kLinearizable,
  // Runs beside its fence, and sees every write that was acknowledged or read before it began.
  kScan,
};

// A linearizable read reveals entries that other members may still be applying. After its write-back, their
// scans have to wait for those entries, so this exceeds the lag of a busy member. See journal/write-burst.md.
inline constexpr std::chrono::milliseconds kLinearizableWriteBackDelay{100};

// The state of the replica that satisfies a read, for a scan as of its visible position. So does any later
// one.
enum class ValidState : uint8_t {
  kInitial,  // At the time of add_read().
  kCurrent,
};

// Has no I/O or clock. Not thread-safe.
class PendingReads {
 public:
  using ReadCallback = Callback<void(Result<ValidState>)>;

  // Starts a fence. on_finished runs once, in this call if the read is refused.
  void add_read(Replica& replica, ReadKind kind, TimePoint now, ReadCallback on_finished);
  // A read whose data reaches position replies only after on_stable, so that no later scan sees less.
  // Returns true if on_stable has not run yet. Then pass position to Replica::write_back() after a short
  // delay.
  [[nodiscard]] bool wait_until_stable(const Replica& replica, LogPosition position,
                                       Callback<void(Status)> on_stable);
  // Pass it every result of Replica::take_actions().
  void finish_reads(const ReplicaActions& actions, TimePoint now);
  void fail_reads(const Error& error);

  // Returns for how long fences have been waiting or failing without any confirmation.
  Duration get_stall_duration(TimePoint now) const;

 private:
  struct Read {
    FenceId fence = 0;
    std::optional<LogPosition> scanned_position;
    ReadCallback on_finished;
    LogPosition required_position{};  // In stale_scans_.
  };

  static void finish_through(std::deque<Read>& reads, FenceId last_fence, const Result<ValidState>& outcome);
  void release_through(LogPosition last_position, const Status& status);

  // All by ascending fence.
  std::deque<Read> unconfirmed_reads_;
  std::deque<Read> confirmed_reads_;
  // Confirmed scans that are repeated once required_position is visible, however many entries follow it.
  std::deque<Read> stale_scans_;
  std::multimap<LogPosition, Callback<void(Status)>> unstable_reads_;
  TimePoint stall_start_time_;
  std::optional<TimePoint> failure_time_;  // Set until the next confirmation.
};

}  // namespace driftless
