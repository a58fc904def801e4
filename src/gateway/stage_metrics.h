// Prometheus metrics for the stages of a search.
#pragma once

#include "common/types.h"

namespace driftless {

// kScan, kAggregate, kConfirm and kFetch are observed once per batch, and the others once per search.
enum class SearchStage { kEmbed, kTick, kScan, kAggregate, kConfirm, kFetch, kVerify, kTotal };

// Records the time from start_time until now.
void observe_stage(SearchStage stage, TimePoint start_time);

void count_search_batch(size_t search_count);

enum class SearchOutcome { kFull, kPartial, kRefused, kFailed };

void count_search(SearchOutcome outcome);

}  // namespace driftless
