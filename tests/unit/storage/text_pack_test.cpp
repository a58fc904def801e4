#include <fstream>

#include "common/files/file.h"
#include "storage/texts/dictionary_files.h"
#include "storage/texts/dictionary_training.h"
#include "storage/texts/text_pack_writer.h"
#include "unit/storage/storage_fixture.h"

namespace driftless {
namespace {

constexpr int kPackedPassageCount = 17'000;  // Two packs, and some rows.

std::string make_text(int number) {
  return fmt::format(
      "Either party may terminate this agreement by giving {} days of written notice to the other party.",
      number);
}

class TextPackTest : public testing::Test, protected TestStorage {
 protected:
  // Passage n gets version n.
  void SetUp() override {
    commit(make_open_space(kFirstSpace));
    Edits edits;
    for (int number = 1; number <= kPackedPassageCount; ++number) {
      edits.emplace_back(std::to_string(number), make_text(number));
    }
    expected.insert(edits.begin(), edits.end());
    commit(make_write("", edits));
  }

  int write_packs() {
    int pack_count = 0;
    for (; store->has_pack_to_write() && store->write_next_pack(); ++pack_count) {
    }
    return pack_count;
  }

  void delete_and_purge(int first_number, int last_number, int step) {
    Edits edits;
    for (int number = first_number; number <= last_number; number += step) {
      expected.erase(edits.emplace_back(std::to_string(number), "").first);
    }
    commit(make_write("", edits));
    ASSERT_TRUE(store->purge_superseded_versions());
    ASSERT_TRUE(store->purge_superseded_versions());
  }

  std::filesystem::path get_first_pack_path() const { return get_path() / "texts" / "255" / "000000.pack"; }

  std::set<std::filesystem::path> list_dictionaries() const {
    return list_dictionary_files(get_first_pack_path().parent_path());
  }

  std::map<std::string, std::string> expected;
};

TEST_F(TextPackTest, reads_the_same_texts_from_packs_with_gaps) {
  delete_and_purge(1, 9000, 7);
  EXPECT_EQ(write_packs(), 2);
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(read_all_texts(*store), expected);
    for (int number = 0; number <= kPackedPassageCount + 1; ++number) {
      const auto passage = store->fetch_passage(number).value();
      ASSERT_EQ(passage ? passage->text() : "",
                expected.contains(std::to_string(number)) ? make_text(number) : "");
    }
    reopen();
  }
  EXPECT_FALSE(store->has_pack_to_write());
}

TEST_F(TextPackTest, batch_read_skips_only_missing_and_damaged_rows) {
  const std::string long_text = make_text(0) + std::string(20'000, 'x');
  Edits edits{{"long", long_text}};
  for (int number = kPackedPassageCount + 2; number < 3 * static_cast<int>(kPackVersionCount) + 10;
       ++number) {
    edits.emplace_back(std::to_string(number), make_text(number));
  }
  commit(make_write("", edits));
  delete_and_purge(7, 7, 1);
  write_packs();
  // The first byte belongs to version 1. A fault of the disk keeps the file's time.
  const auto modification_time = last_write_time(get_first_pack_path());
  std::fstream(get_first_pack_path(), std::ios::in | std::ios::out | std::ios::binary).put('x');
  last_write_time(get_first_pack_path(), modification_time);

  const std::vector<Version> versions = {
      0, 1, 2, 3, 3, 6, 8, 8191, 8192, 8193, kPackedPassageCount + 1, 24'580, 30'000};
  std::vector<Version> visited;
  store->visit_cached_passages(versions, [&](size_t index, std::string_view row) {
    proto::StoredPassage passage;
    ASSERT_TRUE(passage.ParseFromString(std::string(row)));
    EXPECT_EQ(passage.text(), versions[index] == kPackedPassageCount + 1
                                  ? long_text
                                  : make_text(static_cast<int>(versions[index])));
    visited.push_back(versions[index]);
  });
  if (visited.size() <= 1) {
    GTEST_SKIP() << "the file system does not support RWF_NOWAIT";
  }
  EXPECT_EQ(visited, std::vector(versions.begin() + 2, versions.end() - 1));
}

TEST_F(TextPackTest, tail_pack_serves_rows_until_an_erasure_closes_it) {
  const auto count_unnamed_files = [&] {
    return std::ranges::count_if(
        std::filesystem::directory_iterator("/proc/self/fd"), [&](const auto& entry) {
          std::error_code ignored;
          return read_symlink(entry.path(), ignored).string().starts_with((get_path() / "#").string());
        });
  };
  write_packs();
  delete_and_purge(16'500, 16'500, 1);
  ASSERT_TRUE(store->update_tail_pack());
  EXPECT_EQ(count_unnamed_files(), 1);
  commit(make_write("", {{"new", make_text(kPackedPassageCount + 2)}}));

  const std::vector<Version> versions = {
      16'383, 16'384, 16'499, 16'500, 16'501, kPackedPassageCount, kPackedPassageCount + 2};
  std::vector<Version> visited;
  store->visit_cached_passages(versions, [&](size_t index, std::string_view row) {
    EXPECT_NE(row.find(make_text(static_cast<int>(versions[index]))), std::string_view::npos);
    visited.push_back(versions[index]);
  });
  ASSERT_TRUE(store->schedule_pack_erasure(LogPosition{}).value());
  EXPECT_EQ(count_unnamed_files(), 0);
  if (visited.size() <= 1) {
    GTEST_SKIP() << "the file system does not support RWF_NOWAIT";
  }
  EXPECT_EQ(visited, (std::vector<Version>{16'383, 16'384, 16'499, 16'501, kPackedPassageCount,
                                           kPackedPassageCount + 2}));
}

TEST(BlockOffsetsTest, returns_the_sums_of_small_and_large_blocks) {
  BlockOffsets offsets;
  std::vector<size_t> expected = {0};
  for (const size_t size_bytes : {65'536, 8, 65'527, 1, 200'000, 300, 65'535}) {
    offsets.append_block(size_bytes);
    expected.push_back(expected.back() + size_bytes);
  }
  for (size_t index = 0; index < expected.size(); ++index) {
    EXPECT_EQ(offsets.get_offset(index), expected[index]);
  }
}

TEST_F(TextPackTest, apply_limits_the_pack_backlog_without_a_background_writer) {
  for (int number = kPackedPassageCount + 1; store->get_state().last_version() < 5 * kPackVersionCount;) {
    Edits edits;
    for (; edits.size() < 1000; ++number) {
      edits.emplace_back(std::to_string(number), make_text(number));
    }
    expected.insert(edits.begin(), edits.end());
    commit(make_write("", edits));
  }
  reopen();
  EXPECT_EQ(read_all_texts(*store), expected);
  EXPECT_EQ(write_packs(), 3);
}

TEST_F(TextPackTest, rewrites_a_pack_without_its_purged_texts_while_a_view_keeps_them) {
  write_packs();
  const auto view = store->create_view();
  delete_and_purge(1, 8191, 1);
  write_packs();
  EXPECT_LT(file_size(get_first_pack_path()), 100);
  EXPECT_FALSE(store->fetch_passage(5).value());
  EXPECT_EQ(read_all_texts(*store), expected);
  int text_count = 0;
  EXPECT_TRUE(view->visit_texts(
      {}, [&](PassageRecord&, std::string_view text) { return text == make_text(++text_count); }));
  EXPECT_EQ(text_count, kPackedPassageCount);
}

TEST_F(TextPackTest, compresses_an_uncompressed_pack_and_keeps_its_damaged_text_for_the_repair) {
  write_packs();
  close();
  {
    const auto tables = Tables::open(get_path(), {}).value();
    const auto pack = TextPack::open(*tables, kShard, 0).value();
    const auto writer = TextPackWriter::create(*tables, kShard, 0, nullptr).value();
    std::string row;
    for (Version version = 1; version < kPackVersionCount; ++version) {
      ASSERT_TRUE(pack->read_row(version, row) && writer->append_stored_row(version, row, version == 16));
    }
    ASSERT_TRUE(writer->finish());
  }
  const uint64_t uncompressed_bytes = file_size(get_first_pack_path());
  reopen();
  EXPECT_EQ(store->fetch_passage(77).value().value().text(), make_text(77));
  EXPECT_EQ(write_packs(), 1);
  EXPECT_LT(file_size(get_first_pack_path()), uncompressed_bytes * 2 / 3);
  EXPECT_EQ(store->fetch_passage(77).value().value().text(), make_text(77));
  EXPECT_THAT(store->list_damaged_texts(0), testing::ElementsAre(16));
}

TEST_F(TextPackTest, rewrites_a_damaged_directory_from_memory) {
  write_packs();
  const std::string content = read_file(get_first_pack_path()).value();
  flip_bit(get_first_pack_path(), content.size() - 30);
  ASSERT_TRUE(store->check_texts(0, 64));
  EXPECT_EQ(write_packs(), 1);
  EXPECT_TRUE(read_file(get_first_pack_path()).value() == content);
}

TEST_F(TextPackTest, writes_a_deleted_pack_again_from_its_open_file) {
  write_packs();
  remove_all(get_first_pack_path().parent_path());
  ASSERT_TRUE(store->check_texts(64, 64) && store->check_texts(kPackVersionCount, 64));
  EXPECT_EQ(write_packs(), 2);
  reopen();
  EXPECT_EQ(read_all_texts(*store), expected);
}

TEST_F(TextPackTest, opening_deletes_texts_that_were_written_after_the_removal_of_their_shard) {
  ASSERT_TRUE(store->purge_superseded_versions());
  ASSERT_TRUE(database->remove_shard(kShard));
  ASSERT_TRUE(store->purge_superseded_versions());  // Writes the block's texts as rows.
  ASSERT_TRUE(store->fetch_passage(1).value());
  reopen();
  EXPECT_FALSE(store->fetch_passage(1).value());
  EXPECT_EQ(failure_count, 0);
}

TEST_F(TextPackTest, either_file_of_a_dictionary_suffices_and_the_scrub_restores_the_other) {
  write_packs();
  const std::set<std::filesystem::path> paths = list_dictionaries();
  ASSERT_EQ(paths.size(), 2);
  for (const std::filesystem::path& path : paths) {
    const std::string content = read_file(path).value();
    flip_bit(path, content.size() / 2);
    reopen();
    EXPECT_EQ(read_all_texts(*store), expected);
    ASSERT_TRUE(store->check_texts(0, 64));
    EXPECT_EQ(write_packs(), 1);
    EXPECT_TRUE(read_file(path).value() == content);
  }
}

TEST_F(TextPackTest, repairs_the_packs_of_a_lost_dictionary_as_damaged_texts) {
  write_packs();
  std::array<TextReplacements, 2> copies;
  for (Version version = 0; version < 2 * kPackVersionCount; ++version) {
    ASSERT_TRUE(store->fetch_serialized_passage(version, copies[version / kPackVersionCount][version]));
  }
  std::ranges::for_each(list_dictionaries(), [](const auto& path) { resize_file(path, 10); });
  reopen();
  for (const TextReplacements& pack_copies : copies) {
    EXPECT_THAT(store->list_damaged_texts(0), testing::SizeIs(kPackVersionCount));
    ASSERT_TRUE(store->replace_texts(pack_copies));
  }
  reopen();
  EXPECT_EQ(read_all_texts(*store), expected);
  EXPECT_THAT(list_dictionaries(), testing::SizeIs(2));
  EXPECT_EQ(failure_count, 0);
}

TEST_F(TextPackTest, erasure_keeps_a_dictionary_whose_symbols_all_occur_in_live_texts) {
  write_packs();
  const std::set<std::filesystem::path> paths = list_dictionaries();
  delete_and_purge(5, 5, 1);
  ASSERT_TRUE(store->schedule_pack_erasure(LogPosition{}).value());
  EXPECT_EQ(write_packs(), 1);
  EXPECT_EQ(list_dictionaries(), paths);
}

TEST_F(TextPackTest, keeps_the_dictionary_of_an_unreadable_pack) {
  ASSERT_TRUE(store->write_next_pack());
  const std::string content = read_file(get_first_pack_path()).value();
  resize_file(get_first_pack_path(), 100);
  reopen();
  std::ofstream(get_first_pack_path()) << content;
  reopen();
  EXPECT_EQ(read_all_texts(*store), expected);
}

TEST(DictionaryTrainingTest, replaces_the_incumbent_only_for_another_kind_of_text) {
  const auto make_source = [](std::string_view pattern) {
    return [=](Version first_version) {
      TextRows rows;
      for (Version version = first_version; version < first_version + kGroupVersionCount; ++version) {
        rows.emplace_back(version, fmt::format(fmt::runtime(pattern), version % 100));
      }
      return rows;
    };
  };
  const auto english = make_source("Either party may terminate this agreement by giving {} days of notice.");
  const auto german = make_source("Jede Partei kann diesen Vertrag mit einer Frist von {} Tagen beenden.");
  const TextDictionaryPointer first = choose_pack_dictionary(0, 1, nullptr, english).value();
  EXPECT_EQ(choose_pack_dictionary(31, 32, first, german).value(), first);
  const TextDictionaryPointer mature = choose_pack_dictionary(32, 33, first, german).value();
  EXPECT_NE(mature, first);
  EXPECT_EQ(choose_pack_dictionary(96, 97, mature, english).value(), mature);
  EXPECT_EQ(choose_pack_dictionary(64, 65, mature, german).value(), mature);
  EXPECT_NE(choose_pack_dictionary(64, 65, mature, english).value(), mature);

  // One request stops it in any phase: the sample, or one of the three passes over its 63,488 texts.
  for (const int stop_index : {0, 100, 10'000, 100'000, 180'000}) {
    int call_count = 0;
    const auto should_stop = [&] { return call_count++ == stop_index; };
    EXPECT_EQ(choose_pack_dictionary(32, 33, first, german, should_stop).value(), first) << stop_index;
    EXPECT_EQ(call_count, stop_index + 1);
  }
  EXPECT_NE(choose_pack_dictionary(0, 1, nullptr, english, [] { return true; }).value(), nullptr);
}

TEST_F(TextPackTest, discards_a_pack_whose_row_was_lost_in_a_crash) {
  std::filesystem::create_directories(get_first_pack_path().parent_path());
  std::ofstream(get_first_pack_path()) << "incomplete";
  reopen();
  EXPECT_FALSE(exists(get_first_pack_path()));
  EXPECT_EQ(read_all_texts(*store), expected);
}

TEST_F(TextPackTest, fails_only_the_reads_of_a_damaged_text_until_it_is_replaced) {
  write_packs();
  const std::string row = store->fetch_passage(1).value().value().SerializeAsString();
  flip_bit(get_first_pack_path(), 2);
  EXPECT_THAT(store->list_damaged_texts(0), testing::IsEmpty());
  EXPECT_EQ(store->fetch_passage(1).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(store->find_passage("1").error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(store->create_view()->visit_texts({}, [](auto&, auto) { return true; }).error().code,
            ErrorCode::kUnavailable);
  EXPECT_EQ(store->fetch_passage(2).value().value().text(), make_text(2));
  EXPECT_THAT(store->list_damaged_texts(0), testing::ElementsAre(1));
  EXPECT_THAT(store->list_damaged_texts(2), testing::IsEmpty());

  ASSERT_TRUE(store->replace_texts({{1, row}}));
  EXPECT_THAT(store->list_damaged_texts(0), testing::IsEmpty());
  EXPECT_EQ(read_all_texts(*store), expected);
  EXPECT_EQ(failure_count, 0);
}

TEST_F(TextPackTest, repair_does_not_write_back_a_text_that_was_erased_meanwhile) {
  write_packs();
  const std::string row = store->fetch_passage(1).value().value().SerializeAsString();
  delete_and_purge(1, 4000, 1);
  EXPECT_EQ(write_packs(), 1);
  ASSERT_TRUE(store->replace_texts({{1, row}}));
  EXPECT_FALSE(store->fetch_passage(1).value().has_value());
  EXPECT_EQ(read_all_texts(*store), expected);
}

TEST_F(TextPackTest, snapshot_transfers_a_damaged_text_as_damaged) {
  write_packs();
  flip_bit(get_first_pack_path(), 2);
  TestStorage receiver;
  const auto reader = store->create_snapshot_reader();
  ASSERT_TRUE(receiver.database->install_snapshot(kShard, [&] { return reader->read_chunk(65536); }));
  receiver.reopen();
  EXPECT_THAT(receiver.store->list_damaged_texts(0), testing::ElementsAre(1));
  EXPECT_EQ(receiver.store->fetch_passage(1).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(receiver.store->fetch_passage(2).value().value().text(), make_text(2));
  EXPECT_EQ(failure_count + receiver.failure_count, 0);
}

TEST_F(TextPackTest, keeps_an_unreadable_pack_and_blocks_its_erasure) {
  write_packs();
  for (const size_t size_bytes : {5000, 3, 0}) {
    resize_file(get_first_pack_path(), size_bytes);
    reopen();
    delete_and_purge(1, 4000, 1);
    ASSERT_TRUE(store->schedule_pack_erasure(LogPosition{}).value());
    write_packs();
    EXPECT_TRUE(store->has_pack_to_rewrite());
    EXPECT_EQ(file_size(get_first_pack_path()), size_bytes);
    EXPECT_THAT(store->list_damaged_texts(0), testing::SizeIs(kPackVersionCount));
    EXPECT_EQ(store->fetch_passage(5000).error().code, ErrorCode::kUnavailable);
    EXPECT_EQ(store->fetch_passage(9000).value().value().text(), make_text(9000));
  }
  EXPECT_EQ(failure_count, 0);
}

TEST_F(TextPackTest, copies_packs_and_rows_in_a_snapshot) {
  ASSERT_TRUE(store->write_next_pack());
  const auto reader = store->create_snapshot_reader();
  const auto expected_at_snapshot = expected;
  delete_and_purge(1, kPackedPassageCount, 2);
  write_packs();
  TestStorage target;
  ASSERT_TRUE(target.database->install_snapshot(kShard, [&] { return reader->read_chunk(50'000); }));
  target.reopen();
  EXPECT_EQ(read_all_texts(*target.store), expected_at_snapshot);
  EXPECT_TRUE(target.store->has_pack_to_write());

  ASSERT_TRUE(database->remove_shard(kShard));
  EXPECT_FALSE(exists(get_first_pack_path()));
}

}  // namespace
}  // namespace driftless
