#include "replica/vectors/vector_row.h"

#include <algorithm>

#include "common/concurrency/parallel.h"
#include "common/hash.h"

namespace driftless {

std::vector<EncodedVector> embed_in_parallel(MonitoredEmbedder& embedder, TextSpan texts,
                                             size_t texts_per_task) {
  std::vector<EncodedVector> vectors(texts.size());
  run_in_parallel(texts.size(), texts_per_task, [&](size_t first, size_t count) {
    std::ranges::move(embedder.embed(texts.subspan(first, count)), &vectors[first]);
  });
  return vectors;
}

std::vector<VectorRow> compute_rows(MonitoredEmbedder& embedder, VectorCache& cache,
                                    std::span<const PassageRecord* const> records, TextSpan texts,
                                    size_t texts_per_task) {
  const SpaceId space = embedder.get_embedder().get_bundle()->get_space();
  std::vector<uint64_t> digests(records.size());
  std::ranges::transform(records, digests.begin(),
                         [&](const PassageRecord* record) { return *record->find_digest(space); });
  std::vector<std::optional<EncodedVector>> cached_vectors = cache.take(digests);

  std::vector<std::string_view> uncached_texts;
  for (size_t index = 0; index < records.size(); ++index) {
    if (!cached_vectors[index]) {
      uncached_texts.push_back(texts[index]);
    }
  }
  std::vector<EncodedVector> vectors = embed_in_parallel(embedder, uncached_texts, texts_per_task);

  std::vector<VectorRow> rows(records.size());
  auto next_vector = vectors.begin();
  for (size_t index = 0; index < records.size(); ++index) {
    VectorRow& row = rows[index];
    row = {records[index], std::move(cached_vectors[index] ? *cached_vectors[index] : *next_vector++),
           embedder.get_measured_space()};
    // Float32 jitter alone must never raise an alarm.
    if (compute_vector_digest(row.vector) != digests[index] && !embedder.is_drifted()) {
      row.vector = embedder.get_embedder().embed_passages(texts.subspan(index, 1), Precision::kExact)[0];
    }
  }
  return rows;
}

}  // namespace driftless
