// The part of a ScanWorkspace that dense searches use.
#pragma once

#include <vector>

#include "index/dense/scan/row_verifier.h"
#include "index/scan_engine.h"

namespace driftless {

struct DenseWorkspace {
  DenseWorkspace(const Kernels& scan_kernels, ScanStatistics& scan_statistics)
      : kernels(scan_kernels), statistics(scan_statistics), verifier(scan_kernels) {}

  const Kernels& kernels;
  ScanStatistics& statistics;
  RowVerifier verifier;
  FilterWorkspace filter;
  std::vector<QueryPanel> panels;
  std::vector<Lanes<int32_t>> max_distances;
  std::vector<RowMatch> matches;
};

}  // namespace driftless
