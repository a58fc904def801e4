// Finds the rows that match a filter and text conditions, reading as few texts as the caller needs.
//
// Of the rows that pass the filter, the postings of model format 3 decide those that certainly lack the
// phrases. The others are candidates, and reading a candidate's text either makes it a match or drops it. A
// count reads all candidates, and a search or a list reads them in the order of its results.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "embedding/phrases/text_conditions.h"
#include "index/selection.h"
#include "replica/selection/text_budget.h"
#include "replica/selection/text_workers.h"

namespace driftless {

struct SelectedShard {
  ShardId shard{};
  IndexSnapshotPointer snapshot;
};

// Used on one of the workers' threads. A method that cannot end before the deadline fails with
// kInvalidArgument if the request is too large, and with kOverloaded if the node is too busy.
class TextSelection {
 public:
  // filter is a result of attach_text_conditions(). shards is not empty, and has one space.
  [[nodiscard]] static Result<TextSelection> create(TextWorkers& workers, std::vector<SelectedShard> shards,
                                                    std::string_view filter, TextBudget budget);

  // Both cover the segments of all shards, in order.
  const SegmentRows& get_candidates() const { return candidates_; }
  const SegmentRows& get_matches() const { return matches_; }

  // Picking candidates in the order of a result may reach match_count matches early, but a picked row costs
  // as much as reads_per_row texts that are read in storage order. Returns true if the share of matches so
  // far promises no gain from picking pick_size rows or more.
  bool should_read_all(size_t match_count, size_t pick_size, size_t reads_per_row) const;

  // Call it before the first pick. Fails with kInvalidArgument if the budget covers neither all candidates
  // nor the picks that give match_count matches, at the share of matches in a fixed sample of the candidates.
  [[nodiscard]] Status check_picks_fit_budget(size_t match_count, size_t reads_per_row);

  // Applies the postings, unless that is done. Without required phrases, create() leaves it to the caller,
  // because the first pick usually has enough matches.
  void narrow_candidates();

  // rows must be distinct candidates that are not deleted.
  [[nodiscard]] Status read_candidates(std::span<const RowLocation> rows);
  [[nodiscard]] Status read_all_candidates();

 private:
  struct SegmentSource {
    const SegmentView* view;
    ReplicaDataPointer data;
  };
  // Some rows of one segment: one thread's unit of work.
  struct Batch {
    size_t segment_index = 0;
    std::vector<uint32_t> rows;  // After read_batch, only the matches.
    Status status;
    bool is_interrupted = false;  // The budget ended before its last text.
  };

  TextSelection(TextWorkers& workers, std::vector<SelectedShard> shards, TextBudget budget)
      : workers_(workers), shards_(std::move(shards)), budget_(std::move(budget)) {}

  Status add_shard(const SelectedShard& shard, const Filter& filter);
  // Calls list_rows(segment_index) for each segment, and reads those rows. row_count is about their total.
  Status read_rows(size_t row_count, absl::FunctionRef<std::vector<uint32_t>(size_t)> list_rows);
  Status read_batches(std::vector<Batch> batches);
  void read_batch(Batch& batch) const;

  TextWorkers& workers_;
  std::vector<SelectedShard> shards_;
  TextBudget budget_;
  TextConditions conditions_;
  std::vector<TermClauses> pending_terms_;  // For narrow_candidates().
  std::vector<SegmentSource> segments_;
  absl::flat_hash_map<const Segment*, size_t> segment_indexes_;
  SegmentRows candidates_;
  SegmentRows matches_;
  size_t candidate_count_ = 0;  // Including deleted rows.
  size_t read_count_ = 0;
  size_t match_count_ = 0;
};

}  // namespace driftless
