#include "gateway/write/shard_write.h"

#include <algorithm>

#include "common/cluster_version.h"
#include "common/concurrency/coroutine.h"
#include "common/hash.h"
#include "common/json.h"
#include "common/passages/document_id.h"
#include "gateway/changes/document_field_announcement.h"
#include "gateway/routing/replica_call.h"
#include "gateway/selection/shard_selection.h"
#include "gateway/write/batch_division.h"
#include "membership/view_store.h"
#include "replication/batch_compression.h"
#include "replication/batch_passages.h"
#include "replication/document_field.h"
#include "replication/full_disk_error.h"
#include "replication/write_condition.h"
#include "replication/write_sequencer.h"
#include "rpc/stream.h"

namespace driftless {
namespace {

using std::chrono::milliseconds;
using AddressList = std::vector<std::string>;

constexpr milliseconds kMinRetryBackoff{5};
constexpr milliseconds kMaxRetryBackoff{100};
// A split refuses writes for some tens of milliseconds.
constexpr milliseconds kMaxSplitRetryBackoff{20};
// A retry with less time left could time out, and turn a certain refusal into an unknown outcome.
constexpr milliseconds kMinRefusedRetryTimeout{1000};
// How long the shard's later writes wait for this one. It doubles whenever the batch arrives too late.
constexpr milliseconds kMinTicketHold{250};
constexpr milliseconds kMaxTicketHold{4000};
// How often a call that waits for one primary looks for a successor.
constexpr milliseconds kPrimaryPollInterval{50};
// For a ticket from a node that the route does not name as the primary.
constexpr milliseconds kCandidateTimeout{1000};

std::vector<uint64_t> list_digests(const proto::WriteBatch& batch) {
  std::vector<uint64_t> digests;
  for (const proto::Mutation* passage : list_batch_passages(batch)) {
    digests.insert(digests.end(), passage->code_digests().begin(), passage->code_digests().end());
  }
  return digests;
}

// If the primary has rejected digests that this gateway computes again, its embedder has drifted.
Status refresh_digests(const GatewayContext& context, proto::WriteBatch& batch,
                       bool was_rejected_as_drifted) {
  DRIFTLESS_RETURN_IF_ERROR(expand_batch(batch));
  const std::vector<uint64_t> old_digests = list_digests(batch);
  DRIFTLESS_RETURN_IF_ERROR(witness_batch(context, batch));
  if (!was_rejected_as_drifted || list_digests(batch) != old_digests) {
    return {};
  }
  for (const uint64_t space : batch.spaces()) {
    context.drift.report_drift(SpaceId{space}, {Detector::kWriteWitness, "lost the arbitration of a write"});
  }
  return witness_batch(context, batch);
}

// A shard reports the cause of a refusal only with the entry that records it.
void copy_refusal_messages(const proto::WriteResponse& earlier_reply, proto::WriteResponse& reply) {
  for (const proto::MetadataRefusal& refusal : earlier_reply.refusals()) {
    if (refusal.has_message() && reply.versions(static_cast<int>(refusal.index())) == kRefusedVersion) {
      *reply.add_refusals() = refusal;
    }
  }
}

// False for a cancellation, and for a put that only records its refusal.
bool can_change_passage(const proto::Mutation& mutation) {
  return !mutation.condition().has_if_match() || mutation.condition().if_match().ByteSizeLong() != 0;
}

void append_id(std::string& ids, std::string_view id) {
  ids += ids.empty() ? "" : ",";
  append_json_string(ids, id);
}

std::string format_intent_fields(const proto::WriteBatch& batch) {
  std::string put_ids;
  std::string delete_ids;
  for (const proto::Mutation& mutation : batch.mutations()) {
    if (can_change_passage(mutation)) {
      append_id(mutation.is_delete() ? delete_ids : put_ids, mutation.id());
    }
  }
  for (const proto::DocumentMutation& document : batch.documents()) {
    for (uint64_t index = 0; std::cmp_less(index, document.replacement().passages_size()); ++index) {
      append_id(put_ids, format_passage_id({document.id(), index}));
    }
    for (const std::string& id : list_deleted_ids(document)) {
      append_id(delete_ids, id);
    }
  }
  return fmt::format(R"(,"intended_puts":[{}],"intended_deletes":[{}])", put_ids, delete_ids);
}

// Returns the addresses of the nodes that may act as the primary, starting with the one that the route names.
// That node may never learn of its role if the controller has failed or cannot reach it. Its predecessor then
// continues in the previous epoch. A node that was declared lost must get no write.
AddressList list_primary_candidates(const GatewayContext& context, ShardId shard) {
  const TopologyPointer topology = context.topology_source.get_topology().value();
  const std::optional<uint32_t>& primary_node = topology->get_route(shard).primary_node;
  if (!primary_node) {
    return {};
  }
  const NodeRoute& primary = topology->nodes[*primary_node];
  const auto& members = topology->view->members;
  AddressList addresses{primary.address};
  if (topology->is_controller_connected && members.at(primary.name).is_alive()) {
    return addresses;
  }
  for (const proto::ReplicaRoute& replica : topology->view->routes[to_underlying(shard)].replicas()) {
    if (replica.node() != primary.name && !replica.is_lost() && members.contains(replica.node())) {
      addresses.push_back(get_peer_address(members.at(replica.node())));
    }
  }
  return addresses;
}

// Fails the call once is_replaced() returns true, because a paused or isolated primary neither replies nor
// closes its connection.
template <typename Response, typename Predicate>
void watch_primary(EventLoop& loop, const Predicate& is_replaced, const std::string& address,
                   const std::weak_ptr<Callback<void(Result<Response>)>>& weak_on_reply) {
  loop.post_after(kPrimaryPollInterval, [&loop, is_replaced, address, weak_on_reply] {
    const auto on_reply = weak_on_reply.lock();
    if (!on_reply) {
      return;
    }
    if (is_replaced()) {
      std::exchange(*on_reply,
                    nullptr)(make_error(ErrorCode::kUnavailable, "{} lost the primary role", address));
    } else {
      watch_primary<Response>(loop, is_replaced, address, weak_on_reply);
    }
  });
}

// Runs on the cluster loop.
class ShardWrite {
 public:
  ShardWrite(const GatewayContext& context, ShardId shard, proto::WriteBatch batch,
             ClientConnection client_connection, OverloadPolicy overload_policy, std::string leading_key = {})
      : context_(context),
        shard_(shard),
        client_connection_(std::move(client_connection)),
        overload_policy_(overload_policy),
        leading_key_(std::move(leading_key)) {
    *request_.mutable_batch() = std::move(batch);
    request_.set_reservation_ms(client_connection_.reservation_duration.count());
  }

  Task<Result<proto::WriteResponse>> commit_batch() {
    // Once the batch is sent, it may be applied without this process ever learning of it.
    if (client_connection_.audit && get_element_count() != 0) {
      const Status status = co_await await_callback<Status>([&](auto on_done) {
        client_connection_.audit->record_intent(format_intent_fields(request_.batch()), std::move(on_done));
      });
      if (!status) {
        co_return tl::unexpected(status.error());
      }
    }
    co_return co_await send_batch();
  }

 private:
  Task<Result<proto::WriteResponse>> send_batch() {
    Error cause{request_.batch().spaces().empty() ? ErrorCode::kSpaceMismatch : ErrorCode::kUnavailable};
    for (milliseconds backoff = kMinRetryBackoff;; backoff = std::min(2 * backoff, kMaxRetryBackoff)) {
      const ShardMap shard_map = context_.topology_source.get_shard_map();
      if (shard_map.is_split(shard_)) {
        co_return co_await send_to_children(shard_map);
      }
      if (shard_map.is_in_unfinished_split(shard_)) {
        backoff = std::min(backoff, kMaxSplitRetryBackoff);
      }
      Result<proto::WriteResponse> reply = co_await decide_mutations(cause.code);
      if (reply) {
        context_.view_store.record_commit(
            shard_, {Epoch{reply->committed_epoch()}, LogPosition{reply->committed_position()}});
        context_.write_failures->record_success(shard_, ShardCallKind::kWrite);
        co_return reply;
      }
      // Waiting does not free a disk.
      if (is_full_disk_error(reply.error()) && !is_outcome_unknown_) {
        co_return reply;
      }
      cause = add_previous_failure(std::move(reply.error()), cause.message, deadline_);
      if (!is_retryable(cause.code) || has_lost_access_ || has_client_left(client_connection_)) {
        break;
      }
      const bool is_refused = cause.code == ErrorCode::kOverloaded && !is_outcome_unknown_;
      if (Clock::now() + backoff + (is_refused ? kMinRefusedRetryTimeout : milliseconds()) >= deadline_) {
        cause = {cause.code == ErrorCode::kOverloaded ? cause.code : ErrorCode::kUnavailable,
                 fmt::format("shard {} did not acknowledge the write within {} s: {}", to_underlying(shard_),
                             kWriteTimeout.count(), cause.message)};
        break;
      }
      context_.topology_source.request_refresh();
      co_await sleep_for(backoff);
    }
    if (is_retryable(cause.code) && cause.code != ErrorCode::kOverloaded) {
      context_.write_failures->record_timeout(context_.cluster_loop, shard_, ShardCallKind::kWrite,
                                              deadline_ - kWriteTimeout, cause.message);
    }
    if (is_outcome_unknown_) {
      cause = {ErrorCode::kUnavailable, cause.message + "; the write may still be applied"};
    }
    co_return tl::unexpected(std::move(cause));
  }

  Task<Result<proto::WriteResponse>> send_to_children(const ShardMap& shard_map) {
    proto::WriteResponse response;
    response.mutable_versions()->Resize(get_element_count(), 0);
    Result<std::vector<BatchPart>> parts = co_await run_sized_work(
        context_, compute_expanded_size(request_.batch()),
        [&] { return divide_batch(shard_map, shard_, std::move(*request_.mutable_batch())); });
    if (!parts) {
      co_return tl::unexpected(parts.error());
    }
    Status status;
    bool has_applied_part = false;
    const ShardVisitor send_part = [&](ShardId child) -> Task<Status> {
      BatchPart& part = *std::ranges::find(*parts, child, &BatchPart::shard);
      const bool changes_passages = !part.element_indexes.empty() || part.batch.filter_change().has_start();
      ShardWrite write(context_, child, std::move(part.batch), client_connection_, overload_policy_,
                       leading_key_);
      write.deadline_ = deadline_;
      write.is_outcome_unknown_ = is_outcome_unknown_;
      const Result<proto::WriteResponse> reply = co_await write.send_batch();
      if (reply) {
        merge_part_response(part, *reply, response);
      } else if (status || reply.error().code == ErrorCode::kUnavailable) {
        status = tl::unexpected(reply.error());
      }
      has_applied_part |= reply && changes_passages;
      co_return leading_key_.empty() ? Status() : status;
    };
    std::vector<ShardId> children(parts->size());
    std::ranges::transform(*parts, children.begin(), &BatchPart::shard);
    std::ranges::stable_partition(
        children, [&](ShardId child) { return shard_map.covers_hash(child, hash_bytes(leading_key_)); });
    std::ignore = co_await visit_shards(std::move(children), leading_key_.empty() ? SIZE_MAX : 1, send_part);
    if (!status && has_applied_part) {
      status =
          make_error(ErrorCode::kUnavailable, "{}; a part of the write is applied", status.error().message);
    }
    co_return status.map([&] { return std::move(response); });
  }

  int get_element_count() const {
    return request_.batch().mutations_size() + request_.batch().documents_size();
  }

  // Sends the batch until its shard has no more questions about walls.
  Task<Result<proto::WriteResponse>> decide_mutations(ErrorCode previous_error) {
    Result<proto::WriteResponse> reply = co_await run_attempt(previous_error);
    while (reply && std::ranges::count(reply->versions(), kUndecidedVersion) != 0) {
      is_outcome_unknown_ |= get_element_count() > 1;  // The shard may have applied the others.
      const Status status = co_await run_work(&context_.workers, [&] {
        return add_wall_verdicts(*client_connection_.wall_guard, *reply, *request_.mutable_batch());
      });
      if (!status) {
        co_return tl::unexpected(status.error());
      }
      const proto::WriteResponse earlier_reply = std::move(*reply);
      reply = co_await run_attempt(ErrorCode::kUnavailable);
      if (reply) {
        copy_refusal_messages(earlier_reply, *reply);
      }
    }
    co_return reply;
  }

  Task<Result<proto::WriteResponse>> run_attempt(ErrorCode previous_error) {
    if (previous_error == ErrorCode::kSpaceMismatch || previous_error == ErrorCode::kDrifted) {
      const Status status = co_await compute_digests(previous_error == ErrorCode::kDrifted);
      if (!status) {
        co_return make_error(ErrorCode::kSpaceMismatch, "{}", status.error().message);
      }
    }
    const Result<proto::WriteTicket> ticket = co_await request_ticket();
    if (!ticket) {
      co_return tl::unexpected(ticket.error());
    }
    // Checked after the ticket was issued. See replication/write_sequencer.h.
    const Duration remaining = deadline_ - Clock::now();
    if (remaining <= Duration::zero() || has_client_left(client_connection_)) {
      context_.write_client.send(primary_address_, *ticket);
      co_return make_error(ErrorCode::kUnavailable,
                           "the timeout has passed, or the client has closed its connection");
    }
    if (const Status access = check_access(); !access) {
      context_.write_client.send(primary_address_, *ticket);
      has_lost_access_ = access.error().code != ErrorCode::kUnavailable;
      co_return make_error(ErrorCode::kUnavailable, "{}", access.error().message);
    }
    *request_.mutable_ticket() = *ticket;
    request_.set_timeout_ms(std::chrono::ceil<milliseconds>(remaining).count());
    Result<proto::WriteResponse> reply = co_await call_primary<proto::WriteResponse>(request_, deadline_);
    if (reply && reply->versions_size() != get_element_count()) {
      reply = make_error(ErrorCode::kInternal, "version count mismatch: expected={}, actual={}",
                         get_element_count(), reply->versions_size());
    }
    if (!reply) {
      record_failure(reply.error().code);
    }
    if (!reply && is_document_field_rejection(reply.error())) {
      announce_document_field(context_);
    }
    co_return reply;
  }

  Task<Status> compute_digests(bool was_rejected_as_drifted) {
    const auto refresh = [&] {
      return refresh_digests(context_, *request_.mutable_batch(), was_rejected_as_drifted);
    };
    if (!request_.batch().has_compressed() && request_.ByteSizeLong() <= kMaxInlineEmbeddingBytes) {
      co_return refresh();
    }
    co_return co_await await_callback<Status>([&](Callback<void(Status)> on_done) {
      context_.workers.submit([&refresh, on_done = std::move(on_done)]() mutable { on_done(refresh()); });
    });
  }

  // Sets primary_address_ to the node that has issued the ticket.
  Task<Result<proto::WriteTicket>> request_ticket() {
    candidates_ = list_primary_candidates(context_, shard_);
    if (candidates_.empty()) {
      co_return make_error(ErrorCode::kNotPrimary, "the shard has no primary");
    }
    proto::WriteTicketRequest request;
    request.set_shard(to_underlying(shard_));
    request.set_hold_ms(ticket_hold_.count());
    if (const size_t size_bytes = compute_expanded_size(request_.batch());
        size_bytes > kMaxSmallWriteBytes && has_cluster_version(ClusterVersion::kRelease040)) {
      request.set_size_bytes(size_bytes);
      request.set_timeout_ms(std::max(deadline_ - Clock::now(), Duration::zero()) / milliseconds(1));
    }
    primary_address_ = candidates_.front();
    const Result<proto::WriteTicket> first_reply =
        co_await call_primary<proto::WriteTicket>(request, deadline_);
    if (first_reply || first_reply.error().code != ErrorCode::kNotPrimary) {
      co_return first_reply;
    }
    for (size_t index = 1; index < candidates_.size(); ++index) {
      primary_address_ = candidates_[index];
      const TimePoint deadline = std::min(deadline_, Clock::now() + kCandidateTimeout);
      request.clear_timeout_ms();  // The request must not wait for the candidate's window.
      const Result<proto::WriteTicket> ticket = co_await call_primary<proto::WriteTicket>(request, deadline);
      if (ticket) {
        co_return ticket;
      }
    }
    co_return first_reply;
  }

  template <typename Response, typename Request>
  Task<Result<Response>> call_primary(const Request& request, TimePoint deadline) {
    return await_callback<Result<Response>>(
        [this, &request, deadline](Callback<void(Result<Response>)> on_done) {
          const auto on_reply = std::make_shared<Callback<void(Result<Response>)>>(std::move(on_done));
          const auto is_replaced = [&context = context_, shard = shard_, address = primary_address_,
                                    initial_candidates = candidates_] {
            const AddressList candidates = list_primary_candidates(context, shard);
            return context.topology_source.get_shard_map().is_split(shard) ||
                   (!candidates.empty() && candidates.front() != address && candidates != initial_candidates);
          };
          watch_primary<Response>(context_.cluster_loop, is_replaced, primary_address_, on_reply);
          context_.write_client.call<Response>(primary_address_, request, deadline - Clock::now(),
                                               [on_reply](Result<Response> reply) {
                                                 if (*on_reply) {
                                                   std::exchange(*on_reply, nullptr)(std::move(reply));
                                                 }
                                               });
        });
  }

  void record_failure(ErrorCode code) {
    switch (code) {
      case ErrorCode::kConflict:
        ticket_hold_ = std::min(2 * ticket_hold_, kMaxTicketHold);
        break;
      case ErrorCode::kInvalidArgument:
      case ErrorCode::kTooLarge:
      case ErrorCode::kForbidden:
      case ErrorCode::kPreconditionFailed:
      case ErrorCode::kOverloaded:
      case ErrorCode::kNotPrimary:
      case ErrorCode::kSpaceMismatch:
      case ErrorCode::kDrifted:
        break;
      default:
        is_outcome_unknown_ = true;
    }
  }

  bool is_retryable(ErrorCode code) const {
    if (code == ErrorCode::kOverloaded) {
      return overload_policy_ == OverloadPolicy::kWait || is_outcome_unknown_;
    }
    return code != ErrorCode::kInvalidArgument && code != ErrorCode::kTooLarge &&
           code != ErrorCode::kForbidden && code != ErrorCode::kPreconditionFailed;
  }

  Status check_access() const {
    const proto::WriteBatch& batch = request_.batch();
    if (client_connection_.check_walls && (get_element_count() != 0 || batch.filter_change().has_start())) {
      DRIFTLESS_RETURN_IF_ERROR(client_connection_.check_walls(
          !std::ranges::all_of(batch.mutations(), &proto::Mutation::is_delete) ||
          std::ranges::any_of(batch.documents(), &proto::DocumentMutation::has_replacement)));
    }
    return client_connection_.check_credentials ? client_connection_.check_credentials() : Status();
  }

  const GatewayContext& context_;
  const ShardId shard_;
  const ClientConnection client_connection_;
  const OverloadPolicy overload_policy_;
  const std::string leading_key_;  // See commit_barrier().
  TimePoint deadline_ = Clock::now() + kWriteTimeout;
  proto::WriteRequest request_;
  // Both belong to the current attempt.
  AddressList candidates_;
  std::string primary_address_;
  milliseconds ticket_hold_ = kMinTicketHold;
  bool is_outcome_unknown_ = false;
  bool has_lost_access_ = false;
};

Task<> run_write(ShardWrite write, Callback<void(Result<proto::WriteResponse>)> on_result) {
  on_result(co_await write.commit_batch());
}

}  // namespace

ClientConnection make_client_connection(const ApiRequest& request) {
  ClientConnection connection;
  connection.stream = request.http.connection;
  connection.check_credentials = request.caller.check_credentials;
  connection.audit = request.caller.audit;
  connection.check_walls = request.caller.check_walls;
  connection.wall_guard = request.caller.wall_guard;
  return connection;
}

bool has_client_left(const ClientConnection& client_connection) {
  if (!client_connection.stream) {
    return false;
  }
  const std::shared_ptr<const Stream> stream = client_connection.stream->lock();
  return !stream || stream->has_peer_closed();
}

void prepare_batch(const GatewayContext& context, proto::WriteBatch& batch) {
  if (!witness_batch(context, batch)) {
    batch.clear_spaces();  // write_to_shard witnesses it, with retries.
  }
  compress_batch(batch);
}

void write_to_shard(const GatewayContext& context, ShardId shard, proto::WriteBatch batch,
                    ClientConnection client_connection, OverloadPolicy overload_policy,
                    Callback<void(Result<proto::WriteResponse>)> on_result) {
  batch.set_separates_plain_passages(has_cluster_version(ClusterVersion::kRelease040));
  spawn_task(context.cluster_loop,
             run_write({context, shard, std::move(batch), std::move(client_connection), overload_policy},
                       std::move(on_result)));
}

Task<Result<proto::WriteResponse>> commit_to_shard(const GatewayContext& context, ShardId shard,
                                                   proto::WriteBatch batch,
                                                   ClientConnection client_connection) {
  co_return co_await await_callback<Result<proto::WriteResponse>>([&](auto on_done) {
    write_to_shard(context, shard, std::move(batch), std::move(client_connection), OverloadPolicy::kWait,
                   std::move(on_done));
  });
}

Task<Status> commit_barrier(const GatewayContext& context, ShardId shard, const ApiRequest& request,
                            proto::WriteBatch barrier, std::string leading_key) {
  const auto reply = co_await await_callback<Result<proto::WriteResponse>>([&](auto on_done) {
    spawn_task(context.cluster_loop,
               run_write({context, shard, std::move(barrier), make_client_connection(request),
                          OverloadPolicy::kWait, std::move(leading_key)},
                         std::move(on_done)));
  });
  co_return reply ? Status() : tl::unexpected(reply.error());
}

}  // namespace driftless
