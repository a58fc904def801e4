#include <gtest/gtest.h>

#include "storage/vectors/cache_policy.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kMegabyte = 1'000'000;

TEST(VectorCachePolicy, releases_the_pages_of_slow_reads_periodically) {
  VectorCachePolicy policy;
  size_t release_count = 0;
  for (Duration time = 0s; time < 21s; time += 1s) {
    const CacheAction action = policy.record_access(kMegabyte, TimePoint() + time);
    EXPECT_NE(action, CacheAction::kEnableReadahead);
    release_count += action == CacheAction::kRelease ? 1 : 0;
  }
  EXPECT_EQ(release_count, 10);
}

TEST(VectorCachePolicy, keeps_the_pages_of_a_bulk_read_until_it_has_ended) {
  VectorCachePolicy policy;
  const auto access = [&](uint64_t bytes, Duration time) {
    return policy.record_access(bytes, TimePoint() + time);
  };
  access(0, 0s);
  ASSERT_EQ(access(0, 2s), CacheAction::kRelease);
  EXPECT_EQ(access(10 * kMegabyte, 3s), CacheAction::kEnableReadahead);
  for (Duration time = 4s; time < 60s; time += 1s) {
    EXPECT_EQ(access(10 * kMegabyte, time), CacheAction::kNone);
  }
  EXPECT_EQ(access(0, 65s), CacheAction::kNone);
  EXPECT_EQ(access(0, 110s), CacheAction::kRelease);
}

}  // namespace
}  // namespace driftless
