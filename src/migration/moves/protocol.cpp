#include "migration/moves/protocol.h"

#include <algorithm>

#include "common/hash.h"

namespace driftless {
namespace {

using Command = proto::MigrationCommand;
using Step = proto::MigrationStep;

// Moves to next_stage if that follows the current one.
bool advance_stage(proto::MigrationState& state, proto::MigrationStage next_stage) {
  if (state.stage() + 1 != next_stage) {
    return false;
  }
  state.set_stage(next_stage);
  return true;
}

bool may_copy(const proto::MigrationState& state) {
  return state.stage() >= proto::MIGRATION_FROZEN && state.stage() <= proto::MIGRATION_SWITCHED;
}

bool apply_sweep(const Step::Sweep& sweep, proto::MigrationState& state) {
  if ((state.stage() != proto::MIGRATION_SWITCHED && state.stage() != proto::MIGRATION_SWEEPING) ||
      sweep.after_version() != state.swept_version()) {
    return false;
  }
  state.set_stage(sweep.is_last() ? proto::MIGRATION_SWEPT : proto::MIGRATION_SWEEPING);
  state.set_swept_version(sweep.last_version());
  state.set_outgoing_count(state.outgoing_count() -
                           std::min<uint64_t>(state.outgoing_count(), sweep.outgoing_versions_size()));
  return true;
}

bool change_state(const Step& step, proto::MigrationState& state, const ShardCounters& counters) {
  switch (step.kind_case()) {
    case Step::kFreeze:
      if (!advance_stage(state, proto::MIGRATION_FROZEN)) {
        return false;
      }
      state.set_shard_count(step.freeze().shard_count());
      state.set_frozen_version(counters.last_version);
      state.set_frozen_passage_count(counters.passage_count);
      return true;
    case Step::kBeginCopy:
      if (!may_copy(state) || step.begin_copy().attempt() <= state.attempt()) {
        return false;
      }
      state.set_attempt(step.begin_copy().attempt());
      state.set_copied_version(0);
      return true;
    case Step::kCopyProgress:
      if (!may_copy(state) || step.copy_progress().attempt() != state.attempt()) {
        return false;
      }
      state.set_copied_version(std::max(state.copied_version(), step.copy_progress().copied_version()));
      return true;
    case Step::kSeal:
      if (!advance_stage(state, proto::MIGRATION_SEALED)) {
        return false;
      }
      state.set_outgoing_count(step.seal().outgoing_count());
      return true;
    case Step::kSwitchRouting:
      return advance_stage(state, proto::MIGRATION_SWITCHED);
    case Step::kSweep:
      return apply_sweep(step.sweep(), state);
    case Step::kFinish:
      if (!advance_stage(state, proto::MIGRATION_FINISHED)) {
        return false;
      }
      state.clear_unfinished_document_hashes();
      return true;
    case Step::kDeleteDamaged:
      return accepts_delete_step(state) && may_delete_passage(state, step.delete_damaged().version());
    case Step::KIND_NOT_SET:
      break;
  }
  return false;
}

ShardTask::Kind plan_copy(const Command& command, const proto::MigrationState& state, Step& step) {
  if (!may_copy(state) || state.attempt() > command.attempt()) {
    return ShardTask::Kind::kWait;
  }
  if (state.attempt() < command.attempt()) {
    step.mutable_begin_copy()->set_attempt(command.attempt());
    return command.attempt() > 1 ? ShardTask::Kind::kRemoveCopies : ShardTask::Kind::kLogStep;
  }
  step.mutable_copy_progress()->set_attempt(state.attempt());
  return state.copied_version() < state.frozen_version() ? ShardTask::Kind::kCopy : ShardTask::Kind::kWait;
}

ShardTask::Kind plan_count(const Command& command, const proto::ShardMigrationReport& report, Step& step) {
  const proto::MigrationState& state = report.state();
  if (!may_copy(state) || state.attempt() != command.attempt() ||
      state.copied_version() < state.frozen_version() || report.census().attempt() >= command.attempt()) {
    return ShardTask::Kind::kWait;
  }
  if (state.copied_version() >= state.frozen_version() + kDrainedCopyOffset) {
    return ShardTask::Kind::kCount;
  }
  step.mutable_copy_progress()->set_attempt(state.attempt());
  step.mutable_copy_progress()->set_copied_version(
      state.frozen_version() + (is_closed(state) ? kDrainedCopyOffset : kClosedCopyOffset));
  return ShardTask::Kind::kLogStep;
}

ShardTask::Kind plan_step(const Command& command, const proto::ShardMigrationReport& report, Step& step) {
  using Kind = ShardTask::Kind;
  const proto::MigrationState& state = report.state();
  const proto::MigrationStage stage = state.stage();
  if (stage == proto::MIGRATION_NOT_STARTED) {
    step.mutable_freeze()->set_shard_count(command.shard_count());
    return Kind::kLogStep;
  }
  if (command.goal() == Command::COPY) {
    return plan_copy(command, state, step);
  }
  if (command.goal() == Command::COUNT) {
    return plan_count(command, report, step);
  }
  if (command.goal() == Command::SEAL && stage == proto::MIGRATION_FROZEN) {
    step.mutable_seal()->set_outgoing_count(report.census().outgoing().count());
    return report.has_census() ? Kind::kLogStep : Kind::kCount;
  }
  if (command.goal() == Command::SWITCH && stage == proto::MIGRATION_SEALED) {
    step.mutable_switch_routing();
    return Kind::kLogStep;
  }
  if (command.goal() == Command::SWEEP &&
      (stage == proto::MIGRATION_SWITCHED || stage == proto::MIGRATION_SWEEPING)) {
    step.mutable_sweep()->set_after_version(state.swept_version());
    return Kind::kSweep;
  }
  if (command.goal() == Command::FINISH && stage == proto::MIGRATION_SWEPT) {
    step.mutable_finish();
    return Kind::kLogStep;
  }
  return Kind::kWait;
}

}  // namespace

uint64_t hash_unfinished_document(std::string_view id_digest) {
  return hash_bytes(id_digest.substr(0, 16));
}

MoveRules::MoveRules(ShardId shard, const proto::MigrationState& state)
    : shard_(shard),
      shard_count_(state.shard_count()),
      frozen_version_(state.frozen_version()),
      is_switched_(state.stage() >= proto::MIGRATION_SWITCHED) {}

std::optional<ShardId> MoveRules::find_destination(std::string_view id, Version version) const {
  const ShardId destination = is_copy(version) ? shard_ : compute_shard(id, shard_count_);
  return destination == shard_ ? std::nullopt : std::optional(destination);
}

std::optional<ShardId> MoveRules::find_source(std::string_view id, Version version) const {
  if (!is_copy(version) || compute_shard(id, shard_count_) != shard_) {
    return std::nullopt;
  }
  return ShardId{compute_jump_hash(hash_bytes(id), shard_count_)};
}

bool MoveRules::is_hidden(std::string_view id, Version version) const {
  return is_switched_ ? find_destination(id, version).has_value() : is_copy(version);
}

void MoveRules::add_to_census(proto::ShardCensus& census, std::string_view id, Version version,
                              uint64_t content_hash) const {
  proto::PassageSum* sum = nullptr;
  if (const std::optional<ShardId> source = find_source(id, version)) {
    sum = &(*census.mutable_incoming())[to_underlying(*source)];
  } else if (find_destination(id, version)) {
    sum = census.mutable_outgoing();
  } else {
    return;
  }
  sum->set_count(sum->count() + 1);
  sum->set_digest(sum->digest() + hash_bytes(id, content_hash));
}

bool apply_migration_step(const Step& step, proto::MigrationState& state, ShardCounters& counters) {
  if (!change_state(step, state, counters)) {
    return false;
  }
  counters.last_version = std::max(counters.last_version, step.version_floor());
  return true;
}

ShardTask plan_shard_task(const Command& command, const proto::ShardMigrationReport& report) {
  ShardTask task;
  task.kind = plan_step(command, report, task.step);
  task.step.set_version_floor(command.version_floor());
  task.census_attempt = command.goal() == Command::COUNT ? command.attempt() : 0;
  return task;
}

}  // namespace driftless
