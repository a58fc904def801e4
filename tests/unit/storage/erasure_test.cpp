#include <future>

#include "common/files/file.h"
#include "storage/tables/table_erasure.h"
#include "storage/texts/text_pack.h"
#include "unit/storage/storage_fixture.h"

namespace driftless {
namespace {

using testing::IsEmpty;

constexpr int kStoredPassageCount = 17'000;  // Two packs, and some rows.

// Random bytes, which compression stores unchanged where no dictionary has them.
std::string make_secret(std::string_view field, int number) {
  return compute_sha256(fmt::format("{}{}", field, number));
}

// The first dictionary has it, since these passages share it.
constexpr std::string_view kSharedWord = " Zanzibar";
constexpr std::array kSharedWordNumbers = {17, 18, 19, 20, 5001};

// Passage n has version n.
class ErasureTest : public testing::Test, protected TestStorage {
 protected:
  void SetUp() override {
    commit(make_open_space(kFirstSpace));
    Edits edits;
    for (int number = 1; number <= kStoredPassageCount; ++number) {
      edits.emplace_back(make_secret("id", number), make_secret("text", number));
    }
    for (const int number : kSharedWordNumbers) {
      edits[number - 1].second.append(".").append(kSharedWord).append(" ");
    }
    proto::LogRecord record = make_write("", edits);
    for (int number = 1; number <= kStoredPassageCount; ++number) {
      record.mutable_write()->mutable_mutations(number - 1)->set_metadata(make_secret("metadata", number));
    }
    commit(record);
    reopen();
    write_packs();
  }

  void write_packs() {
    while (store->has_pack_to_write()) {
      ASSERT_TRUE(store->write_next_pack());
    }
  }

  void erase_files() {
    const LogPosition position{store->get_state().applied_position()};
    EXPECT_FALSE(store->schedule_pack_erasure(position).value());
    ASSERT_TRUE(log->trim_entries({Epoch{1}, position}));
    EXPECT_TRUE(store->schedule_pack_erasure(position).value());
    reopen();  // Forgets the schedule, but not the purge.
    EXPECT_TRUE(store->schedule_pack_erasure(position).value());
    write_packs();
    ASSERT_TRUE(database->erase_deleted_rows(is_cancelled));
  }

  size_t count_dictionaries_with_symbol(std::string_view symbol) const {
    size_t count = 0;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(get_path() / "texts")) {
      if (proto::PackDictionary message; entry.path().extension() == ".dictionary") {
        EXPECT_TRUE(message.ParseFromString(read_file(entry.path()).value()));
        const TextDictionaryPointer dictionary = TextDictionary::load(message);
        for (uint32_t rank = 0; rank < dictionary->get_symbols()->get_symbol_count(); ++rank) {
          count += dictionary->get_symbols()->get_symbol(rank) == symbol ? 1 : 0;
        }
      }
    }
    return count;
  }

  // Returns a pack's rows, decompressed.
  static std::string decode_pack(const Tables& tables, uint64_t pack_index) {
    const auto pack = TextPack::open(tables, kShard, pack_index).value();
    std::string content;
    std::string row;
    for (size_t slot = 0; slot < pack->get_text_count(); ++slot) {
      EXPECT_TRUE(pack->read_row(pack->get_version(slot), row));
      content += row;
    }
    return content;
  }

  // Returns the names of the files with the ID, the text or the metadata of passage number.
  std::set<std::string> find_files(int number) {
    const TemporaryDirectory copy;
    const auto tables = Tables::open(copy.get_path(), {}).value();
    std::filesystem::copy(get_path() / "texts", get_pack_root(*tables),
                          std::filesystem::copy_options::recursive);
    std::set<std::string> names;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(get_path())) {
      const std::string content = entry.path().extension() == ".pack"
                                      ? decode_pack(*tables, std::stoi(entry.path().stem()))
                                      : read_file(entry.path()).value_or("");
      for (const std::string_view field : {"id", "text", "metadata"}) {
        // A table stores a key without the prefix that it shares with its predecessor.
        if (content.find(make_secret(field, number).substr(8)) != std::string::npos) {
          names.insert(entry.path().filename());
        }
      }
    }
    return names;
  }

  std::atomic<bool> is_cancelled = false;
};

TEST_F(ErasureTest, removes_deleted_passages_from_every_file) {
  // The manifest has the first and last key of each table.
  int first_key_number = 1;
  for (int number = 2; number <= kStoredPassageCount; ++number) {
    first_key_number =
        make_secret("id", number) < make_secret("id", first_key_number) ? number : first_key_number;
  }
  EXPECT_THAT(find_files(first_key_number), testing::Contains(testing::StartsWith("MANIFEST")));
  EXPECT_THAT(find_files(16), testing::Contains("000000.pack"));

  const std::vector numbers = {first_key_number, 16, 9001, kStoredPassageCount};
  for (const int number : numbers) {
    commit(make_write("", {{make_secret("id", number), ""}}));
  }
  erase_files();
  for (const int number : numbers) {
    EXPECT_THAT(find_files(number), IsEmpty()) << number;
  }
  EXPECT_EQ(read_all_texts(*store).size(), kStoredPassageCount - numbers.size());
}

TEST_F(ErasureTest, removes_a_word_from_the_dictionary_with_its_last_passage) {
  for (const int number : kSharedWordNumbers) {
    commit(make_write("", {{make_secret("id", number), ""}}));
  }
  EXPECT_EQ(count_dictionaries_with_symbol(kSharedWord), 2);
  erase_files();
  EXPECT_EQ(count_dictionaries_with_symbol(kSharedWord), 0);
  reopen();
  EXPECT_EQ(read_all_texts(*store).size(), kStoredPassageCount - kSharedWordNumbers.size());
}

TEST_F(ErasureTest, keeps_the_text_of_a_record_that_a_read_misses) {
  const LogPosition position{store->get_state().applied_position()};
  ASSERT_TRUE(log->trim_entries({Epoch{1}, position}));
  close();
  {
    const auto tables = Tables::open(get_path(), {}).value();
    ASSERT_TRUE(tables->get_database()
                    .Delete({}, tables->get_family(Table::kRecords), make_version_key(kShard, 5))
                    .ok());
  }
  reopen();
  const Result<bool> scheduled = store->schedule_pack_erasure(position);
  ASSERT_FALSE(scheduled.has_value());
  EXPECT_EQ(scheduled.error().code, ErrorCode::kCorruption);
  write_packs();
  EXPECT_EQ(store->fetch_passage(5).value().value_or(proto::StoredPassage()).text(), make_secret("text", 5));
}

TEST_F(ErasureTest, survives_a_power_loss_after_each_stage) {
  const auto simulate_power_loss = [&] {
    close();
    drop_unsynced_log_records(get_path());
    reopen();
  };
  reopen();
  commit(make_write("", {{make_secret("id", 9001), ""}}));
  const LogPosition position{store->get_state().applied_position()};
  ASSERT_TRUE(log->trim_entries({Epoch{1}, position}));
  ASSERT_TRUE(store->schedule_pack_erasure(position).value());
  write_packs();
  simulate_power_loss();
  ASSERT_EQ(read_all_texts(*store).size(), kStoredPassageCount - 1);

  commit(make_write("", {{make_secret("id", kStoredPassageCount), ""}}));
  erase_files();
  simulate_power_loss();
  EXPECT_THAT(find_files(9001), IsEmpty());
  EXPECT_THAT(find_files(kStoredPassageCount), IsEmpty());
  EXPECT_EQ(read_all_texts(*store).size(), kStoredPassageCount - 2);
}

TEST_F(ErasureTest, finishes_after_a_restart_with_an_empty_write_ahead_log) {
  for (int round = 0; round < 2; ++round) {
    reopen();
    auto erased = std::async(std::launch::async, [&] { return database->erase_deleted_rows(is_cancelled); });
    is_cancelled = erased.wait_for(std::chrono::seconds(30)) == std::future_status::timeout;
    ASSERT_TRUE(erased.get());
  }
}

TEST_F(ErasureTest, drops_a_vector_that_is_written_after_its_purge) {
  commit(make_write("", {{make_secret("id", 5), ""}}));
  ASSERT_TRUE(store->purge_superseded_versions() && store->purge_superseded_versions());
  const std::vector<StoredVector> vectors = {
      {4, kFirstSpace, "four"}, {5, kFirstSpace, "five"}, {6, kFirstSpace, "six"}};
  ASSERT_TRUE(store->write_vectors(kFirstSpace, vectors));
  const auto view = store->create_view();
  EXPECT_EQ(view->find_vector(kFirstSpace, 4).value(), vectors[0]);
  EXPECT_EQ(view->find_vector(kFirstSpace, 5).value(), std::nullopt);
  EXPECT_EQ(view->find_vector(kFirstSpace, 6).value(), vectors[2]);
}

// RocksDB disables file deletions in the same way after a failed manifest write.
TEST(TableErasureTest, deletes_no_file_while_deletions_are_disabled) {
  const TemporaryDirectory directory;
  const auto tables = Tables::open(directory.get_path(), {}).value();
  ASSERT_TRUE(tables->get_database().DisableFileDeletions().ok());
  std::atomic<bool> is_cancelled = false;
  auto erased = std::async(std::launch::async, [&] { return erase_deleted_rows(*tables, is_cancelled); });
  EXPECT_EQ(erased.wait_for(std::chrono::seconds(1)), std::future_status::timeout);
  ASSERT_TRUE(tables->get_database().EnableFileDeletions(/*force=*/false).ok());
  EXPECT_TRUE(erased.get());
}

TEST_F(ErasureTest, waits_for_an_older_view_of_a_removed_shard) {
  auto view = store->create_view();
  ASSERT_TRUE(database->remove_shard(kShard));
  auto erased = std::async(std::launch::async, [&] { return database->erase_deleted_rows(is_cancelled); });
  EXPECT_EQ(erased.wait_for(std::chrono::milliseconds(300)), std::future_status::timeout);
  view.reset();
  ASSERT_TRUE(erased.get());
  EXPECT_THAT(find_files(5), IsEmpty());
}

}  // namespace
}  // namespace driftless
