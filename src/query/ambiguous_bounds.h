// Bounds such as 202406, which a range on an undeclared field compares as amounts, and which may be dates.
// Private to this directory.
#pragma once

#include "query/comparison.h"

namespace driftless {

// Returns the stored numbers that are within the bounds as amounts and not certainly as dates, or the
// reverse. Each bound is a number.
std::vector<AttributeInterval> list_ambiguous_numbers(std::span<const Bound> bounds);

}  // namespace driftless
