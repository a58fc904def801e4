#include "gateway/selection/passage_listing.h"

#include <algorithm>
#include <cmath>

#include "gateway/selection/shard_selection.h"

namespace driftless {
namespace {

// Most fields occur in every shard, so the first few answer.
constexpr size_t kConcurrentExistenceReadCount = 8;

// Sorting more matches would delay the loop's other requests.
constexpr size_t kMaxInlineSortCount = 2048;

}  // namespace

Task<Result<PassagePage>> list_passage_ids(const GatewayContext& context, const std::string& filter,
                                           const std::string& after_id, uint32_t limit) {
  // IDs are hashed to shards, so a shard's share of the page hardly ever exceeds this bound.
  const double mean_count = (limit + 1.0) / context.topology_source.get_shard_count();
  const uint32_t shard_limit = std::min<uint32_t>(limit + 1, mean_count + 6 * std::sqrt(mean_count) + 6);
  std::vector<proto::SelectedPassage> matches;
  std::optional<std::string> last_complete_id;  // Some shard may have unreported matches after it.
  const ShardVisitor select_matches = [&](ShardId shard) -> Task<Status> {
    auto reply = co_await select_in_shard(context, shard, filter, after_id, shard_limit);
    co_return reply.map([&](proto::SelectResponse& response) {
      std::ranges::move(*response.mutable_passages(), std::back_inserter(matches));
      if (std::cmp_equal(response.passages_size(), shard_limit) &&
          (!last_complete_id || matches.back().id() < *last_complete_id)) {
        last_complete_id = matches.back().id();
      }
    });
  };
  const Status status = co_await visit_shards(context, kMaxConcurrentReadCount, select_matches);
  if (!status) {
    co_return tl::unexpected(status.error());
  }
  co_return co_await run_work(matches.size() > kMaxInlineSortCount ? &context.workers : nullptr, [&] {
    std::ranges::sort(matches, {}, &proto::SelectedPassage::id);
    PassagePage page{.is_last = !last_complete_id && matches.size() <= limit};
    for (proto::SelectedPassage& match : matches) {
      if (page.passages.size() == limit || (last_complete_id && match.id() > *last_complete_id)) {
        break;
      }
      page.passages.emplace_back().set_id(std::move(*match.mutable_id()));
      page.passages.back().set_version(match.version());
    }
    return page;
  });
}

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
  co_return status.map([&] { return has_match; });
}

Task<Result<PassagePage>> list_passages(const GatewayContext& context, const std::string& filter,
                                        const std::string& after_id, uint32_t limit,
                                        MemoryReservation& memory) {
  Result<PassagePage> page = co_await list_passage_ids(context, filter, after_id, limit);
  if (!page) {
    co_return page;
  }
  const Status status = co_await fetch_page_texts(context, *page, memory);
  co_return status.map([&] { return std::move(*page); });
}

}  // namespace driftless
