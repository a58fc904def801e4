// Asks other members for their copies of the API keys.
#pragma once

#include <map>
#include <set>
#include <string>

#include "membership/cluster_view.h"
#include "proto/access.pb.h"
#include "rpc/broadcast_call.h"

namespace driftless {

struct KeyPoll {
  std::map<std::string, proto::KeyTableSummary> summaries;  // By name.
  std::vector<std::string> failed_names;
};

// Counts the nodes that host a replica and are not declared lost, or all before the shards are placed. A node
// that has been replaced but not removed would otherwise weigh against a healthy cluster.
class NodeQuorum {
 public:
  NodeQuorum(const ClusterView& view, const KeyPoll& poll);

  // A change is stored on more than half of the nodes, so any half includes one that has it.
  bool allows_write() const { return reply_count_ > failed_names_.size() || failed_names_.empty(); }
  bool allows_read() const { return reply_count_ >= failed_names_.size() && reply_count_ > 0; }
  std::string describe_failure() const;

 private:
  size_t reply_count_ = 0;
  std::set<std::string> failed_names_;
};

// Use it on the loop's thread. on_done runs there, once every member has replied or timed out.
class KeyPoller {
 public:
  KeyPoller(std::string own_name, EventLoop& loop, RpcCredentials credentials)
      : own_name_(std::move(own_name)), rpc_(loop, std::move(credentials)) {}

  // Each node first stores update, unless it is null.
  void poll_nodes(const ClusterView& view, const proto::KeyTableUpdate* update,
                  Callback<void(KeyPoll)> on_done);
  void update_node(const ClusterView& view, const std::string& name, const proto::KeyTableUpdate& update);
  // Makes each gateway fetch the table from the controller.
  void refresh_gateways(const AddressesByName& gateways, Callback<void(KeyPoll)> on_done);

 private:
  proto::KeyPollRequest make_request(const ClusterView& view, const proto::KeyTableUpdate* update) const;

  const std::string own_name_;
  RpcClient rpc_;
};

}  // namespace driftless
