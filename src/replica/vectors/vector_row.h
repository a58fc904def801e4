// Codes on their way to the store path.
#pragma once

#include <span>
#include <vector>

#include "drift/monitored_embedder.h"
#include "replica/vectors/code_cache.h"
#include "storage/passage_record.h"

namespace driftless {

// A code for a passage that has a logged digest in the space.
struct VectorRow {
  const PassageRecord* record = nullptr;
  Code code{};
  // What the code is tagged with if it differs from the digest. Zero if that space is not known.
  SpaceId measured_space{};
};

// Returns a row per record, from the cache or the embedder. Unless the embedder is known to have drifted, a
// code that differs from the record's digest has been recomputed in float64.
std::vector<VectorRow> compute_rows(MonitoredEmbedder& embedder, CodeCache& cache,
                                    std::span<const PassageRecord* const> records, TextSpan texts);

}  // namespace driftless
