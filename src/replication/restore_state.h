// Keeps clients away from a shard that holds only a part of a backup. docs/internals/backup.md has the
// protocol.
//
// The functions have no I/O or clock. Every replica calls them at the entry's log position.
#pragma once

#include <string_view>

#include "common/result.h"
#include "proto/storage.pb.h"

namespace driftless {

inline constexpr std::string_view kUnfinishedRestoreMessage =
    "a restore has not finished: wait for it, or run its `driftless restore` command again with --merge";

inline bool has_unfinished_restore(const proto::ShardState& state) {
  return state.restore().stage() == proto::RestoreState::WRITING;
}

// Zero unless a restore is unfinished.
inline uint64_t get_active_attempt_id(const proto::ShardState& state) {
  return has_unfinished_restore(state) ? state.restore().attempt_id() : 0;
}

// Applies write.restore_change, if it is set. Fails, and changes nothing, if the shard must reject write.
[[nodiscard]] Status apply_restore_rules(const proto::WriteBatch& write, proto::ShardState& state);

// Fails with kPreconditionFailed unless the shard is empty, or is being written by that restore.
[[nodiscard]] Status check_restore_may_begin(uint64_t restore_id, const proto::ShardState& state);

}  // namespace driftless
