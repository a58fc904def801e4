#include "gateway/access/key_poller.h"

#include <fmt/format.h>

#include "common/text.h"

namespace driftless {
namespace {

// Well below the lease, which counts from the start of a poll that a dead node delays by this much.
constexpr Duration kPollTimeout = std::chrono::seconds(1);
constexpr Duration kUpdateTimeout = std::chrono::seconds(2);

template <typename Request>
void call_members(RpcClient& rpc, const AddressesByName& members, const Request& request, Duration timeout,
                  Callback<void(KeyPoll)> on_done) {
  using Replies = RepliesByName<proto::KeyTableSummary>;
  auto finish_poll = [on_done = std::move(on_done)](Replies replies) mutable {
    KeyPoll poll;
    for (auto& [name, summary] : replies) {
      if (summary) {
        poll.summaries[name] = std::move(*summary);
      } else {
        poll.failed_names.push_back(name);
      }
    }
    on_done(std::move(poll));
  };
  call_peers<proto::KeyTableSummary>(rpc, members, request, timeout, std::move(finish_poll));
}

}  // namespace

NodeQuorum::NodeQuorum(const ClusterView& view, const KeyPoll& poll) {
  for (const proto::ShardRoute& route : view.routes) {
    for (const proto::ReplicaRoute& replica : route.replicas()) {
      if (!replica.is_lost()) {
        failed_names_.insert(replica.node());
      }
    }
  }
  if (failed_names_.empty()) {
    failed_names_.insert(poll.failed_names.begin(), poll.failed_names.end());
    reply_count_ = poll.summaries.size();
  } else {
    reply_count_ =
        std::erase_if(failed_names_, [&](const std::string& name) { return poll.summaries.contains(name); });
  }
}

std::string NodeQuorum::describe_failure() const {
  if (failed_names_.empty()) {
    return "no node has registered";
  }
  return fmt::format("{} of {} nodes do not answer ({})", failed_names_.size(),
                     failed_names_.size() + reply_count_,
                     abbreviate_text(fmt::to_string(fmt::join(failed_names_, ", ")), 200));
}

proto::KeyPollRequest KeyPoller::make_request(const ClusterView& view,
                                              const proto::KeyTableUpdate* update) const {
  proto::KeyPollRequest request;
  request.set_gateway_name(own_name_);
  if (const proto::Member* member = view.find_member(own_name_)) {
    request.set_gateway_address(member->address());
  }
  if (update != nullptr) {
    *request.mutable_update() = *update;
  }
  return request;
}

void KeyPoller::poll_nodes(const ClusterView& view, const proto::KeyTableUpdate* update,
                           Callback<void(KeyPoll)> on_done) {
  call_members(rpc_, view.list_member_addresses(proto::ROLE_NODE), make_request(view, update),
               update == nullptr ? kPollTimeout : kUpdateTimeout, std::move(on_done));
}

void KeyPoller::update_node(const ClusterView& view, const std::string& name,
                            const proto::KeyTableUpdate& update) {
  rpc_.send(get_peer_address(view.members.at(name)), make_request(view, &update));
}

void KeyPoller::refresh_gateways(const AddressesByName& gateways, Callback<void(KeyPoll)> on_done) {
  call_members(rpc_, gateways, proto::KeyRefreshRequest(), kUpdateTimeout, std::move(on_done));
}

}  // namespace driftless
