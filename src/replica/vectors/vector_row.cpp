#include "replica/vectors/vector_row.h"

#include <algorithm>

#include "common/hash.h"

namespace driftless {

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
  const std::vector<Code> codes =
      uncached_texts.empty() ? std::vector<Code>() : embedder.embed(uncached_texts);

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
