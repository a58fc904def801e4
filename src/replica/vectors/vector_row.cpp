#include "replica/vectors/vector_row.h"

#include <algorithm>

#include "common/concurrency/parallel.h"
#include "common/hash.h"
#include "replica/vectors/passage_batch.h"

namespace driftless {
namespace {

// A work unit of repair stays on its own thread, because the other workers fill the cores.
constexpr size_t kTextsPerThread = kWorkUnitPassageCount;

}  // namespace

std::vector<VectorRow> compute_rows(MonitoredEmbedder& embedder, VectorCache& cache,
                                    std::span<const PassageRecord* const> records, TextSpan texts) {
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
  // A secondary embeds a whole batch of a bulk load here, and the next batch waits for it.
  std::vector<EncodedVector> vectors(uncached_texts.size());
  run_in_parallel(vectors.size(), kTextsPerThread, [&](size_t first, size_t count) {
    std::ranges::move(embedder.embed(TextSpan(uncached_texts).subspan(first, count)), &vectors[first]);
  });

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
