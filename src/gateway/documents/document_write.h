// Replaces or deletes whole documents.
#pragma once

#include "gateway/api/router.h"
#include "gateway/gateway_context.h"

namespace driftless {

// Serves POST /v1/documents. The context must have a topology. Returns the JSON reply.
//
// It reads the state of the documents from their shards, decides the lines, and sends each shard its
// documents, each wholly in one log entry. The lines whose document has changed in between go through those
// steps again.
Task<Result<std::string>> write_documents(const GatewayContext& context, const ApiRequest& request);

}  // namespace driftless
