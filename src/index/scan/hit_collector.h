// The best hits of one query, found so far by any thread.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <vector>

#include "index/query.h"
#include "index/store/segment.h"

namespace driftless {

// Thread-safe. The query and the segments of offered rows must outlive it.
class HitCollector {
 public:
  explicit HitCollector(const IndexQuery& query);

  // No row with a greater distance can be in the result. It only decreases.
  int32_t get_max_distance() const { return max_distance_.load(std::memory_order_relaxed); }

  // Offers a visible row that passes the filter. Each row is offered at most once. Returns false if rows with
  // the same distance and a greater ID cannot change the result.
  bool offer_row(int32_t distance, const Segment& segment, uint32_t row);

  // Forgets all rows, so that they can be offered again, but keeps the maximum distance.
  void forget_rows();

  IndexHits make_hits();

 private:
  struct Entry {
    bool operator<(const Entry& other) const;
    std::string_view get_id() const { return segment->get_id(row); }

    int32_t distance;
    uint32_t row;
    const Segment* segment;
    uint32_t copy_count = 1;
  };

  bool add_to_heap(const Entry& entry);
  void add_to_group(const Entry& entry);

  const IndexQuery& query_;
  std::atomic<int32_t> max_distance_;
  std::mutex mutex_;
  std::vector<Entry> heap_;  // Without collapse. The worst entry is first.
  // With collapse: by distance and then by text hash, the entry with the smallest ID.
  std::map<int32_t, std::map<uint64_t, Entry>> groups_;
  size_t counted_group_count_ = 0;  // The groups beyond the cursor's distance.
};

}  // namespace driftless
