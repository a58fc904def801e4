// Replaces the passages of whole documents.
#pragma once

#include "gateway/api/router.h"
#include "gateway/gateway_context.h"

namespace driftless {

// Serves POST /v1/documents. The context must have a topology. Returns the JSON reply.
//
// A document's old passages beyond its new end are deleted after all its new ones are acknowledged, so a
// failure never leaves it shorter than both versions. A repeated request writes everything again: skipping
// the puts as duplicates, and then deleting, would truncate a version that was loaded in between.
//
// A document is acknowledged only if a read after the request's last write finds exactly the versions that it
// wrote. Otherwise it is written again. Of concurrent requests, the one that writes last therefore leaves its
// whole version.
Task<Result<std::string>> write_documents(const GatewayContext& context, const ApiRequest& request);

}  // namespace driftless
