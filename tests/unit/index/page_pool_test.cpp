#include "index/dense/layout/page_pool.h"

#include <gtest/gtest.h>

#include "index/store/mapped_array.h"

namespace driftless {
namespace {

TEST(PagePool, backs_a_new_array_with_resident_zeroed_pages) {
  PagePool pool;
  for (const size_t mebibyte_count : {9, 17, 7, 30}) {
    MappedArray<std::byte> array((mebibyte_count << 20) + 100, PageSize::kHuge);
    const std::span<std::byte> bytes = array.view_bytes();
    pool.give_pages(bytes);
    unsigned char residency = 0;
    ASSERT_EQ(mincore(&array[2 << 20], 1, &residency), 0);
    EXPECT_EQ(residency & 1, mebibyte_count == 9 ? 0 : 1);
    EXPECT_EQ(std::ranges::count(bytes, std::byte{}), bytes.size());
    std::ranges::fill(bytes, std::byte{1});
    pool.take_pages(array.release_mapping());
  }
  pool.take_pages(MappedArray<std::byte>(10).release_mapping());
}

}  // namespace
}  // namespace driftless
