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
  // Without fixed_tick, the tick grows from base_tick with the requests and the shards that a batch costs,
  // and with its latency: a slow scan hardly notices a longer wait, and fewer messages leave it more
  // processor time.
  TickQueue(EventLoop& loop, std::optional<Duration> fixed_tick, Duration base_tick,
            Callback<void(std::vector<Item>)> on_flush)
      : loop_(loop), fixed_tick_(fixed_tick), base_tick_(base_tick), on_flush_(std::move(on_flush)) {}

  void push(Item item) {
    if (items_.empty()) {
      loop_.post_after(last_flush_time_ + get_tick() - Clock::now(), [this] {
        last_flush_time_ = Clock::now();
        on_flush_(std::exchange(items_, {}));
      });
    }
    items_.push_back(std::move(item));
  }

  // Each of shard_count costs its node a read fence and a pass, however few queries the batch has.
  void record_batch(size_t request_count, size_t shard_count, Duration latency) {
    batch_cost_ = kTickPerRequest * request_count + kTickPerShard * shard_count;
    smoothed_latency_ +=
        (std::min<Duration>(latency, kMaxTick * kTicksPerLatency) - smoothed_latency_) / kSmoothingDivisor;
  }

  Duration get_tick() const {
    const Duration tick = std::max(base_tick_ + batch_cost_, smoothed_latency_ / kTicksPerLatency);
    return fixed_tick_.value_or(std::min<Duration>(tick, kMaxTick));
  }

 private:
  static constexpr std::chrono::microseconds kTickPerRequest{250};
  static constexpr std::chrono::microseconds kTickPerShard{15};
  static constexpr std::chrono::milliseconds kMaxTick{10};
  static constexpr int kTicksPerLatency = 12;
  static constexpr int kSmoothingDivisor = 8;

  EventLoop& loop_;
  const std::optional<Duration> fixed_tick_;
  const Duration base_tick_;
  Callback<void(std::vector<Item>)> on_flush_;
  std::vector<Item> items_;  // If not empty, a flush is scheduled.
  TimePoint last_flush_time_;
  Duration batch_cost_{};
  Duration smoothed_latency_{};
};

}  // namespace driftless
