#include "gateway/read_rounds.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "gateway/stage_metrics.h"

namespace driftless {
namespace {

uint32_t convert_to_milliseconds(Duration duration) {
  return std::chrono::ceil<std::chrono::milliseconds>(duration).count();
}

class ScanRound : public ShardFanOut {
 public:
  ScanRound(FanOutContext context, SpaceId space, std::vector<ScanPlan> plans,
            Callback<void(ScanOutcome)> on_outcome)
      : ShardFanOut(std::move(context), RequestKind::kScan),
        space_(space),
        plans_(std::move(plans)),
        serialized_queries_(build_scan_request(space_, plans_).SerializeAsString()),
        on_outcome_(std::move(on_outcome)) {}

  using ShardFanOut::start;

 private:
  void send_attempt(size_t attempt_index, const std::string& address, Duration timeout) override {
    const std::vector<uint32_t>& shards = get_attempts()[attempt_index].shards;
    proto::ScanRequest node_fields;
    node_fields.mutable_shards()->Add(shards.begin(), shards.end());
    // The node has to name the shards that it could not serve before the call times out.
    node_fields.set_timeout_ms(convert_to_milliseconds(timeout * 7 / 8));
    responses_.emplace_back();
    // Concatenated protobuf messages parse as their union, so the queries are serialized only once.
    get_context().rpc_client.call_serialized(
        address, get_method_id<proto::ScanRequest>(), serialized_queries_ + node_fields.SerializeAsString(),
        timeout, [self = share_as<ScanRound>(), attempt_index](Result<std::string_view> payload) {
          self->receive_response(attempt_index, payload.and_then(parse_message<proto::ScanResponse>));
        });
  }

  void receive_response(size_t attempt_index, Result<proto::ScanResponse> response) {
    std::optional<Duration> node_time;
    if (response && response->elapsed_us() != 0) {
      node_time = std::chrono::microseconds(response->elapsed_us());
      observe_stage(SearchStage::kNetwork, get_attempts()[attempt_index].request.start_time + *node_time);
    }
    complete_attempt(attempt_index, response.and_then([&](proto::ScanResponse& message) {
      return store_response(attempt_index, message);
    }),
                     node_time);
  }

  Result<std::vector<ShardExclusion>> store_response(size_t attempt_index, proto::ScanResponse& response) {
    std::vector<ShardExclusion> refusals;
    if (is_finished()) {
      return refusals;
    }
    for (const proto::ExcludedShard& excluded : response.excluded()) {
      refusals.push_back({ShardId{excluded.shard()}, excluded.reason()});
    }
    if (refusals.size() < get_attempts()[attempt_index].shards.size()) {
      DRIFTLESS_RETURN_IF_ERROR(validate_scan_response(response, space_, plans_));
      responses_[attempt_index] = std::move(response);
    }
    return refusals;
  }

  void finish(std::vector<ShardExclusion> excluded) override {
    const bool is_direct = !get_context().topology->is_aggregation_tier;
    std::vector<NodeScan> scans;
    for (size_t index = 0; index < get_attempts().size(); ++index) {
      if (get_attempts()[index].is_accepted) {
        scans.push_back(
            {is_direct ? std::optional(get_attempts()[index].node) : std::nullopt, &responses_[index]});
      }
    }
    ScanOutcome outcome{.excluded = std::move(excluded), .request_count = scans.size()};
    ScanMerger merger(scans);
    for (const ScanPlan& plan : plans_) {
      outcome.results.push_back(merger.merge_next_query(plan));
    }
    // A call to a paused node keeps this object alive until it times out.
    responses_ = {};
    std::exchange(on_outcome_, nullptr)(std::move(outcome));
  }

  SpaceId space_;
  std::vector<ScanPlan> plans_;
  std::string serialized_queries_;
  std::vector<proto::ScanResponse> responses_;  // Indexed by attempt.
  Callback<void(ScanOutcome)> on_outcome_;
};

class FetchRound : public ShardFanOut {
 public:
  FetchRound(FanOutContext context, MemoryReservation* memory, Callback<void(Status)> on_done)
      : ShardFanOut(std::move(context), RequestKind::kTextRead),
        memory_(memory),
        on_done_(std::move(on_done)) {}

  void start_hits(std::span<SearchHit* const> hits) {
    std::vector<uint32_t> shards;
    std::vector<std::optional<uint32_t>> scanning_nodes;
    for (SearchHit* hit : hits) {
      const uint32_t shard = to_underlying(get_context().topology->find_shard(hit->id));
      std::vector<SearchHit*>& shard_hits = hits_by_shard_[shard];
      if (shard_hits.empty()) {
        shards.push_back(shard);
        scanning_nodes.push_back(hit->node);
      }
      shard_hits.push_back(hit);
    }
    start(shards, scanning_nodes);
  }

 private:
  struct Transfer {
    size_t attempt_index = 0;
    std::string address;
    TimePoint deadline;
    std::vector<SearchHit*> remaining_hits;
  };

  void send_attempt(size_t attempt_index, const std::string& address, Duration timeout) override {
    Transfer transfer{attempt_index, address, Clock::now() + timeout};
    proto::FetchRequest request;
    for (const uint32_t shard : get_attempts()[attempt_index].shards) {
      for (SearchHit* hit : hits_by_shard_[shard]) {
        transfer.remaining_hits.push_back(hit);
        add_reference(request, shard, *hit);
      }
    }
    request_passages(request, std::move(transfer));
  }

  static void add_reference(proto::FetchRequest& request, uint32_t shard, const SearchHit& hit) {
    proto::PassageReference& reference = *request.add_passages();
    reference.set_shard(shard);
    reference.set_id(hit.id);
    reference.set_version(hit.version);
  }

  void request_passages(const proto::FetchRequest& request, Transfer transfer) {
    const std::string address = transfer.address;
    const Duration timeout = transfer.deadline - Clock::now();
    get_context().rpc_client.call<proto::FetchResponse>(
        address, request, timeout,
        [self = share_as<FetchRound>(),
         transfer = std::move(transfer)](Result<proto::FetchResponse> response) mutable {
          self->receive_passages(std::move(transfer), std::move(response));
        });
  }

  void receive_passages(Transfer transfer, Result<proto::FetchResponse> response) {
    if (response && on_done_ && memory_ != nullptr) {
      if (const Status status = memory_->try_grow(response->ByteSizeLong()); !status) {
        hits_by_shard_.clear();
        std::exchange(on_done_, nullptr)(status);
      }
    }
    if (!response || !on_done_) {  // The hits of a finished round may be gone.
      complete_attempt(transfer.attempt_index,
                       response.map([](const auto&) { return std::vector<ShardExclusion>(); }));
      return;
    }
    std::vector<SearchHit*>& hits = transfer.remaining_hits;
    const int received_count = std::min(response->passages_size(), static_cast<int>(hits.size()));
    for (int index = 0; index < received_count; ++index) {
      if (proto::StoredPassage& passage = *response->mutable_passages(index);
          passage.version() == hits[index]->version) {
        hits[index]->text = std::move(*passage.mutable_text());
        hits[index]->metadata = std::move(*passage.mutable_metadata());
      }
    }
    hits.erase(hits.begin(), hits.begin() + received_count);
    if (received_count == 0 || hits.empty()) {
      complete_attempt(transfer.attempt_index, list_incomplete_shards(transfer.attempt_index));
      return;
    }
    proto::FetchRequest request;
    for (const SearchHit* hit : hits) {
      add_reference(request, to_underlying(get_context().topology->find_shard(hit->id)), *hit);
    }
    request_passages(request, std::move(transfer));
  }

  std::vector<ShardExclusion> list_incomplete_shards(size_t attempt_index) {
    std::vector<ShardExclusion> refusals;
    for (const uint32_t shard : get_attempts()[attempt_index].shards) {
      if (std::ranges::any_of(hits_by_shard_[shard], &std::string::empty, &SearchHit::text)) {
        refusals.push_back({ShardId{shard}, proto::EXCLUSION_UNVERIFIED});
      }
    }
    return refusals;
  }

  void finish(std::vector<ShardExclusion> /*excluded*/) override {
    if (on_done_) {
      std::exchange(on_done_, nullptr)({});
    }
  }

  absl::flat_hash_map<uint32_t, std::vector<SearchHit*>> hits_by_shard_;
  MemoryReservation* memory_;
  Callback<void(Status)> on_done_;
};

class GetRound : public ShardFanOut {
 public:
  GetRound(FanOutContext context, Callback<void(Result<proto::GetResponse>)> on_reply)
      : ShardFanOut(std::move(context), RequestKind::kTextRead), on_reply_(std::move(on_reply)) {}

  void start_passage(std::string id) {
    request_.set_shard(to_underlying(get_context().topology->find_shard(id)));
    request_.set_id(std::move(id));
    start({request_.shard()});
  }

 private:
  void send_attempt(size_t attempt_index, const std::string& address, Duration timeout) override {
    request_.set_timeout_ms(convert_to_milliseconds(timeout));
    get_context().rpc_client.call<proto::GetResponse>(
        address, request_, timeout,
        [self = share_as<GetRound>(), attempt_index](Result<proto::GetResponse> reply) {
          self->reply_ = std::move(reply);
          self->complete_attempt(attempt_index, self->reply_.map([](const proto::GetResponse&) {
            return std::vector<ShardExclusion>();
          }));
        });
  }

  void finish(std::vector<ShardExclusion> /*excluded*/) override {
    std::exchange(on_reply_, nullptr)(std::move(reply_));
  }

  proto::GetRequest request_;
  Result<proto::GetResponse> reply_ = make_error(ErrorCode::kUnavailable, "the shard has no replica");
  Callback<void(Result<proto::GetResponse>)> on_reply_;
};

}  // namespace

void scan_shards(FanOutContext context, ScanTask task, Callback<void(ScanOutcome)> on_outcome) {
  const auto round = std::make_shared<ScanRound>(std::move(context), task.space, std::move(task.plans),
                                                 std::move(on_outcome));
  for (const ReplicaName& replica : task.avoided_replicas) {
    round->avoid_replica(replica);
  }
  round->start(std::move(task.shards));
}

void fetch_hits(FanOutContext context, std::span<SearchHit* const> hits, MemoryReservation* memory,
                Callback<void(Status)> on_done) {
  std::make_shared<FetchRound>(std::move(context), memory, std::move(on_done))->start_hits(hits);
}

void read_passage(FanOutContext context, std::string id,
                  Callback<void(Result<proto::GetResponse>)> on_reply) {
  std::make_shared<GetRound>(std::move(context), std::move(on_reply))->start_passage(std::move(id));
}

}  // namespace driftless
