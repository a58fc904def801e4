// Times each execution path on each kernel, and start-up.
// Usage: embedding_benchmark [benchmark flags] MODEL PASSAGE_FILE...
#include <benchmark/benchmark.h>

#include "embedding/drift/drift_explanation.h"
#include "embedding/drift/embedder_fault.h"
#include "embedding/model/model_builder.h"
#include "passage_input.h"

namespace driftless {
namespace {

using BatchFunction = void (*)(const Embedder&, std::span<const std::string_view>);

// What a gateway does with the hits of a search.
void score_hits(const Embedder& embedder, std::span<const std::string_view> texts) {
  static const EncodedVector query =
      embedder.embed_verified({{"termination for convenience"}}, TextRole::kQuery)->front();
  const QueryScorer scorer = QueryScorer::create(embedder.get_bundle()->get_scorer(), query).value();
  benchmark::DoNotOptimize(embedder.compute_distances(texts, scorer.get_query()));
}

constexpr std::array<std::pair<const char*, BatchFunction>, 5> kPaths = {{
    {"hits", score_hits},
    {"fast", [](auto& embedder, auto texts) { embedder.embed_passages(texts); }},
    {"exact", [](auto& embedder, auto texts) { embedder.embed_passages(texts, Precision::kExact); }},
    {"witness",
     [](auto& embedder, auto texts) { DRIFTLESS_CHECK(embedder.embed_verified(texts, TextRole::kPassage)); }},
    {"query",
     [](auto& embedder, auto texts) { DRIFTLESS_CHECK(embedder.embed_verified(texts, TextRole::kQuery)); }},
}};
constexpr std::array<const char*, 3> kKernelNames = {"sse2", "avx2", "avx512"};

void time_batches(benchmark::State& state, const Embedder& embedder, BatchFunction embed,
                  std::span<const std::string_view> texts) {
  const size_t batch_size = state.range(0);
  size_t first = 0;
  for (auto iteration : state) {
    embed(embedder, texts.subspan(first, batch_size));
    first = (first + batch_size) % (texts.size() - batch_size);
  }
  state.counters["per_passage"] =
      benchmark::Counter(static_cast<double>(batch_size),
                         benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert);
}

void register_timed_call(const char* name, const std::function<void()>& function) {
  benchmark::RegisterBenchmark(name, [=](benchmark::State& state) {
    for (auto iteration : state) {
      function();
    }
  })->Unit(benchmark::kMillisecond);
}

void run_benchmarks(const ModelBundlePointer& model, std::span<const std::string_view> texts) {
  for (const EmbeddingKernel kernel : list_embedding_kernels()) {
    for (const auto& [path_name, embed] : kPaths) {
      const std::string name = fmt::format("{}/{}", path_name, kKernelNames[to_underlying(kernel)]);
      benchmark::RegisterBenchmark(name.c_str(), time_batches, Embedder(model, kernel), embed, texts)
          ->Arg(1)
          ->Arg(10)
          ->Arg(256);
    }
  }
  register_timed_call("anchor_pass", [embedder = Embedder(model)] { embedder.embed_anchors(); });
  register_timed_call("parse_and_pass_anchors", [&] {
    Embedder(*ModelBundle::parse(std::string(model->get_bytes()))).embed_anchors();
  });
  register_timed_call("create_default_model", [] { create_seeded_model(0); });
  register_timed_call("explain_drift",
                      [drifted = apply_fault(Embedder(model), {})] { explain_drift(drifted); });
  benchmark::RunSpecifiedBenchmarks();
}

}  // namespace
}  // namespace driftless

int main(int argc, char** argv) {
  benchmark::Initialize(&argc, argv);
  return driftless::run_on_passages(argc, argv, driftless::run_benchmarks);
}
