// A model of how release 41f7d39 chose replicas and hedged. It exists to calibrate the simulator.
#pragma once

#include <map>

#include "latency_simulator/servers/gateway_model.h"

namespace driftless::latency {

// What one gateway has observed of one kind of request.
struct ReleasedPolicy {
  struct Peer {
    Seconds unit_time = 10us;
    size_t open_unit_count = 0;
    Seconds last_progress_time{};
  };

  bool is_unit_a_shard = true;  // Otherwise it is a request.
  std::map<uint32_t, Peer> peers;
  Seconds hedge_delay = 20ms;  // Tracks the 95th percentile.
  double hedge_token_count = 0;
};

// Gets one reply for each of some shards. Create it with std::make_shared.
class ReleasedRound : public std::enable_shared_from_this<ReleasedRound> {
 public:
  // The callback's argument tells whether the node has served the shards.
  using SendRequest =
      std::function<void(uint32_t node, const std::vector<ShardId>&, std::function<void(bool)>)>;

  ReleasedRound(GatewayModel& gateway, ReleasedPolicy& policy, SendRequest send_request,
                std::function<void()> on_finished)
      : gateway_(gateway),
        policy_(policy),
        send_request_(std::move(send_request)),
        on_finished_(std::move(on_finished)) {}

  // Returns the number of requests.
  size_t start(std::span<const ShardId> shards);

 private:
  // Shards with the same replicas.
  struct Group {
    std::vector<uint32_t> untried_nodes;
    std::vector<ShardId> shards;
    Seconds request_time{};
    bool is_served = false;
  };

  Seconds get_time() const;
  size_t count_units(const Group& group) const { return policy_.is_unit_a_shard ? group.shards.size() : 1; }
  // Returns the expected latency and the node.
  std::pair<Seconds, uint32_t> find_fastest_node(const Group& group) const;
  void request_group(Group& group);
  void receive_reply(Group& group, bool is_served);
  void hedge_slow_requests();

  GatewayModel& gateway_;
  ReleasedPolicy& policy_;
  SendRequest send_request_;
  std::function<void()> on_finished_;
  Seconds start_time_{};
  std::vector<Group> groups_;
  size_t open_count_ = 0;
};

}  // namespace driftless::latency
