// The last phase of a cell search: the rows that no layout holds yet.
#pragma once

#include "index/cells/kernels/cell_kernels.h"
#include "index/cells/row_signatures.h"
#include "index/scan/search.h"
#include "index/scan_engine.h"

namespace driftless {

// A row's signature bounds its score, so only the few rows that may be hits have their terms decoded. Layouts
// have no part in this, so it also applies the search's filter itself.
class UnflushedScan {
 public:
  // The arguments must outlive it. It consumes search.first_uncovered_rows.
  UnflushedScan(Search& search, const CellAxes& axes, const ProjectedQuery& query);

  bool is_finished() const { return search_.first_uncovered_rows.empty(); }
  // Works until cost reaches about max_cost, or it is finished. It also returns after building signatures,
  // which is not charged to cost, because all later searches share them.
  void run_step(WorkCost& cost, WorkCost max_cost, ScanStatistics& statistics);

  // Returns the exact score of an encoded vector.
  int32_t score_vector(std::string_view vector, WorkCost& cost);

 private:
  enum class Progress { kContinue, kEndStep };

  int32_t get_min_score() const { return kZeroScoreDistance - search_.collector.get_max_distance(); }
  // Starts to load what scan_word() reads in the block of that row, if the block exists.
  void prefetch_block(SearchRow row) const;
  // Each advances `next`, the first row of the current segment that has not been scanned.
  Progress scan_segment(SearchRow& next, WorkCost& cost, WorkCost max_cost);
  void scan_word(const SignatureBlock& block, SearchRow& next, WorkCost& cost);
  // Returns false if the evaluation is due and has not finished.
  bool advance_filter_evaluation(SearchRow next, WorkCost& cost, WorkCost max_cost);
  // Returns the rows of next's word that may pass the filter.
  LaneMask get_possible_lanes(SearchRow next) const;
  bool passes_filter(SearchRow row, WorkCost& cost);

  Search& search_;
  const CellAxes& axes_;
  const ProjectedQuery& query_;
  std::array<SignatureBlock::BucketPair, kMaxQueryTermCount> term_buckets_{};
  bool has_started_ = false;
  size_t rejected_test_count_ = 0;

  // These belong to the current segment.
  std::optional<FilterEvaluation> evaluation_;
  std::optional<RowBitmap> accepted_rows_;

  // Copies of a boilerplate text tie, so none of them is pruned.
  std::string_view previous_vector_;
  int32_t previous_score_ = 0;
  CellPassage passage_;
};

}  // namespace driftless
