#include "embedding/pipeline.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>

#include "common/hash.h"
#include "embedding/byte_view.h"
#include "embedding/prefetch.h"
#include "embedding/row_sum.h"

namespace driftless {
namespace {

// Texts that share one pass over the projection matrix, which is larger than the L1 cache.
constexpr size_t kTileTextCount = 8;
constexpr int kMaxCodeComponent = 127;

void prefetch_text(std::string_view text) {
  constexpr size_t kMaxPrefetchedBytes = 1024;  // The processor's own prefetcher takes over from there.
  prefetch_bytes(text.data(), std::min(text.size(), kMaxPrefetchedBytes));
}

void prefetch_rows(const WeightTable& table, const ModelChecksums* checksums,
                   std::span<const Feature> features) {
  for (const Feature& feature : features) {
    prefetch_into_level_2(&table.rows[feature.row][0]);
    prefetch_into_level_2(&table.rows[feature.row][kDimensionCount / 2]);
    prefetch_cache_line(&table.weights[feature.row]);
    if (checksums != nullptr) {
      prefetch_cache_line(&checksums->rows[feature.row]);
    }
  }
}

// Returns the weighted sum of the features' rows, which is exact.
template <size_t RegisterBytes>
AlignedRow<double> sum_rows(const ModelParameters& parameters, std::span<const Feature> features) {
  AlignedRow<double> sum{};
  for (size_t first = 0; first < features.size(); first += kMaxSummedRowCount) {
    add_weighted_rows<RegisterBytes>(
        parameters, features.subspan(first, std::min(kMaxSummedRowCount, features.size() - first)), sum);
  }
  return sum;
}

// text_count is a power of two, and at most MaxTextCount.
template <size_t RegisterBytes, size_t MaxTextCount, typename Real>
void project_sums(const ProjectionMatrix<Real>& matrix, size_t text_count, const AlignedRow<Real>* sums,
                  AlignedRow<Real>* outputs) {
  if (text_count == MaxTextCount) {
    combine_rows<RegisterBytes, MaxTextCount, Real, FastestMultiplyAdd>(
        matrix, [&](size_t text, size_t input) { return sums[text][input]; }, outputs);
  } else if constexpr (MaxTextCount > 1) {
    project_sums<RegisterBytes, MaxTextCount / 2>(matrix, text_count, sums, outputs);
  }
}

template <typename Real>
void normalize_vector(const ModelParameters& parameters, AlignedRow<Real>& vector) {
  Real norm = std::sqrt(compute_dot_product(vector, vector));
  if (norm == 0) {
    vector[0] = norm = 1;
  }
  const Real factor = static_cast<Real>(parameters.output_scale) / norm;
  for (Real& component : vector) {
    component *= factor;
  }
  if constexpr (std::is_same_v<Real, float>) {
    if (!parameters.jitter.empty()) {
      const float* offsets = &parameters.jitter[std::bit_cast<uint32_t>(factor) % kDimensionCount];
      for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
        vector[dimension] += offsets[dimension];
      }
    }
  }
}

// Rounds half to even. Returns false if a component is within tolerance of a rounding boundary.
template <typename Real>
bool round_vector(const AlignedRow<Real>& vector, double tolerance, Code& code) {
  // Adding this constant leaves no bits for a fraction. Unlike std::nearbyint, it vectorizes with SSE2.
  constexpr Real kRoundingConstant = Real{1.5} / std::numeric_limits<Real>::epsilon();
  constexpr Real kLimit = kMaxCodeComponent;
  const auto max_remainder = static_cast<Real>(0.5 - kLimit * tolerance);
  int32_t uncertain_count = 0;
  for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
    const Real scaled = std::clamp(vector[dimension] * kLimit, -kLimit, kLimit);
    const Real rounded = (scaled + kRoundingConstant) - kRoundingConstant;
    uncertain_count += std::abs(scaled - rounded) >= max_remainder;
    code[dimension] = static_cast<int8_t>(static_cast<int32_t>(rounded));
  }
  return uncertain_count == 0;
}

uint64_t sum_row_checksums(const ModelParameters& parameters, const ModelChecksums& checksums,
                           std::span<const Feature> features) {
  uint64_t sum = 0;
  for (const Feature& feature : features) {
    sum += parameters.frequency_weights[feature.occurrence_count - 1] * checksums.rows[feature.row];
  }
  return sum;
}

// The pipeline. Calls consume(text index, vector, exact sum of its rows) for each text. Returns false if a
// checksum differs.
template <typename Real, size_t RegisterBytes, typename Consumer>
bool compute_vectors(const ModelParameters& parameters, EmbeddingKernel kernel,
                     std::span<const std::string_view> texts, const ModelChecksums* checksums,
                     Consumer consume) {
  const ProjectionMatrix<Real>& matrix = parameters.projection->get_matrix<Real>();
  std::array<AlignedRow<double>, kTileTextCount> exact_sums;
  std::array<AlignedRow<Real>, kTileTextCount> sums;
  std::array<AlignedRow<Real>, kTileTextCount> outputs;
  std::array<uint64_t, kTileTextCount> expected_checksums{};
  FeatureExtractor& extractor = get_thread_feature_extractor();
  std::span<const uint32_t> rows =
      extractor.analyze_text(parameters.tokenizer, texts.empty() ? "" : texts[0], kernel).rows;
  bool is_verified = true;
  for (size_t first = 0; first < texts.size();) {
    const size_t text_count = std::bit_floor(std::min(kTileTextCount, texts.size() - first));
    for (size_t index = 0; index < text_count; ++index) {
      // The stages of the next text alternate with those of this one, and hide their cache misses.
      const std::span<const std::string_view> next_texts = texts.subspan(first + index + 1);
      if (!next_texts.empty()) {
        extractor.look_up_tokens(parameters.tokenizer, next_texts[0], kernel);
      }
      const std::span<const Feature> features = extractor.count_occurrences(rows);
      prefetch_rows(*parameters.table, checksums, features);
      if (!next_texts.empty()) {
        extractor.look_up_pairs();
        prefetch_text(next_texts.size() > 1 ? next_texts[1] : "");
      }
      exact_sums[index] = sum_rows<RegisterBytes>(parameters, features);
      std::ranges::copy(exact_sums[index], sums[index].begin());
      if (checksums != nullptr) {
        expected_checksums[index] = sum_row_checksums(parameters, *checksums, features);
      }
      if (!next_texts.empty()) {
        rows = extractor.finish_analysis().rows;
      }
    }
    project_sums<RegisterBytes, kTileTextCount>(matrix, text_count, sums.data(), outputs.data());
    for (size_t index = 0; index < text_count; ++index) {
      if (checksums != nullptr) {
        is_verified &=
            compute_linear_checksum(outputs[index], checksums->multipliers) == expected_checksums[index];
      }
      normalize_vector(parameters, outputs[index]);
      consume(first + index, outputs[index], exact_sums[index]);
    }
    first += text_count;
  }
  return is_verified;
}

template <typename Real, typename Consumer>
bool run_pipeline(const ModelParameters& parameters, EmbeddingKernel kernel,
                  std::span<const std::string_view> texts, const ModelChecksums* checksums,
                  Consumer consume) {
  return run_with_kernel(kernel, [&]<size_t Bytes>(RegisterSize<Bytes>) {
    return compute_vectors<Real, Bytes>(parameters, kernel, texts, checksums, consume);
  });
}

[[gnu::noinline]] void compute_exact_code(const ModelParameters& parameters, EmbeddingKernel kernel,
                                          const AlignedRow<double>& sum, Code& code) {
  run_with_kernel(kernel, [&]<size_t Bytes>(RegisterSize<Bytes>) {
    AlignedRow<double> vector;
    project_sums<Bytes, 1>(parameters.projection->get_matrix<double>(), 1, &sum, &vector);
    normalize_vector(parameters, vector);
    round_vector(vector, 0, code);
  });
}

}  // namespace

std::vector<EmbeddingKernel> list_embedding_kernels() {
  std::vector<EmbeddingKernel> kernels = {EmbeddingKernel::kPortable};
  if (__builtin_cpu_supports("avx2")) {
    kernels.push_back(EmbeddingKernel::kAvx2);
  }
  if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq") &&
      __builtin_cpu_supports("avx512vl")) {
    kernels.push_back(EmbeddingKernel::kAvx512);
  }
  return kernels;
}

size_t Pipeline::embed_fast(std::span<const std::string_view> texts, std::span<Code> codes,
                            double tolerance) const {
  DRIFTLESS_CHECK(texts.size() == codes.size());
  size_t recomputed_count = 0;
  run_pipeline<float>(parameters_, kernel_, texts, nullptr,
                      [&](size_t index, const AlignedRow<float>& vector, const AlignedRow<double>& sum) {
                        if (!round_vector(vector, tolerance, codes[index])) {
                          compute_exact_code(parameters_, kernel_, sum, codes[index]);
                          ++recomputed_count;
                        }
                      });
  return recomputed_count;
}

bool Pipeline::embed_exact(std::span<const std::string_view> texts, std::span<Code> codes,
                           const ModelChecksums* checksums) const {
  DRIFTLESS_CHECK(texts.size() == codes.size());
  return run_pipeline<double>(parameters_, kernel_, texts, checksums,
                              [&](size_t index, const AlignedRow<double>& vector, const auto& /*sum*/) {
                                round_vector(vector, 0, codes[index]);
                              });
}

EmbeddingVector Pipeline::compute_vector(std::string_view text) const {
  EmbeddingVector result;
  run_pipeline<double>(
      parameters_, kernel_, {&text, 1}, nullptr,
      [&](size_t /*index*/, const AlignedRow<double>& vector, const auto& /*sum*/) { result = vector; });
  return result;
}

double Pipeline::measure_float32_error(std::string_view text) const {
  const EmbeddingVector exact = compute_vector(text);
  double max_error = 0;
  run_pipeline<float>(parameters_, kernel_, {&text, 1}, nullptr,
                      [&](size_t /*index*/, const AlignedRow<float>& vector, const auto& /*sum*/) {
                        for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
                          max_error = std::max(max_error, std::abs(vector[dimension] - exact[dimension]));
                        }
                      });
  return max_error;
}

uint64_t Pipeline::hash_exact_vector(std::string_view text) const {
  const EmbeddingVector vector = compute_vector(text);
  return hash_bytes(view_array_bytes(vector));
}

}  // namespace driftless
