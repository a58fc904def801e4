// What the log entries of changes by filter mean, and which other writes they delay. See change_queue.h.
//
// The results depend only on the entry and on the applied state, so all replicas agree. An error is a failure
// of the source.
#pragma once

#include "access/wall_fields.h"
#include "storage/changes/change_cache.h"

namespace driftless {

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

// Call it on the primary before logging a write, which may be compressed. Fails as admit_write would, if an
// earlier rejection of one of its documents still awaits a step.
[[nodiscard]] Status check_no_document_waits(ChangeCache& cache, const proto::ShardState& state,
                                             const proto::WriteBatch& write);

}  // namespace driftless
