// Sorts integers without a branch on their values: bitonic merge sort (Batcher, 1968) on whole registers.
#pragma once

#include <algorithm>
#include <bit>
#include <span>

#include "embedding/kernels/register_operations.h"

namespace driftless {

inline constexpr size_t kSortPaddingCount = 16;

template <size_t Bytes>
class SortingNetwork {
 public:
  // values must be below 2^31. Overwrites kSortPaddingCount elements after them.
  static void sort_values(std::span<uint32_t> values) {
    std::fill_n(values.data() + values.size(), kSortPaddingCount, INT32_MAX);
    const auto load_register = [data = values.data()](size_t index) {
      Lanes lanes;
      std::memcpy(&lanes, data + index * kLaneCount, Bytes);
      return lanes;
    };
    const auto store_register = [data = values.data()](size_t index, Lanes lanes) {
      std::memcpy(data + index * kLaneCount, &lanes, Bytes);
    };
    const size_t count = (values.size() + kLaneCount - 1) / kLaneCount;
    for (size_t index = 0; index < count; ++index) {
      store_register(index, sort_lanes<kLaneCount>(load_register(index)));
    }
    // Every comparison moves the greater value up, so those with a register past the end can be left out.
    for (size_t half = 1; half < count; half *= 2) {
      for (size_t upper = half; upper < count; upper = (upper + 1) | half) {
        const size_t lower = upper ^ (2 * half - 1);
        const Lanes first = load_register(lower);
        const Lanes second = exchange_lanes<kLaneCount - 1>(load_register(upper));
        store_register(lower, take_minimum(first, second));
        store_register(upper, exchange_lanes<kLaneCount - 1>(take_maximum(first, second)));
      }
      for (size_t distance = half / 2; distance > 0; distance /= 2) {
        for (size_t upper = distance; upper < count; upper = (upper + 1) | distance) {
          const Lanes first = load_register(upper - distance);
          const Lanes second = load_register(upper);
          store_register(upper - distance, take_minimum(first, second));
          store_register(upper, take_maximum(first, second));
        }
      }
      for (size_t index = 0; index < count; ++index) {
        store_register(index, merge_lanes<kLaneCount / 2>(load_register(index)));
      }
    }
  }

 private:
  using Lanes = Int32Register<Bytes>;
  static constexpr size_t kLaneCount = Bytes / sizeof(int32_t);

  static Lanes take_minimum(Lanes first, Lanes second) { return first < second ? first : second; }
  static Lanes take_maximum(Lanes first, Lanes second) { return first < second ? second : first; }

  // The partner of lane i is lane i ^ Mask.
  template <size_t Mask>
  static Lanes exchange_lanes(Lanes lanes) {
    return [&]<size_t... Index>(std::index_sequence<Index...>) {
      return __builtin_shufflevector(lanes, lanes, (Index ^ Mask)...);
    }
    (std::make_index_sequence<kLaneCount>());
  }

  template <size_t Mask>
  static Lanes order_partners(Lanes lanes) {
    const Lanes partners = exchange_lanes<Mask>(lanes);
    const Lanes minimum = take_minimum(lanes, partners);
    const Lanes maximum = take_maximum(lanes, partners);
    return [&]<size_t... Index>(std::index_sequence<Index...>) {
      return __builtin_shufflevector(minimum, maximum,
                                     (Index < (Index ^ Mask) ? Index : kLaneCount + Index)...);
    }
    (std::make_index_sequence<kLaneCount>());
  }

  // Sorts each bitonic group of 2 * Distance lanes.
  template <size_t Distance>
  static Lanes merge_lanes(Lanes lanes) {
    if constexpr (Distance == 0) {
      return lanes;
    } else {
      return merge_lanes<Distance / 2>(order_partners<Distance>(lanes));
    }
  }

  // Sorts each group of GroupSize lanes.
  template <size_t GroupSize>
  static Lanes sort_lanes(Lanes lanes) {
    if constexpr (GroupSize == 1) {
      return lanes;
    } else {
      return merge_lanes<GroupSize / 4>(order_partners<GroupSize - 1>(sort_lanes<GroupSize / 2>(lanes)));
    }
  }
};

}  // namespace driftless
