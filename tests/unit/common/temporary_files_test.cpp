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
  ASSERT_TRUE(write_file_atomically("active.model.tmp-driftless-AbC123", ""));
  remove_temporary_files("active.model");
  EXPECT_TRUE(std::filesystem::exists("active.model"));
  EXPECT_FALSE(std::filesystem::exists("active.model.tmp-driftless-AbC123"));
}

TEST(TemporaryFilesTest, do_not_include_the_files_of_an_operator) {
  const TemporaryDirectory directory;
  for (const char* name :
       {"active.model.tmp-before-upgrade.txt", "active.model.tmp-old", "active.model.tmp-backup"}) {
    ASSERT_TRUE(write_file_atomically(directory.get_path() / name, ""));
    remove_temporary_files(directory.get_path() / "active.model");
    EXPECT_TRUE(exists(directory.get_path() / name)) << name;
  }
}

}  // namespace
}  // namespace driftless
