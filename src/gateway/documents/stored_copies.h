// Finds the stored documents of which a loaded file may be a copy, whatever their IDs are.
#pragma once

#include <span>

#include "gateway/documents/document_plan.h"
#include "gateway/gateway_context.h"

namespace driftless {

// Sets the stored_copies of each line that comes from a file. The documents of the lines before it count as
// stored, and so do the passages that match mandatory_filter. The context must have a topology.
Task<Status> find_stored_copies(const GatewayContext& context, std::span<DocumentLine> lines,
                                const std::string& mandatory_filter);

}  // namespace driftless
