#include "embedding/fitting/model_fitting.h"

#include <algorithm>
#include <cmath>

#include "embedding/fitting/contrastive_training.h"
#include "embedding/fitting/projection_fitting.h"
#include "embedding/fitting/truncated_svd.h"

namespace driftless {
namespace {

// journal/embedding-model.md compares other values of these constants.
// Narrows the gap between the vector norms of frequent and rare components.
constexpr float kNormExponent = 0.7F;
constexpr float kInverseFrequencyExponent = 1.2F;
// Keeps rare components distinct. Divided by 1 + the number of passages that hold the component.
constexpr float kSeededPartNorm = 0.2F;
constexpr float kMinRelativeSingularValue = 0.1F;
// Relative to the median norm of the words in at least kMinTypicalPassageCount passages.
constexpr float kHashedRowNorm = 0.7F;
constexpr uint32_t kMinTypicalPassageCount = 10;
constexpr size_t kMaxProjectionTextCount = 20000;

using ComponentVectors = std::vector<AlignedRow<float>, HugePageAllocator<AlignedRow<float>>>;
using RowVector = Eigen::RowVector<float, kDimensionCount>;

RowVector create_seeded_unit_vector(uint64_t seed, size_t index) {
  const AlignedRow<int8_t> row = create_seeded_row(seed, index);
  return Eigen::RowVector<int8_t, kDimensionCount>::Map(row.data()).cast<float>().normalized();
}

// Returns one row per passage, holding the frequency weights of its components.
SparseRowMatrix build_frequency_matrix(const TrainingCorpus& corpus, const RowComposition& composition,
                                       const FrequencyWeights& frequency_weights) {
  SparseRowMatrix matrix(std::ssize(corpus.get_passages()), std::ssize(composition.get_scales()));
  FeatureExtractor extractor;
  std::vector<uint32_t> components;
  std::vector<uint32_t> sums(matrix.cols());
  for (Eigen::Index passage = 0; passage < matrix.rows(); ++passage) {
    const std::vector<RowOccurrence>& occurrences = corpus.get_passages()[passage].occurrences;
    std::vector<uint32_t> rows(occurrences.size());
    std::ranges::transform(occurrences, rows.begin(), &RowOccurrence::row);
    components.clear();
    for (const Feature& feature : extractor.count_occurrences(rows)) {
      for (const uint32_t component : composition.get_components(feature.row)) {
        if (sums[component] == 0) {
          components.push_back(component);
        }
        sums[component] += frequency_weights[feature.occurrence_count - 1];
      }
    }
    std::ranges::sort(components);
    matrix.startVec(passage);
    for (const uint32_t component : components) {
      matrix.insertBack(passage, component) = static_cast<float>(std::exchange(sums[component], 0));
    }
  }
  matrix.finalize();
  return matrix;
}

Eigen::ArrayXf count_document_frequencies(const SparseRowMatrix& matrix) {
  Eigen::ArrayXf counts = Eigen::ArrayXf::Zero(matrix.cols());
  for (const int column : std::span(matrix.innerIndexPtr(), matrix.nonZeros())) {
    ++counts(column);
  }
  return counts;
}

// Returns scaled inverse document frequencies, whose mean over the corpus is 1.
Eigen::ArrayXf compute_component_weights(const Eigen::ArrayXf& frequencies, std::span<const float> scales,
                                         size_t passage_count) {
  Eigen::ArrayXf weights(frequencies.size());
  for (Eigen::Index component = 0; component < weights.size(); ++component) {
    const float inverse_frequency =
        compute_inverse_frequency(static_cast<size_t>(frequencies(component)), passage_count);
    weights(component) = scales[component] * std::pow(inverse_frequency, kInverseFrequencyExponent);
  }
  return weights * (frequencies.sum() / (weights * frequencies).sum());
}

// Multiplies each column by its weight, then scales each row to unit length.
void weigh_and_normalize(const Eigen::ArrayXf& column_weights, SparseRowMatrix& matrix) {
  for (Eigen::Index text = 0; text < matrix.rows(); ++text) {
    for (SparseRowMatrix::InnerIterator entry(matrix, text); entry; ++entry) {
      entry.valueRef() *= column_weights(entry.col());
    }
    matrix.row(text) /= matrix.row(text).norm();
  }
}

// Latent semantic analysis. The mean norm of the vectors over the corpus is near 1.
ComponentVectors initialize_components(SparseRowMatrix& matrix, const Eigen::ArrayXf& frequencies,
                                       const Eigen::ArrayXf& weights, uint64_t seed) {
  weigh_and_normalize(weights, matrix);
  TruncatedSvd svd = compute_truncated_svd(matrix, kDimensionCount, seed);
  RowVector scales = (svd.singular_values / svd.singular_values(0)).cwiseMax(kMinRelativeSingularValue);
  scales *= std::sqrt(float{kDimensionCount}) / scales.norm();
  for (auto vector : svd.right_vectors.rowwise()) {
    vector = vector.cwiseProduct(scales) * std::pow(std::max(vector.norm(), 1e-9F), kNormExponent - 1);
  }
  const float mean_norm =
      (svd.right_vectors.rowwise().norm().array() * frequencies * weights).sum() / frequencies.sum();
  ComponentVectors vectors(matrix.cols());
  for (Eigen::Index component = 0; component < matrix.cols(); ++component) {
    const RowVector seeded_part =
        kSeededPartNorm / (1 + frequencies(component)) * create_seeded_unit_vector(~seed, component);
    RowVector::Map(vectors[component].data()) =
        (svd.right_vectors.row(component) + seeded_part) * (weights(component) / mean_norm);
  }
  return vectors;
}

// Returns one row per term.
DenseRowMatrix fit_vocabulary_rows(std::span<const std::string_view> texts, std::span<const Term> terms,
                                   uint64_t seed, const FitProgress& report_progress,
                                   const ModelParameters& parameters) {
  report_progress(fmt::format("initializing {} vocabulary rows", terms.size()));
  const TrainingCorpus corpus(parameters.tokenizer, terms, texts);
  const RowComposition composition(parameters.tokenizer, terms);
  SparseRowMatrix matrix = build_frequency_matrix(corpus, composition, parameters.frequency_weights);
  DenseRowMatrix rows = DenseRowMatrix::Zero(std::ssize(terms), kDimensionCount);
  if (matrix.nonZeros() == 0) {
    return rows;
  }
  const Eigen::ArrayXf frequencies = count_document_frequencies(matrix);
  const Eigen::ArrayXf weights =
      compute_component_weights(frequencies, composition.get_scales(), texts.size());
  ComponentVectors vectors = initialize_components(matrix, frequencies, weights, seed);
  train_components(
      {corpus, composition, parameters.frequency_weights, {weights.data(), vectors.size()}, seed},
      report_progress, vectors);
  for (uint32_t row = 0; row < terms.size(); ++row) {
    for (const uint32_t component : composition.get_components(row)) {
      rows.row(row) += RowVector::Map(vectors[component].data());
    }
  }
  return rows;
}

// Returns the median projected norm of the frequent words, or of all words if none is frequent.
float compute_typical_norm(const DenseRowMatrix& rows, const DenseRowMatrix& projection,
                           std::span<const Term> terms) {
  for (const uint32_t min_passage_count : {kMinTypicalPassageCount, 1U}) {
    std::vector<float> norms;
    for (uint32_t row = 0; row < terms.size(); ++row) {
      if (terms[row].kind == TermKind::kToken && terms[row].passage_count >= min_passage_count &&
          !rows.row(row).isZero()) {
        norms.push_back((rows.row(row) * projection).norm());
      }
    }
    if (!norms.empty()) {
      std::ranges::sort(norms);
      return norms[norms.size() / 2];
    }
  }
  return 1;
}

// Cancels the projection, so that the hashed rows use all dimensions of the code equally. Otherwise they
// would lie mostly in the few dimensions in which the vocabulary's rows are largest.
void set_hashed_rows(const Projection& projection, std::span<const Term> terms, uint64_t seed,
                     DenseRowMatrix& rows) {
  using Int8Matrix = Eigen::Matrix<int8_t, kDimensionCount, kDimensionCount, Eigen::RowMajor>;
  const DenseRowMatrix matrix = Int8Matrix::Map(projection.get_matrix().front().data()).cast<float>();
  const float norm = kHashedRowNorm * compute_typical_norm(rows, matrix, terms);
  // The columns are orthogonal, up to their rounding.
  const DenseRowMatrix inverse =
      matrix.colwise().squaredNorm().cwiseInverse().asDiagonal() * matrix.transpose();
  for (Eigen::Index row = std::ssize(terms); row < rows.rows(); ++row) {
    rows.row(row) = norm * create_seeded_unit_vector(seed, row) * inverse;
  }
}

std::shared_ptr<const WeightTable> quantize_table(const DenseRowMatrix& vectors) {
  const float weight_unit = vectors.cwiseAbs().maxCoeff() / kMaxRowWeight;
  auto table = std::make_shared<WeightTable>(vectors.rows());
  for (size_t row = 0; row < table->rows.size(); ++row) {
    const float weight =
        std::clamp<float>(std::ceil(vectors.row(row).cwiseAbs().maxCoeff() / weight_unit), 1, kMaxRowWeight);
    table->weights[row] = static_cast<uint16_t>(weight);
    Eigen::Map<Eigen::RowVector<int8_t, kDimensionCount>>(table->rows[row].data()) =
        (vectors.row(row) * (INT8_MAX / (weight * weight_unit))).array().round().cast<int8_t>();
  }
  return table;
}

}  // namespace

void fit_weights(std::span<const std::string_view> texts, std::span<const Term> terms, uint64_t seed,
                 double variance_exponent, const FitProgress& report_progress, ModelParameters& parameters) {
  DenseRowMatrix rows = fit_vocabulary_rows(texts, terms, seed, report_progress, parameters);
  rows.conservativeResizeLike(
      DenseRowMatrix::Zero(parameters.tokenizer.vocabulary->get_row_count(), kDimensionCount));
  parameters.table = quantize_table(rows);

  report_progress("fitting the projection");
  std::vector<std::string_view> sample;
  for (size_t index = 0; index < texts.size(); index += texts.size() / kMaxProjectionTextCount + 1) {
    sample.push_back(texts[index]);
  }
  parameters.projection = create_identity_projection();
  parameters.projection = rotate_projection(parameters, sample, variance_exponent);
  set_hashed_rows(*parameters.projection, terms, seed, rows);
  parameters.table = quantize_table(rows);
}

}  // namespace driftless
