// The active controller's answer to GET /v1/cluster.
#pragma once

#include <string_view>

#include "controller/coordinator/coordinator.h"

namespace driftless {

bool has_unfinished_restore(const ClusterModel& model, const ShardState& shard);
std::vector<std::string> list_nodes_with_unrepaired_texts(const ClusterModel& model, const ShardState& shard);

proto::ClusterStateResponse report_cluster_state(const Coordinator& coordinator,
                                                 std::string_view controller_name);

}  // namespace driftless
