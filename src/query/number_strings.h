// The strings such as "12.50" that a range on an undeclared field compares under kSkipOperator.
#pragma once

#include <span>
#include <vector>

#include "query/comparison.h"

namespace driftless {

// Both lists are unsorted. A string matches if it is in the first and not in the second.
struct NumberStrings {
  std::vector<AttributeInterval> accepted;
  std::vector<AttributeInterval> ambiguous;  // As a date, the string might not match.
};

// Applies to the strings that spell JSON numbers what comparison says about those numbers. bounds are its
// own.
NumberStrings compare_number_strings(const Comparison& comparison, std::span<const Bound> bounds);

}  // namespace driftless
