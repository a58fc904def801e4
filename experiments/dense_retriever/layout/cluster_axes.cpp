#include "index/dense/layout/cluster_axes.h"

#include <Eigen/Eigenvalues>
#include <algorithm>

#include "index/dense/layout/code_sum.h"

namespace driftless {
namespace {

constexpr size_t kMaxSampleCount = 4096;
// The axes are shrunk so that this share of any code's squared distance from the center is left for the
// residual. That bounds the float32 error of the residual's square root.
constexpr double kMinResidualShare = 1e-3;

// Returns the mean of the outer products of a sample of codes. Transposing kDimensionCount codes gives one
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
  const size_t sample_count = (codes.size() + stride - 1) / stride;
  return moments.cast<float>() / static_cast<float>(sample_count);
}

Code compute_mean(std::span<const Code> codes) {
  CodeSum sum;
  for (const Code& code : codes) {
    sum.add_code(code);
  }
  return sum.compute_mean();
}

// A row's step is a multiple of the multiplier, and about 5 times it for a typical row.
float choose_multiplier(float variance) {
  constexpr float kMultiplierInDeviations = 0.06F;
  constexpr float kMinMultiplier = 0.05F;
  return std::max(kMinMultiplier,
                  kMultiplierInDeviations * kSketchScale * std::sqrt(std::max(0.F, variance)));
}

}  // namespace

ClusterAxes fit_cluster_axes(std::span<const Code> codes, const Kernels& kernels) {
  const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXf> solver(compute_second_moments(codes, kernels));
  Eigen::MatrixXd targets = Eigen::MatrixXd::Identity(kDimensionCount, kAxisCount);
  Eigen::VectorXf variances = Eigen::VectorXf::Zero(kDimensionCount);
  if (solver.info() == Eigen::Success) {
    variances = solver.eigenvalues().reverse();
    targets = solver.eigenvectors().rightCols(kAxisCount).rowwise().reverse().cast<double>();
  }
  using CodeVector = Eigen::Matrix<int8_t, kDimensionCount, 1>;
  const Code center_code = compute_mean(codes);
  const Eigen::VectorXd center = Eigen::Map<const CodeVector>(center_code.data()).cast<double>();
  if (targets.col(0).dot(center) < 0) {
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
  const auto set_direction = [&](size_t index, const Eigen::VectorXd& direction) {
    Eigen::Map<CodeVector>(axes.directions[index].data()) = direction.cast<int8_t>();
    axes.center_products[index] = static_cast<int32_t>(direction.dot(center));
    axes.biased_center_products[index] =
        axes.center_products[index] + kCodeBias * static_cast<int32_t>(direction.sum());
  };
  set_direction(kCenterDirection, center);
  for (Eigen::Index axis = 0; axis < rounded.cols(); ++axis) {
    const size_t index = std::cmp_less(axis, kCenterDirection) ? axis : axis + 1;
    set_direction(index, rounded.col(axis));
    axes.scales[index] = static_cast<float>(scale / rounded.col(axis).norm());
    if (std::cmp_greater_equal(axis, kFineAxisCount)) {
      axes.multipliers[axis - kFineAxisCount] = choose_multiplier(variances[axis]);
    }
  }
  axes.first_offset = axes.scales[0] * static_cast<float>(axes.center_products[0]) - 127;
  return axes;
}

}  // namespace driftless
