// The JSON of GET /v1/cluster.
#pragma once

#include <boost/json/fwd.hpp>
#include <string_view>

#include "membership/cluster_view.h"

namespace driftless {

// Returns "recovering", "unverified", "indexing", "verified", "drifted", "repairing" or "unreachable".
std::string_view get_state_name(const proto::ReplicaRoute& replica);

// Returns the formatted ID, or null for zero.
boost::json::value format_optional_space(uint64_t space);

// Returns what a gateway's view tells. The controller adds the details that only it has.
boost::json::object format_cluster_state(const ClusterView& view, const proto::ClusterTotals& totals);

}  // namespace driftless
