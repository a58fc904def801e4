#include "common/files/disk_reserve.h"

#include <gtest/gtest.h>

namespace driftless {
namespace {

uint64_t compute_reserve_mib(uint64_t disk_size_mib) {
  return compute_disk_reserve_bytes(disk_size_mib << 20) >> 20;
}

TEST(DiskReserve, has_a_minimum_that_takes_at_most_a_quarter_of_the_disk) {
  EXPECT_EQ(compute_reserve_mib(0), 0);
  EXPECT_EQ(compute_reserve_mib(128), 32);
  EXPECT_EQ(compute_reserve_mib(320), 64);
}

TEST(DiskReserve, is_a_sixteenth_of_a_larger_disk_up_to_its_maximum) {
  EXPECT_EQ(compute_reserve_mib(4096), 256);
  EXPECT_EQ(compute_reserve_mib(100'000), 512);
}

}  // namespace
}  // namespace driftless
