// Decides when a primary issues the tickets of large writes. A write that waits here has sent no payload and
// holds no ticket, so it delays no small write. See journal/bug-1003-load-evicts-healthy-replicas.md.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <optional>

#include "common/result.h"
#include "replication/write_sequencer.h"

namespace driftless {

// A node's unfinished large writes may exceed the bytes that it has finished in the last second only by
// kMinWindowBytes. They therefore take about a second, whatever they cost and whichever replica is slowest.
// Does no I/O and reads no clock. Not thread-safe.
class WriteWindow {
 public:
  static constexpr size_t kMinWindowBytes = size_t{2} << 20;
  // Both leave room for small writes within WriteService's limits. The second is also what a floor may find
  // before it in the log of shard 0, unless a single write is larger.
  static constexpr size_t kMaxWindowBytes = size_t{48} << 20;
  static constexpr size_t kMaxShardBytes = size_t{16} << 20;
  // An older write stops only its own shard, which may lack a majority.
  static constexpr Duration kOverdueAge = std::chrono::seconds(2);
  // A request that would have less time left for its write stops waiting.
  static constexpr Duration kMinRemainingTime = std::chrono::seconds(2);

  struct Request {
    ShardId shard{};
    size_t size_bytes = 0;
    TimePoint deadline;
    // For how long the ticket reserves size_bytes if its write does not arrive.
    Duration hold_duration{};
    // For a split or a replica that has to catch up. The shard then has one large write at a time, and twice
    // its duration without any.
    bool is_throttled = false;
    // Gets the decision, and returns the ticket if it has issued one. It must not call the window.
    Callback<std::optional<TicketNumber>(Status)> on_decided;
  };

  void add_request(Request request);
  // Admits the waiting requests that fit, in order, and refuses those that are out of time. Call it after
  // each other call, and periodically while get_waiting_bytes() is not zero.
  void decide_requests(TimePoint now);

  // The ticket's write has arrived. That of a ticket which did not wait here counts too.
  void start_write(ShardId shard, TicketNumber ticket, size_t size_bytes, TimePoint now);
  // Also for a ticket that is returned, or whose write is refused. Ignores an unknown one.
  void finish_write(ShardId shard, TicketNumber ticket, bool is_applied, TimePoint now);

  // Limits the rate of writes, so that a full disk or memory is reported before its reserve is used up.
  void set_free_bytes(uint64_t free_bytes);
  size_t get_waiting_bytes() const { return waiting_bytes_; }

 private:
  struct Write {
    size_t size_bytes = 0;
    TimePoint start_time;
    std::optional<TimePoint> expiry_time;  // Unset once it has arrived.
    bool is_throttled = false;
  };
  struct ShardUsage {
    size_t size_bytes = 0;
    Duration max_age{};
    bool has_waiting_request = false;  // Smaller ones must not starve it.
  };

  void remove_expired_entries(TimePoint now);
  bool has_node_capacity(size_t used_bytes) const;
  bool has_shard_capacity(const Request& request, const ShardUsage& usage) const;

  std::list<Request> requests_;
  size_t waiting_bytes_ = 0;
  std::map<std::pair<ShardId, TicketNumber>, Write> writes_;
  // The times and sizes of the writes that were applied in the last second, and their sum.
  std::deque<std::pair<TimePoint, size_t>> applied_writes_;
  size_t applied_bytes_ = 0;
  uint64_t max_bytes_per_s_ = UINT64_MAX;
  std::map<ShardId, TimePoint> pause_end_times_;
};

}  // namespace driftless
