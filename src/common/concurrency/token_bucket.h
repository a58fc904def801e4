// Limits an average rate of work while it allows bursts.
#pragma once

#include <algorithm>
#include <utility>

#include "common/types.h"

namespace driftless {

// Starts full. The caller chooses what a token stands for. Not thread-safe.
class TokenBucket {
 public:
  explicit TokenBucket(double capacity) : capacity_(capacity) {}

  // Tokens beyond the capacity are lost.
  void add_tokens(double token_count) { token_count_ = std::min(capacity_, token_count_ + token_count); }
  // Adds the tokens for the time since the previous refill.
  void refill(TimePoint now, double tokens_per_second) {
    add_tokens(std::chrono::duration<double>(now - std::exchange(refill_time_, now)).count() *
               tokens_per_second);
  }

  // May leave a debt, which later tokens pay first.
  void spend_tokens(double token_count) { token_count_ -= token_count; }
  // Spends the tokens only if reserved_count would remain.
  [[nodiscard]] bool try_spend_tokens(double token_count, double reserved_count = 0) {
    const bool is_affordable = token_count_ - token_count >= reserved_count;
    spend_tokens(is_affordable ? token_count : 0);
    return is_affordable;
  }

  double get_token_count() const { return token_count_; }

 private:
  double capacity_;
  double token_count_ = capacity_;
  TimePoint refill_time_;
};

}  // namespace driftless
