// Deletes the passages that a filter selects.
#pragma once

#include "gateway/selection/change_audit.h"
#include "gateway/selection/write_targets.h"

namespace driftless {

// Deletes each target whose write was acknowledged, failed or abandoned before the call, unless an edit ends
// its match first. After an error, some targets may be deleted. A filter that names documents takes their
// lock, like any other write of a whole document.
Task<Status> delete_targets(const GatewayContext& context, const ApiRequest& request,
                            const WriteTargets& targets, ChangeAudit& deletions);

}  // namespace driftless
