// Prometheus metrics for the stages of a search.
#pragma once

#include "common/types.h"

namespace driftless {

// kEmbed, kTick, kVerify and kTotal are observed once per search, kNetwork once per scan request to a node,
// and the others once per batch.
enum class SearchStage {
  kEmbed,
  kTick,
  kScan,
  kAggregate,
  kNetwork,
  kPrefetch,
  kConfirm,
  kFetch,
  kVerify,
  kTotal
};

// Records the time from start_time until now.
void observe_stage(SearchStage stage, TimePoint start_time);

void count_search_batch(size_t search_count);

enum class SearchOutcome { kFull, kPartial, kRefused, kFailed };

void count_search(SearchOutcome outcome);

}  // namespace driftless
