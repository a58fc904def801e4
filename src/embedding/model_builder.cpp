#include "embedding/model_builder.h"

#include <algorithm>

#include "common/line_reader.h"
#include "embedding/anchor_texts.h"
#include "embedding/model_contents.h"
#include "embedding/model_fitting.h"
#include "embedding/pipeline.h"
#include "embedding/split_mix.h"

namespace driftless {
namespace {

constexpr size_t kMaxSamplePassageCount = 200000;
constexpr size_t kMaxSampleTextBytes = 4096;

// Adds the anchors and their reference outputs.
ModelBundlePointer build_bundle(ModelContents contents) {
  contents.anchor_texts = build_anchor_texts(contents.parameters);
  const std::vector<std::string_view> texts(contents.anchor_texts.begin(), contents.anchor_texts.end());
  const Pipeline pipeline(contents.parameters, list_embedding_kernels().back());
  contents.anchor_codes.resize(texts.size());
  pipeline.embed_exact(texts, contents.anchor_codes);
  contents.sentinel_hash = pipeline.hash_exact_vector(texts.front());
  Result<ModelBundlePointer> bundle = ModelBundle::parse(serialize_model_contents(contents));
  DRIFTLESS_CHECK(bundle.has_value());
  return std::move(*bundle);
}

}  // namespace

ModelBundlePointer create_seeded_model(uint64_t seed) {
  ModelParameters parameters = create_initial_parameters();
  parameters.table = create_seeded_table(seed);
  parameters.projection = create_identity_projection();
  return build_bundle({.seed = seed, .parameters = std::move(parameters)});
}

ModelBundlePointer get_default_model() {
  static const ModelBundlePointer model = create_seeded_model(0);
  return model;
}

Result<ModelBundlePointer> load_model_or_default(const std::filesystem::path& path) {
  return path.empty() ? get_default_model() : ModelBundle::load(path);
}

ModelBundlePointer fit_model(std::span<const std::string_view> texts, uint64_t seed) {
  return build_bundle(
      {.seed = seed, .fitted_passage_count = texts.size(), .parameters = fit_parameters(texts, seed)});
}

Result<ModelBundlePointer> fit_model_on_files(std::span<const std::filesystem::path> paths, uint64_t seed) {
  std::vector<std::string> sample;
  uint64_t passage_count = 0;
  SplitMix generator(seed);
  // Reservoir sampling (Vitter, 1985).
  DRIFTLESS_RETURN_IF_ERROR(visit_passages(paths, [&](Passage passage) -> Status {
    if (++passage_count <= kMaxSamplePassageCount) {
      sample.push_back(passage.text.substr(0, kMaxSampleTextBytes));
    } else if (const uint64_t index = generator.draw_bits() % passage_count; index < sample.size()) {
      sample[index] = passage.text.substr(0, kMaxSampleTextBytes);
    }
    return {};
  }));
  if (sample.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "cannot fit a model: passage_count=0, minimum=1");
  }
  return fit_model(std::vector<std::string_view>(sample.begin(), sample.end()), seed);
}

}  // namespace driftless
