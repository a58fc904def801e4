// Checks answers against an exhaustive scan that shares no code with the index.
#pragma once

#include <deque>
#include <span>
#include <string>
#include <vector>

#include "benchmark/records.h"
#include "embedding/embedder.h"

namespace driftless {

// Returns one message per wrong answer. It regenerates and embeds the whole corpus on all cores, in constant
// memory. A write acknowledged before a search must be visible to it, and an overlapping write may be.
// A partial answer must be exact over the shards that it does not exclude.
std::vector<std::string> check_answers(const Corpus& corpus, const Embedder& embedder,
                                       std::span<const SampledAnswer> samples,
                                       const std::deque<WriteRecord>& writes);

}  // namespace driftless
