// Times each execution path on each kernel, and start-up.
// Usage: embedding_benchmark [benchmark flags] MODEL PASSAGE_FILE...
#include <benchmark/benchmark.h>

#include <random>

#include "common/line_reader.h"
#include "embedding/embedder.h"
#include "embedding/model_builder.h"

namespace driftless {
namespace {

using BatchFunction = void (*)(const Embedder&, std::span<const std::string_view>, std::span<Code>);

constexpr std::array<std::pair<const char*, BatchFunction>, 3> kPaths = {{
    {"fast", [](auto& embedder, auto texts, auto codes) { embedder.embed_batch(texts, codes); }},
    {"exact",
     [](auto& embedder, auto texts, auto codes) { embedder.embed_batch(texts, codes, Precision::kExact); }},
    {"witness",
     [](auto& embedder, auto texts, auto codes) { DRIFTLESS_CHECK(embedder.embed_verified(texts, codes)); }},
}};
constexpr std::array<const char*, 3> kKernelNames = {"sse2", "avx2", "avx512"};

void time_batches(benchmark::State& state, const Embedder& embedder, BatchFunction embed,
                  std::span<const std::string_view> texts) {
  std::vector<Code> codes(state.range(0));
  size_t first = 0;
  for (auto iteration : state) {
    embed(embedder, texts.subspan(first, codes.size()), codes);
    first = (first + codes.size()) % (texts.size() - codes.size());
  }
  state.counters["per_passage"] =
      benchmark::Counter(static_cast<double>(codes.size()),
                         benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert);
}

void register_timed_call(const char* name, const std::function<void()>& function) {
  benchmark::RegisterBenchmark(name, [=](benchmark::State& state) {
    for (auto iteration : state) {
      function();
    }
  })->Unit(benchmark::kMillisecond);
}

Status run_benchmarks(const std::filesystem::path& model_path, std::span<const std::filesystem::path> paths) {
  const Result<ModelBundlePointer> model = ModelBundle::load(model_path);
  DRIFTLESS_RETURN_IF_ERROR(model);
  std::vector<std::string> passages;
  size_t byte_count = 0;
  DRIFTLESS_RETURN_IF_ERROR(visit_passages(paths, [&](Passage passage) -> Status {
    byte_count += passage.text.size();
    passages.push_back(std::move(passage.text));
    return {};
  }));
  // Neighbours in a file share rare words, which would overstate the cache hit rate. The copy puts the
  // shuffled texts in memory order, as they are in a request body.
  std::ranges::shuffle(passages, std::mt19937(1));
  const std::vector<std::string> shuffled = passages;
  const std::vector<std::string_view> texts(shuffled.begin(), shuffled.end());
  fmt::print("{} passages, {} bytes on average\n", texts.size(), byte_count / texts.size());

  for (const EmbeddingKernel kernel : list_embedding_kernels()) {
    for (const auto& [path_name, embed] : kPaths) {
      const std::string name = fmt::format("{}/{}", path_name, kKernelNames[to_underlying(kernel)]);
      benchmark::RegisterBenchmark(name.c_str(), time_batches, Embedder(*model, kernel), embed,
                                   std::span(texts))
          ->Arg(1)
          ->Arg(10)
          ->Arg(256);
    }
  }
  register_timed_call("anchor_pass", [embedder = Embedder(*model)] { embedder.embed_anchors(); });
  register_timed_call("load_and_pass_anchors",
                      [&] { Embedder(*ModelBundle::load(model_path)).embed_anchors(); });
  register_timed_call("create_default_model", [] { create_seeded_model(0); });
  benchmark::RunSpecifiedBenchmarks();
  return {};
}

}  // namespace
}  // namespace driftless

int main(int argc, char** argv) {
  benchmark::Initialize(&argc, argv);
  if (argc < 3) {
    fmt::print(stderr, "usage: {} [benchmark flags] MODEL PASSAGE_FILE...\n", argv[0]);
    return 2;
  }
  const std::vector<std::filesystem::path> passage_paths(argv + 2, argv + argc);
  const driftless::Status status = driftless::run_benchmarks(argv[1], passage_paths);
  if (!status) {
    fmt::print(stderr, "error: {}\n", status.error().message);
  }
  return status ? 0 : 1;
}
