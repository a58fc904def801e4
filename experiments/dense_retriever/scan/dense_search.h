// The state of one query in progress, in model formats 1 and 2.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "common/concurrency/mutex.h"
#include "index/dense/code_column.h"
#include "index/dense/layout/dense_layout.h"
#include "index/scan/search.h"

namespace driftless {

// Rows that exceeded a search's share of a task. Its own steps compare them later. Thread-safe.
class RowBacklog {
 public:
  struct Chunk {
    std::vector<SearchRow> rows;
    std::vector<DuplicateRows> duplicates;
  };

  bool is_empty() const { return is_empty_.load(std::memory_order_relaxed); }
  // Splits chunk, so that one step can compare each part.
  void push_chunk(const Chunk& chunk);
  // Requires !is_empty(), and a single consumer.
  Chunk pop_chunk();

 private:
  std::atomic<bool> is_empty_ = true;
  Mutex mutex_;
  std::vector<Chunk> chunks_ GUARDED_BY(mutex_);
};

// Its own steps plan, filter and seed it, and compare its backlog. In between, it joins the shared pass.
struct DenseSearch final : Search {
  enum class Phase {
    kPlanning,
    kFiltering,  // Building the filter's bitmaps.
    kListing,    // Comparing the few rows that the filter accepts.
    kListed,     // All of them have been compared, or are in the backlog.
    kSeeding,
    kScanning,  // Part of the shared scan.
  };

  DenseSearch(IndexQuery index_query, const Code& query_code,
              std::span<const IndexSnapshotPointer> snapshots);

  bool needs_step() const override;
  void run_step(WorkCost& cost, WorkCost max_cost, ScanWorkspace& workspace) override;
  DenseSearch* find_shared_pass_member() override { return phase == Phase::kScanning ? this : nullptr; }
  std::vector<int32_t> compute_distances(uint32_t segment, std::span<const uint32_t> rows,
                                         WorkCost& cost) override;

  // Makes all rows uncovered.
  void ignore_layouts();

  const Code signed_code;
  const BiasedCode code;
  const int32_t squared_norm;
  RowBacklog backlog;

  // Only the search's own steps use these.
  Phase phase = Phase::kPlanning;
  double accepted_share = 1;          // An estimate, until the filter has its bitmaps.
  std::optional<double> pruned_cost;  // From estimate_pruned_cost(), if the search has layouts.
  size_t next_listed_segment = 0;
};

}  // namespace driftless
