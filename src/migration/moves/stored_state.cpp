#include "migration/moves/stored_state.h"

#include "migration/moves/protocol.h"

namespace driftless {

proto::MigrationState parse_migration_state(const proto::ShardState& state) {
  proto::MigrationState migration;
  DRIFTLESS_CHECK(migration.ParseFromString(state.migration_state()));
  return migration;
}

IndexSnapshotPointer hide_moving_rows(const ShardStore& store, IndexSnapshotPointer snapshot,
                                      LogPosition position) {
  // The store is ahead of the index, which may still have rows that the last sweep has deleted.
  const std::shared_ptr<const proto::ShardState> state = store.share_state();
  if (!state->is_migrating() && position >= LogPosition{state->migration_end_position()}) {
    return snapshot;
  }
  return snapshot->hide_rows(
      std::bind_front(&MoveRules::is_hidden, MoveRules(store.get_shard(), parse_migration_state(*state))));
}

uint64_t count_visible_passages(const proto::ShardState& state) {
  if (!state.is_migrating()) {
    return state.passage_count();
  }
  const proto::MigrationState migration = parse_migration_state(state);
  return migration.stage() < proto::MIGRATION_SWITCHED
             ? migration.frozen_passage_count()
             : state.passage_count() - std::min(state.passage_count(), migration.outgoing_count());
}

}  // namespace driftless
