// Counts document frequencies on all cores.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <utility>

#include "common/concurrency/parallel.h"

namespace driftless {

// Counts the passages that hold each key. Threads may add keys of different partitions concurrently.
class PassageCounter {
 public:
  static constexpr size_t kPartitionCount = 16;

  // Passages must be added in order.
  void add(uint64_t key, uint32_t passage_index) {
    Entry& entry = partitions_[key % kPartitionCount][key];
    entry.passage_count += std::exchange(entry.last_passage_index, passage_index) != passage_index;
  }

  uint32_t get_count(uint64_t key) const {
    const Partition& partition = partitions_[key % kPartitionCount];
    const auto entry = partition.find(key);
    return entry == partition.end() ? 0 : entry->second.passage_count;
  }

  // Calls visit(key, passage count), in no fixed order.
  template <typename Visitor>
  void visit_counts(Visitor visit) const {
    for (const Partition& partition : partitions_) {
      for (const auto& [key, entry] : partition) {
        visit(key, entry.passage_count);
      }
    }
  }

 private:
  struct Entry {
    uint32_t passage_count = 0;
    uint32_t last_passage_index = UINT32_MAX;
  };
  struct alignas(64) Partition : absl::flat_hash_map<uint64_t, Entry> {};

  std::array<Partition, kPartitionCount> partitions_;
};

// Calls count_keys(owns_key) on each core. Each key is owned by one call, which must be the one to count it.
// Every call tokenizes all texts, which costs less than the cache misses of counting.
template <typename Function>
void count_in_parallel(const Function& count_keys) {
  constexpr size_t kCount = PassageCounter::kPartitionCount;
  run_in_parallel(kCount, (kCount + get_core_count() - 1) / get_core_count(),
                  [&](size_t first, size_t count) {
                    count_keys([=](uint64_t key) { return key % kCount - first < count; });
                  });
}

}  // namespace driftless
