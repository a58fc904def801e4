// Checks answers against an exhaustive scan that shares no code with the index.
#pragma once

#include <deque>
#include <span>
#include <string>
#include <vector>

#include "benchmark/records.h"
#include "embedding/embedder.h"

namespace driftless {

// One of `count` equal ranges of passages. An answer is right if it passes the check of every part.
struct CorpusPart {
  uint64_t index = 0;
  uint64_t count = 1;
};

// Returns one message per wrong answer. It regenerates and embeds that part of the corpus on all cores, in
// constant memory. A write acknowledged before a search must be visible to it, and an overlapping write may
// be. A partial answer must be exact over the shards that it does not exclude. `writes` are in the order of
// their scheduled times, with ascending revisions.
std::vector<std::string> check_answers(const Corpus& corpus, const Embedder& embedder,
                                       std::span<const SampledAnswer> samples,
                                       const std::deque<WriteRecord>& writes, CorpusPart part = {});

}  // namespace driftless
