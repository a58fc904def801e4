#include "replication/restore_state.h"

namespace driftless {
namespace {

Status make_superseded_error() {
  return make_error(ErrorCode::kPreconditionFailed,
                    "another command has taken over the restore, or the URL leads to another cluster");
}

Status change_restore_state(const proto::RestoreState& change, proto::ShardState& state) {
  const uint64_t pack_count = has_unfinished_restore(state) ? state.restore().restored_pack_count() : 0;
  if (change.restored_pack_count() != 0) {
    if (get_active_attempt_id(state) != change.attempt_id()) {
      return make_superseded_error();
    }
    state.mutable_restore()->set_restored_pack_count(std::max(pack_count, change.restored_pack_count()));
  } else if (change.stage() == proto::RestoreState::WRITING) {
    DRIFTLESS_RETURN_IF_ERROR(check_restore_may_begin(change.restore_id(), state));
    *state.mutable_restore() = change;
    state.mutable_restore()->set_restored_pack_count(pack_count);
  } else if (change.stage() == proto::RestoreState::FINISHED) {
    if (state.restore().attempt_id() != change.attempt_id()) {
      return make_superseded_error();
    }
    state.mutable_restore()->set_stage(proto::RestoreState::FINISHED);
  } else if (has_unfinished_restore(state) && state.restore().restore_id() == change.restore_id() &&
             state.passage_count() == 0) {
    state.clear_restore();
  }
  return {};
}

}  // namespace

Status check_restore_may_begin(uint64_t restore_id, const proto::ShardState& state) {
  if (state.restore().restore_id() == restore_id) {
    return has_unfinished_restore(state) ? Status() : make_superseded_error();
  }
  if (has_unfinished_restore(state)) {
    return make_error(
        ErrorCode::kPreconditionFailed,
        "another restore has not finished: resume it with its own backup, or use a new cluster");
  }
  if (state.passage_count() != 0) {
    return make_error(
        ErrorCode::kPreconditionFailed,
        "the cluster is not empty, and has no unfinished restore for --merge to resume. To overwrite its "
        "passages with those of the backup, run: driftless load --date-order keep "
        "DIRECTORY/passages-*.jsonl.gz. To add what it lacks from a repository, use --only-missing");
  }
  return {};
}

Status apply_restore_rules(const proto::WriteBatch& write, proto::ShardState& state) {
  if (write.has_restore_change()) {
    return change_restore_state(write.restore_change(), state);
  }
  if ((write.mutations().empty() && write.documents().empty()) ||
      write.restore_attempt_id() == get_active_attempt_id(state)) {
    return {};
  }
  if (write.restore_attempt_id() != 0) {
    return make_superseded_error();
  }
  return make_error(ErrorCode::kConflict, "{}", kUnfinishedRestoreMessage);
}

}  // namespace driftless
