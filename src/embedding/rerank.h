// Scores the hits of a search by their distance and by the query's words that they contain.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "embedding/model/model_bundle.h"

namespace driftless {

// A re-ranked search reorders the nearest max(k, kMinRerankDepth) hits.
inline constexpr uint32_t kMinRerankDepth = 50;

// Returns one score per text; higher is better. distances[i] is the distance of texts[i] from query. All
// corpus statistics come from model, so a score depends on no other hit. Thread-safe.
std::vector<double> compute_rerank_scores(const ModelBundle& model, std::string_view query,
                                          std::span<const std::string_view> texts,
                                          std::span<const uint32_t> distances);

}  // namespace driftless
