#include "embedding/fitting/projection_fitting.h"

#include <Eigen/Eigenvalues>

#include "embedding/pipeline.h"

namespace driftless {
namespace {

// A share of the mean variance. Keeps the dimensions that a small corpus leaves empty, which the hashed rows
// use.
constexpr double kMinRelativeVariance = 0.1;

std::shared_ptr<const Projection> quantize_projection(const Eigen::MatrixXd& matrix) {
  const double factor = INT8_MAX / std::max(matrix.cwiseAbs().maxCoeff(), 1e-30);
  ProjectionMatrix quantized;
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

std::shared_ptr<const Projection> rotate_projection(const ModelParameters& parameters,
                                                    std::span<const std::string_view> texts,
                                                    double variance_exponent) {
  DRIFTLESS_CHECK(!texts.empty());
  std::vector<Code> codes(texts.size());
  Pipeline(parameters, get_fastest_embedding_kernel()).embed_exact(texts, codes);
  // These are sums of integers, which float64 computes exactly in any order.
  const Eigen::MatrixXd samples = convert_int8_rows(codes.front().data(), codes.size());
  const Eigen::RowVectorXd sum = samples.colwise().sum();
  const Eigen::MatrixXd gram = samples.transpose() * samples;
  const Eigen::MatrixXd scaled_covariance = gram * static_cast<double>(codes.size()) - sum.transpose() * sum;
  const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXd> solver(scaled_covariance);
  const Eigen::ArrayXd variances = solver.eigenvalues().reverse();
  const Eigen::VectorXd scales =
      (variances / std::max(variances.mean(), 1.0)).max(kMinRelativeVariance).pow(variance_exponent);
  const Eigen::MatrixXd axes = solver.eigenvectors().rowwise().reverse() * scales.asDiagonal();
  const ProjectionMatrix& current = parameters.projection->get_matrix();
  return quantize_projection(convert_int8_rows(current.front().data(), kDimensionCount) * axes);
}

std::shared_ptr<const Projection> create_identity_projection() {
  return quantize_projection(Eigen::MatrixXd::Identity(kDimensionCount, kDimensionCount));
}

}  // namespace driftless
