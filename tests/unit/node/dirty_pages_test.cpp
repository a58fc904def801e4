#include "node/dirty_pages.h"

#include <gtest/gtest.h>

namespace driftless {
namespace {

TEST(DirtyPageLimiterTest, purges_only_the_pages_that_raise_the_recent_peak) {
  DirtyPageLimiter limiter;
  const auto needs_purge = [&](size_t used_mib, size_t dirty_mib, int second) {
    return limiter.record_sample((used_mib + dirty_mib) << 20, dirty_mib << 20,
                                 TimePoint() + std::chrono::seconds(second));
  };
  EXPECT_TRUE(needs_purge(1000, 100, 100));
  EXPECT_FALSE(needs_purge(1000, 90, 101));
  EXPECT_FALSE(needs_purge(800, 290, 102));
  EXPECT_TRUE(needs_purge(800, 300, 103));
  EXPECT_TRUE(needs_purge(800, 290, 112));
  EXPECT_FALSE(needs_purge(16000, 1000, 113));
}

}  // namespace
}  // namespace driftless
