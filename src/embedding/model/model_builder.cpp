#include "embedding/model/model_builder.h"

#include <algorithm>

#include "embedding/fitting/cell_fitting.h"
#include "embedding/fitting/model_fitting.h"
#include "embedding/fitting/projection_fitting.h"
#include "embedding/fitting/term_fitting.h"
#include "embedding/model/anchor_texts.h"
#include "embedding/model/model_contents.h"
#include "embedding/model/stop_words.h"
#include "embedding/pipeline.h"
#include "embedding/split_mix.h"
#include "embedding/vector_encoder.h"

namespace driftless {
namespace {

constexpr size_t kMaxSamplePassageCount = 200000;
constexpr size_t kMaxSampleTextBytes = 4096;
constexpr size_t kMaxSampleBytes = size_t{96} << 20;
constexpr size_t kPassagesPerProgressReport = 500000;
// Larger values prune better and rank worse: journal/cell-space.md.
constexpr double kVarianceExponent = 0.34;

struct SampledText {
  uint64_t input_index;
  std::string text;
};

// Removes random texts until the rest has at most kMaxSampleBytes.
void limit_sample_bytes(std::vector<SampledText>& sample, SplitMix& generator) {
  size_t total_bytes = 0;
  for (const SampledText& sampled : sample) {
    total_bytes += sampled.text.size();
  }
  while (total_bytes > kMaxSampleBytes) {
    std::swap(sample[generator.draw_bits() % sample.size()], sample.back());
    total_bytes -= sample.back().text.size();
    sample.pop_back();
  }
}

// Adds the anchors and their reference outputs.
ModelBundlePointer build_bundle(ModelContents contents, std::span<const std::string> spellings) {
  contents.anchor_texts = build_anchor_texts(contents.parameters, spellings);
  const std::vector<std::string_view> texts(contents.anchor_texts.begin(), contents.anchor_texts.end());
  const Pipeline pipeline(contents.parameters, get_fastest_embedding_kernel());
  contents.anchor_codes.resize(texts.size());
  pipeline.embed_exact(texts, contents.anchor_codes);
  contents.anchor_digests = compute_vector_digests(*encode_texts(contents.parameters, texts));
  contents.sentinel_hash = pipeline.hash_exact_vector(texts.front());
  Result<ModelBundlePointer> bundle = ModelBundle::parse(serialize_model_contents(contents));
  DRIFTLESS_CHECK(bundle.has_value());
  return std::move(*bundle);
}

}  // namespace

ModelBundlePointer create_seeded_model(uint64_t seed, uint32_t format_version) {
  const std::vector<std::string> spellings(kEnglishStopWords.begin(), kEnglishStopWords.end());
  std::vector<uint64_t> keys(spellings.size());
  std::ranges::transform(spellings, keys.begin(), compute_token_key);
  ModelContents contents = {.format_version = format_version,
                            .seed = seed,
                            .parameters = create_initial_parameters(format_version)};
  ModelParameters& parameters = contents.parameters;
  parameters.tokenizer.vocabulary =
      Vocabulary::create(keys, keys.size(), kHashedRowCount, parameters.tokenizer.key_mask).value();
  parameters.table = create_seeded_table(*parameters.tokenizer.vocabulary, seed);
  parameters.projection = create_identity_projection();
  contents.statistics.inverse_frequencies.assign(keys.size(), TermStatistics::kInverseFrequencyScale / 2);
  if (format_version >= 3) {
    parameters.cells = create_seeded_cells(seed, kMinStoredAxisCount);
    parameters.terms = create_unfitted_terms(*parameters.tokenizer.vocabulary);
  }
  return build_bundle(std::move(contents), spellings);
}

ModelBundlePointer get_default_model() {
  static const ModelBundlePointer model = create_seeded_model(0);
  return model;
}

Result<ModelBundlePointer> load_model_or_default(const std::filesystem::path& path) {
  return path.empty() ? get_default_model() : ModelBundle::load(path);
}

ModelBundlePointer fit_model(std::span<const std::string_view> texts, const FitOptions& options,
                             const FitProgress& report_progress) {
  DRIFTLESS_CHECK(!texts.empty());
  ModelContents contents = {.seed = options.seed,
                            .fitted_passage_count = texts.size(),
                            .parameters = create_initial_parameters(kLatestModelFormat)};
  report_progress(fmt::format("counting the words and word pairs of {} passages", texts.size()));
  const FittedVocabulary fitted = fit_vocabulary(contents.parameters.tokenizer, texts);
  contents.parameters.tokenizer.vocabulary = fitted.vocabulary;
  contents.statistics = fitted.statistics;
  fit_weights(texts, fitted.terms, options.seed, kVarianceExponent, report_progress, contents.parameters);
  report_progress("fitting the cells");
  contents.parameters.cells =
      fit_cells(contents.parameters, options.cell_texts.empty() ? texts : options.cell_texts,
                options.axis_count, options.seed);
  contents.parameters.terms = fit_terms(contents.parameters.tokenizer, fitted.terms, texts);
  std::vector<std::string> spellings(fitted.terms.size());
  std::ranges::transform(fitted.terms, spellings.begin(), &Term::spelling);
  return build_bundle(std::move(contents), spellings);
}

Result<std::vector<std::string>> sample_passage_texts(PassageSource visit_source, uint64_t seed,
                                                      const FitProgress& report_progress) {
  std::vector<SampledText> sample;
  uint64_t passage_count = 0;
  SplitMix generator(seed);
  // Reservoir sampling (Vitter, 1985).
  DRIFTLESS_RETURN_IF_ERROR(visit_source([&](Passage passage) -> Status {
    if (++passage_count <= kMaxSamplePassageCount) {
      sample.push_back({passage_count, passage.text.substr(0, kMaxSampleTextBytes)});
    } else if (const uint64_t index = generator.draw_bits() % passage_count; index < sample.size()) {
      sample[index] = {passage_count, passage.text.substr(0, kMaxSampleTextBytes)};
    }
    if (passage_count % kPassagesPerProgressReport == 0) {
      report_progress(fmt::format("read {} passages", passage_count));
    }
    return {};
  }));
  if (sample.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "cannot fit a model: passage_count=0, minimum=1");
  }
  limit_sample_bytes(sample, generator);
  std::ranges::sort(sample, {}, &SampledText::input_index);  // BatchSampler uses the input's order.
  std::vector<std::string> texts(sample.size());
  std::ranges::transform(sample, texts.begin(), [](SampledText& sampled) { return std::move(sampled.text); });
  return texts;
}

}  // namespace driftless
