#include "index/shard_index.h"

#include "common/concurrency/mutex.h"
#include "index/layout/layout_set.h"

namespace driftless {
namespace {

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

  // Creates an object that reads codes without the lock.
  template <typename Reader, typename... Arguments>
  std::shared_ptr<Reader> create_reader(Arguments&&... arguments) {
    ++*reader_count;
    return {new Reader(std::forward<Arguments>(arguments)...), [count = reader_count](Reader* reader) {
              delete reader;
              --*count;
            }};
  }

  void publish() EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    auto replacement = create_reader<const IndexSnapshot>(space, rows.get_views(), layouts.get_layouts());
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
    const bool expects_many_rows = layouts.get_missing_row_count() >= options.segment_capacity ||
                                   (options.defers_layouts_during_load && load_detector.is_loading());
    const std::optional<TermMerge> merge =
        is_merging_terms ? std::nullopt : rows.plan_term_merge(expects_many_rows);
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

  // Runs one step of the builder with the lock released. Returns false if none can run now.
  bool run_build_step(std::unique_lock<std::mutex>& lock) EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    const std::shared_ptr<LayoutBuilder> running_builder = builder;
    lock.unlock();
    const LayoutBuilder::StepResult step = running_builder->run_step();
    lock.lock();
    if (builder == running_builder) {
      layouts.record_build_step(step);
      if (step.layout) {
        builder.reset();
        publish_maintenance();
      }
    }
    return step.did_work;
  }

  void start_layout_if_needed() EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    if (builder ||
        (!layouts.is_warming_up() && options.defers_layouts_during_load && load_detector.is_loading())) {
      return;
    }
    if (const std::optional<PositionRange> positions = layouts.plan_next_layout()) {
      builder = create_reader<LayoutBuilder>(rows.get_views(), *positions, options, page_pool);
    }
  }

  const SpaceId space;
  const ShardIndexOptions options;

  Mutex mutex;
  RowStore rows GUARDED_BY(mutex);
  bool has_unpublished_changes GUARDED_BY(mutex) = false;
  bool is_merging_terms GUARDED_BY(mutex) = false;
  LayoutSet layouts GUARDED_BY(mutex){rows, options};
  std::shared_ptr<LayoutBuilder> builder GUARDED_BY(mutex);
  std::shared_ptr<PagePool> page_pool GUARDED_BY(mutex);  // From clearing codes to the end of the warm-up.
  // The snapshots and builders that exist. They may outlive the index.
  const std::shared_ptr<std::atomic<size_t>> reader_count = std::make_shared<std::atomic<size_t>>();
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
  state_->layouts.set_missing_row_count(row_count);
}

double ShardIndex::get_warm_up_progress() const {
  const MutexLock lock(state_->mutex);
  return state_->layouts.get_warm_up_progress();
}

bool ShardIndex::try_clear_codes(std::span<const std::string_view> ids) {
  MutexLock lock(state_->mutex);
  state_->builder.reset();
  state_->publish();
  if (*state_->reader_count > 1) {
    return false;
  }
  const std::vector<LayoutPointer> dropped_layouts = state_->layouts.drop_all_layouts();
  for (const std::string_view id : ids) {
    state_->rows.clear_code(id);
  }
  state_->publish();
  if (!state_->page_pool) {
    state_->page_pool = std::make_shared<PagePool>();
  }
  const std::shared_ptr<PagePool> page_pool = state_->page_pool;
  lock.unlock();
  for (const LayoutPointer& layout : dropped_layouts) {
    page_pool->take_pages(layout->storage->lines.release_mapping());
  }
  return true;
}

std::vector<bool> ShardIndex::restore_cleared_codes(std::span<const PreparedRow> rows) {
  std::vector<bool> are_restored(rows.size());
  const MutexLock lock(state_->mutex);
  for (size_t index = 0; index < rows.size(); ++index) {
    are_restored[index] = state_->rows.restore_cleared_code(rows[index].id, rows[index].values);
  }
  return are_restored;
}

bool ShardIndex::has_cleared_codes() const {
  const MutexLock lock(state_->mutex);
  return state_->rows.count_cleared_rows() > 0;
}

void ShardIndex::put(const IndexRow& row) {
  PreparedRow prepared{row.id, row.values, std::make_shared<const RowTerms>(extract_terms(row.metadata))};
  put_rows({&prepared, 1});
}

void ShardIndex::put_rows(std::span<const PreparedRow> rows) {
  constexpr size_t kPrefetchDistance = 8;
  MutexLock lock(state_->mutex);
  for (size_t index = 0; index < rows.size(); ++index) {
    state_->rows.prefetch_entry(rows[std::min(index + kPrefetchDistance, rows.size() - 1)].id);
    state_->record_change();
    state_->rows.put(rows[index].id, rows[index].values, rows[index].terms);
    // Small tables repeat their terms, so a load that outruns the maintenance has to help it.
    if (state_->layouts.get_missing_row_count() == 0 && state_->rows.has_term_merge_backlog()) {
      state_->merge_term_tables(lock);
    }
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
  return peek_snapshot();
}

IndexSnapshotPointer ShardIndex::peek_snapshot() const {
  return state_->get_snapshot();
}

bool ShardIndex::run_maintenance_step() {
  std::vector<LayoutPointer> dropped_layouts;  // Destroyed after the lock is released.
  MutexLock lock(state_->mutex);
  if (state_->rows.flush_term_buffer_if_due()) {
    state_->publish_maintenance();
  }
  if (state_->merge_term_tables(lock)) {
    return true;
  }
  if (!state_->layouts.is_warming_up()) {
    state_->page_pool.reset();
  }
  if (!state_->builder) {
    dropped_layouts = state_->layouts.get_missing_row_count() > 0
                          ? state_->layouts.drop_depleted_layouts()
                          : state_->layouts.drop_next_cluster_if_damaged();
  }
  if (!dropped_layouts.empty() || state_->rows.run_compaction_step()) {
    state_->publish_maintenance();
    return true;
  }
  state_->start_layout_if_needed();
  return state_->builder && state_->run_build_step(lock);
}

}  // namespace driftless
