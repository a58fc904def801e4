#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include "common/files/file.h"
#include "support/temporary_directory.h"

namespace driftless {
namespace {

TEST(TemporaryFilesTest, are_removed_for_a_path_without_a_directory) {
  const TemporaryDirectory directory;
  const absl::Cleanup restore_path = [path = std::filesystem::current_path()] { current_path(path); };
  current_path(directory.get_path());
  ASSERT_TRUE(write_file_atomically("active.model", ""));
  ASSERT_TRUE(write_file_atomically("active.model.tmp-AbC123", ""));
  remove_temporary_files("active.model");
  EXPECT_TRUE(std::filesystem::exists("active.model"));
  EXPECT_FALSE(std::filesystem::exists("active.model.tmp-AbC123"));
}

}  // namespace
}  // namespace driftless
