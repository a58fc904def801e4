#include <numeric>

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

  // The entries are too small for text blocks, so their texts become rows.
  void write_until(Version end_version) {
    while (last_version < end_version) {
      Edits edits;
      while (last_version < end_version && edits.size() < 50) {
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
