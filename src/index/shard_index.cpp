#include "index/shard_index.h"

#include "common/concurrency/mutex.h"
#include "index/cells/cell_retriever.h"
#include "index/exhaustive/exhaustive_retriever.h"
#include "schema/document_attributes.h"

namespace driftless {
namespace {

constexpr size_t kPrefetchDistance = 8;  // In rows, for the ID table.

// Tells whether rows have lately been written in bulk, with no search among the writes.
class LoadDetector {
 public:
  void record_write() { ++write_count_; }
  // The only method that is thread-safe.
  void record_search() { was_searched_.store(true, std::memory_order_relaxed); }

  WriteActivity get_activity() {
    const TimePoint now = Clock::now();
    // A search ends the load at once, because it and its successors pay for every row without a layout.
    if (was_searched_.exchange(false, std::memory_order_relaxed)) {
      has_window_search_ = true;
      activity_.is_loading = false;
      load_end_time_ = now;
    }
    if (const std::chrono::duration<double> elapsed = now - window_start_; elapsed >= kWindow) {
      activity_.rows_per_second = write_count_ / elapsed.count();
      if (!std::exchange(has_window_search_, false) && activity_.rows_per_second > kMinLoadRowsPerS) {
        load_end_time_ = now + kMaxLoadPause;
      }
      activity_.is_loading = now < load_end_time_;
      write_count_ = 0;
      window_start_ = now;
    }
    return activity_;
  }

 private:
  static constexpr auto kWindow = std::chrono::milliseconds(700);
  static constexpr double kMinLoadRowsPerS = 100;
  // A saturated node applies a shard's batches seconds apart. Each pause taken for the end would start a
  // merge.
  static constexpr auto kMaxLoadPause = std::chrono::seconds(6);

  TimePoint window_start_ = Clock::now();
  TimePoint load_end_time_;
  double write_count_ = 0;
  std::atomic<bool> was_searched_ = false;  // Since the last call of get_activity.
  bool has_window_search_ = false;
  WriteActivity activity_{.is_loading = true};
};

}  // namespace

struct ShardIndex::State {
  State(SpaceId index_space, const ShardIndexOptions& index_options)
      : space(index_space), options(index_options) {}

  LayoutSet& get_layouts() EXCLUSIVE_LOCKS_REQUIRED(mutex) { return retriever->get_layout_set(); }

  WriteActivity get_activity() EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    WriteActivity activity = load_detector.get_activity();
    activity.is_loading &= options.defers_layouts_during_load;
    return activity;
  }

  void publish() EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    IndexSnapshotPointer replacement =
        std::make_shared<const IndexSnapshot>(space, scorer, rows.get_views(), get_layouts().get_layouts());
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
  bool merge_attribute_tables(std::unique_lock<std::mutex>& lock) EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    const bool expects_many_rows =
        get_layouts().get_missing_row_count() >= options.segment_capacity || get_activity().is_loading;
    const std::optional<AttributeMerge> merge =
        is_merging_attributes ? std::nullopt : rows.plan_attribute_merge(expects_many_rows);
    if (!merge) {
      return false;
    }
    is_merging_attributes = true;
    lock.unlock();
    const AttributeTable::Pointer merged =
        std::ranges::all_of(merge->tables, &AttributeTable::verify_checksum)
            ? AttributeTable::concatenate_tables(merge->tables)
            : nullptr;
    lock.lock();
    is_merging_attributes = false;
    if (merged) {
      merge->segment->get_attribute_writer().replace_tables(merge->tables, merged);
      publish_maintenance();
    }
    return true;
  }

  IndexSnapshotPointer get_snapshot() {
    const MutexLock lock(snapshot_mutex);
    return snapshot;
  }

  // Runs one step of a job with the lock released. Returns false if none can run now.
  bool run_job_step(std::unique_lock<std::mutex>& lock, MaintenanceScope scope)
      EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    std::vector<BuildJobPointer> jobs = retriever->update_jobs(get_activity());
    has_heavy_job = std::ranges::any_of(jobs, [&](const BuildJobPointer& job) EXCLUSIVE_LOCKS_REQUIRED(
                                                  mutex) { return retriever->is_job_heavy(*job); });
    for (const BuildJobPointer& job : jobs) {
      if (scope != MaintenanceScope::kAll &&
          retriever->is_job_heavy(*job) != (scope == MaintenanceScope::kHeavy)) {
        continue;
      }
      const bool is_urgent = retriever->is_job_urgent(*job);
      lock.unlock();
      BuildJob::StepResult step;
      const auto run_step = [&] { step = job->run_step(); };
      is_urgent ? options.run_urgent_step(run_step) : run_step();
      lock.lock();
      retriever->record_step(*job, step);
      if (step.is_last) {
        publish_maintenance();
      }
      if (step.did_work) {
        lock.unlock();  // A finished job frees its inputs.
        jobs.clear();
        lock.lock();
        return true;
      }
    }
    return false;
  }

  const SpaceId space;
  const ShardIndexOptions options;

  Mutex mutex;
  SpaceScorerPointer scorer GUARDED_BY(mutex) = std::make_shared<const SpaceScorer>();
  RowStore rows GUARDED_BY(mutex){
      options.segment_capacity,
      [this](PageSize page_size) NO_THREAD_SAFETY_ANALYSIS { return retriever->create_column(page_size); }};
  std::unique_ptr<Retriever> retriever GUARDED_BY(mutex) =
      std::make_unique<ExhaustiveRetriever>(rows, options.segment_capacity);
  bool has_unpublished_changes GUARDED_BY(mutex) = false;
  bool is_merging_attributes GUARDED_BY(mutex) = false;
  LoadDetector load_detector;  // Requires mutex, except for record_search.

  Mutex snapshot_mutex;
  IndexSnapshotPointer snapshot GUARDED_BY(snapshot_mutex);
  std::atomic<size_t> check_count = 0;
  std::atomic<bool> has_heavy_job = false;
};

ShardIndex::ShardIndex(SpaceId space, const ShardIndexOptions& options)
    : state_(std::make_unique<State>(space, options)) {
  publish();
}

ShardIndex::~ShardIndex() = default;

SpaceId ShardIndex::get_space() const {
  return state_->space;
}

void ShardIndex::set_scorer(SpaceScorerPointer scorer) {
  const MutexLock lock(state_->mutex);
  DRIFTLESS_CHECK(state_->rows.list_segments().empty());
  if (scorer->find_cell_axes() != nullptr) {
    const size_t missing_row_count = state_->get_layouts().get_missing_row_count();
    state_->retriever = create_cell_retriever(state_->rows, state_->options, scorer);
    state_->get_layouts().set_missing_row_count(missing_row_count);
  }
  state_->scorer = std::move(scorer);
  state_->publish();
}

void ShardIndex::reserve(size_t row_count) {
  const MutexLock lock(state_->mutex);
  state_->rows.reserve(row_count);
}

void ShardIndex::set_missing_row_count(size_t row_count) {
  const MutexLock lock(state_->mutex);
  state_->get_layouts().set_missing_row_count(row_count);
}

double ShardIndex::get_warm_up_progress() const {
  const MutexLock lock(state_->mutex);
  return state_->get_layouts().get_warm_up_progress();
}

void ShardIndex::put(const IndexRow& row) {
  PreparedRow prepared{
      row.id, row.values, row.vector,
      std::make_shared<const RowAttributes>(extract_passage_attributes(row.id, row.metadata))};
  put_rows({&prepared, 1});
}

void ShardIndex::put_rows(std::span<const PreparedRow> rows, const AttributeBatch* attributes) {
  DRIFTLESS_CHECK(attributes == nullptr || attributes->table->get_row_count() == rows.size());
  MutexLock lock(state_->mutex);
  const bool has_attributes = attributes != nullptr && state_->rows.try_append_attributes(*attributes);
  for (size_t index = 0; index < rows.size(); ++index) {
    state_->rows.prefetch_entry(rows[std::min(index + kPrefetchDistance, rows.size() - 1)].id);
    state_->record_change();
    state_->rows.put(rows[index].id, rows[index].values, rows[index].vector,
                     has_attributes ? nullptr : rows[index].attributes);
    // Small tables repeat their attributes, so a load that outruns the maintenance has to help it.
    if (state_->get_layouts().get_missing_row_count() == 0 && state_->rows.has_attribute_merge_backlog()) {
      state_->merge_attribute_tables(lock);
    }
  }
}

size_t ShardIndex::erase_rows(std::span<const std::string_view> ids) {
  const MutexLock lock(state_->mutex);
  size_t erased_count = 0;
  for (size_t index = 0; index < ids.size(); ++index) {
    state_->rows.prefetch_entry(ids[std::min(index + kPrefetchDistance, ids.size() - 1)]);
    state_->record_change();
    erased_count += state_->rows.erase(ids[index]) ? 1 : 0;
  }
  return erased_count;
}

void ShardIndex::publish() {
  const MutexLock lock(state_->mutex);
  state_->publish();
}

std::optional<RowValues> ShardIndex::find(std::string_view id) const {
  const MutexLock lock(state_->mutex);
  const std::optional<RowStore::StoredRow> stored = state_->rows.find_row(id);
  return stored ? std::optional(stored->segment->get_values(stored->row)) : std::nullopt;
}

bool ShardIndex::holds_row(const IndexRow& row) const {
  const RowAttributes attributes = extract_passage_attributes(row.id, row.metadata);
  const MutexLock lock(state_->mutex);
  const std::optional<RowStore::StoredRow> stored =
      state_->rows.find_intact_row(row.id, row.values, attributes);
  return stored && state_->retriever->holds_vector(*stored, row.vector);
}

std::vector<std::pair<std::string, Version>> ShardIndex::find_damaged_rows() {
  return state_->get_snapshot()->find_damaged_rows(state_->check_count++);
}

size_t ShardIndex::count_rows_awaiting_layout() const {
  const MutexLock lock(state_->mutex);
  return state_->retriever->count_rows_awaiting_layout();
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

bool ShardIndex::has_heavy_job() const {
  return state_->has_heavy_job;
}

bool ShardIndex::run_maintenance_step(MaintenanceScope scope) {
  std::vector<LayoutPointer> dropped_layouts;  // Destroyed after the lock is released.
  MutexLock lock(state_->mutex);
  if (scope == MaintenanceScope::kHeavy) {
    return state_->run_job_step(lock, scope);
  }
  if (state_->rows.flush_attribute_buffer_if_due()) {
    state_->publish_maintenance();
  }
  if (state_->merge_attribute_tables(lock)) {
    return true;
  }
  dropped_layouts = state_->retriever->drop_obsolete_layouts();
  if (!dropped_layouts.empty() ||
      (state_->retriever->permits_compaction() && state_->rows.run_compaction_step())) {
    state_->publish_maintenance();
    return true;
  }
  return state_->run_job_step(lock, scope);
}

}  // namespace driftless
