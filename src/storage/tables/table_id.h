// The RocksDB column families. Private to this module.
#pragma once

#include <cstddef>
#include <cstdint>

namespace driftless {

// The numbers appear in snapshot chunks: append only. Except in kNode and kSummaries, every key starts with
// the shard.
enum class Table : uint32_t {
  kNode = 0,
  kLog = 1,
  kState = 2,
  kIds = 3,
  kRecords = 4,
  kTexts = 5,
  kVectors = 6,  // Has rows only in format version 1.
  kSummaries = 7,
};
inline constexpr size_t kTableCount = 8;

}  // namespace driftless
