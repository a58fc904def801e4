#include "embedding/model_fitting.h"

#include <Eigen/Eigenvalues>
#include <algorithm>
#include <cmath>

#include "embedding/pipeline.h"
#include "embedding/truncated_svd.h"

namespace driftless {
namespace {

// journal/embedding-model.md compares other values of these constants.
// Narrows the gap between the vector norms of frequent and rare features.
constexpr float kRowNormExponent = 0.7F;
constexpr float kInverseFrequencyExponent = 1.4F;
// For an unseen feature. Divided by 1 + the number of passages that hold the feature.
constexpr float kSeededPartNorm = 0.2F;
// Bounds the projection's condition number, and with it the float32 error.
constexpr double kMinRelativeScale = 0.1;
constexpr size_t kMaxProjectionTextCount = 20000;

// Returns one row per text, holding the frequency weights of its features.
SparseRowMatrix build_frequency_matrix(const ModelParameters& parameters,
                                       std::span<const std::string_view> texts) {
  SparseRowMatrix matrix(std::ssize(texts), kRowCount);
  std::vector<Feature> features;
  for (Eigen::Index text = 0; text < matrix.rows(); ++text) {
    const std::span<const Feature> unsorted = extract_features(parameters.tokenizer, texts[text]);
    features.assign(unsorted.begin(), unsorted.end());
    std::ranges::sort(features, {}, &Feature::row);
    matrix.startVec(text);
    for (const Feature& feature : features) {
      matrix.insertBack(text, feature.row) = parameters.frequency_weights[feature.occurrence_count - 1];
    }
  }
  matrix.finalize();
  return matrix;
}

Eigen::ArrayXf count_document_frequencies(const SparseRowMatrix& matrix) {
  Eigen::ArrayXf counts = Eigen::ArrayXf::Zero(kRowCount);
  for (const int row : std::span(matrix.innerIndexPtr(), matrix.nonZeros())) {
    ++counts(row);
  }
  return counts;
}

// Multiplies each column by its weight, then scales each row to unit length.
void weigh_and_normalize(const Eigen::VectorXf& column_weights, SparseRowMatrix& matrix) {
  for (Eigen::Index text = 0; text < matrix.rows(); ++text) {
    for (SparseRowMatrix::InnerIterator entry(matrix, text); entry; ++entry) {
      entry.valueRef() *= column_weights(entry.col());
    }
    matrix.row(text) /= matrix.row(text).norm();
  }
}

Eigen::ArrayXd compute_dimension_scales(const Eigen::VectorXf& singular_values) {
  Eigen::ArrayXd scales = singular_values.cast<double>() / singular_values(0);
  // A small corpus leaves dimensions empty. They hold only seeded parts, and repeat the last scale.
  for (Eigen::Index dimension = 1; dimension < scales.size(); ++dimension) {
    scales(dimension) = scales(dimension) == 0 ? scales(dimension - 1) : scales(dimension);
  }
  return scales.max(kMinRelativeScale);
}

std::shared_ptr<const WeightTable> quantize_table(const DenseRowMatrix& vectors) {
  const float weight_unit = vectors.cwiseAbs().maxCoeff() / kMaxRowWeight;
  auto table = std::make_shared<WeightTable>();
  for (size_t row = 0; row < kRowCount; ++row) {
    const float weight =
        std::clamp<float>(std::ceil(vectors.row(row).cwiseAbs().maxCoeff() / weight_unit), 1, kMaxRowWeight);
    table->weights[row] = static_cast<uint16_t>(weight);
    Eigen::Map<Eigen::RowVector<int8_t, kDimensionCount>>(table->rows[row].data()) =
        (vectors.row(row) * (INT8_MAX / (weight * weight_unit))).array().round().cast<int8_t>();
  }
  return table;
}

std::shared_ptr<const Projection> quantize_projection(const Eigen::MatrixXd& matrix) {
  const double factor = INT8_MAX / std::max(matrix.cwiseAbs().maxCoeff(), 1e-30);
  ProjectionMatrix<int8_t> quantized;
  for (size_t input = 0; input < kDimensionCount; ++input) {
    Eigen::Map<Eigen::RowVector<int8_t, kDimensionCount>>(quantized[input].data()) =
        (matrix.row(input) * factor).array().round().cast<int8_t>();
  }
  return std::make_shared<Projection>(quantized);
}

Eigen::MatrixXd convert_int8_rows(const int8_t* rows, size_t row_count) {
  using Int8Matrix = Eigen::Matrix<int8_t, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor>;
  return Eigen::Map<const Int8Matrix>(rows, row_count, kDimensionCount).cast<double>();
}

}  // namespace

ModelParameters fit_parameters(std::span<const std::string_view> texts, uint64_t seed) {
  DRIFTLESS_CHECK(!texts.empty());
  ModelParameters parameters = create_initial_parameters();
  SparseRowMatrix matrix = build_frequency_matrix(parameters, texts);
  const Eigen::ArrayXf frequencies = count_document_frequencies(matrix);
  const Eigen::VectorXf inverse_frequencies =
      (static_cast<float>(texts.size() + 1) / (frequencies + 0.5F)).log().pow(kInverseFrequencyExponent);
  weigh_and_normalize(inverse_frequencies, matrix);
  TruncatedSvd svd = compute_truncated_svd(matrix, kDimensionCount, seed);

  const Eigen::ArrayXd scales = compute_dimension_scales(svd.singular_values);
  // Cancels the scales, so that seeded parts use all dimensions equally after the projection.
  const Eigen::RowVectorXf seeded_scales = (std::sqrt(scales.square().mean()) / scales).cast<float>();
  for (size_t row = 0; row < kRowCount; ++row) {
    const Eigen::RowVectorXf seeded_part =
        convert_int8_rows(create_seeded_row(seed, row).data(), 1).normalized().cast<float>();
    auto vector = svd.right_vectors.row(row);
    vector *= std::pow(std::max(vector.norm(), 1e-9F), kRowNormExponent - 1);
    vector += kSeededPartNorm / (1 + frequencies(row)) * seeded_part.cwiseProduct(seeded_scales);
    vector *= inverse_frequencies(row);
  }
  parameters.table = quantize_table(svd.right_vectors);
  parameters.projection = quantize_projection(scales.matrix().asDiagonal());

  std::vector<std::string_view> sample;
  for (size_t index = 0; index < texts.size(); index += texts.size() / kMaxProjectionTextCount + 1) {
    sample.push_back(texts[index]);
  }
  parameters.projection = fit_projection(parameters, sample);
  return parameters;
}

std::shared_ptr<const Projection> fit_projection(const ModelParameters& parameters,
                                                 std::span<const std::string_view> texts) {
  DRIFTLESS_CHECK(!texts.empty());
  std::vector<Code> codes(texts.size());
  Pipeline(parameters, list_embedding_kernels().back()).embed_exact(texts, codes);
  // These are sums of integers, which float64 computes exactly in any order.
  const Eigen::MatrixXd samples = convert_int8_rows(codes.front().data(), codes.size());
  const Eigen::RowVectorXd sum = samples.colwise().sum();
  const Eigen::MatrixXd gram = samples.transpose() * samples;
  const Eigen::MatrixXd scaled_covariance = gram * static_cast<double>(codes.size()) - sum.transpose() * sum;
  const Eigen::MatrixXd axes =
      Eigen::SelfAdjointEigenSolver<Eigen::MatrixXd>(scaled_covariance).eigenvectors().rowwise().reverse();
  const ProjectionMatrix<int8_t>& current = parameters.projection->get_matrix<int8_t>();
  return quantize_projection(convert_int8_rows(current.front().data(), kDimensionCount) * axes);
}

std::shared_ptr<const Projection> create_identity_projection() {
  return quantize_projection(Eigen::MatrixXd::Identity(kDimensionCount, kDimensionCount));
}

}  // namespace driftless
