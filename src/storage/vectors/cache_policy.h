// Decides when a vector file may use the page cache, which searches need for texts.
#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "common/types.h"

namespace driftless {

enum class CacheAction : uint8_t {
  kNone,
  kEnableReadahead,
  kRelease,  // Drop the cached pages, and read no further than each request.
};

// Only a restore, a repair or a copy reads vectors quickly, and may read them twice. The scrub reads each
// once an hour. Has no clock. Not thread-safe.
class VectorCachePolicy {
 public:
  // Call it for each read and write.
  CacheAction record_access(uint64_t read_bytes, TimePoint now) {
    if (!window_end_time_ || now >= *window_end_time_) {
      const bool is_first_access = !window_end_time_;
      window_end_time_ = now + kWindowDuration;
      window_read_bytes_ = read_bytes;
      is_released_ = !is_first_access && now >= retention_end_time_;
      return is_released_ ? CacheAction::kRelease : CacheAction::kNone;
    }
    window_read_bytes_ += read_bytes;
    if (window_read_bytes_ < kMinBulkReadBytes) {
      return CacheAction::kNone;
    }
    retention_end_time_ = now + kRetentionDuration;
    return std::exchange(is_released_, false) ? CacheAction::kEnableReadahead : CacheAction::kNone;
  }

 private:
  static constexpr Duration kWindowDuration = std::chrono::seconds(2);
  static constexpr uint64_t kMinBulkReadBytes = uint64_t{4}
                                                << 20;  // The scrub reads 3 MB in a window at most.
  // Slower replicas of the shard may still copy the vectors.
  static constexpr Duration kRetentionDuration = std::chrono::seconds(45);

  std::optional<TimePoint> window_end_time_;
  TimePoint retention_end_time_;
  uint64_t window_read_bytes_ = 0;
  bool is_released_ = false;
};

}  // namespace driftless
