#include "gateway/documents/document_lock.h"

#include "common/random_id.h"
#include "gateway/selection/shard_selection.h"
#include "replication/document_locks.h"
#include "rpc/stream.h"

namespace driftless {
namespace {

constexpr Duration kRenewalInterval = kContendedLockTimeout / 6;
constexpr Duration kMinPollInterval = std::chrono::milliseconds(5);
constexpr Duration kMaxPollInterval = std::chrono::milliseconds(100);

}  // namespace

struct DocumentLock::State {
  proto::WriteBatch make_batch(proto::DocumentLockChange::Kind kind) const {
    proto::WriteBatch batch;
    proto::DocumentLockChange& change = *batch.mutable_lock_change();
    change.set_kind(kind);
    change.set_owner(owner);
    change.set_revokes_by_owner(true);
    if (replaced_fields) {
      *change.mutable_replaced_fields() = *replaced_fields;
    }
    if (kind == proto::DocumentLockChange::REQUEST) {
      change.mutable_id_hashes()->Add(id_hashes.begin(), id_hashes.end());
    }
    return batch;
  }

  // Returns whether the lock is held.
  Task<Result<bool>> commit_change(proto::WriteBatch batch, ClientConnection connection) {
    const auto reply = co_await commit_to_shard(context, kLockShard, std::move(batch), std::move(connection));
    co_return reply.map([this](const proto::WriteResponse& response) {
      if (response.versions_size() < 2) {
        return false;
      }
      fencing_token.set_token(response.versions(0));
      fencing_token.set_min_token(response.versions(1));
      fencing_token.mutable_exempt_owners()->Assign(response.versions().begin() + 2,
                                                    response.versions().end());
      fencing_token.set_owner(owner);
      return true;
    });
  }

  Task<Status> commit_state(proto::ChangeStateUpdate update, ClientConnection connection) {
    proto::WriteBatch renewal = make_batch(proto::DocumentLockChange::RENEW);
    *renewal.mutable_lock_change()->mutable_state_update() = std::move(update);
    const Result<bool> is_held = co_await commit_change(std::move(renewal), std::move(connection));
    co_return is_held.and_then([](bool value) -> Status {
      return value ? Status() : make_error(ErrorCode::kPreconditionFailed, "the document lock has expired");
    });
  }

  // A failed renewal needs no handling: the shards reject the token once it is revoked.
  static Task<> renew_until_released(std::shared_ptr<State> state) {
    const ClientConnection no_connection;
    for (co_await sleep_for(kRenewalInterval); !state->is_released; co_await sleep_for(kRenewalInterval)) {
      proto::WriteBatch renewal = state->make_batch(proto::DocumentLockChange::RENEW);
      std::ignore = co_await state->commit_change(std::move(renewal), no_connection);
    }
  }

  const GatewayContext& context;
  const uint64_t owner = generate_random_id();
  std::vector<uint64_t> id_hashes;
  std::optional<proto::ReplacedFields> replaced_fields;
  proto::FencingToken fencing_token;
  bool is_released = false;
};

DocumentLock::DocumentLock(const GatewayContext& context, std::span<const std::string> document_ids,
                           const DocumentLock* outer_lock)
    : outer_lock_(outer_lock), state_(std::make_shared<State>(context)) {
  for (const std::string& id : document_ids) {
    state_->id_hashes.push_back(hash_bytes(id));
  }
  std::ranges::sort(state_->id_hashes);
}

Task<Status> DocumentLock::run_locked(const ApiRequest& request, const std::function<Task<Status>()>& work,
                                      std::chrono::seconds wait_timeout) {
  Status status = co_await acquire(request, wait_timeout);
  if (status) {
    status = co_await work();
  }
  if (status && has_unconfirmed_read_) {
    proto::ChangeStateUpdate no_update;
    status = co_await commit_state(request, std::move(no_update));
  }
  // The release cannot carry final_state_: the lock shard would apply it even after revoking the lock.
  if (status && final_state_) {
    const ClientConnection no_connection;  // The work is done, even if its client has left.
    status = co_await state_->commit_state(std::move(*final_state_), no_connection);
  }
  state_->is_released = true;
  proto::WriteBatch release = state_->make_batch(proto::DocumentLockChange::RELEASE);
  const std::shared_ptr<const Stream> client = request.http.connection.lock();
  release.mutable_lock_change()->set_is_abandoned(!client || client->has_peer_closed());
  // The release need not precede the reply: the client's next request waits for it in the queue.
  write_to_shard(state_->context, kLockShard, std::move(release), ClientConnection(), OverloadPolicy::kWait,
                 [](const Result<proto::WriteResponse>&) {});
  co_return status;
}

Task<Status> DocumentLock::acquire(const ApiRequest& request, std::chrono::seconds wait_timeout) {
  if (const Status status = co_await wait_for_grant(request, wait_timeout); !status) {
    co_return status;
  }
  spawn_task(co_await boost::asio::this_coro::executor, State::renew_until_released(state_));
  const ShardVisitor fence_shard = [&](ShardId shard) {
    proto::WriteBatch barrier;
    *barrier.mutable_fencing_token() = state_->fencing_token;
    barrier.set_progress_id(progress_id_);
    return commit_barrier(state_->context, shard, request, std::move(barrier));
  };
  co_return co_await visit_shards(state_->context, kMaxConcurrentReadCount, fence_shard);
}

uint64_t DocumentLock::get_owner() const {
  return state_->owner;
}

void DocumentLock::add_fencing_token(proto::WriteBatch& batch) {
  // The next holder writes only after all shards reject this token, so any shard that accepts it confirms the
  // reads.
  has_unconfirmed_read_ = false;
  *batch.mutable_fencing_token() = state_->fencing_token;
  if (outer_lock_ != nullptr) {
    *batch.mutable_outer_fencing_token() = outer_lock_->state_->fencing_token;
  }
}

void DocumentLock::set_replaced_fields(proto::ReplacedFields fields) {
  state_->replaced_fields = std::move(fields);
}

Task<Status> DocumentLock::commit_state(const ApiRequest& request, proto::ChangeStateUpdate update) {
  return state_->commit_state(std::move(update), make_client_connection(request));
}

Task<Status> DocumentLock::wait_for_grant(const ApiRequest& request, std::chrono::seconds wait_timeout) {
  const TimePoint deadline = Clock::now() + wait_timeout;
  const ClientConnection connection = make_client_connection(request);
  for (Duration interval = kMinPollInterval;; interval = std::min(2 * interval, kMaxPollInterval)) {
    const TimePoint next_poll_time = Clock::now() + interval;
    proto::WriteBatch batch = state_->make_batch(proto::DocumentLockChange::REQUEST);
    const Result<bool> is_held = co_await state_->commit_change(std::move(batch), connection);
    if (!is_held || *is_held) {
      co_return is_held ? Status() : tl::unexpected(is_held.error());
    }
    if (Clock::now() >= deadline) {
      co_return make_error(ErrorCode::kOverloaded, "other requests kept writing the documents for {} s",
                           wait_timeout.count());
    }
    co_await sleep_for(std::max(next_poll_time - Clock::now(), Duration::zero()));
  }
}

}  // namespace driftless
