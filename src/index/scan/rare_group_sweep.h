// Bounds a search that collapses by a field whose k-th value is far away, or does not exist.
//
// Such a search gets no useful bound from its hits, and would offer nearly every row. Most of those belong to
// a few frequent groups that have a near hit already. The sweep reads the segments in order, and finds the
// best row of every other group. After it, only the rows that could improve a frequent group matter.
//
// A sweep leaves each table's groups in its GroupKeyCache. A later search that has been offered all of them
// needs no sweep.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>

#include "index/attributes/filter_evaluation.h"
#include "index/scan/hit_sets.h"
#include "index/scan/row_scorer.h"

namespace driftless {

// Thread-safe. The arguments must outlive it.
class RareGroupSweep {
 public:
  RareGroupSweep(const IndexQuery& query, const std::vector<const SegmentView*>& segments, RowScorer& scorer);

  struct Progress {
    std::vector<HitEntry> rare_hits;  // Returned once, by the call that completes the sweep.
    // Except for those, no row with a greater distance can change the hits.
    int32_t max_distance = std::numeric_limits<int32_t>::max();
  };

  // Call it for each offered row. It sweeps for about as long as the offers have taken, so a search that
  // would have ended without it takes about twice the time at most. It returns at once while another thread
  // is inside.
  Progress record_offer(const HitEntry& entry, WorkCost& cost);

 private:
  struct Group {
    int32_t min_distance = std::numeric_limits<int32_t>::max();
    uint32_t offer_count = 0;
  };

  Progress advance_sweep(const HitEntry& entry, WorkCost& cost);
  // True if groups_ has fewer than k groups, and every row belongs to one of them.
  bool has_only_offered_groups(WorkCost& cost) const;
  WorkCost run_step();
  // rows are those of the segment at segment_index_.
  void add_rare_rows(const RowBitmap& rows, WorkCost& cost);

  const IndexQuery& query_;
  const std::vector<const SegmentView*>& segments_;
  RowScorer& scorer_;
  const Filter no_filter_;
  std::atomic_flag is_busy_;  // Guards the members below.
  size_t offer_count_ = 0;
  absl::flat_hash_map<ValueDigest, Group>
      groups_;  // By key. From the start of the sweep, the frequent ones only.
  WorkCost credit_{};
  size_t segment_index_ = 0;
  std::optional<FilterEvaluation> evaluation_;  // Of that segment.
  std::unique_ptr<HitSet> rare_hits_;           // Null once returned.
};

}  // namespace driftless
