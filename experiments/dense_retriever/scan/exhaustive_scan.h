// The shared scan of rows that have no layout.
#pragma once

#include "index/dense/scan/shared_scans.h"

namespace driftless {

// Compares the searches with the rows [begin, end) of one segment.
void scan_segment_rows(std::span<ScanParticipant> participants, size_t begin, size_t end,
                       DenseWorkspace& workspace);

}  // namespace driftless
