#include "gateway/access/key_poller.h"

#include <set>

#include "rpc/peer_address.h"

namespace driftless {
namespace {

// Well below the lease, which counts from the start of a poll that a dead node delays by this much.
constexpr Duration kPollTimeout = std::chrono::seconds(1);
constexpr Duration kUpdateTimeout = std::chrono::seconds(2);

}  // namespace

proto::KeyTableRequest KeyPoller::make_request(uint64_t verified_period_id, bool lists_holders) const {
  proto::KeyTableRequest request;
  request.set_verified_period_id(verified_period_id);
  request.set_lists_holders(lists_holders);
  proto::KeyLeaseHolder& holder = *request.mutable_lease_holder();
  holder.set_name(own_name_);
  holder.set_period_id(control_client_.get_keys().get_period_id());
  const ClusterViewPointer view = control_client_.get_view();
  if (const proto::Member* member = view->find_member(own_name_)) {
    holder.set_address(member->address());
  }
  return request;
}

Task<Result<proto::KeyTableUpdate>> KeyPoller::poll_controller(bool lists_holders) {
  return await_callback<Result<proto::KeyTableUpdate>>([this, lists_holders](KeyReplyCallback on_done) {
    const auto call_controller = [this](const proto::KeyTableRequest& request, KeyReplyCallback on_reply) {
      control_client_.call_controller<proto::KeyTableUpdate>(
          request, get_key_call_timeout(request, kUpdateTimeout), std::move(on_reply));
    };
    exchange_key_tables(control_client_.get_keys(), call_controller,
                        make_request(verified_controller_period_id_, lists_holders), std::move(on_done));
  });
}

Task<Result<proto::KeyTableUpdate>> KeyPoller::send_change(proto::KeyTableRequest request) {
  request.set_verified_period_id(verified_controller_period_id_);
  request.set_base_revision(control_client_.get_keys().get_revision());
  co_return co_await await_callback<Result<proto::KeyTableUpdate>>([&](KeyReplyCallback on_reply) {
    control_client_.call_controller<proto::KeyTableUpdate>(request, kKeyChangeTimeout, std::move(on_reply));
  });
}

Task<KeyPoll> KeyPoller::poll_nodes(KeyPollPurpose purpose) {
  const bool stores_change = purpose == KeyPollPurpose::kStoreChange;
  std::map<std::string, MemberCall> calls;
  for (const auto& [name, address] : control_client_.get_view()->list_member_addresses(proto::ROLE_NODE)) {
    calls[name] = {format_peer_address(name, address),
                   make_request(verified_node_period_ids_[name], stores_change)};
    calls[name].request.set_needs_sync(stores_change);
  }
  return poll_members(std::move(calls), purpose);
}

Task<std::vector<std::string>> KeyPoller::update_gateways(std::map<uint64_t, proto::KeyLeaseHolder> holders) {
  holders.erase(control_client_.get_keys().get_period_id());
  std::map<std::string, MemberCall> calls;
  for (const auto& [period_id, holder] : holders) {
    calls[std::to_string(period_id)].address = format_peer_address(holder.name(), holder.address());
  }
  const KeyPoll poll = co_await poll_members(std::move(calls), KeyPollPurpose::kStoreChange);
  std::set<std::string> unconfirmed_names;
  for (const auto& [period_id, holder] : holders) {
    // Another process may have the holder's name and address.
    if (const auto& reply = poll.at(std::to_string(period_id)); !reply || reply->period().id() != period_id) {
      unconfirmed_names.insert(holder.name());
    }
  }
  co_return std::vector(unconfirmed_names.begin(), unconfirmed_names.end());
}

Task<> KeyPoller::update_next_node() {
  const auto addresses = control_client_.get_view()->list_member_addresses(proto::ROLE_NODE);
  if (addresses.empty() || std::exchange(is_updating_node_, true)) {
    co_return;
  }
  const auto node =
      std::next(addresses.begin(), static_cast<ptrdiff_t>(next_node_index_++ % addresses.size()));
  std::map<std::string, MemberCall> calls;
  calls[node->first].address = format_peer_address(node->first, node->second);
  std::ignore = co_await poll_members(std::move(calls), KeyPollPurpose::kStoreChange);
  is_updating_node_ = false;
}

Task<KeyPoll> KeyPoller::poll_members(std::map<std::string, MemberCall> calls, KeyPollPurpose purpose) {
  if (calls.empty()) {
    co_return KeyPoll();
  }
  co_return co_await await_callback<KeyPoll>([&](Callback<void(KeyPoll)> on_done) {
    const auto state =
        std::make_shared<std::pair<KeyPoll, Callback<void(KeyPoll)>>>(KeyPoll(), std::move(on_done));
    for (const auto& call : calls) {
      exchange_key_tables(
          control_client_.get_keys(), make_member_call(call.second.address, purpose), call.second.request,
          [state, name = call.first, call_count = calls.size()](Result<proto::KeyTableUpdate> reply) {
            auto& [poll, on_poll] = *state;
            poll.emplace(name, std::move(reply));
            if (poll.size() == call_count) {
              on_poll(std::move(poll));
            }
          });
    }
  });
}

KeyPeerCall KeyPoller::make_member_call(std::string address, KeyPollPurpose purpose) {
  return [this, address = std::make_shared<const std::string>(std::move(address)),
          is_renewal = purpose == KeyPollPurpose::kRenewLease](const proto::KeyTableRequest& request,
                                                               KeyReplyCallback on_reply) {
    // Otherwise a new gateway would fetch the same records from every node, in every renewal.
    if (is_renewal && request.is_large_transfer()) {
      if (const auto busy_address = large_transfer_address_.lock(); busy_address && busy_address != address) {
        on_reply(make_error(ErrorCode::kOverloaded, "a transfer with {} is in progress", *busy_address));
        return;
      }
      large_transfer_address_ = address;
    }
    proto::KeyPollRequest poll_request;
    *poll_request.mutable_request() = request;
    rpc_.call<proto::KeyTableUpdate>(
        *address, poll_request, get_key_call_timeout(request, is_renewal ? kPollTimeout : kUpdateTimeout),
        std::move(on_reply));
  };
}

}  // namespace driftless
