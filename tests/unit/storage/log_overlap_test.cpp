#include <gtest/gtest.h>

#include <set>
#include <thread>

#include "storage/tables/database_directory.h"
#include "storage/tables/synced_prefix.h"
#include "storage/tables/table_id.h"
#include "support/temporary_directory.h"

namespace driftless {
namespace {

namespace fs = std::filesystem;

class LogOverlapTest : public testing::Test {
 protected:
  // Leaves the rows in a new write-ahead log.
  void write_rows(int row_count, const std::string& value) const {
    OpenedDatabase opened;
    ASSERT_TRUE(open_database_directory(root / "live", options, false, opened).ok());
    for (int index = 0; index < row_count; ++index) {
      ASSERT_TRUE(opened.database->Put({}, "key", value).ok());
    }
    ASSERT_TRUE(
        opened.database->Put({}, opened.families[static_cast<size_t>(Table::kState)].get(), "key", value)
            .ok());
  }

  void copy_directory(const std::string& source, const std::string& destination) const {
    copy(root / source, root / destination,
         fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  }

  rocksdb::DBOptions options;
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

TEST_F(LogOverlapTest, logs_with_a_gap_are_corruption) {
  write_rows(1, "earlier");
  copy_directory("live", "old");
  write_rows(10, "in a table that the old manifest lacks");
  write_rows(1, "later");
  copy_directory("old", "live");

  OpenedDatabase opened;
  const rocksdb::Status status = open_database_directory(root / "live", {}, false, opened);
  EXPECT_TRUE(status.IsCorruption());
}

// The logs have sync markers, like those of a node.
class MarkedLogTest : public LogOverlapTest {
 protected:
  void SetUp() override { options.env = environment.get(); }

  void expect_recovery(const std::string& name) const {
    OpenedDatabase opened;
    const rocksdb::Status status = open_database_directory(root / name, options, false, opened);
    ASSERT_TRUE(status.ok()) << status.ToString();
    std::string value;
    EXPECT_TRUE(opened.database->Get({}, "key", &value).ok());
    EXPECT_EQ(value, "later");
  }

  void expect_gap() const {
    OpenedDatabase opened;
    const rocksdb::Status status = open_database_directory(root / "live", options, false, opened);
    EXPECT_TRUE(status.IsCorruption());
    EXPECT_NE(status.ToString().find("does not continue"), std::string::npos) << status.ToString();
  }

  fs::path get_oldest_log() const {
    std::set<fs::path> paths{fs::directory_iterator(root / "live"), fs::directory_iterator()};
    std::erase_if(paths, [](const fs::path& path) { return path.extension() != ".log"; });
    return *paths.begin();
  }

  void write_logs_with_a_gap() {
    options.avoid_flush_during_shutdown = true;
    OpenedDatabase opened;
    ASSERT_TRUE(open_database_directory(root / "live", options, false, opened).ok());
    rocksdb::WriteOptions unlogged;
    unlogged.disableWAL = true;
    ASSERT_TRUE(opened.database->Put({}, "key", "earlier").ok());
    ASSERT_TRUE(opened.database->Put(unlogged, opened.families[1].get(), "key", "unlogged").ok());
    ASSERT_TRUE(opened.database->Flush({}, opened.families[1].get()).ok());  // Starts a second log.
    ASSERT_TRUE(opened.database->Put({}, "key", "later").ok());
  }

  const std::unique_ptr<rocksdb::Env> environment = rocksdb::NewCompositeEnv(create_marking_file_system());
};

TEST_F(MarkedLogTest, gap_after_a_log_of_an_earlier_process_is_corruption) {
  write_rows(1, "earlier");
  copy_directory("live", "old");
  write_rows(10, "in a table that the old manifest lacks");
  write_rows(1, "later");
  copy_directory("old", "live");
  expect_gap();
}

TEST_F(MarkedLogTest, gap_after_a_log_that_was_overwritten_in_place_is_corruption) {
  options.avoid_flush_during_shutdown = true;
  {
    OpenedDatabase opened;
    ASSERT_TRUE(open_database_directory(root / "live", options, false, opened).ok());
    ASSERT_TRUE(opened.database->Put({}, "key", "earlier").ok());
    copy_directory("live", "old");
    ASSERT_TRUE(opened.database->Put({}, "lost", "only in the complete log").ok());
    ASSERT_TRUE(opened.database->Put({}, opened.families[1].get(), "key", "flushed").ok());
    ASSERT_TRUE(opened.database->Flush({}, opened.families[1].get()).ok());  // Starts a second log.
    ASSERT_TRUE(opened.database->Put({}, "key", "later").ok());
  }
  copy_directory("old", "live");
  expect_gap();
}

TEST_F(MarkedLogTest, gap_from_an_unlogged_write_is_recovered_in_the_original_and_in_a_copy) {
  write_logs_with_a_gap();
  copy_directory("live", "copy");
  expect_recovery("live");
  expect_recovery("copy");
}

TEST_F(MarkedLogTest, gap_from_an_unlogged_write_is_recovered_without_markers) {
  write_logs_with_a_gap();
  remove_all(root / "live/synced");
  expect_recovery("live");
}

TEST_F(MarkedLogTest, gap_is_recovered_across_a_log_without_rows) {
  options.avoid_flush_during_shutdown = true;
  {
    OpenedDatabase opened;
    ASSERT_TRUE(open_database_directory(root / "live", options, false, opened).ok());
    rocksdb::WriteOptions unlogged;
    unlogged.disableWAL = true;
    rocksdb::WriteBatch empty_batch;
    ASSERT_TRUE(opened.database->Put({}, "key", "earlier").ok());
    for (int round = 0; round < 3; ++round) {
      ASSERT_TRUE(opened.database->Put(unlogged, opened.families[1].get(), "key", "unlogged").ok());
      ASSERT_TRUE(opened.database->Flush({}, opened.families[1].get()).ok());
      ASSERT_TRUE(round != 0 || opened.database->Write({}, &empty_batch).ok());
    }
    ASSERT_TRUE(opened.database->Put({}, "key", "later").ok());
  }
  expect_recovery("live");
}

TEST_F(MarkedLogTest, gap_is_recovered_after_only_the_older_log_was_moved) {
  write_logs_with_a_gap();
  std::this_thread::sleep_for(std::chrono::milliseconds(20));  // The copy gets another birth time.
  const fs::path path = get_oldest_log();
  copy_file(path, root / "moved");
  rename(root / "moved", path);
  expect_recovery("live");
}

}  // namespace
}  // namespace driftless
