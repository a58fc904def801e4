#include <thread>

#include "query/filter.h"
#include "storage/tables/row_batch.h"
#include "storage/tables/row_cursor.h"
#include "unit/storage/storage_fixture.h"

namespace driftless {
namespace {

using testing::HasSubstr;

constexpr int kPassageCount = 3000;

std::string make_id(int number) {
  return fmt::format("{:05}-{}", number, encode_hex(compute_sha256(std::to_string(number))));
}

// Passage n has version n.
class CompleteReadTest : public testing::Test, protected TestStorage {
 protected:
  void SetUp() override {
    commit(make_open_space(kFirstSpace));
    Edits edits;
    for (int number = 1; number <= kPassageCount; ++number) {
      edits.emplace_back(make_id(number), "text");
    }
    commit(make_write("first", edits));
  }

  // Runs edit on the closed database. Writes to RocksDB itself leave the summaries as they are.
  void edit_tables(const std::function<void(const Tables&, rocksdb::DB&)>& edit) {
    close();
    const std::shared_ptr<Tables> tables = Tables::open(get_path(), {}).value();
    edit(*tables, tables->get_database());
  }

  void remove_row(Table table, const Key& key) {
    edit_tables([&](const Tables& tables, rocksdb::DB& raw) {
      ASSERT_TRUE(raw.Delete({}, tables.get_family(table), key).ok());
    });
    database = Database::open(get_path()).value();
  }

  // Splits the table into small files on the bottom level, and returns the path of the second.
  std::filesystem::path split_table(Table table) {
    rocksdb::ColumnFamilyMetaData metadata;
    edit_tables([&](const Tables& tables, rocksdb::DB& raw) {
      ASSERT_TRUE(raw.SetOptions(tables.get_family(table), {{"target_file_size_base", "20000"}}).ok());
      ASSERT_TRUE(compact_table(tables, table).ok() && compact_table(tables, table).ok());
      raw.GetColumnFamilyMetaData(tables.get_family(table), &metadata);
    });
    reopen();
    return get_path() / metadata.levels.back().files.at(1).relative_filename;
  }

  static rocksdb::Status compact_table(const Tables& tables, Table table) {
    rocksdb::CompactRangeOptions options;
    options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForce;
    return tables.get_database().CompactRange(options, tables.get_family(table), nullptr, nullptr);
  }

  Status copy_to(TestStorage& target) {
    const auto reader = store->create_snapshot_reader();
    const Status status =
        target.database->install_snapshot(kShard, [&] { return reader->read_chunk(30'000); });
    target.reopen_shard();
    return status;
  }

  Status visit_records(VersionRange range) {
    return store->create_view()->visit_records(range, [](PassageRecord&) { return true; });
  }

  int count_failed_lookups() {
    int failed_count = 0;
    for (int number = 1; number <= kPassageCount; ++number) {
      const auto record = store->create_view()->find_record(make_id(number));
      EXPECT_TRUE(!record || record->has_value()) << number;
      failed_count += record ? 0 : 1;
    }
    return failed_count;
  }
};

TEST_F(CompleteReadTest, fails_at_a_damaged_first_block_of_a_records_table) {
  flip_bit(split_table(Table::kRecords), 100);
  EXPECT_EQ(visit_records({}).error().code, ErrorCode::kCorruption);
  TestStorage target;
  EXPECT_EQ(copy_to(target).error().code, ErrorCode::kCorruption);
  EXPECT_EQ(target.store->get_state().passage_count(), 0);
  EXPECT_GT(count_failed_lookups(), 0);
}

TEST_F(CompleteReadTest, copies_all_ids_although_their_table_is_damaged) {
  flip_bit(split_table(Table::kIds), 100);
  EXPECT_GT(count_failed_lookups(), 0);
  TestStorage target;
  ASSERT_TRUE(copy_to(target));
  for (int number = 1; number <= kPassageCount; ++number) {
    ASSERT_EQ(target.store->find_passage(make_id(number)).value().value().version(), number);
  }
}

TEST_F(CompleteReadTest, fails_a_document_read_at_a_damaged_first_block_of_an_ids_table) {
  // Its IDs sort first, and span several table files.
  const std::string document_id = "#" + make_id(0);
  Edits edits;
  // With ascending versions, the read would look up only its first ID.
  for (int index = 3 * kPassageCount - 1; index >= 0; --index) {
    edits.emplace_back(fmt::format("{}#{}", document_id, index), "text");
  }
  commit(make_write("document", edits));
  proto::DocumentPageRequest request;
  request.set_document_id(document_id);
  request.set_limit(1000);
  const std::filesystem::path path = split_table(Table::kIds);
  ASSERT_EQ(store->find_document_page(request, {}).value().passages_size(), request.limit());
  close();
  flip_bit(path, 100);
  reopen();
  const auto response = store->find_document_page(request, {});
  ASSERT_FALSE(response) << response->passages_size();
  EXPECT_EQ(response.error().code, ErrorCode::kCorruption);
}

TEST_F(CompleteReadTest, finds_documents_between_absent_and_deleted_ones) {
  Edits puts{{"b#0", "text"}, {"d#99", "text"}, {"f #0", "text"}, {"f#1", "text"}};
  Edits deletes;
  for (int index = 0; index < 99; ++index) {
    puts.emplace_back(fmt::format("d#{}", index), "text");
    deletes.emplace_back(puts.back().first, "");
  }
  commit(make_write("puts", puts));
  commit(make_write("deletes", deletes));
  proto::DocumentStateRequest request;
  for (const char* id : {"a", "aa", "b", "c", "d", "e", "f", "f ", "g", "h"}) {
    request.add_document_ids(id);
  }
  const proto::DocumentStateResponse response = store->find_document_states(request).value();
  std::vector<std::string> found_ids;
  for (int index = 0; index < response.documents_size(); ++index) {
    if (!response.documents(index).index_bounds().empty()) {
      found_ids.push_back(request.document_ids(index));
    }
  }
  EXPECT_THAT(found_ids, testing::ElementsAre("b", "d", "f", "f "));
}

TEST_F(CompleteReadTest, keeps_a_damaged_table_through_a_compaction) {
  const std::filesystem::path path = split_table(Table::kRecords);
  commit(make_write("", {{make_id(1), "edited"}}));
  flip_bit(path, 100);
  edit_tables([](const Tables& tables, rocksdb::DB&) {
    EXPECT_TRUE(compact_table(tables, Table::kRecords).IsCorruption());
  });
  flip_bit(path, 100);
  reopen();
  EXPECT_EQ(read_all_texts(*store).size(), kPassageCount);
}

TEST_F(CompleteReadTest, shows_no_record_of_a_group_with_a_missing_row) {
  remove_row(Table::kRecords, make_version_key(kShard, 1000));
  reopen();
  EXPECT_TRUE(visit_records({0, 768}));
  EXPECT_TRUE(visit_records({.begin = 1024}));
  const Status status = store->create_view()->visit_records({.begin = 900}, [](PassageRecord&) {
    ADD_FAILURE();
    return false;
  });
  EXPECT_THAT(status.error().message, HasSubstr("expected row_count=256"));
}

TEST_F(CompleteReadTest, detects_a_changed_row_by_its_digest) {
  edit_tables([](const Tables& tables, rocksdb::DB& raw) {
    ASSERT_TRUE(raw.Put({}, tables.get_family(Table::kRecords), make_version_key(kShard, 5), "").ok());
  });
  reopen();
  EXPECT_EQ(visit_records({}).error().code, ErrorCode::kCorruption);
}

// The iterator dereferences its snapshot whenever it enters another table file.
TEST_F(CompleteReadTest, keeps_its_own_snapshot_as_long_as_the_cursor) {
  split_table(Table::kIds);
  edit_tables([](const Tables& tables, rocksdb::DB& raw) {
    RowCursor rows(tables, Table::kIds, Key(kShard));
    uint64_t snapshot_count = 0;
    ASSERT_TRUE(raw.GetIntProperty(rocksdb::DB::Properties::kNumSnapshots, &snapshot_count));
    EXPECT_EQ(snapshot_count, 1);
    EXPECT_TRUE(rows.finish());
  });
}

TEST_F(CompleteReadTest, detects_a_missing_end_of_the_log) {
  ASSERT_TRUE(log->write_entries({LogPosition{3}, {std::make_shared<proto::LogEntry>()}}));
  remove_row(Table::kLog, Key(kShard).append(3));
  EXPECT_EQ(database->open_log(kShard)->load_state().error().code, ErrorCode::kCorruption);
}

TEST_F(CompleteReadTest, writes_no_pack_that_lacks_a_text) {
  commit(make_write("", Edits(6000, {"edited", "text"})));
  ASSERT_TRUE(store->purge_superseded_versions() &&
              store->purge_superseded_versions());  // Spills the blocks.
  remove_row(Table::kTexts, make_version_key(kShard, 77));
  reopen();
  EXPECT_EQ(store->write_next_pack().error().code, ErrorCode::kCorruption);
  EXPECT_TRUE(store->fetch_passage(78).value());
}

TEST_F(CompleteReadTest, detects_a_missing_text_block) {
  remove_row(Table::kState, Key(kShard, StateRow::kTextBlock).append(2));
  EXPECT_EQ(database->open_shard(kShard).error().code, ErrorCode::kCorruption);
}

TEST_F(CompleteReadTest, applies_entries_of_one_call_that_change_the_same_ids) {
  const std::vector payloads = {
      make_write("", {{make_id(1), ""}, {"new", "1"}}).SerializeAsString(),
      make_write("", {{make_id(2), "2"}}).SerializeAsString(),
      make_write("", {{make_id(1), "3"}, {make_id(2), ""}, {"new", "4"}}).SerializeAsString()};
  ASSERT_TRUE(store->apply({{{LogPosition{3}, Epoch{1}, payloads[0]},
                             {LogPosition{4}, Epoch{1}, payloads[1]},
                             {LogPosition{5}, Epoch{1}, payloads[2]}}}));
  TestStorage target;
  ASSERT_TRUE(copy_to(target));
  const auto texts = read_all_texts(*target.store);
  EXPECT_EQ(texts.size(), kPassageCount);
  EXPECT_EQ(texts.at(make_id(1)) + texts.at("new"), "34");
}

TEST_F(CompleteReadTest, rejects_a_snapshot_that_lacks_any_chunk) {
  std::vector<proto::SnapshotChunk> chunks;
  for (const auto reader = store->create_snapshot_reader(); chunks.empty() || !chunks.back().has_end();) {
    if (auto chunk = reader->read_chunk(100'000).value(); chunk.has_end() || chunk.keys_size() > 0) {
      chunks.push_back(std::move(chunk));
    }
  }
  TestStorage target;
  for (size_t lost_index = 0; lost_index + 1 < chunks.size(); ++lost_index) {
    size_t index = 0;
    EXPECT_FALSE(target.database->install_snapshot(kShard, [&] {
      index += index == lost_index ? 1 : 0;
      return chunks.at(index++);
    }));
  }
  EXPECT_EQ(target.failure_count, 0);
}

TEST_F(CompleteReadTest, sees_no_part_of_a_concurrent_batch) {
  std::atomic<bool> is_writing = true;
  const std::jthread maintainer([&] {
    while (is_writing) {
      ASSERT_TRUE(store->write_next_pack() && store->check_texts(store->get_state().last_version(), 1));
    }
  });
  const std::jthread reader([&] {
    while (is_writing) {
      ASSERT_TRUE(store->find_passage(make_id(1)).value());
    }
  });
  const std::jthread exporter([&] {
    while (is_writing) {
      const auto snapshot = store->create_snapshot_reader();
      while (!snapshot->read_chunk(1 << 20).value().has_end()) {
      }
    }
  });
  for (int round = 0; round < 100; ++round) {
    commit(make_write("", Edits(500, {make_id(1), "edited"})));
  }
  is_writing = false;
  EXPECT_EQ(failure_count, 0);
}

}  // namespace
}  // namespace driftless
