#include "gateway/sample/search_sample.h"

#include <absl/container/flat_hash_set.h>

#include <thread>

#include "access/wall_reference.h"
#include "common/passages/document_id.h"
#include "gateway/search/search_metrics.h"
#include "index/scan/bounded_search.h"
#include "index/scan/search_scope.h"
#include "membership/key_replica.h"
#include "query/filter_cost.h"
#include "query/restriction.h"
#include "search/scan_plan.h"
#include "words/text_conditions.h"

namespace driftless {
namespace {

// More work hardly lowers the threshold. See journal/conjunctions.md.
constexpr WorkCost kMaxSearchCost = std::chrono::microseconds(500);
// Parsing a longer filter would take as long as the search.
constexpr size_t kMaxFilterBytes = size_t{4} << 10;

// Unlike a node's source, it never waits for newer walls.
class CurrentWallSource final : public RestrictionSource {
 public:
  explicit CurrentWallSource(const KeyReplica& keys) : keys_(keys) {}

  bool is_ready(std::string_view line) const override {
    return keys_.read_table(
        [&](const KeyTable& table) { return is_reference_compiled(line, table.get_wall_table()); });
  }

  Status add_restriction(std::string_view line, Filter& filter) const override {
    return keys_
        .read_table(
            [&](const KeyTable& table) { return resolve_wall_reference(line, table.get_wall_table()); })
        .map([&](ResolvedReference reference) {
          std::make_shared<const Visibility>(std::move(reference.viewer), std::move(reference.walls))
              ->restrict_filter(filter);
        });
  }

 private:
  const KeyReplica& keys_;
};

}  // namespace

struct SearchSample::Contents {
  SpaceId space;
  double share;
  SearchScope scope;
};

void SearchSample::replace_parts(std::vector<IndexSnapshotPointer> parts, double share) {
  std::shared_ptr<const Contents> contents;
  if (!parts.empty()) {
    const SpaceId space = parts.front()->get_space();
    contents = std::make_shared<const Contents>(Contents{space, share, SearchScope(std::move(parts))});
  }
  MutexLock lock(mutex_);
  contents_.swap(contents);
  lock.unlock();
  while (contents.use_count() > 1) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

std::shared_ptr<const Filter> SearchSample::parse_search_filter(const std::string& text) {
  std::string_view conditions = text;
  const std::string_view wall_line = detach_restriction_line(conditions);
  if (has_text_conditions(text) || estimate_filter_bytes(conditions) > kMaxFilterBytes) {
    return nullptr;
  }
  const CurrentWallSource walls(keys_);
  if (!wall_line.empty() && !walls.is_ready(wall_line)) {
    if (wall_compiler_.get_queue_length() == 0) {
      wall_compiler_.submit([this, line = std::string(wall_line)] {
        Filter filter;
        std::ignore = CurrentWallSource(keys_).add_restriction(line, filter);
      });
    }
    return nullptr;
  }
  Result<Filter> filter = parse_filter_text(text, &walls);
  return filter ? std::make_shared<const Filter>(std::move(*filter)) : nullptr;
}

void SearchSample::guess_distances(SearchJob& job) {
  job.guessed_max_distance.reset();
  job.sampled_distances.clear();
  MutexLock lock(mutex_);
  const std::shared_ptr<const Contents> contents = contents_;
  lock.unlock();
  const SearchRequest& request = *job.request;
  if (!contents || contents->space != job.space || !plan_scan(job).may_guess ||
      request.follows_partial_page()) {
    return;
  }
  const TimePoint start_time = Clock::now();
  IndexQuery query{.vector = job.vector, .k = request.k};
  if (!request.filter.empty()) {
    query.filter = parse_search_filter(request.filter);
    if (!query.filter) {
      return;
    }
  }
  if (request.cursor) {
    query.after = ResultPosition{request.cursor->distance, request.cursor->id};
  }
  query.max_document_count = choose_sample_rank(request.k, contents->share, *job.routes);
  const std::optional<BoundedResult> result =
      bound_last_distance(std::move(query), contents->scope, kMaxSearchCost);
  observe_sample_search(Clock::now() - start_time, result.has_value());
  if (!result) {
    return;
  }
  job.guessed_max_distance = result->max_distance;
  job.sample_share = contents->share;
  absl::flat_hash_set<std::string_view> routing_keys;
  for (const IndexHit& hit : result->hits) {
    if (hit.distance < result->max_distance && job.sampled_distances.size() < kMaxOrdinaryK &&
        routing_keys.insert(get_routing_key(hit.id)).second) {
      job.sampled_distances.push_back(hit.distance);
    }
  }
}

}  // namespace driftless
