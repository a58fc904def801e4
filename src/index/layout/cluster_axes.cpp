#include "index/layout/cluster_axes.h"

#include <Eigen/Eigenvalues>
#include <algorithm>

#include "index/layout/code_sum.h"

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

// Spreads the levels of each packed coordinate over its variance. Larger levels make a query's bytes smaller,
// so that they are rounded more and clamped less.
void choose_levels(const Eigen::VectorXf& variances, ClusterAxes& axes) {
  constexpr float kStepInDeviations = 0.37F;
  constexpr float kMinStep = 0.25F;
  constexpr float kMaxMultiplier = 1.6F;
  const auto get_step = [&](size_t index) {
    const float variance = std::max(0.F, variances[static_cast<Eigen::Index>(kFineAxisCount + index)]);
    return std::max(kMinStep, kStepInDeviations * kSketchScale * std::sqrt(variance));
  };
  for (size_t stage = 1; stage < kStageCount; ++stage) {
    const size_t first = get_first_packed_axis(stage);
    const int shift = std::clamp(std::ilogb(get_step(first) / kMaxMultiplier) + 1, 0, kMaxLevelShift);
    axes.level_shifts[stage] = shift;
    for (size_t index = first; index < get_first_packed_axis(stage + 1); ++index) {
      axes.multipliers[index] = std::ldexp(get_step(index), -shift);
    }
  }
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
  for (Eigen::Index axis = 0; axis < rounded.cols(); ++axis) {
    Code direction;
    Eigen::Map<CodeVector>(direction.data()) = rounded.col(axis).cast<int8_t>();
    axes.directions[axis] = add_bias(direction);
    axes.scales[axis] = static_cast<float>(scale / rounded.col(axis).norm());
    axes.center_products[axis] = static_cast<int32_t>(rounded.col(axis).dot(center));
  }
  axes.directions.back() = add_bias(center_code);
  axes.center_products.back() = compute_squared_norm(center_code);
  axes.first_offset = axes.scales[0] * static_cast<float>(axes.center_products[0]) - 127;
  choose_levels(variances, axes);
  return axes;
}

}  // namespace driftless
