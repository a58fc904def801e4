// The command line that the embedding benchmarks share: MODEL PASSAGE_FILE...
#pragma once

#include <algorithm>
#include <random>

#include "embedding/model/model_bundle.h"
#include "schema/line_reader.h"

namespace driftless {

using PassageBenchmark = void (*)(const ModelBundlePointer&, std::span<const std::string_view>);

// Calls run with the model and the shuffled texts. Returns the process's exit code.
inline int run_on_passages(int argc, char** argv, PassageBenchmark run) {
  if (argc < 3) {
    fmt::print(stderr, "usage: {} MODEL PASSAGE_FILE...\n", argv[0]);
    return 2;
  }
  std::vector<std::string> passages;
  const std::vector<std::filesystem::path> paths(argv + 2, argv + argc);
  const Result<ModelBundlePointer> model = visit_passages(paths, [&](Passage passage) -> Status {
                                             passages.push_back(std::move(passage.text));
                                             return {};
                                           }).and_then([&] { return ModelBundle::load(argv[1]); });
  if (!model) {
    fmt::print(stderr, "error: {}\n", model.error().message);
    return 1;
  }
  // Neighbours in a file share rare words, which would overstate the cache hit rate. The copy puts the
  // shuffled texts in memory order, as they are in a request body.
  std::ranges::shuffle(passages, std::mt19937(1));
  const std::vector<std::string> shuffled = passages;
  fmt::print("{} passages\n", shuffled.size());
  run(*model, std::vector<std::string_view>(shuffled.begin(), shuffled.end()));
  return 0;
}

}  // namespace driftless
