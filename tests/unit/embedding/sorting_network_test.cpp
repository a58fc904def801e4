#include "embedding/kernels/sorting_network.h"

#include <gtest/gtest.h>

#include <random>

namespace driftless {
namespace {

TEST(SortingNetwork, equals_the_standard_sort_at_every_size_on_every_kernel) {
  std::mt19937 generator(1);
  for (const EmbeddingKernel kernel : list_embedding_kernels()) {
    for (size_t size = 0; size < 600; ++size) {
      std::uniform_int_distribution<uint32_t> distribution(0, size % 2 == 0 ? INT32_MAX : size);
      std::vector<uint32_t> expected(size);
      std::ranges::generate(expected, [&] { return distribution(generator); });
      std::vector<uint32_t> values = expected;
      values.resize(size + kSortPaddingCount);
      run_with_kernel(kernel, [&]<size_t Bytes>(RegisterSize<Bytes>) {
        SortingNetwork<Bytes>::sort_values({values.data(), size});
      });
      values.resize(size);
      std::ranges::sort(expected);
      ASSERT_EQ(values, expected) << "size=" << size;
    }
  }
}

}  // namespace
}  // namespace driftless
