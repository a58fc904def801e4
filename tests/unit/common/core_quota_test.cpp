#include "common/concurrency/core_quota.h"

#include <gtest/gtest.h>

#include <fstream>
#include <limits>

#include "support/temporary_directory.h"

namespace driftless {
namespace {

TEST(CoreQuotaTest, takes_the_lowest_quota_of_a_group_and_its_ancestors) {
  const TemporaryDirectory directory;
  const std::filesystem::path& root = directory.get_path();
  const auto read_quota = [&] { return read_core_quota(root / "membership", root); };
  std::filesystem::create_directories(root / "slice/unit");
  std::ofstream(root / "membership") << "1:cpu:/other\n0::/slice/unit\n";
  std::ofstream(root / "slice/unit/cpu.max") << "max 100000\n";
  EXPECT_EQ(read_quota(), std::numeric_limits<size_t>::max());
  std::ofstream(root / "slice/cpu.max") << "250000 100000\n";
  EXPECT_EQ(read_quota(), 3);
  std::ofstream(root / "cpu.max") << "50000 100000\n";  // A container sees its own group as the root.
  EXPECT_EQ(read_quota(), 1);
}

TEST(CoreQuotaTest, takes_the_lowest_memory_quota) {
  const TemporaryDirectory directory;
  const std::filesystem::path& root = directory.get_path();
  std::filesystem::create_directories(root / "slice/unit");
  std::ofstream(root / "membership") << "0::/slice/unit\n";
  std::ofstream(root / "slice/unit/memory.max") << "max\n";
  EXPECT_EQ(read_memory_quota(root / "membership", root), std::numeric_limits<size_t>::max());
  std::ofstream(root / "slice/memory.max") << "8589934592\n";
  EXPECT_EQ(read_memory_quota(root / "membership", root), size_t{8} << 30);
  std::ofstream(root / "slice/memory.stat")
      << "anon_thp 7\nanon 4294967296\nfile 3221225472\nshmem 1073741824\n";
  EXPECT_EQ(read_unused_memory_quota(root / "membership", root), size_t{3} << 30);
}

}  // namespace
}  // namespace driftless
