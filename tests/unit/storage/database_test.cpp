#include <sys/resource.h>

#include <csignal>
#include <fstream>

#include "unit/storage/storage_fixture.h"

namespace driftless {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

LogSlice make_slice(LogPosition first_position, Epoch epoch, const std::vector<std::string>& payloads) {
  LogSlice slice{.first_position = first_position};
  for (const std::string& payload : payloads) {
    auto entry = std::make_shared<proto::LogEntry>();
    entry->set_epoch(to_underlying(epoch));
    entry->set_payload(payload);
    slice.entries.push_back(entry);
  }
  return slice;
}

std::filesystem::path find_largest_file(const std::filesystem::path& directory, std::string_view extension) {
  std::filesystem::path largest;
  for (const auto& file : std::filesystem::directory_iterator(directory)) {
    if (file.path().extension() == extension && (largest.empty() || file.file_size() > file_size(largest))) {
      largest = file.path();
    }
  }
  return largest;
}

TEST(ShardLogTest, replaces_the_tail_and_trims_the_head) {
  TestStorage storage;
  storage.commit({});
  ASSERT_TRUE(storage.log->write_entries(make_slice(LogPosition{2}, Epoch{1}, {"b", "c", "d", "e"})));
  ASSERT_TRUE(storage.log->write_entries(make_slice(LogPosition{3}, Epoch{2}, {"xyz"})));
  ASSERT_TRUE(storage.log->trim_entries({Epoch{1}, LogPosition{1}}));
  storage.reopen();
  EXPECT_EQ(storage.stored_state.trimmed, (LogPoint{Epoch{1}, LogPosition{1}}));
  ASSERT_EQ(storage.stored_state.entries.size(), 2);
  EXPECT_EQ(storage.stored_state.entries[1].epoch, Epoch{2});
  EXPECT_EQ(storage.stored_state.entries[1].payload_size_bytes, 3);
  EXPECT_EQ(storage.log->read_entries({LogPosition{2}, LogPosition{3}}).value().entries[0]->payload(), "b");
  EXPECT_EQ(storage.log->read_entries({LogPosition{1}, LogPosition{3}}).error().code, ErrorCode::kCorruption);
}

// A power loss cuts the write-ahead log anywhere after its last sync.
TEST(DatabaseTest, recovers_a_state_that_matches_its_position_from_any_log_prefix) {
  TestStorage original;
  original.commit(make_open_space(kFirstSpace));
  std::vector<std::map<std::string, std::string>> expected_by_position(2);
  for (int index = 0; index < 100; ++index) {
    original.commit(make_write(
        std::to_string(index),
        {{std::to_string(index % 9), std::string(200 + index, 'x')}, {std::to_string(index % 5), ""}}));
    expected_by_position.push_back(read_all_texts(*original.store));
  }

  for (int tenth = 1; tenth <= 10; ++tenth) {
    TestStorage copy;
    copy.close();
    std::filesystem::remove_all(copy.get_path());
    std::filesystem::copy(original.get_path(), copy.get_path());
    const std::filesystem::path log_file = find_largest_file(copy.get_path(), ".log");
    std::filesystem::resize_file(log_file, file_size(log_file) * tenth / 10);
    copy.reopen();
    const uint64_t position = to_underlying(copy.stored_state.applied_position);
    EXPECT_NEAR(static_cast<double>(position), tenth * 10, 5);
    EXPECT_EQ(read_all_texts(*copy.store), expected_by_position.at(position));
    EXPECT_EQ(copy.store->get_state().passage_count(), expected_by_position.at(position).size());
  }
}

TEST(DatabaseTest, keeps_a_sealed_write_ahead_log_across_a_power_loss) {
  const TemporaryDirectory original;
  const TemporaryDirectory copy;
  const auto tables = Tables::open(original.get_path(), {}).value();
  rocksdb::DB& raw = tables->get_database();
  ASSERT_TRUE(raw.PauseBackgroundWork().ok());  // The flush would make the row durable too.
  ASSERT_TRUE(raw.Put({}, "sealed", "value").ok());
  rocksdb::FlushOptions options;
  options.wait = false;
  options.allow_write_stall = true;
  ASSERT_TRUE(raw.Flush(options).ok());
  std::filesystem::copy(original.get_path(), copy.get_path(), std::filesystem::copy_options::recursive);
  ASSERT_TRUE(raw.ContinueBackgroundWork().ok());

  drop_unsynced_log_records(copy.get_path());
  std::string value;
  EXPECT_TRUE(Tables::open(copy.get_path(), {}).value()->get_database().Get({}, "sealed", &value).ok());
}

TEST(DatabaseTest, reports_a_damaged_file_instead_of_a_wrong_text) {
  TestStorage storage;
  storage.commit(make_open_space(kFirstSpace));
  storage.commit(make_write("", {{"a", generate_random_bytes(50'000)}}));
  ASSERT_TRUE(storage.log->trim_entries({Epoch{1}, LogPosition{2}}));
  storage.reopen();
  storage.close();
  std::fstream(find_largest_file(storage.get_path(), ".sst")).seekp(20'000) << "damaged";
  storage.reopen();
  EXPECT_EQ(storage.store->find_passage("a").error().code, ErrorCode::kCorruption);
  EXPECT_GT(storage.failure_count, 0);
}

// Leaves storage closed.
std::filesystem::path write_text_table(TestStorage& storage) {
  storage.commit(make_open_space(kFirstSpace));
  storage.commit(make_write("", {{"a", generate_random_bytes(50'000)}}));
  EXPECT_TRUE(storage.log->trim_entries({Epoch{1}, LogPosition{2}}));
  storage.reopen();
  storage.close();
  return find_largest_file(storage.get_path(), ".sst");
}

TEST(DatabaseTest, compacts_no_damaged_table_of_a_kept_database) {
  TestStorage storage;
  const auto flip_bit = [path = write_text_table(storage)] {
    std::fstream file(path);
    const int byte = file.seekg(20'000).get();
    file.seekp(20'000).put(static_cast<char>(byte ^ 1));
  };
  flip_bit();
  const auto database =
      Database::open(storage.get_path(),
                     {.on_failure = [](const Error& error) { ADD_FAILURE() << error.message; },
                      .may_skip_damaged_tables = true})
          .value();
  ASSERT_TRUE(database->remove_shard(kShard));
  EXPECT_FALSE(database->verify_tables());
  std::atomic<bool> is_cancelled = false;
  EXPECT_THAT(database->erase_deleted_rows(is_cancelled).error().message, HasSubstr("cannot be compacted"));
  flip_bit();
  ASSERT_TRUE(database->verify_tables());
  EXPECT_TRUE(database->erase_deleted_rows(is_cancelled));
}

// An outdated manifest lacks the tables that have replaced those it names.
TEST(DatabaseTest, skips_a_missing_table_only_if_the_manifest_names_all_others) {
  TestStorage storage;
  const std::filesystem::path later_path = storage.get_path() / "000999.sst";
  rename(write_text_table(storage), later_path);
  EXPECT_FALSE(Database::open(storage.get_path(), {.may_skip_damaged_tables = true}));
  ASSERT_TRUE(remove(later_path));
  EXPECT_FALSE(Database::open(storage.get_path()));
  const auto database = Database::open(storage.get_path(), {.may_skip_damaged_tables = true}).value();
  EXPECT_TRUE(database->open_log(kShard)->load_state());
  EXPECT_FALSE(database->verify_tables());
}

TEST(DatabaseTest, skips_a_truncated_table_that_precedes_a_range_deletion) {
  TestStorage storage;
  resize_file(write_text_table(storage), 20'000);
  ASSERT_TRUE(
      Database::open(storage.get_path(), {.may_skip_damaged_tables = true}).value()->remove_shard(kShard));
  EXPECT_TRUE(Database::open(storage.get_path(), {.may_skip_damaged_tables = true}));
}

// Makes every write beyond limit_bytes of a file fail, as on a full disk.
class FileSizeLimit {
 public:
  explicit FileSizeLimit(rlim_t limit_bytes) {
    signal(SIGXFSZ, SIG_IGN);
    getrlimit(RLIMIT_FSIZE, &original_);
    const rlimit limit{limit_bytes, original_.rlim_max};
    setrlimit(RLIMIT_FSIZE, &limit);
  }
  ~FileSizeLimit() { setrlimit(RLIMIT_FSIZE, &original_); }

 private:
  rlimit original_{};
};

TEST(DatabaseTest, keeps_synced_entries_through_failed_opens_and_writes) {
  TestStorage storage;
  LogPosition synced_position{};
  const std::string payload(3000, 'x');
  for (const rlim_t limit_bytes : {0, 20, 100, 1000, 100'000, 0, 300, 50'000, 200'000, 10}) {
    {
      const FileSizeLimit limit(limit_bytes);
      // The first round writes to an open database, and the second opens it on the full disk.
      for (int round = 0; round < 2 && storage.database; ++round) {
        LogPosition position{storage.stored_state.entries.size()};
        while (storage.log->write_entries(make_slice(++position, Epoch{1}, {payload})) &&
               storage.database->sync()) {
          synced_position = position;
        }
        EXPECT_FALSE(storage.log->write_entries(make_slice(position, Epoch{1}, {payload})));
        std::ignore = storage.database->sync();
        storage.close();
        if (auto database = Database::open(storage.get_path())) {
          storage.database = std::move(*database);
          storage.log = storage.database->open_log(kShard);
          storage.stored_state = storage.log->load_state().value();
        } else {
          EXPECT_EQ(database.error().code, ErrorCode::kIoError) << database.error().message;
        }
      }
    }
    storage.reopen();
    ASSERT_GE(storage.stored_state.entries.size(), to_underlying(synced_position));
  }
  EXPECT_GT(synced_position, LogPosition{100});
}

TEST(DatabaseTest, leaves_no_table_of_a_failed_recovery) {
  TestStorage storage;
  storage.commit(make_open_space(kFirstSpace));
  storage.commit(make_write("", {{"a", generate_random_bytes(50'000)}}));
  storage.close();
  {
    const FileSizeLimit limit(20'000);
    EXPECT_EQ(Database::open(storage.get_path()).error().code, ErrorCode::kIoError);
  }
  EXPECT_EQ(find_largest_file(storage.get_path(), ".sst"), "");
  storage.reopen();
  EXPECT_TRUE(storage.store->find_passage("a").value());
}

TEST(DatabaseTest, refuses_the_data_of_another_cluster) {
  TestStorage storage;
  ASSERT_TRUE(storage.database->claim_identity("first", "node-0"));
  storage.reopen();
  EXPECT_TRUE(storage.database->claim_identity("first", "node-1"));
  EXPECT_THAT(storage.database->claim_identity("second", "node-0").error().message,
              HasSubstr("cluster first"));
}

TEST(DatabaseTest, removes_one_shard_and_keeps_its_neighbor) {
  TestStorage storage;
  const ShardId neighbor{to_underlying(kShard) + 1};
  const std::string payload = make_open_space(kSecondSpace).SerializeAsString();
  ASSERT_TRUE(storage.database->open_shard(neighbor).value()->apply({{{LogPosition{1}, Epoch{1}, payload}}}));
  storage.commit(make_open_space(kFirstSpace));
  storage.commit(make_write("", {{"a", "text"}}));
  ASSERT_TRUE(storage.database->remove_shard(kShard));
  EXPECT_THAT(storage.database->list_shards().value(), ElementsAre(neighbor));
  storage.reopen();
  EXPECT_THAT(read_all_texts(*storage.store), IsEmpty());
  EXPECT_THAT(storage.stored_state.entries, IsEmpty());
  EXPECT_EQ(storage.database->open_shard(neighbor).value()->get_state().open_spaces_size(), 1);
}

class SnapshotTest : public testing::Test {
 protected:
  void SetUp() override {
    for (TestStorage* storage : {&source, &target}) {
      storage->commit(make_open_space(kFirstSpace));
      storage->commit(make_write("first", {{"deleted", "text"}}));
    }
    source.commit(make_write("second", {{"deleted", ""}, {"healthy", "1"}, {"drifted", "2"}}));
    ASSERT_TRUE(source.store->write_vectors(
        kFirstSpace, {{{.version = 3, .measured_space = kFirstSpace, .vector = "3"},
                       {.version = 4, .measured_space = kSecondSpace, .vector = "4"}}}));
    reader = source.store->create_snapshot_reader();
  }

  TestStorage source;
  TestStorage target;
  std::unique_ptr<SnapshotReader> reader;
};

TEST_F(SnapshotTest, copies_the_state_at_one_position_without_vectors) {
  source.commit(make_write("later", {{"healthy", ""}}));
  ASSERT_TRUE(target.database->install_snapshot(kShard, [&] { return reader->read_chunk(1); }));
  target.reopen();
  EXPECT_EQ(target.stored_state.trimmed, (LogPoint{Epoch{1}, LogPosition{3}}));
  EXPECT_THAT(target.stored_state.entries, IsEmpty());
  EXPECT_THAT(read_all_texts(*target.store), ElementsAre(Pair("drifted", "2"), Pair("healthy", "1")));
  EXPECT_FALSE(target.store->find_passage("deleted").value());
  EXPECT_FALSE(target.store->create_view()->find_vector(kFirstSpace, 3).value());
  EXPECT_FALSE(target.store->create_view()->find_vector(kFirstSpace, 4).value());
  EXPECT_THAT(target.commit(make_write("first", {{"deleted", "text"}})).changes, IsEmpty());
}

TEST_F(SnapshotTest, leaves_an_empty_shard_after_a_failure_or_a_crash) {
  TestStorage crashed;
  crashed.close();
  int chunk_count = 0;
  EXPECT_FALSE(target.database->install_snapshot(kShard, [&]() -> Result<proto::SnapshotChunk> {
    if (++chunk_count < 12) {
      return reader->read_chunk(1);
    }
    std::filesystem::remove_all(crashed.get_path());
    std::filesystem::copy(target.get_path(), crashed.get_path());
    return make_error(ErrorCode::kUnavailable, "connection lost");
  }));
  target.reopen_shard();
  crashed.reopen();
  for (const TestStorage* storage : {&target, &crashed}) {
    EXPECT_EQ(storage->stored_state.applied_position, LogPosition{});
    EXPECT_THAT(read_all_texts(*storage->store), IsEmpty());
  }
}

}  // namespace
}  // namespace driftless
