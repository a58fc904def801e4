#include "gateway/write/shard_write.h"

#include <algorithm>

#include "common/hash.h"

namespace driftless {
namespace {

using std::chrono::milliseconds;

constexpr size_t kRequestIdBytes = 16;
constexpr size_t kMaxIdempotencyKeyBytes = 512;
constexpr std::chrono::seconds kWriteTimeout{10};
constexpr milliseconds kMinRetryBackoff{5};
constexpr milliseconds kMaxRetryBackoff{100};
// How often a write that waits for one primary looks for a successor.
constexpr milliseconds kPrimaryPollInterval{50};

uint64_t hash_mutations(const proto::WriteBatch& batch) {
  uint64_t hash = 0;
  for (const proto::Mutation& mutation : batch.mutations()) {
    hash = hash_bytes(mutation.metadata(), hash_bytes(mutation.text(), hash_bytes(mutation.id(), hash)));
  }
  return hash;
}

std::vector<uint64_t> list_digests(const proto::WriteBatch& batch) {
  std::vector<uint64_t> digests;
  for (const proto::Mutation& mutation : batch.mutations()) {
    digests.insert(digests.end(), mutation.code_digests().begin(), mutation.code_digests().end());
  }
  return digests;
}

// All methods run on the cluster loop, except witness_again. A worker has the batch only while no request is
// being built from it.
class ShardWrite : public std::enable_shared_from_this<ShardWrite> {
 public:
  ShardWrite(const GatewayContext& context, ShardId shard, proto::WriteBatch batch,
             OverloadPolicy overload_policy, Callback<void(Result<proto::WriteResponse>)> on_result)
      : context_(context),
        overload_policy_(overload_policy),
        mutation_count_(batch.mutations_size()),
        on_result_(std::move(on_result)) {
    request_.set_shard(to_underlying(shard));
    *request_.mutable_batch() = std::move(batch);
  }

  void start() {
    if (request_.batch().spaces().empty()) {
      witness_and_send(false);
    } else {
      send_attempt();
    }
  }

 private:
  // Returns an empty string while the shard has no primary.
  std::string find_primary_address() const {
    const TopologyPointer topology = context_.topology_source.get_topology().value();
    const std::optional<uint32_t>& primary_node = topology->shards[request_.shard()].primary_node;
    return primary_node ? topology->nodes[*primary_node].address : std::string();
  }

  void witness_and_send(bool was_rejected_as_drifted) {
    auto task = [self = shared_from_this(), was_rejected_as_drifted] {
      const Status status = self->witness_again(was_rejected_as_drifted);
      self->context_.cluster_loop.dispatch([self, status] {
        if (status) {
          self->send_attempt();
        } else {
          self->retry({ErrorCode::kSpaceMismatch, status.error().message});
        }
      });
    };
    if (request_.ByteSizeLong() <= kMaxInlineEmbeddingBytes) {
      task();
    } else {
      context_.workers.submit(std::move(task));
    }
  }

  Status witness_again(bool was_rejected_as_drifted) {
    const std::vector<uint64_t> old_digests = list_digests(request_.batch());
    DRIFTLESS_RETURN_IF_ERROR(witness_batch(context_, *request_.mutable_batch()));
    if (!was_rejected_as_drifted || list_digests(request_.batch()) != old_digests) {
      return {};
    }
    for (const uint64_t space : request_.batch().spaces()) {
      context_.drift.report_drift(SpaceId{space},
                                  {Detector::kWriteWitness, "lost the arbitration of a write"});
    }
    return witness_batch(context_, *request_.mutable_batch());
  }

  void send_attempt() {
    const Duration remaining = deadline_ - Clock::now();
    if (!on_result_) {
      return;
    }
    const std::string address = find_primary_address();
    if (address.empty() || remaining <= Duration::zero()) {
      retry({ErrorCode::kNotPrimary, "the shard has no primary"});
      return;
    }
    request_.set_timeout_ms(std::chrono::ceil<milliseconds>(remaining).count());
    const uint32_t attempt_number = ++attempt_number_;
    context_.write_client.call<proto::WriteResponse>(
        address, request_, remaining,
        [self = shared_from_this(), attempt_number](Result<proto::WriteResponse> reply) {
          self->receive_reply(attempt_number, std::move(reply));
        });
    poll_primary(attempt_number, address);
  }

  // A paused or isolated primary neither replies nor closes its connection.
  void poll_primary(uint32_t attempt_number, std::string address) {
    context_.cluster_loop.post_after(
        kPrimaryPollInterval, [weak_self = weak_from_this(), attempt_number, address = std::move(address)] {
          const auto self = weak_self.lock();
          if (!self || !self->on_result_ || self->attempt_number_ != attempt_number) {
            return;
          }
          if (const std::string successor = self->find_primary_address();
              successor.empty() || successor == address) {
            self->poll_primary(attempt_number, address);
          } else {
            self->is_outcome_unknown_ = true;
            self->send_attempt();
          }
        });
  }

  void receive_reply(uint32_t attempt_number, Result<proto::WriteResponse> reply) {
    if (!on_result_) {
      return;
    }
    if (reply && reply->versions_size() != mutation_count_) {
      reply = make_error(ErrorCode::kInternal, "version count mismatch: expected={}, actual={}",
                         mutation_count_, reply->versions_size());
    }
    if (reply) {
      complete(std::move(reply));
      return;
    }
    if (attempt_number != attempt_number_) {
      return;
    }
    ++attempt_number_;  // Ends the polling.
    switch (reply.error().code) {
      case ErrorCode::kInvalidArgument:
      case ErrorCode::kTooLarge:
      case ErrorCode::kForbidden:
        fail(reply.error());
        return;
      case ErrorCode::kOverloaded:
        if (overload_policy_ == OverloadPolicy::kRefuse && !is_outcome_unknown_) {
          fail(reply.error());
          return;
        }
        break;
      case ErrorCode::kNotPrimary:
      case ErrorCode::kSpaceMismatch:
      case ErrorCode::kDrifted:
        break;
      default:
        is_outcome_unknown_ = true;
    }
    retry(reply.error());
  }

  void retry(const Error& cause) {
    if (Clock::now() + backoff_ >= deadline_) {
      fail({cause.code == ErrorCode::kOverloaded ? cause.code : ErrorCode::kUnavailable,
            fmt::format("shard {} did not acknowledge the write within {} s: {}", request_.shard(),
                        kWriteTimeout.count(), cause.message)});
      return;
    }
    context_.topology_source.request_refresh();
    context_.cluster_loop.post_after(backoff_, [self = shared_from_this(), code = cause.code] {
      if (!self->on_result_) {
        return;
      }
      if (code == ErrorCode::kSpaceMismatch || code == ErrorCode::kDrifted) {
        self->witness_and_send(code == ErrorCode::kDrifted);
      } else {
        self->send_attempt();
      }
    });
    backoff_ = std::min(2 * backoff_, kMaxRetryBackoff);
  }

  void fail(Error error) {
    if (is_outcome_unknown_) {
      error = {ErrorCode::kUnavailable, error.message + "; the write may still be applied"};
    }
    complete(tl::unexpected(std::move(error)));
  }

  void complete(Result<proto::WriteResponse> result) {
    if (on_result_) {
      std::exchange(on_result_, nullptr)(std::move(result));
    }
  }

  const GatewayContext& context_;
  const OverloadPolicy overload_policy_;
  const int mutation_count_;
  const TimePoint deadline_ = Clock::now() + kWriteTimeout;
  proto::WriteRequest request_;
  Callback<void(Result<proto::WriteResponse>)> on_result_;  // Null once it has run.
  uint32_t attempt_number_ = 0;                             // Only this attempt's failure starts another.
  milliseconds backoff_ = kMinRetryBackoff;
  bool is_outcome_unknown_ = false;
};

}  // namespace

Result<WriteOrigin> parse_write_origin(const ApiRequest& request) {
  const std::string_view key = find_header(request.http.headers, "Idempotency-Key");
  if (key.size() > kMaxIdempotencyKeyBytes) {
    return make_error(ErrorCode::kInvalidArgument, "Idempotency-Key has {} bytes: the limit is {}",
                      key.size(), kMaxIdempotencyKeyBytes);
  }
  return WriteOrigin{request.caller, std::string(key)};
}

Status add_mutation(proto::WriteBatch& batch, PassageLine line, const Filter& mandatory_filter) {
  if (!line.is_delete && !mandatory_filter.conditions.empty() &&
      !mandatory_filter.matches(extract_terms(line.passage.metadata))) {
    return make_error(ErrorCode::kForbidden, "metadata does not match the API key's filter");
  }
  proto::Mutation& mutation = *batch.add_mutations();
  mutation.set_id(std::move(line.passage.id));
  mutation.set_is_delete(line.is_delete);
  if (!line.is_delete) {
    mutation.set_text(std::move(line.passage.text));
    mutation.set_metadata(std::move(line.passage.metadata));
  }
  return {};
}

void identify_batch(proto::WriteBatch& batch, const WriteOrigin& origin, size_t batch_index) {
  batch.set_access_filter(origin.caller.mandatory_filter);
  if (origin.idempotency_key.empty()) {
    batch.set_request_id(generate_random_bytes(kRequestIdBytes));
    return;
  }
  const std::string identity =
      fmt::format("{} {} {} {}{}", batch_index, hash_mutations(batch), origin.caller.key_name.size(),
                  origin.caller.key_name, origin.idempotency_key);
  batch.set_request_id(compute_sha256(identity).substr(0, kRequestIdBytes));
}

Status witness_batch(const GatewayContext& context, proto::WriteBatch& batch) {
  const Result<TopologyPointer> topology = context.topology_source.get_topology();
  DRIFTLESS_RETURN_IF_ERROR(topology);
  std::vector<proto::Mutation*> puts;
  std::vector<std::string_view> texts;
  for (proto::Mutation& mutation : *batch.mutable_mutations()) {
    mutation.clear_code_digests();
    if (!mutation.is_delete()) {
      puts.push_back(&mutation);
      texts.emplace_back(mutation.text());
    }
  }
  batch.clear_spaces();
  for (const SpaceId space : (*topology)->write_spaces) {
    // A shard that has opened a skipped space refuses the batch, which is then witnessed again.
    if (space != (*topology)->search_space && !context.drift.is_ready(space)) {
      continue;
    }
    const Result<std::vector<Code>> codes = context.drift.embed_verified(space, texts);
    DRIFTLESS_RETURN_IF_ERROR(codes);
    batch.add_spaces(to_underlying(space));
    for (size_t index = 0; index < puts.size(); ++index) {
      puts[index]->add_code_digests(compute_code_digest((*codes)[index]));
    }
  }
  return {};
}

Error make_hidden_passage_error() {
  return {ErrorCode::kForbidden, "the API key may not change the passage with this id"};
}

void write_to_shard(const GatewayContext& context, ShardId shard, proto::WriteBatch batch,
                    OverloadPolicy overload_policy, Callback<void(Result<proto::WriteResponse>)> on_result) {
  context.cluster_loop.dispatch(
      [write = std::make_shared<ShardWrite>(context, shard, std::move(batch), overload_policy,
                                            std::move(on_result))] { write->start(); });
}

}  // namespace driftless
