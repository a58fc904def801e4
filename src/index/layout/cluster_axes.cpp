#include "index/layout/cluster_axes.h"

#include <Eigen/Eigenvalues>
#include <algorithm>

namespace driftless {
namespace {

constexpr size_t kMaxSampleCount = 4096;
// The axes are shrunk so that this share of any code's squared norm is left for the residual. That bounds the
// float32 error of the residual's square root.
constexpr double kMinResidualShare = 1e-3;

// Returns the sum of the outer products of a sample of codes. Transposing kDimensionCount codes gives one
// "code" per dimension, whose dot products the kernels compute.
Eigen::MatrixXf compute_second_moments(std::span<const Code> codes, const Kernels& kernels) {
  const size_t stride = (codes.size() + kMaxSampleCount - 1) / kMaxSampleCount;
  Eigen::MatrixXi moments = Eigen::MatrixXi::Zero(kDimensionCount, kDimensionCount);
  std::vector<BiasedCode> rows(kDimensionCount);
  std::vector<Lanes<int32_t>> products(kDimensionCount);
  for (size_t next_code = 0; next_code < codes.size();) {
    std::vector<Code> transposed(kDimensionCount);
    for (size_t sample = 0; sample < kDimensionCount && next_code < codes.size();
         ++sample, next_code += stride) {
      for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
        transposed[dimension][sample] = codes[next_code][dimension];
      }
    }
    std::ranges::transform(transposed, rows.begin(), add_bias);
    for (size_t first = 0; first < kDimensionCount; first += kLaneCount) {
      kernels.multiply_rows(rows, make_panel(std::span(transposed).subspan(first, kLaneCount)),
                            products.data());
      moments.middleRows<kLaneCount>(static_cast<Eigen::Index>(first)) +=
          Eigen::Map<const Eigen::Matrix<int32_t, kLaneCount, kDimensionCount>>(products.front().data());
    }
  }
  return moments.cast<float>();
}

}  // namespace

ClusterAxes fit_cluster_axes(std::span<const Code> codes, const Kernels& kernels) {
  const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXf> solver(compute_second_moments(codes, kernels));
  Eigen::MatrixXd targets = Eigen::MatrixXd::Identity(kDimensionCount, kAxisCount);
  if (solver.info() == Eigen::Success) {
    targets = solver.eigenvectors().rightCols(kAxisCount).rowwise().reverse().cast<double>();
  }
  using CodeVector = Eigen::Matrix<int8_t, kDimensionCount, 1>;
  if (targets.col(0).dot(Eigen::Map<const CodeVector>(codes.front().data()).cast<double>()) < 0) {
    targets.col(0) *= -1;
  }

  // Each axis is made orthogonal to the rounded axes before it, so that rounding errors do not add up.
  Eigen::MatrixXd rounded(kDimensionCount, kAxisCount);
  Eigen::MatrixXd units(kDimensionCount, kAxisCount);
  for (Eigen::Index axis = 0; axis < targets.cols(); ++axis) {
    const auto earlier = units.leftCols(axis);
    const Eigen::VectorXd direction = targets.col(axis) - earlier * (earlier.transpose() * targets.col(axis));
    rounded.col(axis) = (direction * (127 / direction.cwiseAbs().maxCoeff())).array().round();
    units.col(axis) = rounded.col(axis).normalized();
  }
  // The largest eigenvalue of the Gram matrix is the most by which the axes can stretch a squared norm.
  const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXd> gram_solver(units.transpose() * units,
                                                                   Eigen::EigenvaluesOnly);
  const double max_stretch =
      gram_solver.info() == Eigen::Success ? gram_solver.eigenvalues().maxCoeff() : kAxisCount;
  const double scale = kSketchScale * std::sqrt((1 - kMinResidualShare) / max_stretch);

  ClusterAxes axes{};
  for (Eigen::Index axis = 0; axis < rounded.cols(); ++axis) {
    Code direction;
    Eigen::Map<CodeVector>(direction.data()) = rounded.col(axis).cast<int8_t>();
    axes.directions[axis] = add_bias(direction);
    axes.scales[axis] = static_cast<float>(scale / rounded.col(axis).norm());
  }
  return axes;
}

}  // namespace driftless
