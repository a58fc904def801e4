// Finds the stored documents of which a loaded file may be a copy, whatever their IDs are.
#pragma once

#include <span>

#include "gateway/documents/copy_table.h"
#include "gateway/gateway_context.h"

namespace driftless {

// Sets the splits and copy_ids of the lines, if one comes from a file. Only the passages that match
// mandatory_filter count. The context must have a topology.
Task<Result<CopyTable>> find_stored_copies(const GatewayContext& context, std::span<DocumentLine> lines,
                                           const std::string& mandatory_filter);

}  // namespace driftless
