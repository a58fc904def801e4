// Says what the loss of each zone would stop.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "controller/planning/cluster_model.h"

namespace driftless {

struct EtcdMemberState {
  std::string zone;  // Empty if it is not declared.
  bool is_alive = true;
  std::string url;
};

// What would remain if a zone were lost now. A process without a zone may be in any, so it does not remain.
struct ZoneRisk {
  size_t node_count = 0;  // Registered in the zone.
  // The shards that would lack a majority of in-sync replicas, or a searchable one.
  std::vector<ShardId> stopped_shards;
  size_t remaining_gateway_count = 0;
  size_t remaining_controller_count = 0;
  size_t remaining_etcd_count = 0;
  size_t etcd_member_count = 0;

  // Returns one sentence for each reason why searches, writes or failovers would stop.
  std::vector<std::string> list_problems() const;
};

// Has an entry for each zone that a process or an etcd member declares.
std::map<std::string, ZoneRisk> assess_zone_risks(const ClusterModel& model,
                                                  std::span<const EtcdMemberState> etcd_members);

}  // namespace driftless
