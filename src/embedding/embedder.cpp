#include "embedding/embedder.h"

#include <algorithm>

#include "embedding/cells/term_extractor.h"
#include "embedding/model/model_contents.h"
#include "embedding/pipeline.h"
#include "embedding/vector_encoder.h"

namespace driftless {
namespace {

// journal/embedding-tolerance.md has the measurements behind these constants.
constexpr size_t kCalibrationTextCount = 100;
constexpr double kToleranceFactor = 8;
constexpr double kMinTolerance = 2e-6;

double calibrate_tolerance(const Pipeline& pipeline, std::span<const std::string_view> anchor_texts) {
  double max_error = 0;
  for (size_t index = 0; index < anchor_texts.size(); index += anchor_texts.size() / kCalibrationTextCount) {
    max_error = std::max(max_error, pipeline.measure_float32_error(anchor_texts[index]));
  }
  return std::max(kToleranceFactor * max_error, kMinTolerance);
}

}  // namespace

Embedder::Embedder(ModelBundlePointer bundle, EmbeddingKernel kernel)
    : Embedder(bundle, bundle->get_contents().parameters, kernel) {}

Embedder::Embedder(ModelBundlePointer bundle, ModelParameters parameters, EmbeddingKernel kernel)
    : bundle_(std::move(bundle)),
      parameters_(std::make_shared<ModelParameters>(std::move(parameters))),
      kernel_(kernel),
      tolerance_(calibrate_tolerance(Pipeline(*parameters_, kernel_), bundle_->get_anchor_texts())) {}

std::vector<EncodedVector> Embedder::embed_passages(std::span<const std::string_view> texts,
                                                    Precision precision) const {
  return *encode_texts(
      *parameters_, texts,
      {.kernel = kernel_,
       .float32_tolerance = precision == Precision::kFast ? std::optional(tolerance_) : std::nullopt});
}

std::vector<uint32_t> Embedder::compute_distances(std::span<const std::string_view> texts,
                                                  const CellQuery& query) const {
  const ModelParameters& parameters = *parameters_;
  std::vector<Code> codes(texts.size());
  std::vector<uint32_t> distances;
  distances.reserve(texts.size());
  if (!parameters.cells) {
    embed_batch(texts, codes);
    for (const Code& code : codes) {
      distances.push_back(compute_distance(query.code, code));
    }
    return distances;
  }
  const QueryTermSet terms(*parameters.terms, query);
  TermExtractor& extractor = get_thread_term_extractor();
  Pipeline(parameters, kernel_).embed_fast(texts, codes, tolerance_, [&](const TextFeatures& text) {
    distances.push_back(kZeroScoreDistance - extractor.score_terms(parameters, text, kernel_, terms));
  });
  const std::vector<int32_t> scores =
      parameters.cells->score_codes(codes, query.code, kernel_, parameters.output_scale);
  std::ranges::transform(distances, scores, distances.begin(), std::minus());
  return distances;
}

Result<std::vector<EncodedVector>> Embedder::embed_verified(std::span<const std::string_view> texts,
                                                            TextRole role) const {
  const ModelChecksums& checksums = bundle_->get_checksums();
  auto vectors =
      encode_texts(*parameters_, texts, {.role = role, .kernel = kernel_, .checksums = &checksums});
  if (!vectors) {
    return make_error(ErrorCode::kDrifted,
                      "checksum of the weight rows, projection, cells and terms differs from space {}",
                      format_space_id(bundle_->get_space()));
  }
  if (compute_settings_checksum(*parameters_) != checksums.settings) {
    return make_error(ErrorCode::kDrifted, "checksum of the embedder settings differs from space {}",
                      format_space_id(bundle_->get_space()));
  }
  return check_sentinel().map([&] { return std::move(*vectors); });
}

Code Embedder::embed_text(std::string_view text, Precision precision) const {
  Code code;
  embed_batch({&text, 1}, {&code, 1}, precision);
  return code;
}

void Embedder::embed_batch(std::span<const std::string_view> texts, std::span<Code> codes,
                           Precision precision) const {
  const Pipeline pipeline(*parameters_, kernel_);
  if (precision == Precision::kFast) {
    pipeline.embed_fast(texts, codes, tolerance_);
  } else {
    pipeline.embed_exact(texts, codes);
  }
}

Status Embedder::check_sentinel() const {
  const uint64_t hash =
      Pipeline(*parameters_, kernel_).hash_exact_vector(bundle_->get_anchor_texts().front());
  if (hash != bundle_->get_contents().sentinel_hash) {
    return make_error(ErrorCode::kDrifted, "float64 output of the sentinel differs from space {}",
                      format_space_id(bundle_->get_space()));
  }
  return {};
}

std::vector<Code> Embedder::embed_anchors(Precision precision) const {
  std::vector<Code> codes(kAnchorCount);
  embed_batch(bundle_->get_anchor_texts(), codes, precision);
  return codes;
}

EmbeddingVector Embedder::compute_vector(std::string_view text) const {
  return Pipeline(*parameters_, kernel_).compute_vector(text);
}

}  // namespace driftless
