#include "latency_simulator/released/released_gateway.h"

#include "latency_simulator/fleet.h"

namespace driftless::latency {
namespace {

constexpr Seconds kTickPerRequest = 250us;
constexpr Seconds kTickPerShard = 15us;
constexpr Seconds kMaxTick = 10ms;
constexpr int kTicksPerLatency = 12;
// What the release computes for k = 10 and the measured cluster of ten slices.
constexpr uint32_t kSliceK = 7;
constexpr uint32_t kSliceNodeK = 6;
constexpr uint32_t kSliceTextCount = 4;

// Returns a function whose call number `count` runs the callback.
std::function<void()> create_barrier(size_t count, std::function<void()> callback) {
  return [remaining_count = std::make_shared<size_t>(count), callback = std::move(callback)] {
    if (--*remaining_count == 0) {
      callback();
    }
  };
}

}  // namespace

ReleasedGateway::ReleasedGateway(Fleet& fleet)
    : GatewayModel(fleet),
      searches_{fleet.get_scenario().search.tick, 500us},
      slice_{fleet.get_scenario().search.aggregation_tick, 4ms} {
  for (uint32_t shard = 0; shard < fleet.get_scenario().shard_count; ++shard) {
    searches_.shards.push_back(ShardId{shard});
  }
}

void ReleasedGateway::start_search(QueryPointer query, OutcomeCallback on_finished) {
  enqueue_job(searches_,
              {{{query, query->k, query->k}}, std::bind_front(std::move(on_finished), Outcome::kFull)});
}

void ReleasedGateway::receive_scan(const ScanCallPointer& call) {
  slice_.shards = call->shards;
  enqueue_job(
      slice_,
      {*call->queries, [this, call] {
         std::vector<QueryReply> replies(call->queries->size());
         for (uint32_t index = 0; index < replies.size(); ++index) {
           replies[index] = {index, std::vector(kSliceTextCount, SearchHit{.text = SharedText("text")})};
         }
         send_replies(call, std::move(replies), true);
       }});
}

void ReleasedGateway::enqueue_job(Tier& tier, Job job) {
  if (tier.waiting_jobs.empty()) {
    const Seconds tick = tier.fixed_tick.value_or(
        std::min(kMaxTick, std::max(tier.base_tick + tier.batch_cost, tier.mean_latency / kTicksPerLatency)));
    get_machine().run_after(tier.last_flush_time + tick - get_fleet().get_simulation().get_time(),
                            [this, &tier] { flush_jobs(tier); });
  }
  tier.waiting_jobs.push_back(std::move(job));
}

void ReleasedGateway::flush_jobs(Tier& tier) {
  tier.last_flush_time = get_fleet().get_simulation().get_time();
  const auto batch = std::make_shared<std::vector<Job>>(std::exchange(tier.waiting_jobs, {}));
  std::vector<ScanQuery> queries;
  for (const Job& job : *batch) {
    queries.insert(queries.end(), job.queries.begin(), job.queries.end());
  }
  if (&tier == &searches_) {
    confirm_codes(queries.size(), [] {});  // It ends long before the scan.
  }
  const auto on_scanned = [this, &tier, batch, start_time = tier.last_flush_time] {
    const Seconds latency = get_fleet().get_simulation().get_time() - start_time;
    tier.mean_latency += (latency - tier.mean_latency) / 8;
    get_fleet().get_recorder().record_stage(&tier == &slice_ ? "slice scan" : "scan", latency);
    fetch_texts(tier, batch);
  };
  if (&tier == &searches_ && get_routes()->aggregation_tier) {
    tier.batch_cost = kTickPerRequest * scan_slices(std::move(queries), on_scanned);
  } else {
    tier.batch_cost = kTickPerRequest * scan_nodes(tier, std::move(queries), on_scanned) +
                      kTickPerShard * tier.shards.size();
  }
}

size_t ReleasedGateway::scan_nodes(Tier& tier, std::vector<ScanQuery> queries,
                                   std::function<void()> on_scanned) {
  for (ScanQuery& query : queries) {
    query = {query.query, &tier == &slice_ ? kSliceNodeK : query.k};
  }
  const auto send_request = [this, queries = std::make_shared<std::vector<ScanQuery>>(std::move(queries))](
                                uint32_t node, const std::vector<ShardId>& shards,
                                std::function<void(bool)> on_reply) {
    get_fleet().get_recorder().record_scan(shards.size() * queries->size(), false);
    auto on_replies = [on_reply = std::move(on_reply)](const std::vector<QueryReply>& replies,
                                                       bool /*is_last*/) {
      on_reply(replies.front().excluded.empty());
    };
    get_fleet().get_node(node).send_scan(
        std::make_shared<ScanCall>(ScanCall{get_machine(), shards, queries, std::move(on_replies)}));
  };
  return std::make_shared<ReleasedRound>(*this, tier.scans, send_request, std::move(on_scanned))
      ->start(tier.shards);
}

size_t ReleasedGateway::scan_slices(std::vector<ScanQuery> queries, std::function<void()> on_scanned) {
  for (ScanQuery& query : queries) {
    query = {query.query, kSliceK, kSliceTextCount};
  }
  const auto shared_queries = std::make_shared<std::vector<ScanQuery>>(std::move(queries));
  const RouteTable& routes = *get_routes()->aggregation_tier;
  std::map<uint32_t, std::vector<ShardId>> slices;
  for (const ShardId shard : searches_.shards) {
    slices[routes.get_route(shard).replica_nodes.front()].push_back(shard);
  }
  const auto count_reply = create_barrier(slices.size(), std::move(on_scanned));
  for (auto& [owner, shards] : slices) {
    get_fleet()
        .get_server(routes.nodes[owner].address)
        .send_scan(std::make_shared<ScanCall>(ScanCall{get_machine(), std::move(shards), shared_queries,
                                                       [count_reply](const auto&, bool) { count_reply(); }}));
  }
  return slices.size();
}

std::vector<ShardId> ReleasedGateway::list_missing_texts(const Tier& tier, const ScanQuery& query) const {
  const RouteTable* slices = &tier == &searches_ ? get_routes()->aggregation_tier.get() : nullptr;
  std::map<uint32_t, uint32_t> slice_hit_counts;
  std::vector<ShardId> shards;
  for (const SearchHit& hit :
       get_fleet().get_corpus().find_hits(*query.query, tier.shards, query.text_count)) {
    const ShardId shard = get_routes()->find_shard(hit.id);
    if (slices == nullptr ||
        ++slice_hit_counts[slices->get_route(shard).replica_nodes.front()] > kSliceTextCount) {
      shards.push_back(shard);
    }
  }
  return shards;
}

void ReleasedGateway::fetch_texts(Tier& tier, const Batch& batch) {
  std::vector<ShardId> shards;
  std::erase_if(*batch, [&](const Job& job) {
    const size_t previous_count = shards.size();
    for (const ScanQuery& query : job.queries) {
      std::ranges::copy(list_missing_texts(tier, query), std::back_inserter(shards));
    }
    if (shards.size() == previous_count) {
      job.on_finished();
    }
    return shards.size() == previous_count;
  });
  const auto send_request = [this](uint32_t node, const std::vector<ShardId>& texts,
                                   std::function<void(bool)> on_reply) {
    get_fleet().get_node(node).send_fetch(get_machine(), texts.size(),
                                          std::bind_front(std::move(on_reply), true));
  };
  const auto finish_jobs = [this, &tier, batch, start_time = get_fleet().get_simulation().get_time()] {
    get_fleet().get_recorder().record_stage(&tier == &slice_ ? "slice fetch" : "fetch",
                                            get_fleet().get_simulation().get_time() - start_time);
    for (const Job& job : *batch) {
      job.on_finished();
    }
  };
  std::make_shared<ReleasedRound>(*this, tier.fetches, send_request, finish_jobs)->start(shards);
}

}  // namespace driftless::latency
