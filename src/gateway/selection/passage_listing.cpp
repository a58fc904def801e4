#include "gateway/selection/passage_listing.h"

#include <algorithm>
#include <map>

#include "gateway/routing/replica_call.h"
#include "gateway/selection/shard_selection.h"

namespace driftless {
namespace {

// Most fields occur in every shard, so the first few answer.
constexpr size_t kConcurrentExistenceReadCount = 8;

// Sorting more matches would delay the loop's other requests.
constexpr size_t kMaxInlineSortCount = 2048;

// The first matches of one shard, all from one state of it.
struct ShardMatches {
  std::vector<proto::SelectedPassage> passages;
  uint32_t limit = 0;

  bool may_have_more() const { return passages.size() == limit; }
};
using MatchesByShard = std::map<ShardId, ShardMatches>;

const std::string& get_position(const proto::SelectedPassage* passage) {
  return passage->position().empty() ? passage->id() : passage->position();
}

std::vector<proto::SelectedPassage*> sort_matches(MatchesByShard& matches) {
  std::vector<proto::SelectedPassage*> sorted;
  for (auto& [shard, shard_matches] : matches) {
    for (proto::SelectedPassage& passage : shard_matches.passages) {
      sorted.push_back(&passage);
    }
  }
  std::ranges::sort(sorted, {}, get_position);
  return sorted;
}

// Returns the shards that may have unreported matches among the first match_count, and raises their limits.
std::vector<ShardId> raise_short_limits(MatchesByShard& matches, size_t match_count) {
  const std::vector<proto::SelectedPassage*> sorted = sort_matches(matches);
  std::vector<ShardId> shards;
  for (auto& [shard, shard_matches] : matches) {
    if (!shard_matches.may_have_more()) {
      continue;
    }
    const size_t known_count =
        std::ranges::upper_bound(sorted, get_position(&shard_matches.passages.back()), {}, get_position) -
        sorted.begin();
    if (known_count < match_count) {
      shard_matches.limit += match_count - known_count;
      shards.push_back(shard);
    }
  }
  return shards;
}

PassagePage build_page(MatchesByShard& matches, uint32_t limit) {
  std::optional<std::string> last_complete_position;  // Some shard may have unreported matches after it.
  for (const auto& [shard, shard_matches] : matches) {
    if (shard_matches.may_have_more() &&
        (!last_complete_position || get_position(&shard_matches.passages.back()) < *last_complete_position)) {
      last_complete_position = get_position(&shard_matches.passages.back());
    }
  }
  const std::vector<proto::SelectedPassage*> sorted = sort_matches(matches);
  PassagePage page{.is_last = !last_complete_position && sorted.size() <= limit};
  for (proto::SelectedPassage* match : sorted) {
    if (page.passages.size() == limit ||
        (last_complete_position && get_position(match) > *last_complete_position)) {
      break;
    }
    page.positions.push_back(get_position(match));
    page.passages.emplace_back().set_id(std::move(*match->mutable_id()));
    page.passages.back().set_version(match->version());
  }
  return page;
}

Task<Result<PassagePage>> list_passage_ids(const GatewayContext& context, const proto::SelectRequest& request,
                                           uint32_t limit) {
  const ShardMap shard_map = context.topology_source.get_shard_map();
  std::vector<ShardId> shards(shard_map.get_shards().begin(), shard_map.get_shards().end());
  // The shards whose documents exceed this share of the page are asked again from the start, so that no
  // document has two versions.
  MatchesByShard matches;
  for (const ShardId shard : shards) {
    matches[shard].limit = estimate_shard_share(limit + 1, shards.size());
  }
  size_t received_count = 0;
  const ShardVisitor select_matches = [&](ShardId shard) -> Task<Status> {
    ShardMatches& shard_matches = matches.at(shard);
    proto::SelectRequest shard_request = request;
    shard_request.set_limit(shard_matches.limit);
    const Result<std::string> payload = co_await send_selection(context, shard, std::move(shard_request));
    Result<proto::SelectResponse> reply = payload.and_then(parse_message<proto::SelectResponse>);
    co_return reply.map([&](proto::SelectResponse& response) {
      received_count += response.passages_size();
      shard_matches.passages.assign(std::make_move_iterator(response.mutable_passages()->begin()),
                                    std::make_move_iterator(response.mutable_passages()->end()));
    });
  };
  const auto choose_queue = [&] { return received_count > kMaxInlineSortCount ? &context.workers : nullptr; };
  Status status = co_await visit_shards(std::move(shards), kMaxConcurrentReadCount, select_matches);
  if (status) {
    shards = co_await run_work(choose_queue(), [&] { return raise_short_limits(matches, limit + 1); });
    status = co_await visit_shards(std::move(shards), kMaxConcurrentReadCount, select_matches);
  }
  co_return co_await run_work(choose_queue(),
                              [&] { return status.map([&] { return build_page(matches, limit); }); });
}

}  // namespace

Task<Result<uint64_t>> count_passages(const GatewayContext& context, const std::string& filter) {
  uint64_t match_count = 0;
  const std::string after_id;
  const ShardVisitor count_matches = [&](ShardId shard) -> Task<Status> {
    const auto reply = co_await select_in_shard(context, shard, filter, after_id, 0);
    co_return reply.map(
        [&](const proto::SelectResponse& response) { match_count += response.match_count(); });
  };
  const Status status = co_await visit_shards(context, kMaxConcurrentReadCount, count_matches);
  co_return status.map([&] { return match_count; });
}

Task<Result<bool>> has_matching_passage(const GatewayContext& context, const std::string& filter) {
  bool has_match = false;
  const std::string after_id;
  const ShardVisitor find_match = [&](ShardId shard) -> Task<Status> {
    if (has_match) {
      co_return Status();
    }
    const auto reply = co_await select_in_shard(context, shard, filter, after_id, 0);
    co_return reply.map(
        [&](const proto::SelectResponse& response) { has_match |= response.match_count() != 0; });
  };
  const Status status = co_await visit_shards(context, kConcurrentExistenceReadCount, find_match);
  co_return has_match ? true : status.map([] { return false; });
}

Task<Result<PassagePage>> list_passages(const GatewayContext& context, const std::string& filter,
                                        const std::string& after_position, uint32_t limit,
                                        MemoryReservation& memory, std::optional<proto::ListOrder> order) {
  proto::SelectRequest request;
  request.set_filter(filter);
  request.set_after_id(after_position);
  if (order) {
    *request.mutable_order() = std::move(*order);
  }
  const size_t reserved_bytes = memory.get_byte_count();
  const auto read_page = [&]() -> Task<Result<PassagePage>> {
    memory.resize(reserved_bytes);
    Result<PassagePage> page = co_await list_passage_ids(context, request, limit);
    if (!page) {
      co_return page;
    }
    const Status status = co_await fetch_page_texts(context, *page, memory);
    co_return status.map([&] { return std::move(*page); });
  };
  co_return co_await repeat_after_split(context, read_page);
}

}  // namespace driftless
