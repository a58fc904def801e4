// Finds the rows that match a filter and text conditions, reading as few texts as the caller needs.
//
// The word index decides most rows that pass the filter. The others are candidates, and reading a candidate's
// text either makes it a match or drops it. A count reads all candidates, and a search or a list reads them
// in the order of its results.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "index/selection.h"
#include "replica/selection/text_budget.h"
#include "replica/selection/text_workers.h"

namespace driftless {

class TextMatcher;
struct TextRequest;

struct SelectedShard {
  ShardId shard{};
  IndexSnapshotPointer snapshot;
};

// The cost of picking candidates in the order of a result, in texts that are read in storage order.
struct PickCost {
  size_t fixed_read_count = 0;
  size_t reads_per_row = 0;
};

// Used on one of the workers' threads. A method fails with kInvalidArgument if it needs more texts than the
// budget allows, and with kOverloaded if the node is too busy or its word index is incomplete.
class TextSelection {
 public:
  // filter is a result of attach_text_conditions().
  [[nodiscard]] static Result<TextSelection> create(TextWorkers& workers, std::vector<SelectedShard> shards,
                                                    std::string_view filter, TextBudget budget);

  // Both cover the segments of all shards, in order. The bitmap of a segment may have no size.
  const SegmentRows& get_candidates() const { return candidates_; }
  const SegmentRows& get_matches() const { return matches_; }
  bool has_matches() const { return indexed_match_count_ + read_match_count_ > 0; }
  bool is_match(RowLocation location) const;
  size_t get_read_match_count() const { return read_match_count_; }

  // Picking candidates in the order of a result may reach match_count matches early. Returns true if the
  // share of matches so far promises no gain from picking pick_size rows or more.
  bool should_read_all(size_t match_count, size_t pick_size, PickCost cost) const;

  // Call it before the first pick. It fails if the budget covers neither all candidates nor the picks that
  // give match_count matches, at the share of matches in a fixed sample of the candidates.
  [[nodiscard]] Status check_picks_fit_budget(size_t match_count, size_t reads_per_row);

  // rows must be distinct candidates that are visible.
  [[nodiscard]] Status read_candidates(std::span<const RowLocation> rows);
  [[nodiscard]] Status read_all_candidates();

 private:
  struct SegmentSource {
    const SegmentView* view;
    std::shared_ptr<const TextMatcher> matcher;
    uint32_t first_shard_row;
  };
  // Some rows of one segment: one thread's unit of work.
  struct Batch {
    size_t segment_index = 0;
    std::vector<uint32_t> shard_rows;
  };

  TextSelection(TextWorkers& workers, std::vector<SelectedShard> shards,
                std::shared_ptr<const TextRequest> request)
      : workers_(workers), shards_(std::move(shards)), request_(std::move(request)) {}

  Status compute_bounds();
  // Returns how many candidates have to be picked until match_count matches are among the rows that they
  // span. The share of matches among the candidates is taken to be that of those read, with extra_match_count
  // more.
  double estimate_pick_count(size_t match_count, size_t extra_match_count) const;
  size_t estimate_text_count(size_t candidate_count) const;
  Status check_read_count(size_t read_count) const;
  // Calls list_rows(segment_index) for each segment, and reads those rows. row_count is about their total.
  Status read_rows(size_t row_count, absl::FunctionRef<std::vector<uint32_t>(size_t)> list_rows);
  Status read_batches(std::vector<Batch> batches);

  TextWorkers& workers_;
  std::vector<SelectedShard> shards_;
  std::shared_ptr<const TextRequest> request_;
  std::vector<SegmentSource> segments_;
  absl::flat_hash_map<const Segment*, size_t> segment_indexes_;
  SegmentRows candidates_;
  SegmentRows matches_;
  size_t candidate_count_ = 0;      // The unread ones.
  double texts_per_candidate_ = 1;  // With document scope, a few texts decide all rows of a document.
  size_t unindexed_count_ = 0;
  size_t indexed_match_count_ = 0;  // Including rows that are not visible.
  size_t read_count_ = 0;
  size_t read_match_count_ = 0;
};

}  // namespace driftless
