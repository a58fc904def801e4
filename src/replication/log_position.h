// The numbers that identify an entry of a shard's log.
#pragma once

#include <cstdint>

#include "common/types.h"

namespace driftless {

// Numbers the configurations of a shard, from 1.
enum class Epoch : uint64_t {};

// The first entry of a log is at position 1. The difference of two positions is a count of entries.
enum class LogPosition : uint64_t {};

inline constexpr LogPosition kMaxLogPosition{UINT64_MAX};

constexpr Epoch get_next_epoch(Epoch epoch) {
  return Epoch{to_underlying(epoch) + 1};
}

constexpr LogPosition operator+(LogPosition position, uint64_t entry_count) {
  return LogPosition{to_underlying(position) + entry_count};
}

constexpr LogPosition operator-(LogPosition position, uint64_t entry_count) {
  return LogPosition{to_underlying(position) - entry_count};
}

constexpr uint64_t operator-(LogPosition later, LogPosition earlier) {
  return to_underlying(later) - to_underlying(earlier);
}

constexpr LogPosition& operator++(LogPosition& position) {
  return position = position + 1;
}

// fmt prints both as numbers.
constexpr uint64_t format_as(Epoch epoch) {
  return to_underlying(epoch);
}

constexpr uint64_t format_as(LogPosition position) {
  return to_underlying(position);
}

}  // namespace driftless
