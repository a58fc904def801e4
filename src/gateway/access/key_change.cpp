#include "gateway/access/key_change.h"

#include "gateway/access/key_quorum.h"
#include "gateway/schema/declaration.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

// No attempt starts later than this after the change was sent. It spans a controller failover.
constexpr Duration kRetryTimeout = 8s;
constexpr Duration kRetryInterval = 250ms;

using UnconfirmedNames = Result<std::vector<std::string>>;

// docs/internals/key-lease.md explains the steps.
class KeyChange {
 public:
  KeyChange(const GatewayContext& context, KeyCache& cache, proto::KeyTableRequest request,
            ClientConnection connection)
      : context_(context),
        cache_(cache),
        keys_(cache.get_replica()),
        poller_(cache.get_poller()),
        request_(std::move(request)),
        connection_(std::move(connection)) {}

  Task<KeyChangeOutcome> commit_change() {
    const Status precondition = co_await check_precondition();
    if (!precondition) {
      co_return make_failure(precondition.error());
    }
    const bool is_restriction =
        (request_.has_changed_walls()
             ? !std::ranges::all_of(request_.changed_walls().walls(), &proto::WallRecord::is_deleted)
             : !request_.has_created_key() && !request_.has_converted_keys()) ||
        has_wall(request_.created_key()) ||
        keys_.read_table([](const KeyTable& table) { return table.get_keys().empty(); });
    const TimePoint deadline = Clock::now() + kRetryTimeout;
    UnconfirmedNames names = co_await run_attempt();
    while (!names && names.error().code == ErrorCode::kUnavailable && Clock::now() < deadline) {
      co_await sleep_for(kRetryInterval);
      names = co_await run_attempt();
    }
    if (!names) {
      co_return make_failure(names.error());
    }
    if (is_restriction) {
      co_await wait_for_sent_writes();
    }
    co_return KeyChangeOutcome{std::move(names)};
  }

 private:
  // A name cannot be used twice, so a creation that is bound to fail is not stored.
  Task<Status> check_precondition() {
    const auto period = co_await cache_.verify_with_controller(/*lists_holders=*/false);
    if (!period) {
      co_return tl::unexpected(period.error());
    }
    if (!request_.has_created_key()) {
      co_return Status();
    }
    const KeyPoll poll = co_await poller_.poll_nodes(KeyPollPurpose::kStoreChange);
    co_return check_write_quorum(keys_.get_voters(), poll).map_error([](const Error& error) {
      return Error{error.code, "a new API key needs a majority of the nodes, but " + error.message};
    });
  }

  Task<Status> store_in_etcd() {
    const auto period = co_await cache_.verify_with_controller(/*lists_holders=*/false);
    if (!period) {
      co_return tl::unexpected(period.error());
    }
    // The period's age thus precedes every change that the client begins after it has closed.
    if (has_client_left(connection_)) {
      co_return make_error(ErrorCode::kConflict, "the client has closed its connection");
    }
    request_.mutable_condition()->set_period_id(period->id());
    request_.mutable_condition()->set_max_period_age_ms(period->age_ms() + kKeyChangeTimeout / 1ms);
    const Result<proto::KeyTableUpdate> reply = co_await poller_.send_change(request_);
    if (!reply && (reply.error().code == ErrorCode::kConflict || reply.error().code == ErrorCode::kNotFound ||
                   reply.error().code == ErrorCode::kUnauthenticated ||
                   reply.error().code == ErrorCode::kPreconditionFailed)) {
      co_return tl::unexpected(reply.error());
    }
    may_be_stored_ = true;
    is_stored_ = reply.has_value();
    co_return reply ? Status() : make_error(ErrorCode::kUnavailable, "{}", reply.error().message);
  }

  Task<UnconfirmedNames> run_attempt() {
    if (!is_stored_) {
      const Status status = co_await store_in_etcd();
      if (!status) {
        co_return tl::unexpected(status.error());
      }
    }
    const proto::KeyVoters voters = keys_.get_voters();
    const auto period = co_await cache_.verify_with_controller(/*lists_holders=*/true);
    if (!period) {
      co_return tl::unexpected(period.error());
    }
    // A period forgets nothing, but a later change may have replaced a wall.
    is_stored_ = (request_.has_changed_walls() && period->id() == request_.condition().period_id()) ||
                 keys_.read_table([this](const KeyTable& table) { return table.has_change(request_); });
    if (!is_stored_) {
      co_return make_error(ErrorCode::kUnavailable, "etcd has been restored");
    }

    const TimePoint poll_time = Clock::now();
    const KeyPoll poll = co_await poller_.poll_nodes(KeyPollPurpose::kStoreChange);
    if (const Status quorum = check_write_quorum(voters, poll); !quorum) {
      co_return tl::unexpected(quorum.error());
    }
    if (Clock::now() - poll_time > kKeyLeaseRetention || keys_.get_voters().revision() != voters.revision()) {
      co_return make_error(ErrorCode::kUnavailable, "the nodes have answered late, or have been replaced");
    }

    std::vector<std::string> unconfirmed_names = co_await end_leases(*period, poll);
    const auto final_period = co_await cache_.verify_with_controller(/*lists_holders=*/false);
    if (!final_period || final_period->id() != period->id()) {
      co_return make_error(ErrorCode::kUnavailable, "the controller has failed or changed");
    }
    co_return unconfirmed_names;
  }

  // Gives the change to each gateway that may hold a lease without it, or waits until that lease has ended.
  Task<std::vector<std::string>> end_leases(const proto::KeyLeasePeriod& controller_period,
                                            const KeyPoll& poll) {
    const TimePoint start_time = Clock::now();
    std::map<uint64_t, proto::KeyLeaseHolder> holders;
    Duration unlisted_duration{};
    const auto add_leases = [&](const proto::KeyLeasePeriod& period) {
      unlisted_duration =
          std::max<Duration>(unlisted_duration, std::chrono::milliseconds(period.unlisted_lease_ms()));
      for (const proto::KeyLeaseHolder& holder : period.holders()) {
        holders[holder.period_id()] = holder;
      }
    };
    add_leases(controller_period);
    for (const auto& [name, reply] : poll) {
      if (reply) {
        add_leases(reply->period());
      }
    }
    std::vector<std::string> names = co_await poller_.update_gateways(std::move(holders));
    const TimePoint end_time = start_time + (names.empty() ? unlisted_duration : kKeyLeaseRetention);
    co_await sleep_for(end_time - Clock::now());
    co_return names;
  }

  // A batch that was authorized before the change has an earlier ticket than these barriers. A barrier that
  // fails has taken kWriteTimeout, after which its primary refuses such a ticket. A pending declaration has
  // to check its access again.
  Task<> wait_for_sent_writes() {
    const Result<TopologyPointer> topology = context_.topology_source.get_topology();
    const TimePoint end_time = Clock::now() + kWriteTimeout;
    size_t pending_count = topology ? (*topology)->all_shards->size() + 1 : 0;
    bool has_failed = pending_count == 0;
    if (!has_failed) {
      co_await await_callback<bool>([&](Callback<void(bool)> on_done) {
        const auto shared_on_done = std::make_shared<Callback<void(bool)>>(std::move(on_done));
        const auto record_reply = [&, shared_on_done](const auto& reply) {
          has_failed |= !reply;
          if (--pending_count == 0) {
            (*shared_on_done)(true);
          }
        };
        fence_declarations(context_, record_reply);
        for (const ShardId shard : *(*topology)->all_shards) {
          write_to_shard(context_, shard, {}, ClientConnection(), OverloadPolicy::kWait, record_reply);
        }
      });
    }
    if (has_failed) {
      co_await sleep_for(end_time - Clock::now());
    }
  }

  KeyChangeOutcome make_failure(Error error) const {
    // A 4xx, also in the audit log, would mean that nothing has changed.
    if (has_client_left(connection_) || (may_be_stored_ && request_.has_changed_walls())) {
      error.code = ErrorCode::kUnavailable;
    }
    const bool may_be_stored = may_be_stored_ && error.code == ErrorCode::kUnavailable;
    if (may_be_stored) {
      error.message =
          fmt::format("the change {} stored, but a gateway may still use the old API keys or walls: {}",
                      is_stored_ ? "is" : "may be", error.message);
    }
    return {tl::unexpected(std::move(error)), may_be_stored};
  }

  const GatewayContext& context_;
  KeyCache& cache_;
  KeyReplica& keys_;
  KeyPoller& poller_;
  proto::KeyTableRequest request_;
  ClientConnection connection_;
  bool may_be_stored_ = false;
  bool is_stored_ = false;
};

Task<> run_change(KeyChange change, Callback<void(KeyChangeOutcome)> on_done) {
  on_done(co_await change.commit_change());
}

}  // namespace

void commit_key_change(const GatewayContext& context, KeyCache& keys, proto::KeyTableRequest request,
                       Callback<void(KeyChangeOutcome)> on_done, ClientConnection connection) {
  spawn_task(keys.get_loop(),
             run_change({context, keys, std::move(request), std::move(connection)}, std::move(on_done)));
}

}  // namespace driftless
