// Which records of named walls a request has to store.
#pragma once

#include <vector>

#include "common/result.h"
#include "proto/access.pb.h"

namespace driftless {

class WallIndex;

// Returns the records to store, without revisions. They include those that repeat a stored definition, so
// that no earlier attempt can follow them. Fails with kNotFound for the deletion of an unknown wall, and with
// kPreconditionFailed for KeyChangeCondition.wall_revisions. An
// import replaces no other definition, because that could lift a wall: it adds its own under another name.
[[nodiscard]] Result<std::vector<proto::WallRecord>> plan_wall_change(const WallIndex& walls,
                                                                      const proto::KeyTableRequest& request);

// Whether walls has each definition of request.imported_keys.
bool has_imported_walls(const WallIndex& walls, const proto::KeyTableRequest& request);

}  // namespace driftless
