// Scores the few rows that a narrow filter leaves in some layouts, without their tiles.
//
// The kernels cost microseconds for each partition, however few of its rows a mask keeps. This costs about
// 0.1 microseconds for each row. It bounds a row by the exact product of its coordinates plus the terms of
// its word. From the best bound on, it then tests those terms, the heaviest first.
#pragma once

#include "index/cells/scan/filter_plan.h"
#include "index/cells/scan/ranked_index.h"
#include "index/cells/scan/word_weights.h"
#include "index/scan_engine.h"

namespace driftless {

class DirectScan {
 public:
  // The arguments must outlive it.
  DirectScan(Search& search, const ProjectedQuery& query, const WordWeights& word_weights, FilterPlan& plan)
      : search_(search), query_(query), word_weights_(word_weights), plan_(plan) {}

  // Adds the rows of runs that lie in one of partitions, whose other elements are null. Requires that no step
  // has run.
  void add_runs(uint32_t layout_index, std::span<const RowRun> runs,
                std::span<const Partition* const> partitions, WorkCost& cost);

  // Works until cost reaches about max_cost, or the plan needs a step. Returns true when it is finished.
  bool run_step(WorkCost& cost, WorkCost max_cost, ScanStatistics& statistics);

 private:
  struct Candidate {
    const Partition* partition;
    LayoutEntry entry;
    int32_t max_score;  // Exact once all terms have been tested.
    uint32_t layout_index;
    uint16_t partition_index;
    Slot slot;
  };
  struct TermTest {
    Candidate* candidate;
    PostingList list;
  };

  int32_t get_min_score() const { return kZeroScoreDistance - search_.collector.get_max_distance(); }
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
  FilterPlan& plan_;

  std::vector<Candidate> candidates_;
  std::vector<RankedIndex> ranking_;  // Of those. The first next_candidate_ have been taken for a chunk.
  size_t next_candidate_ = 0;
  std::vector<Candidate> chunk_;  // A heap by score between steps.
  std::vector<TermTest> tests_;
};

}  // namespace driftless
