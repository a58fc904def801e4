// Passages with their texts, read from the store for one unit of background work.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "storage/shard_store.h"

namespace driftless {

// Embedding this many passages takes about a millisecond.
inline constexpr size_t kWorkUnitPassageCount = 128;

// The two arrays are parallel.
struct PassageBatch {
  std::vector<PassageRecord> records;
  std::vector<std::string> texts;

  std::vector<std::string_view> view_texts() const { return {texts.begin(), texts.end()}; }
};

// Reads the live ones among the ascending versions. Fails with kCorruption if a text differs from its hash.
[[nodiscard]] Result<PassageBatch> read_passages(const ShardView& view, std::span<const Version> versions);

// Divides passages into spans of at most kWorkUnitPassageCount.
template <typename Element>
std::vector<std::span<const Element>> split_into_work_units(std::span<const Element> passages) {
  std::vector<std::span<const Element>> units;
  for (size_t offset = 0; offset < passages.size(); offset += kWorkUnitPassageCount) {
    units.push_back(passages.subspan(offset, std::min(kWorkUnitPassageCount, passages.size() - offset)));
  }
  return units;
}

}  // namespace driftless
