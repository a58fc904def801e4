// Least-squares maps from the vectors of one embedder to those of another. They explain a drift; their
// output is approximate, and is never served.
#pragma once

#include <Eigen/Core>

namespace driftless {

// Each error is the root mean square distance between corresponding rows.
struct Alignment {
  double unaligned_error = 0;
  // drifted is closest to reference * scale.
  double scale = 1;
  double scaled_error = 0;
  // drifted is closest to reference * rotation * rotated_scale. The rotation may include a reflection.
  Eigen::MatrixXd rotation;
  double rotated_scale = 1;
  double rotated_error = 0;
};

// Solves the orthogonal Procrustes problem (Schönemann, 1966). Both matrices have one row per text.
Alignment fit_alignment(const Eigen::MatrixXd& reference, const Eigen::MatrixXd& drifted);

}  // namespace driftless
