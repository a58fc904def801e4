#include "gateway/aggregator/scan_aggregator.h"

#include <algorithm>

#include "gateway/search/search_metrics.h"
#include "search/scan_codec.h"

namespace driftless {
namespace {

constexpr size_t kMemoryBudgetBytes = size_t{256} << 20;

Result<std::shared_ptr<const std::vector<ShardId>>> decode_shards(const proto::ScanRequest& message,
                                                                  const Topology& topology) {
  if (message.shards().empty() || std::ranges::max(message.shards()) >= topology.shards.size()) {
    return make_error(ErrorCode::kInvalidArgument, "a scan needs shards from 0 to {}",
                      topology.shards.size() - 1);
  }
  auto shards = std::make_shared<std::vector<ShardId>>();
  for (const uint32_t number : message.shards()) {
    shards->push_back(ShardId{number});
  }
  std::ranges::sort(*shards);
  shards->erase(std::ranges::unique(*shards).begin(), shards->end());
  return shards;
}

// Returns the reply to a query that has failed.
QueryReply make_refusal(uint32_t query_index, std::span<const ShardId> shards, const Error& error) {
  QueryReply reply{.query_index = query_index,
                   .rejection = error.code == ErrorCode::kInvalidArgument ? error.message : ""};
  for (const ShardId shard : shards) {
    reply.excluded.push_back({shard, get_exclusion_reason(error.code)});
  }
  return reply;
}

// Drops the texts that are too large for a reply. The requesting gateway fetches them.
void limit_texts(std::vector<SearchHit>& hits, uint32_t text_count) {
  size_t text_bytes = 0;
  for (SearchHit& hit : hits) {
    text_bytes += hit.text.size() + hit.metadata.size();
    if (text_bytes > get_max_inline_text_bytes(text_count)) {
      hit.text = {};
      hit.metadata = {};
    }
  }
}

}  // namespace

struct ScanAggregator::Scan {
  struct Query {
    std::stop_source cancellation;
    uint32_t text_count = 0;
  };

  uint64_t id = 0;
  SpaceId space{};
  std::shared_ptr<const std::vector<ShardId>> shards;
  ReplyStream stream;
  std::vector<Query> queries;
  size_t finished_count = 0;
  TimePoint start_time = Clock::now();
};

ScanAggregator::ScanAggregator(const GatewayContext& context, EventLoop& loop, RpcCredentials credentials,
                               const SearchOptions& options)
    : context_(context),
      client_(loop, std::move(credentials)),
      driver_(context, loop, client_, options),
      memory_budget_(std::make_shared<MemoryBudget>("aggregated scans", kMemoryBudgetBytes)) {}

void ScanAggregator::register_methods(RpcServer& server) {
  server.register_streamed<proto::ScanRequest>(
      [this](const proto::ScanRequest& request, const ReplyStream& stream) {
        if (request.queries().empty()) {
          stream.finish("");
        } else if (const Status status = start_scan(request, stream); !status) {
          stream.finish(tl::unexpected(status.error()));
        }
      });
  server.register_notification<proto::ScanCancel>([this](const proto::ScanCancel& message) {
    const auto entry = scans_.find(message.scan_id());
    for (const uint32_t query_index : message.query_indexes()) {
      if (entry != scans_.end() && query_index < entry->second->queries.size()) {
        entry->second->queries[query_index].cancellation.request_stop();
      }
    }
  });
}

Status ScanAggregator::start_scan(const proto::ScanRequest& request, const ReplyStream& stream) {
  const Result<TopologyPointer> topology = context_.topology_source.get_topology();
  DRIFTLESS_RETURN_IF_ERROR(topology);
  const auto shards = decode_shards(request, **topology);
  DRIFTLESS_RETURN_IF_ERROR(shards);
  Result<std::vector<DecodedScanQuery>> queries = decode_scan_request(request);
  DRIFTLESS_RETURN_IF_ERROR(queries);
  const auto scan =
      std::make_shared<Scan>(Scan{request.scan_id(), SpaceId{request.space()}, *shards, stream});
  scans_[scan->id] = scan;
  for (uint32_t index = 0; index < queries->size(); ++index) {
    auto& [search, vector, text_count] = (*queries)[index];
    search.cancellation =
        scan->queries.emplace_back(Scan::Query{std::stop_source(), text_count}).cancellation.get_token();
    search.memory = std::make_shared<MemoryReservation>(memory_budget_);
    const TimePoint deadline = scan->start_time + search.timeout;
    driver_.submit({std::make_shared<const SearchRequest>(std::move(search)), std::move(vector), scan->space,
                    deadline, *topology, SearchSlice{*shards, text_count}},
                   std::bind_front(&ScanAggregator::finish_query, this, scan, index));
  }
  return {};
}

void ScanAggregator::finish_query(const std::shared_ptr<Scan>& scan, uint32_t query_index,
                                  Result<SearchAnswer> answer, const SearchTimes& times) {
  const TimePoint now = Clock::now();
  const Scan::Query& query = scan->queries[query_index];
  if (answer) {
    observe_stage(SearchStage::kAggregate, times.scanned - times.submitted);
    observe_stage(SearchStage::kPrefetch, now - times.scanned);
  }
  QueryReply reply = answer ? QueryReply{query_index, std::move(answer->hits), std::move(answer->excluded)}
                            : make_refusal(query_index, *scan->shards, answer.error());
  limit_texts(reply.hits, query.text_count);
  std::string payload = encode_scan_response(scan->space, {&reply, 1}, scan->start_time, now);
  if (++scan->finished_count < scan->queries.size()) {
    scan->stream.send_part(std::move(payload));
  } else {
    scan->stream.finish(std::move(payload));
    scans_.erase(scan->id);
  }
}

}  // namespace driftless
