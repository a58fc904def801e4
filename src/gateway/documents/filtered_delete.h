// Deletes the passages that a filter selects.
#pragma once

#include "gateway/selection/change_audit.h"
#include "gateway/selection/write_targets.h"

namespace driftless {

// Deletes each target whose write was acknowledged, failed or abandoned before the call, unless an edit ends
// its match first. After an error, some targets may be deleted. It holds the lock of the documents that the
// filter names, or else of all documents, so it removes no part of a concurrent amendment.
Task<Status> delete_targets(const GatewayContext& context, const ApiRequest& request,
                            const WriteTargets& targets, ChangeAudit& deletions);

}  // namespace driftless
