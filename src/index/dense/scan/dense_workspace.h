// The part of a ScanWorkspace that dense searches use.
#pragma once

#include <vector>

#include "index/dense/scan/row_verifier.h"

namespace driftless {

struct DenseWorkspace {
  explicit DenseWorkspace(const Kernels& scan_kernels) : kernels(scan_kernels), verifier(scan_kernels) {}

  const Kernels& kernels;
  RowVerifier verifier;
  FilterWorkspace filter;
  std::vector<QueryPanel> panels;
  std::vector<Lanes<int32_t>> max_distances;
  std::vector<RowMatch> matches;

  // Counts since the engine last took them.
  uint64_t scanned_pair_count = 0;
  uint64_t covered_pair_count = 0;
  uint64_t candidate_count = 0;
};

}  // namespace driftless
