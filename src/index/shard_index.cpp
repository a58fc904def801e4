#include "index/shard_index.h"

#include <mutex>

#include "index/store/row_store.h"

namespace driftless {

struct ShardIndex::State {
  State(SpaceId index_space, const ShardIndexOptions& options)
      : space(index_space), rows(options.segment_capacity) {}

  // Requires mutex.
  void publish() {
    auto replacement = std::make_shared<const IndexSnapshot>(space, rows.get_views());
    has_unpublished_changes = false;
    const std::lock_guard lock(snapshot_mutex);
    snapshot.swap(replacement);
  }

  const SpaceId space;

  std::mutex mutex;
  RowStore rows;                         // Guarded by mutex.
  bool has_unpublished_changes = false;  // Guarded by mutex.

  std::mutex snapshot_mutex;
  IndexSnapshotPointer snapshot;  // Guarded by snapshot_mutex.
};

ShardIndex::ShardIndex(SpaceId space, const ShardIndexOptions& options)
    : state_(std::make_unique<State>(space, options)) {
  publish();
}

ShardIndex::~ShardIndex() = default;

SpaceId ShardIndex::get_space() const {
  return state_->space;
}

void ShardIndex::put(const IndexRow& row) {
  const std::vector<Term> terms = extract_terms(row.metadata);
  const std::lock_guard lock(state_->mutex);
  state_->has_unpublished_changes = true;
  state_->rows.put(row.id, row.values, terms);
}

bool ShardIndex::erase(std::string_view id) {
  const std::lock_guard lock(state_->mutex);
  state_->has_unpublished_changes = true;
  return state_->rows.erase(id);
}

bool ShardIndex::replace_code(std::string_view id, const Code& code) {
  const std::lock_guard lock(state_->mutex);
  state_->has_unpublished_changes = true;
  return state_->rows.replace_code(id, code);
}

void ShardIndex::publish() {
  const std::lock_guard lock(state_->mutex);
  state_->publish();
}

std::optional<RowValues> ShardIndex::find(std::string_view id) const {
  const std::lock_guard lock(state_->mutex);
  return state_->rows.find(id);
}

size_t ShardIndex::get_row_count() const {
  const std::lock_guard lock(state_->mutex);
  return state_->rows.get_row_count();
}

IndexSnapshotPointer ShardIndex::get_snapshot() const {
  const std::lock_guard lock(state_->snapshot_mutex);
  return state_->snapshot;
}

bool ShardIndex::run_maintenance_step() {
  const std::lock_guard lock(state_->mutex);
  if (!state_->rows.run_compaction_step()) {
    return false;
  }
  // Otherwise the writer's next publish() includes this step.
  if (!state_->has_unpublished_changes) {
    state_->publish();
  }
  return true;
}

}  // namespace driftless
