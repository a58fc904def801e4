// Changes the metadata of the passages that a filter selects.
#pragma once

#include "gateway/selection/change_audit.h"
#include "gateway/selection/metadata_change.h"
#include "gateway/selection/write_targets.h"

namespace driftless {

// Rewrites each target with its stored text and its new metadata, on the condition that it still has the
// version that was read. It locks each document that it changes, because an amendment that read the metadata
// before the update would write the old values back. Updates whose filters name no document run one at a
// time.
//
// See FilterChange for change_id and the result.
Task<Result<uint64_t>> update_targets(const GatewayContext& context, const ApiRequest& request,
                                      const std::string& change_id, const WriteTargets& targets,
                                      const MetadataChange& change, ChangeAudit& updates);

}  // namespace driftless
