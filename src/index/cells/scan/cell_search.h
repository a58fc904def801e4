// One query in progress, in model format 3. It shares no pass with other searches.
#pragma once

#include "index/cells/scan/direct_scan.h"
#include "index/cells/scan/filter_plan.h"
#include "index/cells/scan/scan_order.h"
#include "index/cells/scan/unflushed_scan.h"
#include "index/cells/scan/word_weights.h"

namespace driftless {

// Without a max_distance, it first scores a few promising rows. Their k-th score is the first limit for the
// scan of all others, which visits the partitions of all snapshots, the most promising first.
class CellSearch final : public Search {
 public:
  // There is a snapshot, and its scorer has cell axes.
  CellSearch(IndexQuery index_query, const SearchScope& scope);

  bool needs_step() const override { return phase_ != Phase::kFinished; }
  void run_step(WorkCost& cost, WorkCost max_cost, ScanWorkspace& workspace) override;
  std::vector<int32_t> compute_distances(uint32_t segment, std::span<const uint32_t> rows,
                                         WorkCost& cost) override;

 private:
  enum class Phase { kPlanning, kRanking, kSeeding, kScanning, kScoringRuns, kDecoding, kFinished };
  struct Step;

  int32_t get_min_score() const { return kZeroScoreDistance - collector.get_max_distance(); }

  // Each of these does some work of its phase, and returns the next one.
  Phase plan_search(Step& step);
  Phase advance_filter_plan(Step& step);
  Phase start_scan(Step& step);
  Phase start_batches(Step& step);
  Phase scan_next_batch(Step& step);
  Phase score_runs(Step& step);
  Phase score_unflushed_rows(Step& step);

  // Fails unless the damaged partition has lost all its rows of these snapshots.
  Status check_partition_is_vacated(size_t layout_index, const Partition& partition) const;
  // Gives the layout's rows to direct_scan_, or its ranges to order_.
  Status add_layout(uint32_t index, Step& step);
  void select_seed_rows(Step& step);
  bool needs_filter_step() const { return filter_plan_ && filter_plan_->needs_step(); }
  // Completes scans, and starts to load what their first stage reads.
  void prepare_scans(std::span<PartitionScan> scans, WorkCost& cost) const;
  // Scores the selected rows and offers the matches. Returns false if none was left.
  bool drain_candidates(Step& step);
  // Cheaper than ordering them first. Requires that the filter has all its bitmaps.
  void erase_rejected_matches();
  // Takes the next few matches from the heap, and prefetches what the filter reads about them.
  void sort_next_matches();
  // Offers the rows of the best match. Returns false if it has to be called again, in a later step.
  bool offer_match(const SlotMatch& match, Step& step);
  // Like Search::offer_row(), with the filter plan's test.
  bool offer_tested_row(int32_t distance, SearchRow row, WorkCost& cost);

  const CellAxes& axes_;
  Phase phase_ = Phase::kPlanning;
  std::unique_ptr<ProjectedQuery> projected_;
  std::optional<WordWeights> word_weights_;
  std::optional<FilterPlan> filter_plan_;

  std::optional<ScanOrder> order_;
  // The rows that seeding has scored, by the coordinates of their tile.
  absl::flat_hash_map<const int8_t*, LaneMask> seed_lanes_;
  std::vector<PartitionScan> batch_;  // Candidates and matches point to these.
  std::vector<PartitionScan> next_batch_;
  size_t batch_word_count_ = 0;
  size_t scanned_batch_count_ = 0;
  // The candidates of the current batch.
  std::vector<RowCandidates> candidates_;
  size_t next_candidate_ = 0;
  size_t scored_quad_limit_ = 0;
  std::vector<SlotMatch> matches_;  // A heap by score, and then the best sorted_match_count_, the best last.
  size_t sorted_match_count_ = 0;
  size_t next_duplicate_ = 0;  // Of the best match.
  std::optional<DirectScan> direct_scan_;
  std::optional<UnflushedScan> unflushed_scan_;
};

}  // namespace driftless
