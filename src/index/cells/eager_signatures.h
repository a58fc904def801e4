// Builds the signatures of a large write before searches see its rows.
#pragma once

#include "index/snapshot.h"

namespace driftless {

// Covers the last row_count rows of snapshot, unless they are few, or nobody searches. The first search would
// otherwise decode them all, which takes 50 ms for a document of 16 MB.
void build_eager_signatures(const IndexSnapshot& snapshot, size_t row_count);

}  // namespace driftless
