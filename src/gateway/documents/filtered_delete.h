// Deletes the passages that a filter selects.
#pragma once

#include "gateway/selection/change_audit.h"
#include "gateway/selection/write_targets.h"

namespace driftless {

// Deletes each target whose write was acknowledged, failed or abandoned before the call, unless an edit ends
// its match first. A document loses its targets either before or after a concurrent amendment.
//
// After kUnavailable, some targets may be deleted. After any other error, none is.
Task<Status> delete_targets(const GatewayContext& context, const ApiRequest& request,
                            const WriteTargets& targets, ChangeAudit& deletions);

}  // namespace driftless
