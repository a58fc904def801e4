// Makes a primary log its shard's writes in the order of their tickets.
//
// A gateway takes a ticket, checks that its client is still connected, and only then sends the write. Any
// write that begins after that client has left gets a later ticket. The abandoned write is therefore logged
// before it or never, wherever it was delayed. Time only decides how long later writes wait for it.
#pragma once

#include <map>
#include <optional>

#include "common/types.h"

namespace driftless {

enum class TicketNumber : uint64_t {};

// A write that arrives later than this after its ticket is refused, even if no other write waits for it. That
// bounds how long a write can follow the gateway's last check of its API key.
inline constexpr Duration kTicketLifetime = std::chrono::seconds(10);

// Writes up to this size are batched, and wait neither for the WriteWindow nor for the apply queue.
inline constexpr size_t kMaxSmallWriteBytes = size_t{16} << 10;

// Does no I/O and reads no clock. Not thread-safe.
class WriteSequencer {
 public:
  // Beyond this many tickets, expired ones are revoked even if no write waits for them.
  static constexpr size_t kMaxIdleTicketCount = 4096;

  // first_number must be random, so that a ticket of an earlier process is unknown.
  explicit WriteSequencer(TicketNumber first_number) : next_number_(to_underlying(first_number)) {}

  TicketNumber issue_ticket(TimePoint expiry_time, TimePoint claim_deadline = TimePoint::max());
  // The ticket's write has arrived. Returns false if the ticket is unknown, revoked, already claimed or
  // past its claim_deadline. Otherwise it no longer expires, and needs a call of set_action.
  [[nodiscard]] bool claim_ticket(TicketNumber number, TimePoint now = {});
  void set_action(TicketNumber number, Callback<void()> log_write);

  // Runs, in ticket order, the actions that no valid ticket precedes. If one still waits for an unclaimed
  // ticket, returns when to call again.
  std::optional<TimePoint> run_ready_actions(TimePoint now);

 private:
  struct Slot {
    TimePoint expiry_time;
    TimePoint claim_deadline;
    bool is_claimed = false;
    Callback<void()> action;
  };

  uint64_t next_number_;
  std::map<TicketNumber, Slot> slots_;
  size_t action_count_ = 0;
};

}  // namespace driftless
