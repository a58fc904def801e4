// Scores the few rows that a narrow filter leaves in some layouts, without their tiles.
//
// The kernels cost microseconds for each partition, however few of its rows a mask keeps. This takes the rows
// by the falling bounds of their words, and never reads those whose word cannot reach the limit. It bounds
// each of the others by the exact product of its coordinates plus the terms of its word or tile. From the
// best bound on, it then tests those terms, the heaviest first.
#pragma once

#include "index/cells/scan/filter_plan.h"
#include "index/cells/scan/ranked_index.h"
#include "index/cells/scan/row_weigher.h"
#include "index/scan_engine.h"

namespace driftless {

class DirectScan {
 public:
  // The arguments must outlive it.
  DirectScan(Search& search, const ProjectedQuery& query, const WordWeights& word_weights,
             const CellKernels& kernels, FilterPlan& plan)
      : search_(search),
        query_(query),
        word_weights_(word_weights),
        kernels_(kernels),
        plan_(plan),
        weigher_(query, word_weights, kernels) {}

  // Adds the rows of runs that lie in one of partitions, whose other elements are null. runs must outlive it.
  // Requires that no step has run.
  void add_runs(uint32_t layout_index, std::span<const RowRun> runs, std::vector<const Partition*> partitions,
                WorkCost& cost);

  // Works until cost reaches about max_cost, or the plan needs a step. Returns true when it is finished.
  bool run_step(WorkCost& cost, WorkCost max_cost, ScanStatistics& statistics);

 private:
  struct Candidate {
    const Partition* partition;
    int32_t max_score;  // Exact once all terms have been tested.
    uint32_t row_index;
    uint16_t source_index;  // In sources_.
    uint16_t layout_index;
    uint16_t partition_index;
    Slot slot;
    uint16_t terms;  // See WeighedRow.
  };
  // Where a candidate's coordinates are.
  struct RowCoordinates {
    const int8_t* values;
    const CellRange* range;
  };
  struct TermTest {
    Candidate* candidate;
    PostingList list;
  };

  int32_t get_min_score() const { return kZeroScoreDistance - search_.collector.get_max_distance(); }
  // Selects the next lower levels. Returns false if those cannot reach the limit.
  bool select_next_levels();
  // Gives weigher_ the rows of the next source in the selected levels.
  void select_next_source(WorkCost& cost);
  // Replaces candidates_ by the next rows of weigher_, and ranks them. Returns how many it has read.
  size_t load_candidates(WorkCost& cost);
  void locate_rows(size_t source_index, std::span<const WeighedRow> rows, int32_t min_score);
  // Removes the rows of chunk_ that are below min_score, and tests the term on the others. Returns the number
  // of posting lists that it has read.
  size_t test_term(size_t term, int32_t min_score);
  // Moves the next candidates to chunk_, and computes their exact scores.
  void score_next_chunk(WorkCost& cost);
  // Offers the best few rows of chunk_.
  void offer_best_rows(WorkCost& cost);

  Search& search_;
  const ProjectedQuery& query_;
  const WordWeights& word_weights_;
  const CellKernels& kernels_;
  FilterPlan& plan_;

  std::vector<RowLevels> sources_;
  LevelCounts level_counts_{};
  // The selected levels. The rows of those from end_level_ on have been read.
  size_t first_level_ = kMaxScoreLevel + 1;
  size_t end_level_ = kMaxScoreLevel + 1;
  size_t remaining_source_count_ = 0;  // Those after the one of weigher_.
  size_t total_selected_count_ = 0;
  RowWeigher weigher_;

  std::vector<Candidate> candidates_;
  std::vector<RowCoordinates> coordinates_;  // Of those.
  std::vector<RankedIndex> ranking_;  // Likewise. The first next_candidate_ have been taken for a chunk.
  size_t next_candidate_ = 0;
  size_t total_scored_count_ = 0;
  std::vector<Candidate> chunk_;  // A heap by score between steps.
  std::vector<TermTest> tests_;
};

}  // namespace driftless
