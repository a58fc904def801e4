// Vectors on their way to the store path.
#pragma once

#include <span>
#include <vector>

#include "drift/monitored_embedder.h"
#include "replica/vectors/passage_batch.h"
#include "replica/vectors/vector_cache.h"
#include "storage/passage_record.h"

namespace driftless {

enum class VectorSource {
  kWrite,       // A passage that is being applied.
  kDisk,        // A pending version's stored vector.
  kReembedded,  // A pending version, from its text.
  kCopied,      // A pending version, from another replica.
  kRewrite,     // A new code for a passage that is already indexed.
};

// A vector for a passage that has a logged digest in the space.
struct VectorRow {
  const PassageRecord* record = nullptr;
  EncodedVector vector;
  // What the vector is tagged with if it differs from the digest. Zero if that space is not known.
  SpaceId measured_space{};
};

// Embeds the texts in parallel, in tasks of texts_per_task.
std::vector<EncodedVector> embed_in_parallel(MonitoredEmbedder& embedder, TextSpan texts,
                                             size_t texts_per_task);

// Returns a row per record, from the cache or the embedder. Unless the embedder is known to have drifted, a
// vector that differs from the record's digest has been recomputed in float64.
std::vector<VectorRow> compute_rows(MonitoredEmbedder& embedder, VectorCache& cache,
                                    std::span<const PassageRecord* const> records, TextSpan texts,
                                    size_t texts_per_task = kWorkUnitPassageCount);

}  // namespace driftless
