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

// Writes the passages with an index in [begin, end), in order. Uses 8 bytes of memory per passage.
[[nodiscard]] Result<CorpusSummary> write_corpus(const Corpus& corpus, uint64_t begin, uint64_t end,
                                                 std::ostream& output);

}  // namespace driftless
