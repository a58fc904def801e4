// Which records of named walls a request has to store.
#pragma once

#include <vector>

#include "common/result.h"
#include "proto/access.pb.h"

namespace driftless {

class WallIndex;

// Returns the records that walls lacks, without revisions. Fails with kNotFound for the deletion of an
// unknown wall. An import replaces no wall, because that could lift one: it adds its own under another name.
[[nodiscard]] Result<std::vector<proto::WallRecord>> plan_wall_change(const WallIndex& walls,
                                                                      const proto::KeyTableRequest& request);

}  // namespace driftless
