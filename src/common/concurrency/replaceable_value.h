// A constant that can be replaced after damage in memory.
#pragma once

#include <atomic>
#include <list>

#include "common/concurrency/mutex.h"

namespace driftless {

// Thread-safe, and readers take no lock. Replaced values are kept, so references to them stay valid.
template <typename Value>
class ReplaceableValue {
 public:
  explicit ReplaceableValue(Value value) { replace_value(std::move(value)); }

  const Value& get_value() const { return *current_.load(); }

  void replace_value(Value value) {
    const MutexLock lock(mutex_);
    current_ = &values_.emplace_back(std::move(value));
  }

 private:
  Mutex mutex_;
  std::list<Value> values_ GUARDED_BY(mutex_);
  std::atomic<const Value*> current_;
};

}  // namespace driftless
