#include "index/shard_index.h"

#include "common/concurrency/mutex.h"
#include "index/cells/cell_retriever.h"
#include "index/exhaustive/exhaustive_retriever.h"
#include "index/layout/layout_registry.h"
#include "schema/document_attributes.h"

namespace driftless {
namespace {

constexpr size_t kPrefetchDistance = 8;  // In rows, for the ID table.
// A warm-up is needed if a larger share of the rows lacks a layout.
constexpr double kMaxWarmUnflushedShare = 0.0001;
constexpr double kMaxUnfinishedProgress = 0.999;

std::shared_ptr<SharedLayouts> acquire_layouts(SpaceId space, const ShardIndexOptions& options) {
  return options.layout_registry != nullptr ? options.layout_registry->acquire_layouts(space, options)
                                            : std::make_shared<SharedLayouts>(options);
}

}  // namespace

struct ShardIndex::State {
  State(SpaceId index_space, const ShardIndexOptions& index_options)
      : space(index_space), options(index_options) {}

  void publish() EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    IndexSnapshotPointer replacement = std::make_shared<const IndexSnapshot>(
        space, scorer, rows.get_views(), rows.get_end_position(), layouts, member->get_id());
    member->add_snapshot(replacement);
    layouts->record_writes(std::exchange(unpublished_change_count, 0));
    const MutexLock lock(snapshot_mutex);
    snapshot.swap(replacement);
  }

  // If the writer has unpublished changes, its next publish() includes the maintenance.
  void publish_maintenance() EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    if (unpublished_change_count == 0) {
      publish();
    }
  }

  bool needs_warm_up() EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    const size_t row_count = rows.get_row_count();
    return scorer->find_cell_axes() != nullptr &&
           std::max(row_count, layouts->get_unflushed_row_count()) >= options.cells.min_warmed_row_count &&
           estimate_live_rows(rows.get_views(), member->flushed_end) >
               kMaxWarmUnflushedShare * static_cast<double>(row_count);
  }

  // Runs one merge with the lock released. Returns false if none is due.
  bool merge_attribute_tables(std::unique_lock<std::mutex>& lock) EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    const bool expects_many_rows =
        member->missing_row_count >= options.segment_capacity || layouts->is_loading();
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

  // Returns false if there is nothing to do, apart from the shared layouts and the extraction.
  bool maintain_rows() {
    MutexLock lock(mutex);
    if (rows.flush_attribute_buffer_if_due()) {
      publish_maintenance();
    }
    if (retriever->release_flushed_rows() ||
        (retriever->permits_compaction() && rows.run_compaction_step())) {
      publish_maintenance();
      return true;
    }
    return merge_attribute_tables(lock);
  }

  // Runs the step with the lock released. Returns false if none can run now.
  bool run_extraction_step() {
    MutexLock lock(mutex);
    BuildJobPointer job = retriever->update_extraction();
    lock.unlock();
    const BuildJob::StepResult step = job ? job->run_step() : BuildJob::StepResult();
    if (step.is_last) {
      lock.lock();
      retriever->finish_extraction();
      publish_maintenance();
      lock.unlock();  // The job frees its inputs.
    }
    return step.did_work;
  }

  const SpaceId space;
  const ShardIndexOptions options;
  const std::shared_ptr<SharedLayouts> layouts = acquire_layouts(space, options);
  const std::shared_ptr<LayoutMember> member = layouts->add_member();

  Mutex mutex;
  SpaceScorerPointer scorer GUARDED_BY(mutex) = std::make_shared<const SpaceScorer>();
  RowStore rows GUARDED_BY(mutex){
      options.segment_capacity,
      [this](PageSize page_size) NO_THREAD_SAFETY_ANALYSIS { return retriever->create_column(page_size); }};
  std::unique_ptr<Retriever> retriever GUARDED_BY(mutex) =
      std::make_unique<ExhaustiveRetriever>(options.segment_capacity);
  size_t unpublished_change_count GUARDED_BY(mutex) = 0;
  bool is_merging_attributes GUARDED_BY(mutex) = false;

  Mutex snapshot_mutex;
  IndexSnapshotPointer snapshot GUARDED_BY(snapshot_mutex);
  std::atomic<size_t> check_count = 0;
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
    state_->retriever =
        create_cell_retriever(state_->rows, *state_->layouts, *state_->member, state_->options, scorer);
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
  if (state_->member->missing_row_count > 0 && row_count == 0 && state_->needs_warm_up()) {
    state_->member->warm_up_end = state_->rows.get_end_position();
  }
  state_->member->missing_row_count = row_count;
}

double ShardIndex::get_warm_up_progress() const {
  const MutexLock lock(state_->mutex);
  const LayoutMember& member = *state_->member;
  if (!member.is_warming_up()) {
    return 1;
  }
  const double covered_count =
      member.finished_row_count + estimate_live_rows(state_->rows.get_views(), 0, member.flushed_end);
  const size_t row_count = state_->rows.get_row_count() + member.missing_row_count;
  return std::min(covered_count / static_cast<double>(row_count + 1), kMaxUnfinishedProgress);
}

void ShardIndex::put(const IndexRow& row) {
  PreparedRow prepared{
      row.id, row.values, row.vector,
      std::make_shared<const RowAttributes>(extract_passage_attributes(row.id, row.metadata))};
  put_rows({&prepared, 1});
}

void ShardIndex::put_rows(std::span<const PreparedRow> rows, const AttributeBatch* attributes) {
  DRIFTLESS_CHECK(attributes == nullptr || attributes->table->get_row_count() == rows.size());
  std::vector<RowId> ids(rows.size());
  std::vector<char> continues_entry(rows.size() + 1);
  for (size_t index = 0; index < rows.size(); ++index) {
    ids[index] = RowId::parse(rows[index].id);
    continues_entry[index] =
        static_cast<char>(index > 0 && IdTable::continues_entry(ids[index - 1], ids[index]));
  }
  MutexLock lock(state_->mutex);
  RowStore& store = state_->rows;
  // A segment with old and restored rows would make every search of this shard visit the old layout too.
  if (state_->member->missing_row_count >= state_->options.segment_capacity) {
    store.close_segment_if_mostly_deleted();
  }
  const bool has_attributes = attributes != nullptr && store.try_append_attributes(*attributes);
  bool is_new = false;
  for (size_t index = 0; index < rows.size(); ++index) {
    if (const size_t later = index + kPrefetchDistance; later < rows.size() && continues_entry[later] == 0) {
      store.get_id_table().prefetch_entry(ids[later]);
    }
    // One lookup serves successive passages of a new document.
    if (continues_entry[index] == 0) {
      is_new = continues_entry[index + 1] != 0 && !store.get_id_table().has_related_entry(ids[index]);
    }
    ++state_->unpublished_change_count;
    std::invoke(is_new ? &RowStore::insert_row : &RowStore::put_row, store, ids[index], rows[index].values,
                rows[index].vector, has_attributes ? nullptr : rows[index].attributes);
    // Small tables repeat their attributes, so a load that outruns the maintenance has to help it.
    if (state_->member->missing_row_count == 0 && state_->rows.has_attribute_merge_backlog()) {
      state_->merge_attribute_tables(lock);
    }
  }
}

size_t ShardIndex::erase_rows(std::span<const std::string_view> ids) {
  const MutexLock lock(state_->mutex);
  size_t erased_count = 0;
  for (size_t index = 0; index < ids.size(); ++index) {
    state_->rows.get_id_table().prefetch_entry(
        RowId::parse(ids[std::min(index + kPrefetchDistance, ids.size() - 1)]));
    ++state_->unpublished_change_count;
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
  state_->layouts->verify_next_part();
  return state_->get_snapshot()->find_damaged_rows(state_->check_count++);
}

size_t ShardIndex::count_rows_awaiting_layout() const {
  return state_->layouts->count_rows_awaiting_layout(*state_->member);
}

size_t ShardIndex::get_row_count() const {
  const MutexLock lock(state_->mutex);
  return state_->rows.get_row_count();
}

IndexSnapshotPointer ShardIndex::get_snapshot() const {
  state_->layouts->record_search();
  return peek_snapshot();
}

IndexSnapshotPointer ShardIndex::peek_snapshot() const {
  return state_->get_snapshot();
}

bool ShardIndex::has_heavy_job() const {
  return state_->layouts->has_heavy_job();
}

bool ShardIndex::run_maintenance_step(MaintenanceScope scope) {
  if (scope == MaintenanceScope::kHeavy) {
    return state_->layouts->run_step(*state_->member, scope);
  }
  return state_->maintain_rows() || state_->layouts->run_step(*state_->member, scope) ||
         state_->run_extraction_step();
}

}  // namespace driftless
