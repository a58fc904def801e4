// The best hits of one query, found so far by any thread.
#pragma once

#include <atomic>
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

  // Offers a visible row that passes the filter. Each row is offered at most once.
  void offer_row(int32_t distance, const Segment& segment, uint32_t row);

  IndexHits take_hits();

 private:
  struct Entry {
    bool operator<(const Entry& other) const;

    int32_t distance;
    uint32_t row;
    const Segment* segment;
  };

  const IndexQuery& query_;
  std::atomic<int32_t> max_distance_;
  std::mutex mutex_;
  std::vector<Entry> heap_;  // The worst entry first.
};

}  // namespace driftless
