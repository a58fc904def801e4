// Lets the shards accept plain passages with the field `document`. See replication/document_field.h.
#pragma once

#include "gateway/gateway_context.h"

namespace driftless {

// Starts that in the background, unless it is running. Call it on the cluster loop, and retry the write.
void announce_document_field(const GatewayContext& context);

}  // namespace driftless
