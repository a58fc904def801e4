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
  if (members.empty()) {
    on_done({});
    return;
  }
  struct PendingPoll {
    Callback<void(KeyPoll)> on_done;
    size_t pending_count = 0;
    KeyPoll poll;
  };
  const auto pending = std::make_shared<PendingPoll>(PendingPoll{std::move(on_done), members.size()});
  for (const auto& member : members) {
    rpc.call<proto::KeyTableSummary>(member.second, request, timeout,
                                     [pending, name = member.first](Result<proto::KeyTableSummary> summary) {
                                       if (summary) {
                                         pending->poll.summaries[name] = std::move(*summary);
                                       } else {
                                         pending->poll.failed_names.push_back(name);
                                       }
                                       if (--pending->pending_count == 0) {
                                         std::ranges::sort(pending->poll.failed_names);
                                         pending->on_done(std::move(pending->poll));
                                       }
                                     });
  }
}

}  // namespace

AddressesByName list_member_addresses(const ClusterView& view, proto::MemberRole role) {
  AddressesByName addresses;
  for (const auto& [name, member] : view.members) {
    if (member.role() == role) {
      addresses[name] = member.address();
    }
  }
  return addresses;
}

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
  call_members(rpc_, list_member_addresses(view, proto::ROLE_NODE), make_request(view, update),
               update == nullptr ? kPollTimeout : kUpdateTimeout, std::move(on_done));
}

void KeyPoller::update_node(const ClusterView& view, const std::string& name,
                            const proto::KeyTableUpdate& update) {
  rpc_.send(view.members.at(name).address(), make_request(view, &update));
}

void KeyPoller::refresh_gateways(const AddressesByName& gateways, Callback<void(KeyPoll)> on_done) {
  call_members(rpc_, gateways, proto::KeyRefreshRequest(), kUpdateTimeout, std::move(on_done));
}

}  // namespace driftless
