// Writes a range of a corpus as JSON Lines.
#pragma once

#include <ostream>

#include "benchmark/corpus.h"

namespace driftless {

struct CorpusSummary {
  uint64_t passage_count = 0;
  uint64_t duplicate_count = 0;  // Passages whose text equals that of an earlier one in the range.
  uint64_t text_bytes = 0;
};

// The passages with an index in [begin, end) that belong to one of `shards`.
struct PassageSelection {
  uint64_t begin = 0;
  uint64_t end = 0;
  uint32_t shard_count = 1;
  std::vector<uint32_t> shards = {0};
  // Selects the whole contracts whose first passages are in the range instead, and writes a line for each.
  bool is_by_document = false;
};

// Writes them in order. Uses 8 bytes of memory per written passage.
[[nodiscard]] Result<CorpusSummary> write_corpus(const Corpus& corpus, const PassageSelection& selection,
                                                 std::ostream& output);

}  // namespace driftless
