// Finds the controllers of a member's own cluster that its --controllers does not list.
#pragma once

#include <map>
#include <set>
#include <string>

#include "membership/cluster_view.h"
#include "membership/controller_addresses.h"
#include "proto/membership.pb.h"
#include "rpc/client.h"

namespace driftless {

// The view is no proof by itself: that of a copied cluster lists the controllers of the original. A
// controller counts only if it follows the same active controller as this member. Use it on the loop of rpc.
class ControllerDiscovery {
 public:
  ControllerDiscovery(RpcClient& rpc, ControllerAddresses& addresses) : rpc_(rpc), addresses_(addresses) {}

  // Call it when the controller with advertised_address has answered at address.
  void record_reply(const std::string& address, const std::string& advertised_address);
  // Call it after each heartbeat. leader_address is the advertised one of the last controller that answered.
  void update_addresses(const ClusterView& view, const std::string& leader_address);

 private:
  using IdentitiesByAddress = std::map<std::string, Result<proto::ControllerIdentityResponse>>;

  void record_identities(const IdentitiesByAddress& identities, const std::set<std::string>& candidates,
                         const std::string& leader_address);

  RpcClient& rpc_;
  ControllerAddresses& addresses_;
  // The advertised addresses of the controllers that answer at a listed address, such as that of a proxy.
  std::set<std::string> listed_aliases_;
  // The listed addresses that have answered, or were the advertised one of a controller.
  std::set<std::string> identified_addresses_;
  TimePoint next_probe_time_;
};

}  // namespace driftless
