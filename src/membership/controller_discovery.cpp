#include "membership/controller_discovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace driftless {
namespace {

constexpr Duration kProbeTimeout = std::chrono::seconds(1);

}  // namespace

void ControllerDiscovery::record_reply(const std::string& address, const std::string& advertised_address) {
  if (std::ranges::count(addresses_.get_listed_addresses(), address) != 0) {
    identified_addresses_.insert(address);
    listed_aliases_.insert(advertised_address);
  }
}

void ControllerDiscovery::update_addresses(const ClusterView& view, const std::string& leader_address) {
  std::set<std::string> member_addresses;
  std::set<std::string> candidates;
  for (const auto& [name, member] : view.members) {
    if (member.role() == proto::ROLE_CONTROLLER) {
      member_addresses.insert(member.address());
      record_reply(member.address(), member.address());
      if (member.is_alive() && !listed_aliases_.contains(member.address())) {
        candidates.insert(member.address());
      }
    }
  }
  addresses_.retain_discovered_addresses(member_addresses);
  for (const std::string& address : addresses_.get_discovered_addresses()) {
    candidates.erase(address);
  }
  if (candidates.empty() || Clock::now() < next_probe_time_) {
    return;
  }
  next_probe_time_ = Clock::now() + kProbeTimeout;
  std::set<std::string> targets = candidates;
  targets.insert(addresses_.get_listed_addresses().begin(), addresses_.get_listed_addresses().end());
  const auto identities = std::make_shared<IdentitiesByAddress>();
  for (const std::string& address : targets) {
    rpc_.call<proto::ControllerIdentityResponse>(
        address, proto::ControllerIdentityRequest(), kProbeTimeout,
        [=, this, target_count = targets.size()](Result<proto::ControllerIdentityResponse> identity) {
          identities->emplace(address, std::move(identity));
          if (identities->size() == target_count) {
            record_identities(*identities, candidates, leader_address);
          }
        });
  }
}

void ControllerDiscovery::record_identities(const IdentitiesByAddress& identities,
                                            const std::set<std::string>& candidates,
                                            const std::string& leader_address) {
  bool may_have_slow_alias = false;
  for (const std::string& address : addresses_.get_listed_addresses()) {
    if (const auto& identity = identities.at(address)) {
      record_reply(address, identity->address());
    } else if (identity.error().code == ErrorCode::kTimeout && !identified_addresses_.contains(address)) {
      may_have_slow_alias = true;
    }
  }
  if (may_have_slow_alias) {
    return;
  }
  for (const std::string& address : candidates) {
    const auto& identity = identities.at(address);
    if (identity && identity->leader_address() == leader_address && !listed_aliases_.contains(address) &&
        addresses_.add_discovered_address(address)) {
      spdlog::info("also calling the controller at {}, which --controllers does not list", address);
    }
  }
}

}  // namespace driftless
