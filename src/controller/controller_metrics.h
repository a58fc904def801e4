// The gauges that describe the whole cluster. Only the active controller has nonzero values.
#pragma once

#include "controller/planning/zone_risks.h"

namespace driftless {

// model is null when a tenure has ended, or has not begun.
void publish_cluster_metrics(const ClusterModel* model, std::span<const EtcdMemberState> etcd_members = {},
                             size_t shortage_count = 0, size_t etcd_alarm_count = 0);

}  // namespace driftless
