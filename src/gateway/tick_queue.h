// Collects items, and passes them on together at most once per tick.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "common/event_loop.h"

namespace driftless {

// Use it on the loop's thread only. After an idle tick, an item is passed on at once.
template <typename Item>
class TickQueue {
 public:
  // Without fixed_tick, the tick grows with the requests that a batch costs.
  TickQueue(EventLoop& loop, std::optional<Duration> fixed_tick, Callback<void(std::vector<Item>)> on_flush)
      : loop_(loop), fixed_tick_(fixed_tick), on_flush_(std::move(on_flush)) {}

  void push(Item item) {
    if (items_.empty()) {
      loop_.post_after(last_flush_time_ + get_tick() - Clock::now(), [this] {
        last_flush_time_ = Clock::now();
        on_flush_(std::exchange(items_, {}));
      });
    }
    items_.push_back(std::move(item));
  }

  void set_request_count(size_t request_count) { request_count_ = request_count; }

 private:
  static constexpr std::chrono::microseconds kBaseTick{500};
  static constexpr std::chrono::microseconds kTickPerRequest{250};
  static constexpr std::chrono::milliseconds kMaxTick{10};

  Duration get_tick() const {
    return fixed_tick_.value_or(std::min<Duration>(kMaxTick, kBaseTick + kTickPerRequest * request_count_));
  }

  EventLoop& loop_;
  const std::optional<Duration> fixed_tick_;
  Callback<void(std::vector<Item>)> on_flush_;
  std::vector<Item> items_;  // If not empty, a flush is scheduled.
  TimePoint last_flush_time_;
  size_t request_count_ = 0;
};

}  // namespace driftless
