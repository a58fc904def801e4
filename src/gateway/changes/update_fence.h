// Decides whether a write to some shards may depend on a read of others. docs/internals/changes.md has the
// protocol. Has no I/O or clock.
#pragma once

#include <set>
#include <string>

#include "proto/document.pb.h"
#include "proto/filter_change.pb.h"

namespace driftless {

// Returns the updates that may yet start on the read shard. started_ids are the unconfirmed change IDs that
// the written shards have reported before it.
std::set<std::string> list_late_updates(std::set<std::string> started_ids,
                                        const proto::UpdateReport& read_shard);

// Once the read shard has committed it, the update modifies nothing there, unless it had already started.
proto::FilterChangeRecord make_fence_record(const std::string& change_id);

}  // namespace driftless
