// Builds a CellLayout in steps: one for each source, then for each cell and each partition of one batch of
// cells after another, and then those of its term directory and its filter index.
#pragma once

#include "index/cells/filter/filter_index_builder.h"
#include "index/cells/layout/partition_builder.h"
#include "index/cells/layout/term_directory_builder.h"
#include "index/cells/layout/workspace_pool.h"
#include "index/layout/build_job.h"
#include "index/shard_index_options.h"
#include "scoring/space_scorer.h"

namespace driftless {

class CellBuilder : public BuildJob {
 public:
  // Takes the rows of each range that are visible in its element of segments. Either old_layouts cover them
  // all, or there are none.
  CellBuilder(std::vector<SegmentRange> ranges, std::vector<SegmentView> segments,
              std::vector<LayoutPointer> old_layouts, SpaceScorerPointer scorer,
              const CellLayoutOptions& options);

  // Requires that the last step has run. Returns null if an old layout is damaged.
  LayoutPointer get_layout() const { return has_failed_ ? nullptr : layout_; }

 private:
  enum class Phase { kNone, kCollect, kArrange, kBuild, kIndexTerms, kIndexAttributes };

  size_t start_next_phase() override;
  double run_phase_step(size_t step) override;

  void collect_rows(size_t source);
  void allocate_slots();
  // Returns the step count of its arrangement.
  size_t start_next_batch();
  bool is_last_batch() const { return &batch_cells_.back() == &cell_order_.back(); }
  // Returns the slot count of the step's cells.
  size_t arrange_cells(size_t step);
  // Returns how many of partition_pieces_ are complete.
  size_t plan_partitions();
  void add_partition(std::span<const CellPiece> pieces);
  void release_built_cells();
  // Returns the partition's slot count.
  size_t build_partition_at(size_t index);

  const SpaceScorerPointer scorer_;
  const CellAxes& axes_;
  const size_t max_tile_count_;
  const std::shared_ptr<CellLayout> layout_;
  const SourceRows sources_;

  Phase phase_ = Phase::kNone;
  std::atomic<bool> has_failed_ = false;
  Mutex mutex_;
  std::vector<std::vector<SourceRow>>
      cell_rows_;  // Guarded by mutex_ during kCollect, like the layout's row_count.
  std::vector<SourceCell> cells_;
  std::optional<TermDirectoryBuilder> term_directory_builder_;
  std::optional<FilterIndexBuilder> filter_index_builder_;
  std::vector<uint32_t> cell_order_;
  std::span<const uint32_t> batch_cells_;  // In cell_order_.
  size_t arrangement_step_count_ = 0;
  size_t released_cell_count_ = 0;  // In cell_order_.
  // The partitions from first_partition_ on. The last one may still gain tiles from the next batch.
  std::vector<std::vector<CellPiece>> partition_pieces_;
  size_t first_partition_ = 0;
  size_t last_tile_count_ = 0;
  size_t last_vector_bytes_ = 0;
  const std::shared_ptr<WorkspacePool> workspaces_ = WorkspacePool::acquire_pool();
};

}  // namespace driftless
