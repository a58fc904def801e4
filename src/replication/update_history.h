// What a shard remembers of the updates by filter that cover all shards. It lets a write depend on a read of
// another shard: see docs/internals/changes.md. Has no I/O.
//
// A field mask has one bit for each of 64 hash buckets of folded field names.
#pragma once

#include <string>

#include "access/wall_fields.h"
#include "common/types.h"
#include "proto/document.pb.h"
#include "proto/storage.pb.h"

namespace driftless {

uint64_t compute_field_mask(const WallFields& fields);

// For the start of such an update, which has taken the last version of state.
void record_update_start(const std::string& change_id, const proto::FilterChangeStart& start,
                         proto::ShardState& state);

// For an update that can no longer start, or only as an outdated one.
void record_update_fence(const std::string& change_id, proto::ShardState& state);

// Returns the version that the start of the last update of one of the fields has taken, or zero.
Version find_last_update_version(const proto::ShardState& state, uint64_t field_mask);

proto::UpdateReport make_update_report(const proto::ShardState& state, uint64_t field_mask);

}  // namespace driftless
