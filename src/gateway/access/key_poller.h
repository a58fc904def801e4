// Exchanges a gateway's API keys with other processes.
#pragma once

#include <map>
#include <string>

#include "common/concurrency/coroutine.h"
#include "common/random_id.h"
#include "membership/control_client.h"
#include "rpc/client.h"

namespace driftless {

// The outcomes of exchange_key_tables, by the name of the node.
using KeyPoll = std::map<std::string, Result<proto::KeyTableUpdate>>;

enum class KeyPollPurpose {
  kRenewLease,
  // Each node syncs its table to disk, and lists its lease holders.
  kStoreChange,
};

// Every call but update_next_node registers the gateway as a lease holder. Use it on the loop's thread, once
// there is a view.
class KeyPoller {
 public:
  KeyPoller(std::string own_name, EventLoop& loop, ControlClient& control_client, RpcCredentials credentials)
      : own_name_(std::move(own_name)), control_client_(control_client), rpc_(loop, std::move(credentials)) {}

  Task<Result<proto::KeyTableUpdate>> poll_controller(bool lists_holders);
  // Sends a request that has a change, once.
  Task<Result<proto::KeyTableUpdate>> send_change(proto::KeyTableRequest request);
  // Completes once every node of the view has replied or timed out.
  Task<KeyPoll> poll_nodes(KeyPollPurpose purpose);
  // Returns the names of the holders that may lack a record of this gateway. holders is by period_id.
  Task<std::vector<std::string>> update_gateways(std::map<uint64_t, proto::KeyLeaseHolder> holders);
  // Exchanges the table with each node in turn, for one that has missed a wall and reaches no controller.
  Task<> update_next_node();

  // Later calls tell the process that the table of this period has every acknowledged change.
  void mark_controller_verified(uint64_t period_id) { verified_controller_period_id_ = period_id; }
  void mark_node_verified(const std::string& name, uint64_t period_id) {
    verified_node_period_ids_[name] = period_id;
  }

 private:
  struct MemberCall {
    std::string address;
    proto::KeyTableRequest request;
  };

  proto::KeyTableRequest make_request(uint64_t verified_period_id, bool lists_holders) const;
  // The result has the keys of calls.
  Task<KeyPoll> poll_members(std::map<std::string, MemberCall> calls, KeyPollPurpose purpose);
  KeyPeerCall make_member_call(std::string address, KeyPollPurpose purpose);

  const std::string own_name_;
  ControlClient& control_client_;
  RpcClient rpc_;
  size_t next_node_index_ = generate_random_id();
  bool is_updating_node_ = false;
  uint64_t verified_controller_period_id_ = 0;
  std::map<std::string, uint64_t> verified_node_period_ids_;
  // The address of the one node with which a renewal runs a large transfer, while it does.
  std::weak_ptr<const std::string> large_transfer_address_;
};

}  // namespace driftless
