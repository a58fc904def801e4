// A set of numbers that is stored as its runs of consecutive elements.
#pragma once

#include <algorithm>

#include "proto/write.pb.h"

namespace driftless {

using NumberRanges = google::protobuf::RepeatedPtrField<proto::NumberRange>;

// The ranges are fewest if the numbers are added in ascending order.
inline void add_number(NumberRanges& ranges, uint64_t number) {
  if (ranges.empty() || ranges.rbegin()->last() + 1 != number) {
    ranges.Add()->set_first(number);
  }
  ranges.rbegin()->set_last(number);
}

// Returns the numbers in ascending order, each once.
inline std::vector<uint64_t> list_numbers(const NumberRanges& ranges) {
  std::vector<uint64_t> numbers;
  for (const proto::NumberRange& range : ranges) {
    for (uint64_t offset = 0; offset <= range.last() - range.first(); ++offset) {
      numbers.push_back(range.first() + offset);
    }
  }
  std::ranges::sort(numbers);
  numbers.erase(std::unique(numbers.begin(), numbers.end()), numbers.end());
  return numbers;
}

}  // namespace driftless
