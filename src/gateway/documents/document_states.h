// Reads what a write has to know about some documents. The context must have a topology.
#pragma once

#include "gateway/documents/document_rounds.h"
#include "gateway/gateway_context.h"

namespace driftless {

// Asks only the shards of ids, which are distinct. For update_field_mask, see DocumentStateRequest.
Task<DocumentStates> read_document_states(const GatewayContext& context, std::vector<std::string> ids,
                                          const std::string& request_id,
                                          std::optional<uint64_t> update_field_mask = std::nullopt);

}  // namespace driftless
