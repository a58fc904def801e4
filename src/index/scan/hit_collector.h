// The best hits of one query, found so far by any thread.
#pragma once

#include <atomic>
#include <memory>

#include "common/concurrency/mutex.h"
#include "index/query.h"
#include "index/scan/row_scorer.h"
#include "index/store/segment.h"

namespace driftless {

class HitSet;
class RareGroupSweep;

// Thread-safe. The arguments must outlive it.
class HitCollector {
 public:
  HitCollector(const IndexQuery& query, const std::vector<const SegmentView*>& segments, RowScorer& scorer);
  ~HitCollector();

  // No row with a greater distance can be in the result. It only decreases.
  int32_t get_max_distance() const {
    return static_cast<int32_t>(
        std::min<int64_t>(max_distance_.load(std::memory_order_relaxed), query_.get_max_distance()));
  }

  // Offers a visible row that passes the filter. Each row is offered at most once. Returns false if rows with
  // the same distance and a greater ID cannot change the result.
  bool offer_row(int32_t distance, const SegmentView& view, uint32_t row, WorkCost& cost);

  // Removes all rows, so that they can be offered again, but keeps the maximum distance.
  void clear_rows();

  // Fails with kTooLarge if the result would have more than kMaxTiedTextCount texts at one distance.
  Result<IndexHits> make_hits();

 private:
  const IndexQuery& query_;
  std::atomic<int32_t> max_distance_;
  Mutex mutex_;
  std::unique_ptr<HitSet> hits_ GUARDED_BY(mutex_);
  const std::unique_ptr<RareGroupSweep> sweep_;  // Only with a group_field.
};

}  // namespace driftless
