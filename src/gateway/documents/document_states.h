// Reads what a write has to know about some documents. The context must have a topology.
#pragma once

#include "gateway/documents/document_rounds.h"
#include "gateway/gateway_context.h"

namespace driftless {

// Asks only the shards of ids, which are distinct. For reports_updates, see DocumentStateRequest.
Task<DocumentStates> read_document_states(const GatewayContext& context, std::vector<std::string> ids,
                                          const std::string& request_id, bool reports_updates = false);

}  // namespace driftless
