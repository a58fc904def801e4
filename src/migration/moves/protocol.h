// The rules by which one shard takes part in the migration to routing by document. They have no I/O.
//
// Releases before 0.3.0 routed every passage by its whole ID. The migration moves the passages of documents
// between the existing shards, while writes pause and reads continue:
//
// 1. Freeze. Each shard logs the end of its writes.
// 2. Copy. Each shard sends the passages that move to their new shards, which store and index them, but hide
//    them. The copies get versions above all that any shard has issued, because versions are entity tags.
// 3. Count. Each shard closes, so that no late copy follows. It then reads its records, and sums up those
//    that move away and those that have arrived. Unless the sums agree, each shard removes the copies of
//    passages that have been deleted, and the copy is repeated.
// 4. Seal, and then switch. A switched shard shows its copies, and hides the passages that have moved away.
//    Once all have switched, the controller publishes the new shard map.
// 5. Sweep. Each shard deletes the passages that have moved away.
// 6. Finish. The shards and then the gateways accept writes.
//
// Every shard reaches a stage before any is told to enter the next. So a read under the legacy map has seen
// no switched shard if any one shard is still unsealed after it, and a read under the new map sees only
// switched shards. Each stage is in the shard's log, so any process may stop at any time.
#pragma once

#include <optional>
#include <string_view>

#include "placement/shard_map.h"
#include "proto/migration.pb.h"

namespace driftless {

// The beginning of the digest by which release 0.2.0 identifies a document in its rows.
uint64_t hash_unfinished_document(std::string_view id_digest);

// Tells where a shard's passages belong.
class MoveRules {
 public:
  // state must be frozen.
  MoveRules(ShardId shard, const proto::MigrationState& state);

  bool is_copy(Version version) const { return version > frozen_version_; }
  // Returns nothing if the passage stays.
  std::optional<ShardId> find_destination(std::string_view id, Version version) const;
  // Returns the shard that has sent the passage, or nothing if it is no copy.
  std::optional<ShardId> find_source(std::string_view id, Version version) const;
  // Whether reads must leave the passage out.
  bool is_hidden(std::string_view id, Version version) const;
  void add_to_census(proto::ShardCensus& census, std::string_view id, Version version,
                     uint64_t content_hash) const;

 private:
  ShardId shard_;
  uint32_t shard_count_;
  Version frozen_version_;
  bool is_switched_;
};

// Called after a read under the legacy shard map, with the state of any one shard.
inline bool is_legacy_read_valid(const proto::MigrationState& state) {
  return state.stage() < proto::MIGRATION_SEALED;
}

// After an attempt's copy, a shard logs two more CopyProgress steps, with these offsets from frozen_version.
// Once its primary has applied the first, it proposes no more batches. So they all precede the second.
inline constexpr Version kClosedCopyOffset = 1;
inline constexpr Version kDrainedCopyOffset = 2;

// Whether the shard refuses copies and deletes of damaged passages until its next attempt.
inline bool is_closed(const proto::MigrationState& state) {
  return state.copied_version() >= state.frozen_version() + kClosedCopyOffset;
}

// Whether the passage with this version may still be deleted, given that its text is unreadable. Another
// shard may have a copy, which the census then finds.
inline bool may_delete_passage(const proto::MigrationState& state, Version version) {
  return state.stage() == proto::MIGRATION_FROZEN && version > state.copied_version() &&
         version <= state.frozen_version();
}

// In later attempts, the step has no effect, and a batch deletes the passage instead.
inline bool accepts_delete_step(const proto::MigrationState& state) {
  return state.attempt() <= 1;
}

// A shard that has lost all its replicas has deleted nothing, so the copies are all that is left of it.
inline bool was_empty_at_freeze(const proto::MigrationState& state) {
  return state.frozen_version() == 0;
}

// Whether a copy may be removed if the shard that has sent it lacks its ID. source_state is from after that
// read.
inline bool may_remove_copy(const proto::MigrationState& source_state) {
  return source_state.stage() <= proto::MIGRATION_SWITCHED && !was_empty_at_freeze(source_state);
}

// What a shard's log has made of the step's other inputs.
struct ShardCounters {
  Version last_version = 0;
  uint64_t passage_count = 0;
};

// Every replica calls it at the step's log position. Returns false, and changes nothing, if the step does not
// fit the state. Otherwise the caller changes the rows that a sweep lists.
bool apply_migration_step(const proto::MigrationStep& step, proto::MigrationState& state,
                          ShardCounters& counters);

// What a shard's primary does next.
struct ShardTask {
  enum class Kind {
    kWait,
    kLogStep,
    // Sends the passages after MigrationState.copied_version, and then logs the step with its progress.
    kCopy,
    // Removes the copies of deleted passages, and then logs the step.
    kRemoveCopies,
    // Sets the report's census.
    kCount,
    // Reads the passages after MigrationState.swept_version, and logs the step with them.
    kSweep,
  };
  Kind kind = Kind::kWait;
  proto::MigrationStep step;
  // For ShardCensus.attempt. Zero unless all shards are known to have finished that attempt's copy.
  uint32_t census_attempt = 0;
};

// The command and the report may be outdated.
ShardTask plan_shard_task(const proto::MigrationCommand& command, const proto::ShardMigrationReport& report);

}  // namespace driftless
