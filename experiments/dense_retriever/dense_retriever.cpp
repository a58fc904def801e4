#include "index/dense/dense_retriever.h"

#include <spdlog/spdlog.h>

#include "index/dense/code_column.h"
#include "index/dense/layout/dense_builder.h"
#include "index/dense/layout/dense_planner.h"

namespace driftless {
namespace {

constexpr auto kClusterCheckInterval = std::chrono::milliseconds(50);
constexpr double kMaxWarmScannedShare = 0.01;

CodeColumn& get_column(RowStore::StoredRow row) {
  return static_cast<CodeColumn&>(*row.segment->get_vectors());
}

class DenseRetriever final : public Retriever {
 public:
  DenseRetriever(RowStore& rows, const ShardIndexOptions& options)
      : Retriever(rows, {options.min_pruned_row_count, kMaxWarmScannedShare}), options_(options) {}

  std::shared_ptr<VectorColumn> create_column(PageSize page_size) const override {
    return std::make_shared<CodeColumn>(options_.segment_capacity, page_size);
  }

  bool holds_vector(RowStore::StoredRow row, std::string_view vector) const override {
    const RowRange stored = get_column(row).get_rows(row.row, row.row + 1);
    const Code code = remove_bias(*stored.codes);
    return view_code_bytes(code) == vector && *stored.squared_norms == compute_squared_norm(code);
  }

  size_t count_rows_awaiting_layout() const override {
    return static_cast<size_t>(count_due_rows(rows_.get_views(), layouts_.get_covered_end(), options_));
  }

  // A layout is dropped together with the later ones, so that their rows are scanned until they have a new
  // one.
  std::vector<LayoutPointer> drop_obsolete_layouts() override {
    if (!layouts_.is_warming_up()) {
      page_pool_.reset();
    }
    if (builder_) {
      return {};
    }
    return layouts_.drop_layouts(
        layouts_.get_missing_row_count() > 0 ? find_depleted_layout() : check_next_cluster(),
        layouts_.get_layouts().size());
  }

  bool permits_compaction() const override { return true; }

  std::vector<BuildJobPointer> update_jobs(const WriteActivity& activity) override {
    if (!builder_ && (layouts_.is_warming_up() || !activity.is_loading)) {
      if (const std::optional<PositionRange> positions = plan_next_layout()) {
        builder_ = std::make_shared<DenseBuilder>(rows_.get_views(), *positions, options_, page_pool_);
      }
    }
    return builder_ ? std::vector<BuildJobPointer>{builder_} : std::vector<BuildJobPointer>();
  }

  void record_step(const BuildJob& job, const BuildJob::StepResult& step) override {
    if (&job == builder_.get()) {
      layouts_.record_progress(step.finished_row_count);
      if (step.is_last) {
        layouts_.discard_progress();
        layouts_.install_layout(std::exchange(builder_, nullptr)->get_layout());
      }
    }
  }

  bool prepare_clearing() override {
    builder_.reset();
    layouts_.discard_progress();
    return true;
  }

  Callback<void()> clear_vectors(std::span<const std::string_view> ids) override {
    for (const std::string_view id : ids) {
      const RowStore::StoredRow row = rows_.find_row(id).value();
      get_column(row).replace_code(row.row, std::nullopt);
    }
    if (!page_pool_) {
      page_pool_ = std::make_shared<PagePool>();
    }
    return [page_pool = page_pool_, dropped = layouts_.drop_layouts(0, layouts_.get_layouts().size())] {
      for (const LayoutPointer& layout : dropped) {
        page_pool->take_pages(get_dense_layout(layout).storage->lines.release_mapping());
      }
    };
  }

  bool restore_cleared_vector(RowStore::StoredRow row, std::string_view vector) override {
    const bool is_cleared = get_column(row).is_cleared(row.row);
    if (is_cleared) {
      get_column(row).set_vector(row.row, vector);
    }
    return is_cleared;
  }

 private:
  std::optional<PositionRange> plan_next_layout() {
    const std::vector<SegmentView> segments = rows_.get_views();
    if (const auto positions = layouts_.is_warming_up() ? plan_restored_layout(segments) : std::nullopt) {
      return positions;
    }
    if (layouts_.get_missing_row_count() > 0 || rows_.count_cleared_rows() > 0) {
      return std::nullopt;
    }
    const std::optional<PositionRange> positions =
        plan_dense_layout(segments, layouts_.get_layouts(), options_);
    if (!positions) {
      layouts_.end_warm_up();
    }
    return positions;
  }

  // It absorbs no earlier layout, so a restore lays out each row once.
  std::optional<PositionRange> plan_restored_layout(std::span<const SegmentView> segments) const {
    const PositionRange positions{layouts_.get_covered_end(),
                                  std::min(get_end_position(segments), rows_.find_first_cleared_segment())};
    if (positions.end <= positions.begin) {
      return std::nullopt;
    }
    const auto row_count = static_cast<size_t>(estimate_live_rows(segments, positions));
    const size_t missing_row_count = layouts_.get_missing_row_count();
    const bool is_due = missing_row_count == 0 ? row_count >= options_.min_pruned_row_count
                                               : row_count >= options_.restored_layout_row_count &&
                                                     missing_row_count >= options_.min_pruned_row_count;
    return is_due && row_count <= options_.max_layout_row_count ? std::optional(positions) : std::nullopt;
  }

  // This method and the next return the index of a layout to drop, or else the layout count.
  size_t find_depleted_layout() const {
    const std::vector<SegmentView> segments = rows_.get_views();
    const auto is_depleted = [&](const LayoutPointer& layout) {
      return is_layout_depleted(segments, *layout);
    };
    return std::ranges::find_if(layouts_.get_layouts(), is_depleted) - layouts_.get_layouts().begin();
  }

  // A flipped bit in a sketch could hide a row. Verifies the checksum of the next cluster, if that is due.
  size_t check_next_cluster() {
    const std::vector<LayoutPointer>& layouts = layouts_.get_layouts();
    const TimePoint now = Clock::now();
    if (now < next_check_time_) {
      return layouts.size();
    }
    next_check_time_ = now + kClusterCheckInterval;
    size_t cluster_index = checked_cluster_count_++;
    for (size_t index = 0; index < layouts.size(); ++index) {
      const DenseLayout& layout = get_dense_layout(layouts[index]);
      if (cluster_index >= layout.clusters.size()) {
        cluster_index -= layout.clusters.size();
        continue;
      }
      if (const Cluster& cluster = layout.clusters[cluster_index];
          cluster.compute_checksum() == cluster.checksum) {
        return layouts.size();
      }
      spdlog::error("the search layout of {} rows is damaged in memory; rebuilding it", layout.row_count);
      return index;
    }
    checked_cluster_count_ = 0;
    return layouts.size();
  }

  const ShardIndexOptions& options_;
  std::shared_ptr<DenseBuilder> builder_;
  std::shared_ptr<PagePool> page_pool_;  // From clearing codes to the end of the warm-up.
  size_t checked_cluster_count_ = 0;
  TimePoint next_check_time_;
};

}  // namespace

std::unique_ptr<Retriever> create_dense_retriever(RowStore& rows, const ShardIndexOptions& options) {
  return std::make_unique<DenseRetriever>(rows, options);
}

}  // namespace driftless
