#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "storage/tables/database_directory.h"
#include "support/temporary_directory.h"

namespace driftless {
namespace {

namespace fs = std::filesystem;

class LogOverlapTest : public testing::Test {
 protected:
  // Leaves the rows in a new write-ahead log.
  void write_rows(int row_count, const std::string& value) const {
    OpenedDatabase opened;
    ASSERT_TRUE(open_database_directory(root / "live", {}, false, opened).ok());
    for (int index = 0; index < row_count; ++index) {
      ASSERT_TRUE(opened.database->Put({}, "key", value).ok());
    }
  }

  void copy_directory(const std::string& source, const std::string& destination) const {
    copy(root / source, root / destination,
         fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  }

  TemporaryDirectory directory;
  const fs::path root = directory.get_path();
};

TEST_F(LogOverlapTest, logs_of_two_histories_are_corruption) {
  write_rows(1, "common");
  copy_directory("live", "old");
  write_rows(10, "first history");
  rename(root / "live", root / "new");
  rename(root / "old", root / "live");
  write_rows(1, "second history");
  write_rows(1, "second history");
  copy_directory("new", "live");

  OpenedDatabase opened;
  const rocksdb::Status status = open_database_directory(root / "live", {}, false, opened);
  EXPECT_TRUE(status.IsCorruption());
  EXPECT_NE(status.ToString().find("overlaps an earlier log"), std::string::npos) << status.ToString();
}

TEST_F(LogOverlapTest, consecutive_logs_of_one_history_are_recovered) {
  write_rows(10, "earlier");
  copy_directory("live", "old");
  write_rows(10, "later");
  copy_directory("old", "live");

  OpenedDatabase opened;
  ASSERT_TRUE(open_database_directory(root / "live", {}, false, opened).ok());
  std::string value;
  EXPECT_TRUE(opened.database->Get({}, "key", &value).ok());
  EXPECT_EQ(value, "later");
}

// Expected to fail: see the README's known issues.
TEST_F(LogOverlapTest, logs_with_a_gap_are_corruption) {
  write_rows(1, "earlier");
  copy_directory("live", "old");
  write_rows(10, "in a table that the old manifest lacks");
  write_rows(1, "later");
  copy_directory("old", "live");

  OpenedDatabase opened;
  const rocksdb::Status status = open_database_directory(root / "live", {}, false, opened);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status.IsCorruption()), "IsCorruption");
}

}  // namespace
}  // namespace driftless
