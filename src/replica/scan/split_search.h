// Runs a filtered search of several large shards on several threads.
//
// The engine gives a search one thread at a time, so that all its shards share a distance limit. A filter can
// cost far more than that limit saves, and its cost is separate for each shard.
#pragma once

#include <absl/functional/function_ref.h>

#include "index/query.h"
#include "replica/selection/text_selection.h"

namespace driftless {

using SearchSubmitter =
    absl::FunctionRef<void(const std::vector<SelectedShard>&, std::span<const IndexQuery>, QueryCallback)>;

// Passes the queries to `submit`, a filtered one once for each run of shards with min_part_row_count rows.
// Runs on_result once for each query.
void submit_split_searches(SearchSubmitter submit, const std::vector<SelectedShard>& shards,
                           std::span<const IndexQuery> queries, QueryCallback on_result,
                           size_t min_part_row_count = 2'000'000);

}  // namespace driftless
