#include "gateway/documents/document_lock.h"

#include "common/random_id.h"
#include "gateway/selection/shard_selection.h"
#include "gateway/write/shard_write.h"
#include "replication/document_locks.h"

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
    if (kind == proto::DocumentLockChange::REQUEST) {
      change.mutable_id_hashes()->Add(id_hashes.begin(), id_hashes.end());
    }
    return batch;
  }

  // Returns whether the lock is held.
  Task<Result<bool>> commit_change(proto::DocumentLockChange::Kind kind, ClientConnection connection) {
    proto::WriteBatch batch = make_batch(kind);
    const auto reply = co_await commit_to_shard(context, kLockShard, std::move(batch), std::move(connection));
    co_return reply.map([this](const proto::WriteResponse& response) {
      if (response.versions_size() != 2) {
        return false;
      }
      fencing_token.set_token(response.versions(0));
      fencing_token.set_min_token(response.versions(1));
      return true;
    });
  }

  // A failed renewal needs no handling: the shards reject the token once it is revoked.
  static Task<> renew_until_released(std::shared_ptr<State> state) {
    const ClientConnection no_connection;
    for (co_await sleep_for(kRenewalInterval); !state->is_released; co_await sleep_for(kRenewalInterval)) {
      std::ignore = co_await state->commit_change(proto::DocumentLockChange::RENEW, no_connection);
    }
  }

  const GatewayContext& context;
  const uint64_t owner = generate_random_id();
  std::vector<uint64_t> id_hashes;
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

Task<Status> DocumentLock::run_locked(const ApiRequest& request, const std::function<Task<Status>()>& work) {
  Status status = co_await acquire(request);
  if (status) {
    status = co_await work();
  }
  if (status && has_unconfirmed_read_) {
    status = co_await confirm_reads(request);
  }
  // The release need not precede the reply: the client's next request waits for it in the queue.
  state_->is_released = true;
  write_to_shard(state_->context, kLockShard, state_->make_batch(proto::DocumentLockChange::RELEASE),
                 std::nullopt, OverloadPolicy::kWait, [](const Result<proto::WriteResponse>&) {});
  co_return status;
}

Task<Status> DocumentLock::acquire(const ApiRequest& request) {
  if (const Status status = co_await wait_for_grant(request); !status) {
    co_return status;
  }
  spawn_task(co_await boost::asio::this_coro::executor, State::renew_until_released(state_));
  const ShardVisitor fence_shard = [&](ShardId shard) {
    return commit_barrier(state_->context, shard, request, &state_->fencing_token);
  };
  co_return co_await visit_shards(state_->context, kMaxConcurrentReadCount, fence_shard);
}

void DocumentLock::add_fencing_token(proto::WriteBatch& batch) {
  // The next holder writes only after all shards reject this token, so any shard that accepts it confirms the
  // reads.
  has_unconfirmed_read_ = false;
  // A revocation covers all lower tokens.
  const bool is_outer_token_lower =
      outer_lock_ != nullptr && outer_lock_->state_->fencing_token.token() < state_->fencing_token.token();
  *batch.mutable_fencing_token() = (is_outer_token_lower ? outer_lock_->state_ : state_)->fencing_token;
}

Task<Status> DocumentLock::confirm_reads(const ApiRequest& request) {
  const ClientConnection connection = request.http.connection;
  const Result<bool> is_held = co_await state_->commit_change(proto::DocumentLockChange::RENEW, connection);
  co_return is_held.and_then([](bool value) -> Status {
    return value ? Status() : make_error(ErrorCode::kPreconditionFailed, "the document lock has expired");
  });
}

Task<Status> DocumentLock::wait_for_grant(const ApiRequest& request) {
  const TimePoint deadline = Clock::now() + kWriteTimeout;
  const ClientConnection connection = request.http.connection;
  for (Duration interval = kMinPollInterval;; interval = std::min(2 * interval, kMaxPollInterval)) {
    const Result<bool> is_held =
        co_await state_->commit_change(proto::DocumentLockChange::REQUEST, connection);
    if (!is_held || *is_held) {
      co_return is_held ? Status() : tl::unexpected(is_held.error());
    }
    if (Clock::now() >= deadline) {
      co_return make_error(ErrorCode::kOverloaded, "other requests kept writing the documents for {} s",
                           kWriteTimeout.count());
    }
    co_await sleep_for(interval);
  }
}

}  // namespace driftless
