#include "gateway/access/key_voter_updater.h"

#include "gateway/access/key_quorum.h"

namespace driftless {

void KeyVoterUpdater::apply_view(const ClusterViewPointer& view) {
  // A name that the view merely omits may only be unknown to a restored etcd.
  removed_names_.clear();
  for (const std::string& name : view->settings.removed_nodes()) {
    if (!view->members.contains(name)) {
      removed_names_.insert(name);
    }
  }
  host_names_.clear();
  for (const proto::ShardRoute& route : view->routes) {
    for (const proto::ReplicaRoute& replica : route.replicas()) {
      // A node whose declaration may have ended gets no new vote, but may still be confirming leases.
      if (replica.is_node_gone()) {
        removed_names_.insert(replica.node());
      } else if (!replica.is_lost()) {
        host_names_.insert(replica.node());
      }
    }
  }
}

Task<bool> KeyVoterUpdater::update_voters() {
  if (std::exchange(is_updating_, true)) {
    co_return false;
  }
  bool has_changed = false;
  while (co_await take_step()) {
    has_changed = true;
  }
  is_updating_ = false;
  co_return has_changed;
}

Task<bool> KeyVoterUpdater::take_step() {
  // The controller compares the digest, so the nodes have stored every record that precedes the step.
  proto::KeyTableRequest request;
  proto::KeyVoters& voters = *request.mutable_voters();
  keys_.read_table([&](const KeyTable& table) {
    voters = table.get_voters();
    request.mutable_condition()->set_digest(table.get_digest());
  });
  if (!voters.next_names().empty()) {
    const TimePoint start_time = Clock::now();
    const KeyPoll poll = co_await poller_.poll_nodes(KeyPollPurpose::kStoreChange);
    if (!check_write_quorum(voters, poll, removed_names_) || Clock::now() - start_time > kKeyLeaseRetention) {
      co_return false;
    }
    voters.mutable_names()->Swap(voters.mutable_next_names());
    voters.clear_next_names();
  } else if (host_names_.empty() || std::ranges::equal(host_names_, voters.names())) {
    co_return false;
  } else {
    voters.mutable_next_names()->Add(host_names_.begin(), host_names_.end());
  }
  Result<proto::KeyTableUpdate> reply = co_await poller_.send_change(request);
  if (reply) {
    reply = co_await poller_.poll_controller(/*lists_holders=*/false);
  }
  co_return reply && reply->digest() != request.condition().digest();
}

}  // namespace driftless
