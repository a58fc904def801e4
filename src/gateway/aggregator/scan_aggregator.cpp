#include "gateway/aggregator/scan_aggregator.h"

#include <algorithm>

#include "gateway/search/search_metrics.h"
#include "search/aggregation_tier.h"
#include "search/scan_codec.h"

namespace driftless {
namespace {

constexpr size_t kMemoryBudgetBytes = size_t{256} << 20;

Result<ShardList> decode_shards(const proto::ScanRequest& message, const Topology& topology) {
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

}  // namespace

struct ScanAggregator::Scan {
  struct Query {
    std::stop_source cancellation;
    uint32_t text_count = 0;
  };

  uint64_t id = 0;
  SpaceId space{};
  ShardList shards;
  ReplyStream stream;
  std::vector<Query> queries;
  size_t finished_count = 0;
  TimePoint start_time = Clock::now();
};

ScanAggregator::ScanAggregator(const GatewayContext& context, EventLoop& loop,
                               const RpcCredentials& credentials, const SearchOptions& options,
                               size_t io_thread_count)
    : context_(context),
      driver_(loop, credentials, io_thread_count, options),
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
  server.register_notification<proto::ScanUpdate>([this](const proto::ScanUpdate& message) {
    const auto entry = scans_.find(message.scan_id());
    for (const uint32_t query_index : message.cancelled_indexes()) {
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
    auto& [search, vector, limits] = (*queries)[index];
    search.cancellation = scan->queries.emplace_back(Scan::Query{std::stop_source(), limits.text_count})
                              .cancellation.get_token();
    search.memory = std::make_shared<MemoryReservation>(memory_budget_);
    const TimePoint deadline = scan->start_time + search.timeout;
    driver_.submit(
        {.request = std::make_shared<const SearchRequest>(std::move(search)),
         .vector = std::move(vector),
         .space = scan->space,
         .deadline = deadline,
         .routes = *topology,
         .slice = SearchSlice{*shards,
                              std::move(limits),
                              {request.time_slot(), std::chrono::microseconds(request.remaining_slot_us())}}},
        std::bind_front(&ScanAggregator::finish_query, this, scan, index));
  }
  return {};
}

void ScanAggregator::finish_query(const std::shared_ptr<Scan>& scan, uint32_t query_index,
                                  Result<UnverifiedAnswer> result) {
  if (result) {
    observe_search_times(result->times, /*is_aggregator=*/true);
  }
  ScanReplies message{.arrival_time = scan->start_time, .elapsed = Clock::now() - scan->start_time};
  message.replies.push_back(
      make_slice_reply(query_index, *scan->shards, scan->queries[query_index].text_count, std::move(result)));
  std::string payload = encode_scan_response(scan->space, message);
  if (++scan->finished_count < scan->queries.size()) {
    scan->stream.send_part(std::move(payload));
  } else {
    scan->stream.finish(std::move(payload));
    scans_.erase(scan->id);
  }
}

}  // namespace driftless
