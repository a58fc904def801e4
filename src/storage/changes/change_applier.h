// What the log entries of changes by filter mean, and which other writes they delay. See change_queue.h.
//
// The results depend only on the entry and on the applied state, so all replicas agree. An error is a failure
// of the source.
#pragma once

#include <span>

#include "access/wall_fields.h"
#include "storage/changes/change_cache.h"

namespace driftless {

// Each running change is evaluated for every write of the shard, so a new one waits before its start while
// this many run.
inline constexpr int kMaxRunningChangeCount = 32;

// The caller stores all of it, and the new ShardState, atomically.
struct ChangeEffects {
  // If set, nothing else is, and the state is unchanged.
  std::optional<Error> rejection;
  // Each current record has a new version, ascending.
  std::vector<PassageChange> changes;
  // Those whose values have to be recorded for the deleted passages.
  WallFields wall_fields{std::in_place};
  // These three belong to the record's change_id.
  std::optional<proto::FilterChangeOutcome> outcome;
  const proto::FilterChangeDefinition* added_definition = nullptr;  // Points into the record.
  bool removes_definition = false;
};

// Updates state, except for its passage count, and moves the texts out of record.
[[nodiscard]] Result<ChangeEffects> apply_filter_change(const ChangeSource& source, ChangeCache& cache,
                                                        proto::ShardState& state,
                                                        proto::FilterChangeRecord& record);

// Call it before applying an expanded write. Returns the reason if the write must be rejected. The rejection
// must not be recorded for the write's request ID, because a retry succeeds.
[[nodiscard]] Result<std::optional<Error>> admit_write(const ChangeSource& source, ChangeCache& cache,
                                                       proto::ShardState& state,
                                                       const proto::WriteBatch& write);

// Call it with the changes of each admitted write. A match that already has an update's values does not block
// a write, and no step sees it afterwards, so this counts it.
[[nodiscard]] Status count_replaced_matches(const ChangeSource& source, ChangeCache& cache,
                                            proto::ShardState& state, std::span<const PassageChange> changes);

// Call it on the primary before logging a write, which may be compressed. Fails as admit_write would, if an
// earlier rejection of one of its documents still awaits a step.
[[nodiscard]] Status check_no_document_waits(ChangeCache& cache, const proto::ShardState& state,
                                             const proto::WriteBatch& write);

}  // namespace driftless
