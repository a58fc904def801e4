#include "latency_simulator/servers/production_gateway.h"

#include "latency_simulator/fleet.h"

namespace driftless::latency {
namespace {

constexpr Seconds kSliceQueryCost = 6us;

std::shared_ptr<SimulatedRequest> create_request(QueryPointer query, uint32_t k) {
  auto request = std::make_shared<SimulatedRequest>();
  request->k = k;
  request->source = std::move(query);
  return request;
}

Outcome classify_answer(const Fleet& fleet, const Query& query, const Result<SearchAnswer>& answer) {
  if (!answer) {
    return Outcome::kRefused;
  }
  if (!Corpus::is_exact(query, *answer)) {
    return Outcome::kWrong;
  }
  if (!std::ranges::all_of(answer->excluded, std::bind_front(&Fleet::has_drifted, &fleet),
                           &ShardExclusion::shard)) {
    return Outcome::kHealthyShardExcluded;
  }
  return answer->excluded.empty() ? Outcome::kFull : Outcome::kPartial;
}

}  // namespace

ProductionGateway::ProductionGateway(Fleet& fleet)
    : GatewayModel(fleet), admission_(fleet.get_scenario().search) {}

void ProductionGateway::start_search(QueryPointer query, OutcomeCallback on_finished) {
  if (!admission_.acquire(get_fleet().get_scenario().gateway_count)) {
    on_finished(Outcome::kRefused);
    return;
  }
  const TimePoint start_time = get_fleet().get_simulation().get_time_point();
  const auto request = create_request(query, query->k);
  searches_.submit(
      {.request = request, .deadline = start_time + request->timeout, .routes = get_routes()},
      {[this, query, start_time, on_finished = std::move(on_finished)](const FinishSearch& result) {
        const TimePoint now = get_fleet().get_simulation().get_time_point();
        admission_.release(now, result.answer ? std::optional(now - start_time) : std::nullopt);
        if (result.answer) {
          get_fleet().get_recorder().record_stages("", result.times, now);
        }
        on_finished(classify_answer(get_fleet(), *query, result.answer));
      }});
}

void ProductionGateway::receive_scan(const ScanCallPointer& call) {
  const size_t query_count = call->queries->size();
  get_machine().run_task(ThreadKind::kEventLoop, kSliceQueryCost * query_count, [] {});
  const auto scan = std::make_shared<SliceScan>(SliceScan{call});
  const auto shards = std::make_shared<std::vector<ShardId>>(call->shards);
  std::ranges::sort(*shards);
  call->cancellations.resize(query_count);
  for (uint32_t index = 0; index < query_count; ++index) {
    const ScanQuery& query = (*call->queries)[index];
    const auto request = create_request(query.query, query.k);
    request->cancellation = call->cancellations[index].get_token();
    slices_.submit({.request = request,
                    .deadline = query.deadline,
                    .routes = get_routes(),
                    .slice = SearchSlice{shards, query.text_count}},
                   std::bind_front(&ProductionGateway::finish_query, this, scan, index));
  }
}

void ProductionGateway::finish_query(const std::shared_ptr<SliceScan>& scan, uint32_t query_index,
                                     FinishSearch result) {
  QueryReply reply{.query_index = query_index};
  if (result.answer) {
    get_fleet().get_recorder().record_stages("slice ", result.times,
                                             get_fleet().get_simulation().get_time_point());
    reply.hits = std::move(result.answer->hits);
    reply.excluded = std::move(result.answer->excluded);
  } else {
    for (const ShardId shard : scan->call->shards) {
      reply.excluded.push_back({shard, get_exclusion_reason(result.answer.error().code)});
    }
  }
  ++scan->finished_count;
  scan->unsent_replies.push_back(std::move(reply));
  if (scan->unsent_replies.size() == 1) {
    get_machine().run_task(ThreadKind::kEventLoop, {}, [this, scan] {
      send_replies(scan->call, std::exchange(scan->unsent_replies, {}),
                   scan->finished_count == scan->call->queries->size());
    });
  }
}

}  // namespace driftless::latency
