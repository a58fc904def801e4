// Keeps a misspelled field name from giving a wrong count or an open wall. Without its
// mandatory filter, a caller with a wall must not get the answers. The tasks run on the cluster loop, and
// need a topology.
#pragma once

#include "gateway/gateway_context.h"
#include "query/filter_binding.h"

namespace driftless {

// Fails with kInvalidArgument if no passage that mandatory_filter accepts has a value in one of the fields.
Task<Status> check_fields_exist(const GatewayContext& context, std::vector<UndeclaredField> fields,
                                std::string mandatory_filter = "");

// Returns those of the fields that no earlier check has found. Thread-safe.
std::vector<UndeclaredField> list_unknown_fields(const GatewayContext& context,
                                                 const std::vector<UndeclaredField>& fields);

}  // namespace driftless
