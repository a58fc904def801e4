#include "replica/scan/split_search.h"

#include <algorithm>
#include <deque>

#include "common/concurrency/mutex.h"
#include "query/filter_cost.h"
#include "words/text_conditions.h"

namespace driftless {
namespace {

// Collapsed hits cannot simply be merged. Long filters and text conditions wait for threads of their own.
bool should_split(const IndexQuery& query) {
  return query.filter_text && !query.collapse && query.group_field.empty() &&
         estimate_filter_bytes(*query.filter_text) <= kMaxInlineFilterBytes &&
         !has_text_conditions(*query.filter_text);
}

// Returns no parts for a dense space, whose circular pass already uses all threads.
std::vector<std::vector<SelectedShard>> divide_shards(std::span<const SelectedShard> shards,
                                                      size_t min_row_count) {
  std::vector<std::vector<SelectedShard>> parts;
  size_t row_count = min_row_count;
  for (const SelectedShard& shard : shards) {
    if (shard.snapshot->get_scorer()->find_cell_axes() == nullptr) {
      return {};
    }
    if (row_count >= min_row_count) {
      parts.emplace_back();
      row_count = 0;
    }
    parts.back().push_back(shard);
    row_count += shard.snapshot->get_row_count();
  }
  return parts;
}

// Collects the results of one query's parts. Thread-safe.
class PartMerger {
 public:
  PartMerger(uint32_t k, size_t part_count) : k_(k), open_count_(part_count) {}

  // Returns the query's result after the last part.
  std::optional<Result<IndexHits>> add_part(Result<IndexHits> part) {
    const MutexLock lock(mutex_);
    if (hits_ && part) {
      std::ranges::move(*part, std::back_inserter(*hits_));
      std::ranges::sort(*hits_, {}, [](const IndexHit& hit) { return std::tie(hit.distance, hit.id); });
      hits_->resize(std::min<size_t>(k_, hits_->size()));
    } else if (hits_) {
      hits_ = std::move(part);
    }
    return --open_count_ == 0 ? std::optional(std::move(hits_)) : std::nullopt;
  }

 private:
  const uint32_t k_;
  Mutex mutex_;
  size_t open_count_ GUARDED_BY(mutex_);
  Result<IndexHits> hits_ GUARDED_BY(mutex_);
};

// Some of a request's queries.
struct QuerySubset {
  std::vector<IndexQuery> queries;
  std::vector<size_t> indexes;
};

}  // namespace

void submit_split_searches(SearchSubmitter submit, const std::vector<SelectedShard>& shards,
                           std::span<const IndexQuery> queries, QueryCallback on_result,
                           size_t min_part_row_count) {
  const auto parts = std::ranges::any_of(queries, should_split) ? divide_shards(shards, min_part_row_count)
                                                                : std::vector<std::vector<SelectedShard>>();
  if (parts.size() <= 1) {
    submit(shards, queries, std::move(on_result));
    return;
  }
  QuerySubset whole;
  QuerySubset split;
  const auto mergers = std::make_shared<std::deque<PartMerger>>();
  for (size_t index = 0; index < queries.size(); ++index) {
    QuerySubset& subset = should_split(queries[index]) ? split : whole;
    subset.queries.push_back(queries[index]);
    subset.indexes.push_back(index);
  }
  for (const IndexQuery& query : split.queries) {
    mergers->emplace_back(query.k, parts.size());
  }
  const auto callback = std::make_shared<const QueryCallback>(std::move(on_result));
  if (!whole.queries.empty()) {
    submit(shards, whole.queries,
           [callback, indexes = std::move(whole.indexes)](size_t index, Result<IndexHits> hits) {
             (*callback)(indexes[index], std::move(hits));
           });
  }
  for (const std::vector<SelectedShard>& part : parts) {
    submit(part, split.queries,
           [callback, mergers, indexes = split.indexes](size_t index, Result<IndexHits> hits) {
             if (auto result = (*mergers)[index].add_part(std::move(hits))) {
               (*callback)(indexes[index], std::move(*result));
             }
           });
  }
}

}  // namespace driftless
