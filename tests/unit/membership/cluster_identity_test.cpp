#include "membership/cluster_identity.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "common/files/file.h"

namespace driftless {
namespace {

TEST(ClusterIdentityTest, treats_every_truncation_and_changed_byte_as_missing_file) {
  const std::filesystem::path directory =
      fmt::format("{}driftless-identity-{}", testing::TempDir(), getpid());
  std::filesystem::create_directories(directory);
  EXPECT_EQ(read_cluster_id(directory).value(), "");
  ASSERT_TRUE(write_cluster_id(directory, "0123456789abcdef"));
  EXPECT_EQ(read_cluster_id(directory).value(), "0123456789abcdef");

  const std::string content = read_file(directory / "cluster-id").value();
  for (size_t index = 0; index < content.size(); ++index) {
    std::string changed = content;
    changed[index] ^= 1;
    for (const std::string& damaged : {content.substr(0, index), changed}) {
      ASSERT_TRUE(write_file_atomically(directory / "cluster-id", damaged));
      EXPECT_EQ(read_cluster_id(directory).value(), "") << damaged;
    }
  }
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace driftless
