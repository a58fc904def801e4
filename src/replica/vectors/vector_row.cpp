#include "replica/vectors/vector_row.h"

#include <algorithm>

#include "common/concurrency/parallel.h"
#include "common/hash.h"
#include "replica/vectors/passage_batch.h"

namespace driftless {
namespace {

// A work unit of repair stays on its own thread, which the background budget charges.
constexpr size_t kTextsPerThread = kWorkUnitPassageCount;

}  // namespace

std::vector<VectorRow> compute_rows(MonitoredEmbedder& embedder, CodeCache& cache,
                                    std::span<const PassageRecord* const> records, TextSpan texts) {
  const SpaceId space = embedder.get_embedder().get_bundle()->get_space();
  std::vector<uint64_t> digests(records.size());
  std::ranges::transform(records, digests.begin(),
                         [&](const PassageRecord* record) { return *record->find_digest(space); });
  const std::vector<std::optional<Code>> cached_codes = cache.take(digests);

  std::vector<std::string_view> uncached_texts;
  for (size_t index = 0; index < records.size(); ++index) {
    if (!cached_codes[index]) {
      uncached_texts.push_back(texts[index]);
    }
  }
  // A secondary embeds a whole batch of a bulk load here, and the next batch waits for it.
  std::vector<Code> codes(uncached_texts.size());
  run_in_parallel(codes.size(), kTextsPerThread, [&](size_t first, size_t count) {
    std::ranges::copy(embedder.embed(TextSpan(uncached_texts).subspan(first, count)), &codes[first]);
  });

  std::vector<VectorRow> rows(records.size());
  auto next_code = codes.begin();
  for (size_t index = 0; index < records.size(); ++index) {
    VectorRow& row = rows[index];
    row = {records[index], cached_codes[index] ? *cached_codes[index] : *next_code++,
           embedder.get_measured_space()};
    // Float32 jitter alone must never raise an alarm.
    if (compute_code_digest(row.code) != digests[index] && !embedder.is_drifted()) {
      row.code = embedder.get_embedder().embed_text(texts[index], Precision::kExact);
    }
  }
  return rows;
}

}  // namespace driftless
