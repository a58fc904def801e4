#include "membership/cluster_identity.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "common/files/file.h"
#include "common/types.h"
#include "membership/state_file.h"
#include "proto/control.pb.h"
#include "support/temporary_directory.h"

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

TEST(ClusterIdentityTest, refuses_a_later_cluster_version_also_if_only_the_view_has_it) {
  const TemporaryDirectory directory;
  const std::filesystem::path& path = directory.get_path();
  const ClusterVersion later_version{to_underlying(get_release().max_version) + 1};
  ASSERT_TRUE(write_cluster_id(path, "cluster", later_version));
  EXPECT_EQ(read_cluster_id(path).error().code, ErrorCode::kConflict);

  proto::ViewUpdate view;
  view.mutable_settings()->set_cluster_version(to_underlying(later_version));
  ASSERT_TRUE(
      write_checksummed_file(path / "view", "driftless view 4\ncluster\n" + view.SerializeAsString()));
  ASSERT_TRUE(write_file_atomically(path / "cluster-id", "damaged"));
  EXPECT_EQ(read_cluster_id(path).error().code, ErrorCode::kConflict);
  EXPECT_EQ(read_file(path / "cluster-id").value(), "damaged");
}

}  // namespace
}  // namespace driftless
