// Deletes the passages that a filter selects.
#pragma once

#include "gateway/selection/change_audit.h"
#include "gateway/selection/write_targets.h"

namespace driftless {

// Deletes each target whose write was acknowledged, failed or abandoned before the call, unless an edit ends
// its match first. A document loses its targets either before or after a concurrent amendment.
//
// See FilterChange for change_id and the result.
Task<Result<uint64_t>> delete_targets(const GatewayContext& context, const ApiRequest& request,
                                      const std::string& change_id, const WriteTargets& targets,
                                      ChangeAudit& deletions);

}  // namespace driftless
