// The largest singular values of a sparse matrix, by randomized subspace iteration (Halko, Martinsson and
// Tropp, 2011).
#pragma once

#include <Eigen/Core>
#include <Eigen/SparseCore>
#include <cstdint>

namespace driftless {

using SparseRowMatrix = Eigen::SparseMatrix<float, Eigen::RowMajor>;
using DenseRowMatrix = Eigen::Matrix<float, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor>;

struct TruncatedSvd {
  Eigen::VectorXf singular_values;  // Descending. Zero beyond the rank of the matrix.
  DenseRowMatrix right_vectors;     // One column per singular value; zero where that value is zero.
};

// Uses all cores. The result does not depend on their number.
TruncatedSvd compute_truncated_svd(const SparseRowMatrix& matrix, Eigen::Index value_count, uint64_t seed);

}  // namespace driftless
