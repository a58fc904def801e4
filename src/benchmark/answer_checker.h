// Checks answers against an exhaustive scan that shares no code with the index.
#pragma once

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

// Returns one message per wrong answer. It regenerates and embeds that part of the corpus once for all logs,
// on all cores and in constant memory. Each log's run must have begun on the unchanged corpus. A write
// acknowledged before a search must be visible to it, and an overlapping write may be. A partial answer must
// be exact over the shards that it does not exclude.
[[nodiscard]] Result<std::vector<std::string>> check_answers(const Corpus& corpus, const Embedder& embedder,
                                                             std::span<const AnswerLog> logs,
                                                             CorpusPart part = {});

}  // namespace driftless
