#include "index/cells/cell_retriever.h"

#include "index/cells/layout/cell_builder.h"
#include "index/cells/layout/vector_extraction.h"

namespace driftless {
namespace {

// A layout is merged with the newer ones once it has at most this many times their rows. The second ratio
// applies while rows arrive in bulk: it leaves more layouts, and rewrites each row a quarter as often.
constexpr double kMergeRatio = 8;
constexpr double kBulkMergeRatio = 1.0 / 3;
constexpr double kMinBulkRowsPerSecond = 2000;
// A layout costs a search a few microseconds however small it is, so one of up to this many flushes is merged
// with any newer one. A small shard then has a single layout.
constexpr double kSmallLayoutFlushCount = 32;
// While merges are deferred, a layout is still rebuilt when less than this share of its rows is left.
constexpr double kMinDeferredLiveShare = 0.1;
// A warm-up is complete when no larger share of the restored rows lacks a layout.
constexpr double kMaxWarmUnflushedShare = 0.0001;
// Compaction pauses while this many rows wait for a flush.
constexpr size_t kMaxCompactedRowCount = 2048;
// A pause may be the end of a load. It flushes only a large share of the rows, which leaves few layouts if
// not.
constexpr size_t kRowsPerPausedFlushRow = 4;
// One extraction reads all layouts, and needs 10 MB for each segment.
constexpr size_t kMaxExtractedSegmentCount = 8;

const CellColumn* find_column(const Segment& segment) {
  return static_cast<const CellColumn*>(segment.get_vectors().get());
}

class CellRetriever final : public Retriever {
 public:
  CellRetriever(RowStore& rows, const ShardIndexOptions& options, SpaceScorerPointer scorer)
      : Retriever(rows, {options.cells.min_warmed_row_count, kMaxWarmUnflushedShare}),
        options_(options),
        scorer_(std::move(scorer)) {}

  std::shared_ptr<VectorColumn> create_column(PageSize page_size) const override {
    return std::make_shared<CellColumn>(options_.segment_capacity, page_size);
  }

  bool holds_vector(RowStore::StoredRow row, std::string_view vector) const override {
    // Compaction and the next flush read the column, and searches read it only for rows without a layout.
    if (const auto& column = row.segment->get_vectors(); column && column->read_vector(row.row) != vector) {
      return false;
    }
    CellPassage passage;
    if (!decode_cell_passage(vector, *scorer_->find_cell_axes(), passage)) {
      return false;
    }
    for (const LayoutPointer& pointer : layouts_.get_layouts()) {
      const CellLayout& layout = get_cell_layout(pointer);
      if (const std::optional<LayoutEntry> entry = layout.find_entry(*row.segment, row.row)) {
        return layout.holds_passage(*entry, passage, VectorFingerprint::compute(vector), check_count_++);
      }
    }
    const CellColumn* column = find_column(*row.segment);
    return column != nullptr && column->get_signatures().agrees_with_passage(row.row, passage);
  }

  size_t count_rows_awaiting_layout() const override {
    const size_t row_count = count_unflushed_rows(rows_.get_views());
    return (row_count >= options_.cells.flush_row_count ? row_count : 0) + merged_row_count_;
  }

  std::vector<LayoutPointer> drop_obsolete_layouts() override { return {}; }

  bool permits_compaction() const override {
    const std::vector<SegmentView> segments = rows_.get_views();
    return !flush_ && !merge_ && !extraction_ &&
           count_unflushed_rows(segments) < std::max(kMaxCompactedRowCount, get_flush_row_count()) &&
           plan_merge(segments).empty();
  }

  std::vector<BuildJobPointer> update_jobs(const WriteActivity& activity) override {
    activity_ = activity;
    const std::vector<SegmentView> segments = rows_.get_views();
    if (!flush_) {
      start_flush_if_due(segments);
    }
    if (!merge_ && !extraction_) {
      start_merge_if_due(segments);
    }
    if (!merge_ && !extraction_ && !are_merges_deferred()) {
      start_extraction_if_due(segments);
    }
    std::vector<BuildJobPointer> jobs = {flush_, merge_, extraction_};
    std::erase(jobs, nullptr);
    return jobs;
  }

  bool is_job_urgent(const BuildJob& job) const override {
    return &job == flush_.get() && !layouts_.is_warming_up();
  }

  bool is_job_heavy(const BuildJob& job) const override {
    return &job == merge_.get() && merged_row_count_ > options_.cells.partition_tile_count * kTileRowCount;
  }

  void record_step(const BuildJob& job, const BuildJob::StepResult& step) override {
    if (&job == flush_.get()) {
      layouts_.record_progress(step.finished_row_count);
    }
    if (!step.is_last) {
      return;
    }
    if (&job == flush_.get()) {
      finish_flush();
    } else if (&job == merge_.get()) {
      merged_row_count_ = 0;
      if (const LayoutPointer layout = std::exchange(merge_, nullptr)->get_layout()) {
        layouts_.install_layout(layout);
      }
    } else {
      finish_extraction();
    }
  }

 private:
  bool is_restoring() const { return layouts_.get_missing_row_count() >= options_.segment_capacity; }
  // A warm-up leaves all threads to its flushes.
  bool are_merges_deferred() const {
    return is_restoring() || (layouts_.is_warming_up() ? flush_ != nullptr : activity_.is_loading);
  }

  size_t get_flush_row_count() const {
    // Nobody can search yet, and an encoded vector is no larger than its part of a layout. So each row is
    // laid out only once.
    if (is_restoring()) {
      return options_.max_layout_row_count;
    }
    if (layouts_.is_warming_up()) {
      return layouts_.get_missing_row_count() == 0 ? 1 : options_.cells.flush_row_count;
    }
    if (!activity_.is_loading) {
      return options_.cells.flush_row_count;
    }
    return activity_.rows_per_second > 0
               ? options_.cells.load_flush_row_count
               : std::clamp(rows_.get_row_count() / kRowsPerPausedFlushRow, options_.cells.flush_row_count,
                            options_.cells.load_flush_row_count);
  }

  // Includes deleted rows, which searches also have to skip.
  size_t count_unflushed_rows(std::span<const SegmentView> segments) const {
    size_t row_count = 0;
    for (const SegmentView& view : segments) {
      row_count += view.row_count - find_row(view, flushed_end_);
    }
    return row_count;
  }

  void start_flush_if_due(const std::vector<SegmentView>& segments) {
    const size_t row_count = count_unflushed_rows(segments);
    if (row_count < get_flush_row_count()) {
      if (layouts_.get_missing_row_count() == 0) {
        layouts_.end_warm_up();
      }
      return;
    }
    PositionRange positions{flushed_end_, get_end_position(segments)};
    if (const auto max_row_count = static_cast<double>(options_.max_layout_row_count);
        estimate_live_rows(segments, positions) > max_row_count) {
      positions.end = find_split_position(segments, positions, max_row_count);
    }
    flush_ = std::make_shared<CellBuilder>(segments, positions, std::vector<LayoutPointer>(), scorer_,
                                           options_.cells);
  }

  void finish_flush() {
    const LayoutPointer layout = std::exchange(flush_, nullptr)->get_layout();
    flushed_end_ = layout->positions.end;
    layouts_.discard_progress();
    layouts_.install_layout(layout);
    for (const std::shared_ptr<Segment>& segment : rows_.list_segments()) {
      if (const CellColumn* column = find_column(*segment);
          column != nullptr && segment->get_position(0) < flushed_end_) {
        segment->replace_vectors(column->copy_without_signatures());
      }
      if (segment->is_full() && segment->get_position(segment->get_row_count()) <= flushed_end_ &&
          !rows_.is_compaction_due(*segment)) {
        segment->replace_vectors(nullptr);
      }
    }
  }

  bool has_rows_to_compact(const SegmentView& view) const {
    return view.deletion_count < view.row_count && rows_.is_compaction_due(*view.segment);
  }

  // True if a damaged partition has rows that the caller has yet to erase. Their vectors cannot be read.
  bool has_unrepaired_damage(std::span<const SegmentView> segments) const {
    return std::ranges::any_of(layouts_.get_layouts(), [&](const LayoutPointer& pointer) {
      const CellLayout& layout = get_cell_layout(pointer);
      return std::ranges::any_of(layout.partitions, [&](const Partition& partition) {
        return partition.is_damaged && has_visible_rows(layout, partition, match_segments(layout, segments));
      });
    });
  }

  bool needs_rebuild(std::span<const SegmentView> segments, const LayoutPointer& layout) const {
    if (are_merges_deferred()) {
      return estimate_live_rows(segments, layout->positions) <
             kMinDeferredLiveShare * layout->initial_live_estimate;
    }
    return is_layout_depleted(segments, *layout) || get_cell_layout(layout).filter_index.is_damaged() ||
           get_cell_layout(layout).term_directory.is_damaged() ||
           std::ranges::any_of(get_cell_layout(layout).partitions,
                               [](const Partition& partition) { return partition.is_damaged.load(); });
  }

  // Returns consecutive layouts to replace with one, or none.
  std::span<const LayoutPointer> plan_merge(std::span<const SegmentView> segments) const {
    const std::span<const LayoutPointer> layouts = layouts_.get_layouts();
    if (has_unrepaired_damage(segments)) {
      return {};
    }
    std::vector<double> row_counts(layouts.size());
    std::ranges::transform(layouts, row_counts.begin(), [&](const LayoutPointer& layout) {
      return estimate_live_rows(segments, layout->positions);
    });
    const bool is_bulk =
        activity_.rows_per_second >= kMinBulkRowsPerSecond ||
        std::ranges::any_of(segments, [&](const SegmentView& view) { return has_rows_to_compact(view); });
    const double ratio = is_bulk ? kBulkMergeRatio : kMergeRatio;
    const double small_row_count =
        is_bulk ? 0 : kSmallLayoutFlushCount * static_cast<double>(options_.cells.flush_row_count);
    for (size_t first = 0; first < layouts.size(); ++first) {
      double newer_row_count = 0;
      size_t end = first + 1;
      for (; end < layouts.size() && row_counts[first] + newer_row_count + row_counts[end] <=
                                         static_cast<double>(options_.max_layout_row_count);
           ++end) {
        newer_row_count += row_counts[end];
      }
      if (!are_merges_deferred() && end > first + 1 &&
          row_counts[first] <= std::max(ratio * newer_row_count, small_row_count)) {
        return layouts.subspan(first, end - first);
      }
      if (needs_rebuild(segments, layouts[first])) {
        return layouts.subspan(first, 1);
      }
    }
    return {};
  }

  void start_merge_if_due(const std::vector<SegmentView>& segments) {
    if (const std::span<const LayoutPointer> layouts = plan_merge(segments); !layouts.empty()) {
      const PositionRange positions{layouts.front()->positions.begin, layouts.back()->positions.end};
      merged_row_count_ = static_cast<size_t>(estimate_live_rows(segments, positions));
      merge_ = std::make_shared<CellBuilder>(segments, positions, std::vector(layouts.begin(), layouts.end()),
                                             scorer_, options_.cells);
    }
  }

  void start_extraction_if_due(const std::vector<SegmentView>& segments) {
    std::vector<SegmentView> due_segments;
    for (const SegmentView& view : segments) {
      if (!has_rows_to_compact(view)) {
        continue;
      }
      if (view.vectors) {
        return;  // Compaction has work already.
      }
      if (due_segments.size() < kMaxExtractedSegmentCount) {
        due_segments.push_back(view);
      }
    }
    if (!due_segments.empty() && !has_unrepaired_damage(segments)) {
      extraction_ = std::make_shared<VectorExtraction>(std::move(due_segments), layouts_.get_layouts());
    }
  }

  void finish_extraction() {
    for (const std::shared_ptr<Segment>& segment : rows_.list_segments()) {
      if (std::shared_ptr<VectorColumn> column = extraction_->find_column(*segment)) {
        segment->replace_vectors(std::move(column));
      }
    }
    extraction_.reset();
  }

  const ShardIndexOptions& options_;
  const SpaceScorerPointer scorer_;
  WriteActivity activity_;
  mutable size_t check_count_ = 0;
  RowPosition flushed_end_ = 0;  // Every visible row before it is in a layout.
  std::shared_ptr<CellBuilder> flush_;
  // At most one of these two runs.
  std::shared_ptr<CellBuilder> merge_;
  std::shared_ptr<VectorExtraction> extraction_;
  size_t merged_row_count_ = 0;  // Of merge_.
};

}  // namespace

std::unique_ptr<Retriever> create_cell_retriever(RowStore& rows, const ShardIndexOptions& options,
                                                 SpaceScorerPointer scorer) {
  return std::make_unique<CellRetriever>(rows, options, std::move(scorer));
}

}  // namespace driftless
