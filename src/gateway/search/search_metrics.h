// Prometheus metrics for the stages of a search.
#pragma once

#include "search/search_messages.h"

namespace driftless {

// kNetwork is observed once per scan request, and the others at most once per attempt of a search.
enum class SearchStage { kEmbed, kNetwork, kConfirm, kVerify, kTotal };

void observe_stage(SearchStage stage, Duration duration);

// Observes the stages that the search has passed through in a coordinator.
void observe_search_times(const SearchTimes& times);
// Returns the value of the header Server-Timing.
std::string format_server_timing(const SearchTimes& times);

// Observes one search of the gateway's sample.
void observe_sample_search(Duration duration, bool has_guess);

enum class TextSource { kScan, kFetch };

void count_received_texts(TextSource source, size_t text_count);

// kAbandoned has a counter of its own, because a client that disconnects says nothing about the cluster.
enum class SearchOutcome { kFull, kPartial, kRefused, kFailed, kAbandoned, kInvalid };

void count_search(SearchOutcome outcome);

enum class NodeRequestKind { kSent, kHedged, kFailed };

void count_node_request(NodeRequestKind kind);

void set_admission_gauges(double search_limit, double utilization);

}  // namespace driftless
