// One query in progress, and the per-thread memory for working on it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "index/layout/layout.h"
#include "index/scan/hit_collector.h"
#include "index/snapshot.h"

namespace driftless {

// The rows that one filter accepts.
using AcceptedRows = absl::flat_hash_map<const Segment*, std::shared_ptr<const RowSelection>>;

enum class SearchMethod {
  kPruned,      // Layouts select the rows that they cover, and the rest is scanned.
  kExhaustive,  // All rows are scanned, because the bounds would rule out too few.
  kListed,      // The few rows that the filter accepts have been compared already.
};

struct Search {
  Search(const IndexQuery& index_query, std::span<const IndexSnapshotPointer> index_snapshots)
      : code(add_bias(index_query.code)),
        query(index_query),
        snapshots(index_snapshots),
        collector(index_query) {}

  // True if the row is visible and passes the filter. That takes longer than computing its distance.
  bool accepts_row(const SegmentView& view, uint32_t row) const {
    return is_row_visible(view, row) &&
           (accepted_rows == nullptr || accepted_rows->at(view.segment.get())->bitmap.contains(row));
  }
  void offer_row(int32_t distance, const SegmentView& view, uint32_t row) {
    if (distance <= collector.get_max_distance() && accepts_row(view, row)) {
      collector.offer_row(distance, *view.segment, row);
    }
  }

  BiasedCode code;
  const IndexQuery& query;
  std::span<const IndexSnapshotPointer> snapshots;
  HitCollector collector;
  const AcceptedRows* accepted_rows = nullptr;  // Null without a filter.
  double accepted_share = 1;
  SearchMethod method = SearchMethod::kPruned;

  bool is_seeded = false;
  // Estimated by seeding, unless the search is clearly easy: the shares of rows that reach kSampledStage,
  // and that no bound rules out.
  double stage_share = 0;
  double candidate_share = 0;
};

// Offers the rows of a duplicate list, for as long as they can change the result.
void offer_duplicates(Search& search, const LayoutView& layout, std::span<const LayoutEntry> entries);

// Collects pairs of a search and a row, to compute their distances with the rows prefetched.
class ComparisonBatch {
 public:
  void add_row(Search& search, const SegmentView& view, uint32_t row) {
    if (row_count_ == pairs_.size()) [[unlikely]] {
      grow();
    }
    pairs_[row_count_] = {&view.segment->get_code(row), &search.code};
    targets_[row_count_++] = {&search, &view, row};
  }
  // Adds the row of entry. The rows of a duplicate list are offered at once.
  void add_entry(Search& search, const LayoutView& layout, const Cluster& cluster, LayoutEntry entry) {
    if (entry.is_duplicate_list()) {
      offer_duplicates(search, layout, cluster.duplicate_lists[entry.get_list_index()]);
    } else if (const SegmentView* view = layout.segments[entry.get_segment_index()]; view != nullptr) {
      add_row(search, *view, entry.get_row());
    }
  }

  size_t get_row_count() const { return row_count_; }

  // Offers all rows to their searches, and empties the batch.
  void offer_rows(const Kernels& kernels);

 private:
  struct Target {
    Search* search;
    const SegmentView* view;
    uint32_t row;
  };

  void grow();

  size_t row_count_ = 0;  // The vectors may be longer.
  std::vector<CodePair> pairs_;
  std::vector<Target> targets_;
  std::vector<int32_t> distances_;
};

struct ScanWorkspace {
  explicit ScanWorkspace(const Kernels& scan_kernels) : kernels(scan_kernels) {}

  const Kernels& kernels;
  ComparisonBatch comparisons;
  FilterWorkspace filter;
  std::vector<SketchPanel> sketches{FilterWorkspace::kMaxPanelCount};
  std::vector<Stripe> stripes;
  std::vector<Lanes<int32_t>> max_distances;
  std::vector<RowMatch> matches;

  // Counts since the engine last took them.
  uint64_t scanned_pair_count = 0;
  uint64_t covered_pair_count = 0;
  uint64_t candidate_count = 0;
};

// Searches that run over the same rows together, in the form that the kernels take.
class SearchPanels {
 public:
  explicit SearchPanels(std::vector<Search*> searches);

  std::span<Search* const> get_searches() const { return searches_; }
  std::span<const QueryPanel> get_panels() const { return panels_; }
  // Sets max_distances to the current value of each search, with one element per panel.
  void read_max_distances(std::vector<Lanes<int32_t>>& max_distances) const;

 private:
  std::vector<Search*> searches_;
  std::vector<QueryPanel> panels_;
};

}  // namespace driftless
