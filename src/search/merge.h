// Merges the hits that several peers have found for one query.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "search/search_messages.h"

namespace driftless {

// One peer's hits, ordered by distance and ID. The lists of one query cover disjoint shards.
using HitList = std::vector<SearchHit>;

// Returns the first `count` hits of all lists, in order, without collapsing any.
std::vector<SearchHit*> select_best_hits(std::span<HitList> lists, size_t count);

// Returns the position of the hit with that rank, counted from 1, or nothing if there are fewer.
std::optional<HitPosition> find_position(std::span<HitList> lists, size_t rank);

// Removes the hits with is_member from the lists, and returns those that win in their member search.
std::vector<SearchHit> merge_member_hits(const SearchRequest& request, std::span<HitList> lists);

// Moves the job's hits out of the lists, which have no hit with is_member.
std::vector<SearchHit> merge_hits(const SearchJob& job, std::span<HitList> lists);

// The error of a search that exceeds kMaxTiedTextCount.
Error make_tie_error();

}  // namespace driftless
