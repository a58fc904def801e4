// Texts of any bytes, with unfitted models of formats 2 and 3: every kernel and precision must give the same
// vectors, and re-ranking a finite score. The same bytes must also be safe to decode as vectors.
#include <cmath>

#include "embedding/embedder.h"
#include "embedding/model/model_builder.h"
#include "embedding/rerank.h"

namespace driftless {
namespace {

std::vector<Embedder> create_embedders(uint32_t format_version) {
  const ModelBundlePointer bundle = create_seeded_model(0, format_version);
  std::vector<Embedder> embedders;
  for (const EmbeddingKernel kernel : list_embedding_kernels()) {
    embedders.emplace_back(bundle, kernel);
  }
  return embedders;
}

void check_text(std::span<const Embedder> embedders, std::string_view text) {
  const std::string_view query = text.substr(0, text.size() / 2);
  const auto expected_passages = embedders.back().embed_verified({&text, 1}, TextRole::kPassage).value();
  const auto expected_queries = embedders.back().embed_verified({&query, 1}, TextRole::kQuery).value();
  for (const Embedder& embedder : embedders) {
    DRIFTLESS_CHECK(embedder.embed_passages({&text, 1}) == expected_passages);
    DRIFTLESS_CHECK(embedder.embed_verified({&query, 1}, TextRole::kQuery) == expected_queries);
  }
  const ModelBundle& bundle = *embedders.back().get_bundle();
  const uint32_t distance = QueryScorer::create(bundle.get_scorer(), expected_queries[0])
                                .value()
                                .compute_distance(expected_passages[0]);
  DRIFTLESS_CHECK(std::isfinite(compute_rerank_scores(bundle, query, {&text, 1}, {&distance, 1})[0]));
}

void check_decoding(const CellAxes& axes, std::string_view bytes) {
  if (CellPassage passage; decode_cell_passage(bytes, axes, passage)) {
    CellPassage copy;
    DRIFTLESS_CHECK(decode_cell_passage(encode_cell_passage(passage, axes.axis_count), axes, copy) &&
                    copy == passage);
  }
  if (const Result<CellQuery> query = decode_cell_query(bytes)) {
    DRIFTLESS_CHECK(encode_cell_query(*query) == bytes);
  }
}

void check_bytes(std::string_view bytes) {
  static const std::vector<Embedder> dense_embedders = create_embedders(2);
  static const std::vector<Embedder> cell_embedders = create_embedders(3);
  check_text(dense_embedders, bytes);
  check_text(cell_embedders, bytes);
  check_decoding(*cell_embedders[0].get_bundle()->get_scorer()->find_cell_axes(), bytes);
}

}  // namespace
}  // namespace driftless

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  driftless::check_bytes({reinterpret_cast<const char*>(data), size});
  return 0;
}
