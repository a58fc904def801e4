// Replaces or deletes the passages of whole documents.
#pragma once

#include "gateway/api/router.h"
#include "gateway/gateway_context.h"

namespace driftless {

// Serves POST /v1/documents. The context must have a topology. Returns the JSON reply.
//
// It locks a group of documents, reads their stored passages, and writes each new passage once. The old
// passages beyond a document's new end are deleted after all its new ones are acknowledged, so a failure
// never leaves it shorter than both versions. The lock shard lists the documents as unfinished meanwhile. See
// group_repetition.h for a request that is repeated with its idempotency key.
Task<Result<std::string>> write_documents(const GatewayContext& context, const ApiRequest& request);

// Serves POST /v1/documents/check, which compares each line with the stored documents and writes nothing.
Task<Result<std::string>> check_documents(const GatewayContext& context, const ApiRequest& request);

}  // namespace driftless
