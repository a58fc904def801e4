#include <fstream>

#include "storage/text_replacement.h"
#include "storage/texts/text_pack.h"
#include "unit/storage/storage_fixture.h"

namespace driftless {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Version kDivergedVersion = kPackVersionCount + 100;

// Has two packs. Passage n has version n, and only that of kDivergedVersion depends on the arguments.
class DivergedStorage : public TestStorage {
 public:
  explicit DivergedStorage(const std::string& text, const std::string& id = "diverged",
                           const std::string& metadata = "") {
    commit(make_open_space(kFirstSpace));
    Edits edits;
    for (Version version = 1; version < 2 * kPackVersionCount; ++version) {
      edits.emplace_back(std::to_string(version), fmt::format("The rent is {} a month.", version));
    }
    edits[kDivergedVersion - 1] = {id, text};
    proto::LogRecord record = make_write("", edits);
    record.mutable_write()->mutable_mutations(kDivergedVersion - 1)->set_metadata(metadata);
    commit(record);
    write_packs();
  }

  void write_packs() {
    while (store->has_pack_to_write()) {
      ASSERT_TRUE(store->write_next_pack());
    }
  }

  std::filesystem::path get_second_pack_path() const { return get_path() / "texts/255/000001.pack"; }

  // Overwrites the file in place.
  void copy_pack_from(const DivergedStorage& other) const {
    std::ofstream(get_second_pack_path()) << read_file(other.get_second_pack_path()).value();
  }

  size_t count_cached_texts(Version version) const {
    size_t text_count = 0;
    store->visit_cached_passages({&version, 1}, [&](size_t, std::string_view) { ++text_count; });
    return text_count;
  }

  void expect_only_diverged_text_refused() const {
    EXPECT_EQ(count_cached_texts(kDivergedVersion), 0);
    EXPECT_FALSE(store->fetch_passage(kDivergedVersion));
    EXPECT_FALSE(store->find_passage("diverged"));
    EXPECT_EQ(store->fetch_passage(kDivergedVersion + 1).value()->id(), std::to_string(kDivergedVersion + 1));
    EXPECT_THAT(store->list_damaged_texts(0), ElementsAre(kDivergedVersion));
    EXPECT_EQ(failure_count, 0);
  }
};

class PackVerificationTest : public testing::Test {
 protected:
  static constexpr const char* kOwnText = "The rent is 12 a month.";
  // It compresses to the same size, so that both packs have the same directory.
  static constexpr const char* kOtherText = "The rent is 21 a month.";

  DivergedStorage storage{kOwnText};
};

TEST_F(PackVerificationTest, start_finds_another_text_id_or_metadata) {
  for (const auto& [text, id, metadata] : {std::array{kOtherText, "diverged", ""},
                                           {kOwnText, "other", ""},
                                           {kOwnText, "diverged", R"({"client":"acme"})"}}) {
    storage.close();
    storage.copy_pack_from(DivergedStorage(text, id, metadata));
    storage.reopen();
    EXPECT_THAT(storage.store->list_damaged_texts(0), ElementsAre(kDivergedVersion));
    storage.expect_only_diverged_text_refused();
  }
}

TEST_F(PackVerificationTest, open_file_that_is_overwritten_is_not_served) {
  const DivergedStorage other(kOtherText);
  ASSERT_EQ(file_size(other.get_second_pack_path()), file_size(storage.get_second_pack_path()));
  storage.copy_pack_from(other);
  storage.expect_only_diverged_text_refused();
}

TEST_F(PackVerificationTest, scrub_finds_the_text_and_a_repair_replaces_it) {
  storage.copy_pack_from(DivergedStorage(kOtherText));
  ASSERT_TRUE(storage.store->check_texts(kPackVersionCount, 1));
  const std::vector<Version> versions = storage.store->list_damaged_texts(0);
  ASSERT_THAT(versions, ElementsAre(kDivergedVersion));
  TextReplacement replacement = TextReplacement::create(*storage.store, versions).value();
  replacement.add_copy(kDivergedVersion, kOwnText);
  ASSERT_TRUE(replacement.write_copies());
  EXPECT_THAT(storage.store->list_damaged_texts(0), IsEmpty());
  EXPECT_EQ(storage.store->fetch_passage(kDivergedVersion).value()->text(), kOwnText);
  EXPECT_EQ(storage.count_cached_texts(kDivergedVersion), storage.count_cached_texts(1));
}

TEST_F(PackVerificationTest, rewrite_does_not_adopt_the_text) {
  storage.copy_pack_from(DivergedStorage(kOtherText));
  Edits deletes;
  for (Version version = kDivergedVersion + 2; version < 2 * kPackVersionCount; ++version) {
    deletes.emplace_back(std::to_string(version), "");
  }
  storage.commit(make_write("", deletes));
  ASSERT_TRUE(storage.store->purge_superseded_versions() && storage.store->purge_superseded_versions());
  ASSERT_TRUE(storage.store->has_pack_to_rewrite());
  storage.write_packs();
  storage.expect_only_diverged_text_refused();
  storage.reopen();
  storage.expect_only_diverged_text_refused();
}

TEST_F(PackVerificationTest, start_reads_a_copied_pack_only_once) {
  const std::filesystem::path path = storage.get_second_pack_path();
  const auto copy_time = last_write_time(path) + std::chrono::seconds(1);
  last_write_time(path, copy_time);
  storage.reopen();
  EXPECT_EQ(storage.count_cached_texts(kDivergedVersion), storage.count_cached_texts(1));
  flip_bit(path, 0);
  last_write_time(path, copy_time);
  storage.reopen();
  EXPECT_THAT(storage.store->list_damaged_texts(0), IsEmpty());
}

}  // namespace
}  // namespace driftless
