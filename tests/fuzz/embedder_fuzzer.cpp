// Texts of any bytes, with the default model: every kernel and precision must give the same code,
// and re-ranking a finite score.
#include <cmath>

#include "embedding/embedder.h"
#include "embedding/model/model_builder.h"
#include "embedding/rerank.h"

namespace driftless {
namespace {

std::vector<Embedder> create_embedders() {
  const ModelBundlePointer bundle = load_model_or_default({}).value();
  std::vector<Embedder> embedders;
  for (const EmbeddingKernel kernel : list_embedding_kernels()) {
    embedders.emplace_back(bundle, kernel);
  }
  return embedders;
}

void check_text(std::string_view text) {
  static const std::vector<Embedder> embedders = create_embedders();
  const Code expected_code = embedders.back().embed_text(text, Precision::kExact);
  for (const Embedder& embedder : embedders) {
    DRIFTLESS_CHECK(embedder.embed_text(text) == expected_code);
  }
  const uint32_t distance = 0;
  const std::string_view query = text.substr(0, text.size() / 2);
  DRIFTLESS_CHECK(std::isfinite(
      compute_rerank_scores(*embedders.back().get_bundle(), query, {&text, 1}, {&distance, 1})[0]));
}

}  // namespace
}  // namespace driftless

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  driftless::check_text({reinterpret_cast<const char*>(data), size});
  return 0;
}
