#include "search/merge.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <functional>

#include "common/limits.h"

namespace driftless {
namespace {

using Position = std::pair<uint32_t, std::string_view>;  // Distance and ID.

Position get_position(const SearchHit* hit) {
  return {hit->distance, hit->id};
}

void keep_first_hits(std::vector<SearchHit*>& hits, size_t count) {
  const auto end = hits.begin() + static_cast<ptrdiff_t>(std::min(count, hits.size()));
  if (!std::ranges::is_sorted(hits, {}, get_position)) {  // Those of a single list are.
    std::ranges::partial_sort(hits, end, {}, [](const SearchHit* hit) { return get_position(hit); });
  }
  hits.erase(end, hits.end());
}

// Each list has k texts beyond the cursor's distance, and all ties, so it lacks no copy of a winner.
std::vector<SearchHit*> select_distinct_texts(const SearchJob& job, std::span<HitList> lists) {
  // Copies with different distances stay apart, so that the verification of the winners sees both.
  absl::flat_hash_map<std::pair<ValueDigest, uint32_t>, size_t> text_indexes;
  std::vector<SearchHit*> texts;
  for (HitList& list : lists) {
    for (SearchHit& hit : list) {
      const auto [entry, is_new] = text_indexes.try_emplace({hit.collapse_key, hit.distance}, texts.size());
      if (is_new) {
        texts.push_back(&hit);
      } else {
        SearchHit*& first = texts[entry->second];
        hit.copy_count = first->copy_count += hit.copy_count;
        first = hit.id < first->id ? &hit : first;
      }
    }
  }
  const std::optional<SearchCursor>& cursor = job.request->cursor;
  if (cursor) {
    std::erase_if(texts, [&](const SearchHit* text) {
      return get_position(text) <= Position(cursor->distance, cursor->id);
    });
  }
  keep_first_hits(texts, job.request->k);
  return texts;
}

// Each list starts at its peer's best hit, whatever the cursor.
std::vector<SearchHit*> select_distinct_values(const SearchRequest& request, std::span<HitList> lists) {
  std::vector<std::span<SearchHit>> heap;
  for (HitList& list : lists) {
    if (!list.empty()) {
      heap.emplace_back(list);
    }
  }
  const auto get_first_position = [](std::span<SearchHit> hits) { return get_position(hits.data()); };
  std::ranges::make_heap(heap, std::greater(), get_first_position);
  absl::flat_hash_set<ValueDigest> seen_keys;
  std::vector<SearchHit*> winners;
  while (!heap.empty() && winners.size() < request.k) {
    std::ranges::pop_heap(heap, std::greater(), get_first_position);
    SearchHit* hit = heap.back().data();
    if ((hit->collapse_key == 0 || seen_keys.insert(hit->collapse_key).second) &&
        (!request.cursor || get_position(hit) > Position(request.cursor->distance, request.cursor->id))) {
      winners.push_back(hit);
    }
    heap.back() = heap.back().subspan(1);
    if (heap.back().empty()) {
      heap.pop_back();
    } else {
      std::ranges::push_heap(heap, std::greater(), get_first_position);
    }
  }
  return winners;
}

std::vector<SearchHit*> select_group_members(std::span<const MemberSearch> searches,
                                             std::span<HitList> lists) {
  absl::flat_hash_map<ValueDigest, size_t> free_counts;
  for (const MemberSearch& search : searches) {
    for (const ValueDigest key : search.group_keys) {
      free_counts[key] = search.k / search.group_keys.size();
    }
  }
  size_t hit_count = 0;
  std::ranges::for_each(lists, [&](const HitList& list) { hit_count += list.size(); });
  std::vector<SearchHit*> winners;
  for (SearchHit* hit : select_best_hits(lists, hit_count)) {
    if (size_t& free_count = free_counts[hit->collapse_key]; free_count != 0) {
      --free_count;
      winners.push_back(hit);
    }
  }
  return winners;
}

std::vector<SearchHit> take_hits(std::span<SearchHit* const> winners) {
  std::vector<SearchHit> hits;
  hits.reserve(winners.size());
  for (SearchHit* winner : winners) {
    hits.push_back(std::move(*winner));
  }
  return hits;
}

}  // namespace

std::vector<SearchHit*> select_best_hits(std::span<HitList> lists, size_t count) {
  std::vector<SearchHit*> hits;
  hits.reserve(count);
  for (HitList& list : lists) {
    for (SearchHit& hit : std::span(list).first(std::min(count, list.size()))) {
      hits.push_back(&hit);
    }
  }
  keep_first_hits(hits, count);
  return hits;
}

std::optional<HitPosition> find_position(std::span<HitList> lists, size_t rank) {
  const std::vector<SearchHit*> hits = select_best_hits(lists, rank);
  return hits.size() == rank ? std::optional(HitPosition{hits.back()->distance, hits.back()->id})
                             : std::nullopt;
}

std::vector<SearchHit> merge_member_hits(const SearchRequest& request, std::span<HitList> lists) {
  if (request.member_searches.empty()) {
    return {};
  }
  HitList members;
  for (HitList& list : lists) {
    const auto begin = std::ranges::partition_point(list, std::not_fn(&SearchHit::is_member));
    members.insert(members.end(), std::move_iterator(begin), std::move_iterator(list.end()));
    list.erase(begin, list.end());
  }
  return take_hits(select_group_members(request.member_searches, {&members, 1}));
}

std::vector<SearchHit> merge_hits(const SearchJob& job, std::span<HitList> lists) {
  const SearchRequest& request = *job.request;
  std::vector<SearchHit*> winners;
  if (request.collapse) {
    winners = select_distinct_texts(job, lists);
  } else if (!request.group_keys.empty()) {
    const MemberSearch search{.k = request.k, .group_keys = request.group_keys};
    winners = select_group_members({&search, 1}, lists);
  } else {
    winners =
        request.is_collapsed() ? select_distinct_values(request, lists) : select_best_hits(lists, request.k);
  }
  return take_hits(winners);
}

Error make_tie_error() {
  return {
      ErrorCode::kInvalidArgument,
      fmt::format("collapse is true, and about {} or more distinct texts on one node have the same distance",
                  kMaxTiedTextCount)};
}

}  // namespace driftless
