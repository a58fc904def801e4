// A shard's rules in a split. Has no I/O. See docs/internals/splits.md.
#pragma once

#include "common/result.h"
#include "proto/storage.pb.h"
#include "replication/types.h"

namespace driftless {

// Fails with kNotPrimary unless the shard accepts changes of its passages, request records or schema copy.
[[nodiscard]] Status check_split_permits_writes(const proto::ShardState& state);
// Fails with kUnavailable while the shard is being copied, and once its children may have later writes.
[[nodiscard]] Status check_split_permits_reads(const proto::ShardState& state);

// Whether the shard, if it is a child, may still copy from its parent.
bool accepts_imports(const proto::ShardState& state);

// Whether the child has everything that its parent will ever have.
bool has_final_copy(const proto::ShardState& state, const proto::ShardState& parent);

// Request records expire by this position. It is the log's, except that a child continues its parent's.
inline LogPosition get_request_position(const proto::ShardState& state, LogPosition position) {
  return position + state.split().request_position_offset();
}

// Whether the primary should log the stage that the controller has requested.
bool should_log_split_stage(const proto::ShardState& state, proto::SplitStage requested_stage);

// Fails with kNotPrimary if the primary should not log the record, because it would postpone the seal that
// the controller has requested. A change that names its document ends with its first step, and one that has
// started on its anchor would stay half done.
[[nodiscard]] Status check_split_permits_change(const proto::FilterChangeRecord& record,
                                                proto::SplitStage requested_stage);

// Applies the entry at point, which has no effect unless it raises the stage. A failure is a rejection.
[[nodiscard]] Status apply_split_stage(proto::SplitStage stage, LogPoint point, proto::ShardState& state);

// Returns an empty report while a read could still miss the stage.
proto::SplitReport make_split_report(const proto::ShardState& state, LogPosition stable_position);

}  // namespace driftless
