// Narrows a set of rows down by the terms of model format 3.
#pragma once

#include <span>

#include "index/attributes/row_bitmap.h"
#include "index/snapshot.h"

namespace driftless {

// rows has one bitmap per segment. Erases visible rows that fail one of the clauses, and never one that
// satisfies them all. It does nothing in formats 1 and 2, and keeps the rows of a damaged partition.
void retain_rows_with_terms(const IndexSnapshot& snapshot, const TermClauses& clauses,
                            std::span<RowBitmap> rows);

}  // namespace driftless
