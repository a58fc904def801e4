#include "replication/write_sequencer.h"

namespace driftless {

TicketNumber WriteSequencer::issue_ticket(TimePoint expiry_time, TimePoint claim_deadline) {
  return slots_.emplace_hint(slots_.end(), TicketNumber{next_number_++}, Slot{expiry_time, claim_deadline})
      ->first;
}

bool WriteSequencer::claim_ticket(TicketNumber number, TimePoint now) {
  const auto slot = slots_.find(number);
  return slot != slots_.end() && now < slot->second.claim_deadline &&
         !std::exchange(slot->second.is_claimed, true);
}

void WriteSequencer::set_action(TicketNumber number, Callback<void()> log_write) {
  slots_.at(number).action = std::move(log_write);
  ++action_count_;
}

std::optional<TimePoint> WriteSequencer::run_ready_actions(TimePoint now) {
  while (!slots_.empty()) {
    const Slot& first = slots_.begin()->second;
    if (first.action) {
      --action_count_;
      slots_.extract(slots_.begin()).mapped().action();
    } else if (first.is_claimed || (action_count_ == 0 && slots_.size() <= kMaxIdleTicketCount)) {
      break;
    } else if (now < first.expiry_time) {
      return first.expiry_time;
    } else {
      slots_.erase(slots_.begin());
    }
  }
  return std::nullopt;
}

}  // namespace driftless
