#include "gateway/read_rounds.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

namespace driftless {
namespace {

uint32_t convert_to_milliseconds(Duration duration) {
  return std::chrono::ceil<std::chrono::milliseconds>(duration).count();
}

class ScanRound : public ShardFanOut {
 public:
  ScanRound(FanOutContext context, SpaceId space, std::vector<ScanPlan> plans,
            Callback<void(ScanOutcome)> on_outcome)
      : ShardFanOut(std::move(context)),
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
          self->complete_attempt(attempt_index, payload.and_then([&](std::string_view bytes) {
            return self->store_response(attempt_index, bytes);
          }));
        });
  }

  Result<std::vector<ShardExclusion>> store_response(size_t attempt_index, std::string_view payload) {
    std::vector<ShardExclusion> refusals;
    if (is_finished()) {
      return refusals;
    }
    Result<proto::ScanResponse> response = parse_message<proto::ScanResponse>(payload);
    DRIFTLESS_RETURN_IF_ERROR(response);
    for (const proto::ExcludedShard& excluded : response->excluded()) {
      refusals.push_back({ShardId{excluded.shard()}, excluded.reason()});
    }
    if (refusals.size() < get_attempts()[attempt_index].shards.size()) {
      DRIFTLESS_RETURN_IF_ERROR(validate_scan_response(*response, space_, plans_));
      responses_[attempt_index] = std::move(*response);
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
  FetchRound(FanOutContext context, Callback<void()> on_done)
      : ShardFanOut(std::move(context)), on_done_(std::move(on_done)) {}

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
  void send_attempt(size_t attempt_index, const std::string& address, Duration timeout) override {
    proto::FetchRequest request;
    for (const uint32_t shard : get_attempts()[attempt_index].shards) {
      for (const SearchHit* hit : hits_by_shard_[shard]) {
        proto::PassageReference& reference = *request.add_passages();
        reference.set_shard(shard);
        reference.set_id(hit->id);
        reference.set_version(hit->version);
      }
    }
    get_context().rpc_client.call<proto::FetchResponse>(
        address, request, timeout,
        [self = share_as<FetchRound>(), attempt_index](Result<proto::FetchResponse> response) {
          self->complete_attempt(attempt_index, response.map([&](proto::FetchResponse& passages) {
            return self->store_passages(attempt_index, passages);
          }));
        });
  }

  std::vector<ShardExclusion> store_passages(size_t attempt_index, proto::FetchResponse& response) {
    std::vector<ShardExclusion> refusals;
    if (is_finished()) {
      return refusals;
    }
    int passage_index = 0;
    for (const uint32_t shard : get_attempts()[attempt_index].shards) {
      bool is_complete = true;
      for (SearchHit* hit : hits_by_shard_[shard]) {
        if (passage_index < response.passages_size() &&
            response.passages(passage_index).version() == hit->version) {
          hit->text = std::move(*response.mutable_passages(passage_index)->mutable_text());
          hit->metadata = std::move(*response.mutable_passages(passage_index)->mutable_metadata());
        }
        is_complete &= !hit->text.empty();
        ++passage_index;
      }
      if (!is_complete) {
        refusals.push_back({ShardId{shard}, proto::EXCLUSION_UNVERIFIED});
      }
    }
    return refusals;
  }

  void finish(std::vector<ShardExclusion> /*excluded*/) override { std::exchange(on_done_, nullptr)(); }

  absl::flat_hash_map<uint32_t, std::vector<SearchHit*>> hits_by_shard_;
  Callback<void()> on_done_;
};

class GetRound : public ShardFanOut {
 public:
  GetRound(FanOutContext context, Callback<void(Result<proto::GetResponse>)> on_reply)
      : ShardFanOut(std::move(context)), on_reply_(std::move(on_reply)) {}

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

void fetch_hits(FanOutContext context, std::span<SearchHit* const> hits, Callback<void()> on_done) {
  std::make_shared<FetchRound>(std::move(context), std::move(on_done))->start_hits(hits);
}

void read_passage(FanOutContext context, std::string id,
                  Callback<void(Result<proto::GetResponse>)> on_reply) {
  std::make_shared<GetRound>(std::move(context), std::move(on_reply))->start_passage(std::move(id));
}

}  // namespace driftless
