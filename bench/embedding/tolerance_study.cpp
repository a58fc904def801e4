// Measures the float32 error, and for several tolerances how many codes are wrong and how many recomputed.
#include <cmath>
#include <numeric>

#include "embedding/drift/embedder_fault.h"
#include "embedding/pipeline.h"
#include "passage_input.h"

namespace driftless {
namespace {

double measure_max_error(const Pipeline& pipeline, std::span<const std::string_view> texts) {
  double max_error = 0;
  for (const std::string_view text : texts) {
    max_error = std::max(max_error, pipeline.measure_float32_error(text));
  }
  return max_error;
}

void print_tolerance_table(const ModelBundlePointer& model, std::span<const std::string_view> texts) {
  std::vector<Code> expected(texts.size());
  Embedder(model).embed_batch(texts, expected, Precision::kExact);
  fmt::print("| Jitter | Largest error | Tolerance | Of the calibrated | Wrong codes | Recomputed |\n");
  fmt::print("|---|---|---|---|---|---|\n");
  for (const double jitter : {0.0, 1e-6, 1e-4}) {
    const Embedder embedder = apply_fault(Embedder(model), {.kind = FaultKind::kJitter, .magnitude = jitter});
    const Pipeline pipeline(embedder.get_parameters(), embedder.get_kernel());
    const double max_error = measure_max_error(pipeline, texts);
    for (const double share : {0.0, 1.0 / 32, 1.0 / 8, 0.5, 1.0, 2.0}) {
      std::vector<Code> codes(texts.size());
      const double tolerance = share * embedder.get_tolerance();
      const size_t recomputed_count = pipeline.embed_fast(texts, codes, tolerance);
      const size_t wrong_count = std::transform_reduce(codes.begin(), codes.end(), expected.begin(),
                                                       size_t{0}, std::plus(), std::not_equal_to());
      fmt::print("| {:g} | {:.2g} | {:.2g} | {:g} | {} | {:.1f}% |\n", jitter, max_error, tolerance, share,
                 wrong_count,
                 100 * static_cast<double>(recomputed_count) / static_cast<double>(texts.size()));
    }
  }
}

}  // namespace
}  // namespace driftless

int main(int argc, char** argv) {
  return driftless::run_on_passages(argc, argv, driftless::print_tolerance_table);
}
