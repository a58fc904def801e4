// Reads what a write has to know about some documents. The context must have a topology.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "gateway/gateway_context.h"
#include "proto/document.pb.h"

namespace driftless {

struct DocumentStates {
  // By ID. It lacks the documents of the shards that have failed.
  absl::flat_hash_map<std::string, proto::DocumentState> documents;
  proto::LineOutcomes outcomes;  // Of all those shards together.
  Status status;                 // One of the failures.
};

// Asks only the shards of ids, which are distinct.
Task<DocumentStates> read_document_states(const GatewayContext& context, std::vector<std::string> ids,
                                          const std::string& request_id);

}  // namespace driftless
