// Prometheus metrics for the stages of a search.
#pragma once

#include "common/types.h"

namespace driftless {

// kNetwork is observed once per scan request, kConfirm once per batch, and the others once per search.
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

void observe_stage(SearchStage stage, Duration duration);

void count_search_batch(size_t search_count);

// kAbandoned has a counter of its own, because a client that disconnects says nothing about the cluster.
enum class SearchOutcome { kFull, kPartial, kRefused, kFailed, kAbandoned };

void count_search(SearchOutcome outcome);

enum class NodeRequestKind { kSent, kHedged, kFailed };

void count_node_request(NodeRequestKind kind);

void set_search_limit(double search_count);

}  // namespace driftless
