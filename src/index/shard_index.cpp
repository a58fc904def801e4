#include "index/shard_index.h"

#include <spdlog/spdlog.h>

#include "common/mutex.h"
#include "index/layout/layout_builder.h"
#include "index/layout/layout_planner.h"
#include "index/store/row_store.h"

namespace driftless {
namespace {

constexpr auto kClusterCheckInterval = std::chrono::milliseconds(50);
constexpr double kMaxWarmScannedShare = 0.01;
constexpr double kMaxUnfinishedProgress = 0.999;

// Tells whether rows have lately been written in bulk, with no search among the writes.
class LoadDetector {
 public:
  void record_write() { ++write_count_; }
  // The only method that is thread-safe.
  void record_search() { was_searched_.store(true, std::memory_order_relaxed); }

  bool is_loading() {
    const TimePoint now = Clock::now();
    if (const std::chrono::duration<double> elapsed = now - window_start_; elapsed >= kWindow) {
      const bool was_searched = was_searched_.exchange(false, std::memory_order_relaxed);
      is_loading_ = !was_searched && write_count_ > kMinLoadRowsPerS * elapsed.count();
      write_count_ = 0;
      window_start_ = now;
    }
    return is_loading_;
  }

 private:
  static constexpr auto kWindow = std::chrono::milliseconds(700);
  static constexpr double kMinLoadRowsPerS = 100;

  TimePoint window_start_ = Clock::now();
  double write_count_ = 0;
  std::atomic<bool> was_searched_ = false;
  bool is_loading_ = true;
};

}  // namespace

struct ShardIndex::State {
  State(SpaceId index_space, const ShardIndexOptions& index_options)
      : space(index_space), options(index_options), rows(options.segment_capacity) {}

  void publish() EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    auto replacement = std::make_shared<const IndexSnapshot>(space, rows.get_views(), layouts);
    has_unpublished_changes = false;
    const MutexLock lock(snapshot_mutex);
    snapshot.swap(replacement);
  }

  // If the writer has unpublished changes, its next publish() includes the maintenance.
  void publish_maintenance() EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    if (!has_unpublished_changes) {
      publish();
    }
  }

  void record_change() EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    has_unpublished_changes = true;
    load_detector.record_write();
  }

  // Runs one merge with the lock released. Returns false if none is due.
  bool merge_term_tables(std::unique_lock<std::mutex>& lock) EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    const std::optional<TermMerge> merge =
        is_merging_terms
            ? std::nullopt
            : rows.plan_term_merge(/*includes_growing_segment=*/missing_row_count < options.segment_capacity);
    if (!merge) {
      return false;
    }
    is_merging_terms = true;
    lock.unlock();
    const TermTable::Pointer merged = std::ranges::all_of(merge->tables, &TermTable::verify_checksum)
                                          ? TermTable::concatenate_tables(merge->tables)
                                          : nullptr;
    lock.lock();
    is_merging_terms = false;
    if (merged) {
      merge->segment->get_term_writer().replace_tables(merge->tables, merged);
      publish_maintenance();
    }
    return true;
  }

  IndexSnapshotPointer get_snapshot() {
    const MutexLock lock(snapshot_mutex);
    return snapshot;
  }

  void start_layout_if_needed() EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    if (builder || missing_row_count > 0 ||
        (!warm_up_end && options.defers_layouts_during_load && load_detector.is_loading())) {
      return;
    }
    const std::vector<SegmentView> views = rows.get_views();
    if (const std::optional<PositionRange> positions = plan_layout(views, layouts, options)) {
      builder = std::make_shared<LayoutBuilder>(views, *positions, options);
    } else {
      warm_up_end.reset();
    }
  }

  // Ends the warm-up once hardly any restored row lacks a layout.
  void check_warm_up() EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    const std::vector<SegmentView> views = rows.get_views();
    const double row_count = estimate_live_rows(views, {0, *warm_up_end});
    const double scanned_count = estimate_live_rows(
        views, {std::min(*warm_up_end, layouts.empty() ? 0 : layouts.back()->positions.end), *warm_up_end});
    if (row_count < static_cast<double>(options.min_pruned_row_count) ||
        scanned_count <= kMaxWarmScannedShare * row_count) {
      warm_up_end.reset();
    }
    warm_up_progress = 1 - scanned_count / std::max(row_count, 1.0);
  }

  // A restore replaces most rows of such a layout, so rebuilding it before the warm-up would be wasted work.
  bool drop_depleted_layouts(std::unique_lock<std::mutex>& lock) EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    if (missing_row_count == 0 || builder || layouts.empty()) {
      return false;
    }
    const std::vector<SegmentView> views = rows.get_views();
    const auto first = std::ranges::find_if(
        layouts, [&](const LayoutPointer& layout) { return is_layout_depleted(views, *layout); });
    const std::vector<LayoutPointer> dropped(first, layouts.end());
    if (dropped.empty()) {
      return false;
    }
    layouts.erase(first, layouts.end());
    publish_maintenance();
    lock.unlock();
    return true;
  }

  // A layout lacks the rows that were deleted before it was started, so only later snapshots may use it.
  void install_layout(const LayoutPointer& layout) EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    const auto get_begin = [](const LayoutPointer& other) { return other->positions.begin; };
    const auto position =
        layouts.erase(std::ranges::lower_bound(layouts, layout->positions.begin, {}, get_begin),
                      std::ranges::lower_bound(layouts, layout->positions.end, {}, get_begin));
    if (layout->row_count > 0) {
      layouts.insert(position, layout);
    }
    builder.reset();
    if (warm_up_end) {
      check_warm_up();
    }
    publish_maintenance();
  }

  // A flipped bit in a sketch could hide a row. Checks the next cluster, and drops a damaged layout and the
  // later ones, so that their rows are scanned until they have a new one. Returns true if it dropped any.
  bool drop_next_cluster_if_damaged() EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    const TimePoint now = Clock::now();
    if (now < next_check_time) {
      return false;
    }
    next_check_time = now + kClusterCheckInterval;
    size_t cluster_index = checked_cluster_count++;
    for (auto layout = layouts.begin(); layout != layouts.end(); ++layout) {
      if (cluster_index >= (*layout)->clusters.size()) {
        cluster_index -= (*layout)->clusters.size();
        continue;
      }
      if (const Cluster& cluster = (*layout)->clusters[cluster_index];
          cluster.compute_checksum() == cluster.checksum) {
        return false;
      }
      spdlog::error("the search layout of {} rows is damaged in memory; rebuilding it", (*layout)->row_count);
      layouts.erase(layout, layouts.end());
      publish_maintenance();
      return true;
    }
    checked_cluster_count = 0;
    return false;
  }

  const SpaceId space;
  const ShardIndexOptions options;

  Mutex mutex;
  RowStore rows GUARDED_BY(mutex);
  bool has_unpublished_changes GUARDED_BY(mutex) = false;
  bool is_merging_terms GUARDED_BY(mutex) = false;
  std::vector<LayoutPointer> layouts GUARDED_BY(mutex);  // Ordered by position.
  std::shared_ptr<LayoutBuilder> builder GUARDED_BY(mutex);
  size_t missing_row_count GUARDED_BY(mutex) = 0;
  std::optional<RowPosition> warm_up_end
      GUARDED_BY(mutex);  // Set during a warm-up: where the restored rows end.
  double warm_up_progress GUARDED_BY(mutex) = 0;
  size_t checked_cluster_count GUARDED_BY(mutex) = 0;
  TimePoint next_check_time GUARDED_BY(mutex);
  LoadDetector load_detector;  // Requires mutex, except for record_search.

  Mutex snapshot_mutex;
  IndexSnapshotPointer snapshot GUARDED_BY(snapshot_mutex);
  std::atomic<size_t> term_check_count = 0;
};

ShardIndex::ShardIndex(SpaceId space, const ShardIndexOptions& options)
    : state_(std::make_unique<State>(space, options)) {
  publish();
}

ShardIndex::~ShardIndex() = default;

SpaceId ShardIndex::get_space() const {
  return state_->space;
}

void ShardIndex::reserve(size_t row_count) {
  const MutexLock lock(state_->mutex);
  state_->rows.reserve(row_count);
}

void ShardIndex::set_missing_row_count(size_t row_count) {
  const MutexLock lock(state_->mutex);
  if (std::exchange(state_->missing_row_count, row_count) > 0 && row_count == 0) {
    state_->warm_up_end = get_end_position(state_->rows.get_views());
    state_->check_warm_up();
  }
}

double ShardIndex::get_warm_up_progress() const {
  const MutexLock lock(state_->mutex);
  if (state_->missing_row_count > 0) {
    return 0;
  }
  return state_->warm_up_end ? state_->warm_up_progress : 1;
}

void ShardIndex::put(std::string_view id, const RowValues& values, RowTermsPointer terms) {
  MutexLock lock(state_->mutex);
  state_->record_change();
  state_->rows.put(id, values, std::move(terms));
  // Small tables repeat their terms, so a load that outruns the maintenance has to help it.
  if (state_->missing_row_count == 0 && state_->rows.has_term_merge_backlog()) {
    state_->merge_term_tables(lock);
  }
}

bool ShardIndex::erase(std::string_view id) {
  const MutexLock lock(state_->mutex);
  state_->record_change();
  return state_->rows.erase(id);
}

void ShardIndex::publish() {
  const MutexLock lock(state_->mutex);
  state_->publish();
}

std::optional<RowValues> ShardIndex::find(std::string_view id) const {
  const MutexLock lock(state_->mutex);
  return state_->rows.find(id);
}

bool ShardIndex::holds_row(const IndexRow& row) const {
  const RowTerms terms = extract_terms(row.metadata);
  const MutexLock lock(state_->mutex);
  return state_->rows.holds_row(row.id, row.values, terms);
}

std::vector<std::pair<std::string, Version>> ShardIndex::find_rows_with_damaged_terms() {
  return state_->get_snapshot()->find_rows_with_damaged_terms(state_->term_check_count++);
}

size_t ShardIndex::get_row_count() const {
  const MutexLock lock(state_->mutex);
  return state_->rows.get_row_count();
}

IndexSnapshotPointer ShardIndex::get_snapshot() const {
  state_->load_detector.record_search();
  return state_->get_snapshot();
}

bool ShardIndex::run_maintenance_step() {
  MutexLock lock(state_->mutex);
  if (state_->drop_depleted_layouts(lock) || state_->merge_term_tables(lock)) {
    return true;
  }
  if (state_->rows.run_compaction_step()) {
    state_->publish_maintenance();
    return true;
  }
  state_->start_layout_if_needed();
  const std::shared_ptr<LayoutBuilder> builder = state_->builder;
  if (!builder) {
    return state_->drop_next_cluster_if_damaged();
  }
  lock.unlock();
  const auto [did_work, layout, finished_row_count] = builder->run_step();
  lock.lock();
  const double finished_share = finished_row_count / static_cast<double>(state_->rows.get_row_count() + 1);
  state_->warm_up_progress = std::min(state_->warm_up_progress + finished_share, kMaxUnfinishedProgress);
  if (layout) {
    state_->install_layout(layout);
  }
  return did_work;
}

}  // namespace driftless
