#include "embedding/fitting/truncated_svd.h"

#include <Eigen/Eigenvalues>
#include <span>

#include "common/concurrency/parallel.h"
#include "embedding/split_mix.h"

namespace driftless {
namespace {

constexpr Eigen::Index kOversamplingCount = 32;
constexpr size_t kPowerIterationCount = 5;
constexpr size_t kRowsPerTask = 1024;
// Eigenvalues of a Gram matrix below this share of the largest are float32 rounding error.
constexpr double kMinRelativeEigenvalue = 1e-12;

template <typename Left>
DenseRowMatrix multiply_in_parallel(const Left& left, const DenseRowMatrix& right) {
  DenseRowMatrix product(left.rows(), right.cols());
  run_in_parallel(left.rows(), kRowsPerTask, [&](size_t first, size_t count) {
    product.middleRows(first, count).noalias() = left.middleRows(first, count) * right;
  });
  return product;
}

// Returns the right singular vectors and values of a tall matrix, from its Gram matrix.
TruncatedSvd decompose_tall_matrix(const DenseRowMatrix& matrix) {
  std::vector<Eigen::MatrixXd> partial_sums((matrix.rows() + kRowsPerTask - 1) / kRowsPerTask);
  run_in_parallel(matrix.rows(), kRowsPerTask, [&](size_t first, size_t count) {
    const Eigen::MatrixXd block = matrix.middleRows(first, count).cast<double>();
    partial_sums[first / kRowsPerTask] = block.transpose() * block;
  });
  Eigen::MatrixXd gram = Eigen::MatrixXd::Zero(matrix.cols(), matrix.cols());
  for (const Eigen::MatrixXd& partial_sum : partial_sums) {
    gram += partial_sum;
  }
  const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXd> solver(gram);
  const Eigen::ArrayXd eigenvalues = solver.eigenvalues().reverse();
  const Eigen::ArrayXd is_nonzero = (eigenvalues > kMinRelativeEigenvalue * eigenvalues(0)).cast<double>();
  return {(eigenvalues * is_nonzero).sqrt().cast<float>(),
          (solver.eigenvectors().rowwise().reverse() * is_nonzero.matrix().asDiagonal()).cast<float>()};
}

DenseRowMatrix orthonormalize_columns(const DenseRowMatrix& matrix) {
  const TruncatedSvd svd = decompose_tall_matrix(matrix);
  const Eigen::VectorXf inverses =
      svd.singular_values.unaryExpr([](float value) { return value > 0 ? 1 / value : 0.0F; });
  return multiply_in_parallel(matrix, svd.right_vectors * inverses.asDiagonal());
}

// Returns the rows of the identity matrix that belong to the columns of matrix that have entries.
SparseRowMatrix select_used_columns(const SparseRowMatrix& matrix) {
  std::vector<bool> is_used(matrix.cols());
  for (const int column : std::span(matrix.innerIndexPtr(), matrix.nonZeros())) {
    is_used[column] = true;
  }
  std::vector<Eigen::Triplet<float>> entries;
  for (int column = 0; column < matrix.cols(); ++column) {
    if (is_used[column]) {
      entries.emplace_back(entries.size(), column, 1);
    }
  }
  SparseRowMatrix selection(std::ssize(entries), matrix.cols());
  selection.setFromTriplets(entries.begin(), entries.end());
  return selection;
}

}  // namespace

TruncatedSvd compute_truncated_svd(const SparseRowMatrix& matrix, Eigen::Index value_count, uint64_t seed) {
  SplitMix generator(seed);
  DenseRowMatrix basis(matrix.cols(), value_count + kOversamplingCount);
  for (float& entry : std::span(basis.data(), basis.size())) {
    entry = static_cast<float>(generator.draw_signed_unit());
  }
  // A small corpus leaves most columns empty, and the dense work is proportional to their number.
  const SparseRowMatrix selection = select_used_columns(matrix);
  const SparseRowMatrix compact = matrix * selection.transpose();
  const SparseRowMatrix transposed = compact.transpose();
  basis = multiply_in_parallel(selection, basis);
  for (size_t iteration = 0; iteration < kPowerIterationCount; ++iteration) {
    basis = orthonormalize_columns(multiply_in_parallel(transposed, multiply_in_parallel(compact, basis)));
  }
  const TruncatedSvd svd = decompose_tall_matrix(multiply_in_parallel(compact, basis));
  return {svd.singular_values.head(value_count),
          selection.transpose() * multiply_in_parallel(basis, svd.right_vectors.leftCols(value_count))};
}

}  // namespace driftless
