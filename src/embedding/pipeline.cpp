#include "embedding/pipeline.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>

#include "common/hash.h"
#include "embedding/kernels/padded_loop.h"
#include "embedding/kernels/prefetch.h"
#include "embedding/kernels/row_arithmetic.h"
#include "embedding/kernels/row_sum.h"
#include "embedding/model/byte_view.h"

namespace driftless {
namespace {

// Sums that are projected in succession, while the projection matrix is in the L1 cache.
constexpr size_t kTileSumCount = 16;
constexpr int kMaxCodeComponent = 127;

void prefetch_text(std::string_view text) {
  constexpr size_t kMaxPrefetchedBytes = 1024;  // The processor's own prefetcher takes over from there.
  prefetch_cache_lines(text.data(), std::min(text.size(), kMaxPrefetchedBytes));
}

void prefetch_rows(const WeightTable& table, const ModelChecksums* checksums,
                   std::span<const Feature> features) {
  const AlignedRow<int8_t>* entries = table.rows.data();
  const uint16_t* weights = table.weights.data();
  visit_padded_indexes(features.size(), [=](size_t index) {
    const size_t row = features.data()[index].row;
    prefetch_into_level_2(&entries[row][0]);
    prefetch_into_level_2(&entries[row][kDimensionCount / 2]);
    prefetch_cache_line(&weights[row]);
  });
  if (checksums != nullptr) {
    for (const Feature feature : features) {
      prefetch_into_level_2(&checksums->rows[feature.row]);
    }
  }
}

// The terms of a text's sum, padded to a multiple of kRowGroupSize. Reuses its buffers between texts.
class WeightedRows {
 public:
  // Also prefetches the rows into the L1 cache.
  void assign(const ModelParameters& parameters, std::span<const Feature> features) {
    static_assert(kRowGroupSize == kLoopPaddingCount);
    RowPointer* rows = grow_buffer(rows_, features.size() + kRowGroupSize);
    int16_t* coefficients = grow_buffer(coefficients_, features.size() + kRowGroupSize);
    const AlignedRow<int8_t>* entries = parameters.table->rows.data();
    const uint16_t* weights = parameters.table->weights.data();
    const uint8_t* frequency_weights = parameters.frequency_weights.data();
    visit_padded_indexes(features.size(), [=](size_t index) {
      const Feature& feature = features.data()[index];
      const size_t row = feature.row;
      const uint32_t coefficient = weights[row] * frequency_weights[size_t{feature.occurrence_count} - 1];
      prefetch_cache_line(&entries[row][0]);
      prefetch_cache_line(&entries[row][kDimensionCount / 2]);
      rows[index] = &entries[row];
      coefficients[index] = static_cast<int16_t>(coefficient);
    });
    std::fill_n(coefficients + features.size(), kRowGroupSize, 0);
    row_count_ = (features.size() + kRowGroupSize - 1) / kRowGroupSize * kRowGroupSize;
  }

  size_t get_row_count() const { return row_count_; }

  // Sums at most kMaxSummedRowCount rows, from first_index on.
  template <size_t RegisterBytes>
  void sum_rows(size_t first_index, SplitSum& sum) const {
    sum_weighted_rows<RegisterBytes>(
        {&rows_[first_index], std::min(kMaxSummedRowCount, row_count_ - first_index)},
        &coefficients_[first_index], sum);
  }

 private:
  std::vector<RowPointer> rows_;
  std::vector<int16_t> coefficients_;
  size_t row_count_ = 0;
};

WeightedRows& get_thread_weighted_rows() {
  thread_local WeightedRows rows;
  return rows;
}

template <typename Real>
AlignedRow<Real> normalize_vector(const ModelParameters& parameters, const AlignedRow<double>& projected) {
  AlignedRow<Real> vector;
  std::ranges::copy(projected, vector.begin());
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
  return vector;
}

// Rounds half to even. Returns false if a component is within tolerance of a rounding boundary.
template <typename Real>
bool round_vector(const AlignedRow<Real>& vector, double tolerance, Code& code) {
  // Adding this constant leaves no bits for a fraction. Unlike std::nearbyint, it vectorizes with SSE2.
  constexpr Real kRoundingConstant = Real{1.5} / std::numeric_limits<Real>::epsilon();
  constexpr Real kLimit = kMaxCodeComponent;
  const auto max_remainder = static_cast<Real>(0.5 - kLimit * tolerance);
  int32_t uncertain_count = 0;
  // One loop would handle as many components at once as a register has bytes, and spill.
  AlignedRow<int32_t> integers;
  for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
    const Real scaled = std::min(std::max(vector[dimension] * kLimit, -kLimit), kLimit);
    const Real rounded = (scaled + kRoundingConstant) - kRoundingConstant;
    uncertain_count += std::abs(scaled - rounded) >= max_remainder;
    integers[dimension] = static_cast<int32_t>(rounded);
  }
  std::ranges::transform(integers, code.begin(), [](int32_t value) { return static_cast<int8_t>(value); });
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

// Takes a text's index and its exact projected sum. It is no template parameter, so that a query, its hits
// and the sentinel share one copy of the pipeline in the instruction cache.
using Consumer = absl::FunctionRef<void(size_t, const AlignedRow<double>&)>;

// Collects sums, and projects them when it is full. A long text has several.
template <size_t RegisterBytes>
class SumTile {
 public:
  struct Entry {
    SplitSum sum;
    bool is_last_of_text;
    uint64_t expected_checksum;
  };

  SumTile(const Projection& projection, const ModelChecksums* checksums, Consumer consume)
      : projection_(projection), checksums_(checksums), consume_(consume) {}

  Entry& append_entry() {
    if (entry_count_ == entries_.size()) {
      project_entries();
    }
    return entries_[entry_count_++];
  }

  // Returns false if the checksum of any text so far differs.
  bool project_entries() {
    for (const Entry& entry : std::span(entries_).first(std::exchange(entry_count_, 0))) {
      add_projected_sum<RegisterBytes>(projection_, entry.sum, output_);
      if (!entry.is_last_of_text) {
        continue;
      }
      if (checksums_ != nullptr) {
        is_verified_ &= compute_linear_checksum(output_, checksums_->multipliers) == entry.expected_checksum;
      }
      consume_(text_index_++, output_);
      output_ = {};
    }
    return is_verified_;
  }

 private:
  std::array<Entry, kTileSumCount> entries_;
  AlignedRow<double> output_{};
  const Projection& projection_;
  const ModelChecksums* checksums_;
  Consumer consume_;
  size_t entry_count_ = 0;
  size_t text_index_ = 0;
  bool is_verified_ = true;
};

// The pipeline. Calls consume for each text. Returns false if a checksum differs.
template <size_t RegisterBytes>
bool compute_vectors(const ModelParameters& parameters, EmbeddingKernel kernel,
                     std::span<const std::string_view> texts, const ModelChecksums* checksums,
                     FeatureVisitor visit_features, Consumer consume) {
  SumTile<RegisterBytes> tile(*parameters.projection, checksums, consume);
  FeatureExtractor& extractor = get_thread_feature_extractor();
  WeightedRows& weighted_rows = get_thread_weighted_rows();
  TextAnalysis analysis = extractor.analyze_text(parameters.tokenizer, texts.empty() ? "" : texts[0], kernel);
  while (!texts.empty()) {
    const TextFeatures text = extractor.count_occurrences(analysis);
    const std::span<const Feature> features = text.features;
    visit_features(text);
    // The stages of the next text alternate with those of this one, and hide their cache misses. The
    // processor would drop prefetches if they were all issued at once.
    texts = texts.subspan(1);
    if (!texts.empty()) {
      const size_t stage_feature_count =
          (features.size() / Tokenizer::kStageCount / kLoopPaddingCount + 1) * kLoopPaddingCount;
      std::span<const Feature> remaining_features = features;
      extractor.look_up_tokens(parameters.tokenizer, texts[0], kernel, [&] {
        const size_t count = std::min(stage_feature_count, remaining_features.size());
        prefetch_rows(*parameters.table, checksums, remaining_features.first(count));
        remaining_features = remaining_features.subspan(count);
      });
    }
    weighted_rows.assign(parameters, features);
    const uint64_t checksum = checksums == nullptr ? 0 : sum_row_checksums(parameters, *checksums, features);
    if (!texts.empty()) {
      extractor.look_up_pairs();
    }
    for (size_t first = 0; first <= weighted_rows.get_row_count(); first += kMaxSummedRowCount) {
      auto& entry = tile.append_entry();
      weighted_rows.sum_rows<RegisterBytes>(first, entry.sum);
      entry.is_last_of_text = first + kMaxSummedRowCount > weighted_rows.get_row_count();
      entry.expected_checksum = checksum;
    }
    if (!texts.empty()) {
      prefetch_text(texts.size() > 1 ? texts[1] : "");
      analysis = extractor.finish_analysis();
    }
  }
  return tile.project_entries();
}

bool run_pipeline(const ModelParameters& parameters, EmbeddingKernel kernel,
                  std::span<const std::string_view> texts, const ModelChecksums* checksums,
                  FeatureVisitor visit_features, Consumer consume) {
  return run_with_kernel(kernel, [&]<size_t Bytes>(RegisterSize<Bytes>) {
    return compute_vectors<Bytes>(parameters, kernel, texts, checksums, visit_features, consume);
  });
}

}  // namespace

std::vector<EmbeddingKernel> list_embedding_kernels() {
  std::vector<EmbeddingKernel> kernels = {EmbeddingKernel::kPortable};
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2")) {
    kernels.push_back(EmbeddingKernel::kAvx2);
  }
  if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq") &&
      __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512vnni")) {
    kernels.push_back(EmbeddingKernel::kAvx512);
  }
  return kernels;
}

size_t Pipeline::embed_fast(std::span<const std::string_view> texts, std::span<Code> codes, double tolerance,
                            FeatureVisitor visit_features) const {
  DRIFTLESS_CHECK(texts.size() == codes.size());
  size_t recomputed_count = 0;
  run_pipeline(
      parameters_, kernel_, texts, nullptr, visit_features,
      [&](size_t index, const AlignedRow<double>& projected) {
        run_with_kernel(kernel_, [&](auto /*register_size*/) {
          if (!round_vector(normalize_vector<float>(parameters_, projected), tolerance, codes[index])) {
            round_vector(normalize_vector<double>(parameters_, projected), 0, codes[index]);
            ++recomputed_count;
          }
        });
      });
  return recomputed_count;
}

bool Pipeline::embed_exact(std::span<const std::string_view> texts, std::span<Code> codes,
                           const ModelChecksums* checksums, FeatureVisitor visit_features) const {
  DRIFTLESS_CHECK(texts.size() == codes.size());
  return run_pipeline(parameters_, kernel_, texts, checksums, visit_features,
                      [&](size_t index, const AlignedRow<double>& projected) {
                        run_with_kernel(kernel_, [&](auto /*register_size*/) {
                          round_vector(normalize_vector<double>(parameters_, projected), 0, codes[index]);
                        });
                      });
}

AlignedRow<double> Pipeline::compute_projected_sum(std::string_view text) const {
  AlignedRow<double> result;
  run_pipeline(parameters_, kernel_, {&text, 1}, nullptr, ignore_features,
               [&](size_t /*index*/, const AlignedRow<double>& projected) { result = projected; });
  return result;
}

EmbeddingVector Pipeline::compute_vector(std::string_view text) const {
  return normalize_vector<double>(parameters_, compute_projected_sum(text));
}

double Pipeline::measure_float32_error(std::string_view text) const {
  const AlignedRow<double> projected = compute_projected_sum(text);
  const AlignedRow<double> exact = normalize_vector<double>(parameters_, projected);
  const AlignedRow<float> approximate = normalize_vector<float>(parameters_, projected);
  double max_error = 0;
  for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
    max_error = std::max(max_error, std::abs(approximate[dimension] - exact[dimension]));
  }
  return max_error;
}

uint64_t Pipeline::hash_exact_vector(std::string_view text) const {
  const EmbeddingVector vector = compute_vector(text);
  return hash_bytes(view_array_bytes(vector));
}

}  // namespace driftless
