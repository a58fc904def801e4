#include "gateway/selection/passage_fetch.h"

#include "gateway/routing/replica_call.h"
#include "gateway/selection/shard_selection.h"

namespace driftless {
namespace {

// A page ends with the round of fetches that reaches this size.
constexpr size_t kFullPageBytes = size_t{4} << 20;
// The first round shows how large the passages are, and a later one takes as many as should fill the page.
constexpr size_t kFirstRoundPassageCount = 128;
constexpr std::chrono::milliseconds kFetchRetryInterval{5};
constexpr std::chrono::milliseconds kGetHedgeDelay{15};

// Replaces each passage by the stored one with its version.
Task<Status> fetch_from_shard(const GatewayContext& context, ShardId shard,
                              std::span<proto::StoredPassage* const> passages, MemoryReservation& memory) {
  std::vector<Version> versions;
  for (const proto::StoredPassage* passage : passages) {
    versions.push_back(passage->version());
  }
  for (size_t index = 0; index < versions.size();) {
    auto fetched = co_await fetch_leading_passages(context, shard, std::span(versions).subspan(index));
    if (!fetched) {
      co_return tl::unexpected(fetched.error());
    }
    size_t size_bytes = 0;
    for (proto::StoredPassage& stored : *fetched) {
      // The shard may have given up a part of its history since the selection.
      if (stored.id() != passages[index]->id()) {
        co_return make_error(ErrorCode::kUnavailable, "shard {} has another passage under a listed version",
                             to_underlying(shard));
      }
      size_bytes += stored.ByteSizeLong();
      *passages[index++] = std::move(stored);
    }
    if (const Status status = memory.try_grow(size_bytes); !status) {
      co_return status;
    }
  }
  co_return Status();
}

Task<Status> fetch_passages(const GatewayContext& context, std::span<proto::StoredPassage> passages,
                            MemoryReservation& memory) {
  const TopologyPointer topology = context.topology_source.get_topology().value();
  std::vector<std::vector<proto::StoredPassage*>> passages_by_shard(topology->shards.size());
  for (proto::StoredPassage& passage : passages) {
    passages_by_shard[to_underlying(topology->find_shard(passage.id()))].push_back(&passage);
  }
  const ShardVisitor fetch_texts = [&](ShardId shard) {
    return fetch_from_shard(context, shard, passages_by_shard[to_underlying(shard)], memory);
  };
  co_return co_await visit_shards(topology->shard_map.list_shards(), kMaxConcurrentReadCount, fetch_texts);
}

}  // namespace

Task<Result<std::vector<proto::StoredPassage>>> fetch_leading_passages(const GatewayContext& context,
                                                                       ShardId shard,
                                                                       std::span<const Version> versions) {
  proto::FencedFetchRequest request;
  request.set_shard(to_underlying(shard));
  request.mutable_versions()->Add(versions.begin(), versions.end());
  for (const TimePoint deadline = Clock::now() + kShardReadTimeout; Clock::now() < deadline;) {
    auto reply = co_await call_any_replica<proto::FetchResponse>(context, shard, request, deadline,
                                                                 kShardReadHedgeDelay);
    if (!reply) {
      co_return tl::unexpected(reply.error());
    }
    // A large reply ends early, and a replica other than the selecting one may not have a version yet.
    std::vector<proto::StoredPassage> passages;
    for (proto::StoredPassage& stored : *reply->mutable_passages()) {
      if (passages.size() == versions.size() || stored.version() != versions[passages.size()]) {
        break;
      }
      passages.push_back(std::move(stored));
    }
    if (!passages.empty()) {
      co_return passages;
    }
    co_await sleep_for(kFetchRetryInterval);
  }
  co_return make_error(ErrorCode::kUnavailable, "no replica of shard {} returned a listed passage",
                       to_underlying(shard));
}

Task<Result<proto::GetResponse>> fetch_passage(const GatewayContext& context, std::string id,
                                               TimePoint deadline) {
  proto::GetRequest message;
  message.set_id(std::move(id));
  const auto read_passage = [&] {
    const ShardId shard = context.topology_source.get_shard_map().find_passage_shard(message.id());
    message.set_shard(to_underlying(shard));
    return call_any_replica<proto::GetResponse>(context, shard, message, deadline, kGetHedgeDelay);
  };
  co_return co_await repeat_after_split(context, read_passage);
}

Task<Result<proto::DocumentPageResponse>> read_document_page(const GatewayContext& context,
                                                             proto::DocumentPageRequest request) {
  const auto read_page = [&] {
    const ShardId shard = context.topology_source.get_shard_map().find_document_shard(request.document_id());
    request.set_shard(to_underlying(shard));
    return call_any_replica<proto::DocumentPageResponse>(
        context, shard, request, Clock::now() + kShardReadTimeout, kShardReadHedgeDelay);
  };
  co_return co_await repeat_after_split(context, read_page);
}

Task<Status> fetch_page_texts(const GatewayContext& context, PassagePage& page, MemoryReservation& memory) {
  Status status;
  size_t round_size = kFirstRoundPassageCount;
  for (size_t index = 0; status && index < page.passages.size();) {
    if (round_size == 0) {
      page.passages.resize(index);
      page.is_last = false;
      break;
    }
    round_size = std::min(round_size, page.passages.size() - index);
    status = co_await fetch_passages(context, std::span(page.passages).subspan(index, round_size), memory);
    index += round_size;
    const size_t size_bytes = std::clamp<size_t>(memory.get_byte_count(), 1, kFullPageBytes);
    round_size = (kFullPageBytes - size_bytes) * index / size_bytes;
  }
  co_return status;
}

}  // namespace driftless
