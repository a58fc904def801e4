#include "embedding/drift/alignment.h"

#include <Eigen/Eigenvalues>

namespace driftless {
namespace {

// Returns U * V^T of the singular value decomposition, without the directions of zero singular values.
Eigen::MatrixXd compute_orthogonal_factor(const Eigen::MatrixXd& matrix) {
  const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXd> solver(matrix.transpose() * matrix);
  const double threshold = 1e-14 * solver.eigenvalues().maxCoeff();
  const Eigen::VectorXd inverse_roots = solver.eigenvalues().unaryExpr(
      [&](double value) { return value > threshold ? 1 / std::sqrt(value) : 0; });
  return matrix * solver.eigenvectors() * inverse_roots.asDiagonal() * solver.eigenvectors().transpose();
}

}  // namespace

Alignment fit_alignment(const Eigen::MatrixXd& reference, const Eigen::MatrixXd& drifted) {
  const auto compute_error = [&](const Eigen::MatrixXd& estimate) {
    return (drifted - estimate).norm() / std::sqrt(drifted.rows());
  };
  const Eigen::MatrixXd correlation = reference.transpose() * drifted;
  Alignment alignment;
  alignment.unaligned_error = compute_error(reference);
  alignment.scale = correlation.trace() / reference.squaredNorm();
  alignment.scaled_error = compute_error(reference * alignment.scale);
  alignment.rotation = compute_orthogonal_factor(correlation);
  alignment.rotated_scale = alignment.rotation.cwiseProduct(correlation).sum() / reference.squaredNorm();
  alignment.rotated_error = compute_error(reference * alignment.rotation * alignment.rotated_scale);
  return alignment;
}

}  // namespace driftless
