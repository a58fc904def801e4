#include <absl/cleanup/cleanup.h>

#include <numeric>

#include "common/concurrency/pacer.h"
#include "storage/texts/dictionary_files.h"
#include "storage/texts/text_pack.h"
#include "unit/storage/storage_fixture.h"

namespace driftless {
namespace {

class TailPackTest : public testing::Test, protected TestStorage {
 protected:
  void SetUp() override { commit(make_open_space(kFirstSpace)); }

  static std::string make_clause(Version version) {
    return fmt::format("The supplier shall deliver {} units within thirty days of the order.", version);
  }

  // By default the entries are too small for text blocks, so their texts become rows.
  void write_until(Version end_version, size_t entry_text_count = 50) {
    while (last_version < end_version) {
      Edits edits;
      while (last_version < end_version && edits.size() < entry_text_count) {
        ++last_version;
        edits.emplace_back(std::to_string(last_version), make_clause(last_version));
      }
      commit(make_write("", edits));
    }
  }

  // Checks the texts that a search can read without blocking, and returns their count.
  size_t count_cached_texts() const {
    std::vector<Version> versions(last_version);
    std::iota(versions.begin(), versions.end(), 1);
    size_t text_count = 0;
    store->visit_cached_passages(versions, [&](size_t index, std::string_view row) {
      proto::StoredPassage passage;
      ASSERT_TRUE(passage.ParseFromString(std::string(row)));
      EXPECT_EQ(passage.id(), std::to_string(versions[index]));
      EXPECT_EQ(passage.text(), make_clause(versions[index]));
      ++text_count;
    });
    return text_count;
  }

  // Returns an empty string if there is none.
  std::string read_tail_pack() const {
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      if (std::error_code ignored;
          read_symlink(entry, ignored).string().starts_with((get_path() / "#").string())) {
        return read_file(entry).value();
      }
    }
    return "";
  }

  Version last_version = 0;
};

TEST_F(TailPackTest, load_extends_the_tail_pack_until_the_first_pack) {
  write_until(2000);
  EXPECT_FALSE(store->is_load_tail_pack_due());
  for (const Version end_version : {2100, 2700, 3583, 8000}) {
    write_until(end_version);
    ASSERT_TRUE(store->is_load_tail_pack_due());
    ASSERT_TRUE(store->update_load_tail_pack().value());
    EXPECT_FALSE(store->is_load_tail_pack_due());
    const size_t text_count = count_cached_texts();
    if (text_count == 0) {
      GTEST_SKIP() << "the file system does not support RWF_NOWAIT";
    }
    EXPECT_EQ(text_count, end_version);
  }
  write_until(kPackVersionCount + 3000);
  EXPECT_FALSE(store->is_load_tail_pack_due());
}

TEST_F(TailPackTest, only_the_last_rows_of_a_load_extend_it_by_few_rows) {
  write_until(2100);
  ASSERT_TRUE(store->update_load_tail_pack().value());
  EXPECT_FALSE(store->update_tail_pack().value());
  write_until(2110);
  EXPECT_TRUE(store->update_tail_pack().value());
  write_until(2120);
  EXPECT_FALSE(store->update_tail_pack().value());
}

TEST_F(TailPackTest, load_skips_it_while_the_texts_are_in_blocks) {
  write_until(3000, /*entry_text_count=*/500);
  ASSERT_TRUE(store->is_load_tail_pack_due());
  EXPECT_FALSE(store->update_load_tail_pack().value());
  EXPECT_FALSE(store->is_load_tail_pack_due());
  EXPECT_EQ(read_tail_pack(), "");
  EXPECT_EQ(count_cached_texts(), 3000);
  ASSERT_TRUE(store->purge_superseded_versions() &&
              store->purge_superseded_versions());  // Spills the blocks.
  EXPECT_TRUE(store->update_tail_pack().value());
  EXPECT_NE(read_tail_pack(), "");
}

TEST_F(TailPackTest, is_skipped_while_a_full_pack_is_due) {
  write_until(kPackVersionCount + 1000);
  EXPECT_FALSE(store->update_tail_pack().value());
  EXPECT_EQ(read_tail_pack(), "");
  ASSERT_TRUE(store->write_next_pack());
  EXPECT_TRUE(store->update_tail_pack().value());
}

TEST_F(TailPackTest, extension_trains_again_only_if_the_dictionary_has_few_samples) {
  std::vector<std::string> contents;
  for (const Version end_version : {300, 2100, 8000}) {
    write_until(end_version);
    ASSERT_TRUE(store->update_tail_pack().value());
    contents.push_back(read_tail_pack());
  }
  EXPECT_FALSE(contents[1].starts_with(contents[0]));
  EXPECT_TRUE(contents[2].starts_with(contents[1]));
}

// The parameters are whether searches wait for cores, and the number of texts in an entry.
class RivalTrainingTest : public TailPackTest, public testing::WithParamInterface<std::pair<bool, size_t>> {};

TEST_P(RivalTrainingTest, is_skipped_only_for_small_writes_beside_waiting_searches) {
  constexpr Version kRivalBegin = 32 * kPackVersionCount;
  const auto [is_limited, entry_text_count] = GetParam();
  const auto write_packs = [&] {
    while (store->has_pack_to_write()) {
      ASSERT_TRUE(store->write_next_pack());
    }
  };
  Edits edits(kRivalBegin - 1, {"absent", ""});  // A delete takes a version too.
  for (size_t index = 0; index < 100; ++index) {
    edits[index] = {fmt::format("german-{}", index), "Jede Partei kann diesen Vertrag beenden."};
  }
  commit(make_write("", edits));
  last_version = store->get_state().last_version();
  write_packs();
  write_until(kRivalBegin + kPackVersionCount - 1, entry_text_count);
  const size_t file_count = list_dictionary_files(get_pack_directory(get_path(), kShard)).size();
  Pacer& pacer = Pacer::get_instance();
  pacer.start(/*core_count=*/64);
  const absl::Cleanup stop_pacer = [&] { pacer.stop(); };
  pacer.record_delay(std::chrono::milliseconds(is_limited ? 50 : 0));
  ASSERT_EQ(pacer.is_limited(), is_limited);
  write_packs();
  const bool has_rival = list_dictionary_files(get_pack_directory(get_path(), kShard)).size() > file_count;
  EXPECT_EQ(has_rival, !is_limited || entry_text_count == 500);
}

INSTANTIATE_TEST_SUITE_P(Loads, RivalTrainingTest,
                         testing::Values(std::pair(true, 50), std::pair(false, 50), std::pair(true, 500)));

TEST_F(TailPackTest, starts_again_after_an_erasure) {
  write_until(2100);
  ASSERT_TRUE(store->update_load_tail_pack().value());
  ASSERT_TRUE(store->purge_superseded_versions() && store->purge_superseded_versions());
  ASSERT_TRUE(store->schedule_pack_erasure(LogPosition{}).value());
  write_until(2700);
  ASSERT_TRUE(store->update_load_tail_pack().value());
  const size_t text_count = count_cached_texts();
  if (text_count == 0) {
    GTEST_SKIP() << "the file system does not support RWF_NOWAIT";
  }
  EXPECT_EQ(text_count, 2700);
}

}  // namespace
}  // namespace driftless
