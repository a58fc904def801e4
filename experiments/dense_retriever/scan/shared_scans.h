// The pass of many searches over the same layout.
#pragma once

#include "index/dense/scan/dense_workspace.h"

namespace driftless {

struct ScanParticipant {
  SearchShare share;
  size_t source_index = 0;  // In Search::layouts, or in Search::first_uncovered_rows.
};

// Compares the searches with those rows of the clusters [begin, end) of one layout that no bound rules out.
void scan_layout_clusters(std::span<ScanParticipant> participants, size_t begin, size_t end,
                          DenseWorkspace& workspace);

}  // namespace driftless
