// Waits until the updates and deletes by filter of a revoked key have stopped. Each primary stops them by
// itself, once it knows of the revocation.
#pragma once

#include <boost/json/object.hpp>

#include "gateway/gateway_context.h"

namespace driftless {

// Call it on the cluster loop, once the key can start no change. Returns the fields `stopped_changes` and
// `unconfirmed_shards` of the revocation's reply. Fails with kUnavailable if a change is still running.
Task<Result<boost::json::object>> wait_for_revoked_changes(const GatewayContext& context,
                                                           std::string key_name);

}  // namespace driftless
