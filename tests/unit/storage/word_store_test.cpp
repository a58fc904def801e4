#include "storage/words/word_store.h"
#include "common/metrics.h"

#include "unit/storage/storage_fixture.h"
#include "words/index/segment_lookup.h"
#include "words/text/phrase.h"

namespace driftless {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

// Passage n has version n.
class WordStorage : public TestStorage {
 public:
  explicit WordStorage(std::string word = "rent") : word_(std::move(word)) {
    commit(make_open_space(kFirstSpace));
  }

  void put_passages(size_t count, size_t padding_bytes = 0) {
    Edits edits;
    for (Version version = store->get_state().last_version() + 1; edits.size() < count; ++version) {
      edits.emplace_back(std::to_string(version),
                         fmt::format("{} po{}{:{}}", word_, version, "", padding_bytes));
    }
    commit(make_write("", edits));
  }

  // A start makes all segments due.
  void build_segments() {
    reopen();
    while (store->build_word_segment().value()) {
    }
  }

  std::vector<std::pair<Version, Version>> list_ranges() const {
    std::vector<std::pair<Version, Version>> ranges;
    for (const auto segments = store->acquire_word_segments();
         const WordSegment::Pointer& segment : *segments) {
      ranges.emplace_back(segment->get_begin(), segment->get_end());
    }
    return ranges;
  }

  size_t count_postings(std::string_view word) const {
    size_t count = 0;
    for (const auto segments = store->acquire_word_segments();
         const WordSegment::Pointer& segment : *segments) {
      const OffsetSet offsets = SegmentLookup(*segment).find_phrase(tokenize_phrase(word)).candidates;
      count += offsets ? offsets->count_rows() : 0;
    }
    return count;
  }

  std::filesystem::path get_word_path() const { return get_path() / "words" / "255"; }
  size_t count_files() const {
    return std::distance(std::filesystem::directory_iterator(get_word_path()), {});
  }

 private:
  std::string word_;
};

TEST(WordStoreTest, merges_segments_and_deletes_their_files) {
  WordStorage storage;
  storage.put_passages(2200);
  storage.build_segments();
  EXPECT_THAT(storage.list_ranges(),
              ElementsAre(Pair(0, 1024), Pair(1024, 2048), Pair(2048, 2176), Pair(2176, 2201)));
  EXPECT_EQ(storage.count_files(), 2);
  const std::string replaced_file = read_file(storage.get_word_path() / "000000001024.words").value();
  storage.put_passages(6000);
  storage.build_segments();
  EXPECT_THAT(storage.list_ranges(), ElementsAre(Pair(0, 8192), Pair(8192, 8201)));
  EXPECT_EQ(storage.count_postings("rent"), 8200);
  EXPECT_EQ(storage.count_files(), 1);

  // As after a crash during the merge.
  ASSERT_TRUE(write_file_atomically(storage.get_word_path() / "000000001024.words", replaced_file));
  storage.reopen();
  EXPECT_THAT(storage.list_ranges(), ElementsAre(Pair(0, 8192)));
  EXPECT_EQ(storage.count_files(), 1);
}

TEST(WordStoreTest, reports_the_versions_without_a_segment) {
  const prometheus::Gauge& gauge =
      get_gauge("versions_awaiting_word_index", "Written versions that the word index does not cover yet");
  WordStorage storage;
  storage.put_passages(300);
  storage.store->poll_word_index(/*is_node_loading=*/true);
  EXPECT_EQ(gauge.Value(), 300);
  storage.build_segments();
  storage.store->poll_word_index(/*is_node_loading=*/true);
  EXPECT_EQ(gauge.Value(), 0);
}

TEST(WordStoreTest, ends_a_segment_early_if_its_texts_are_long) {
  WordStorage storage;
  for (int batch = 0; batch < 8; ++batch) {
    storage.put_passages(1024, 14'000);
  }
  storage.build_segments();
  EXPECT_THAT(storage.list_ranges(), ElementsAre(Pair(0, 7186), Pair(7186, 8192), Pair(8192, 8193)));
  EXPECT_EQ(storage.count_postings("rent"), 8192);
}

TEST(WordStoreTest, ends_a_segment_early_if_its_words_are_distinct) {
  constexpr size_t kPassageCount = 200;
  constexpr size_t kFirstNumber = 1'000'000;
  constexpr size_t kNumbersPerPassage = 8000;
  WordStorage storage;
  Edits edits;
  for (size_t number = kFirstNumber; edits.size() < kPassageCount;) {
    std::string text = "rent";
    for (size_t count = 0; count < kNumbersPerPassage; ++count) {
      text += fmt::format(" {}", number++);
    }
    edits.emplace_back(std::to_string(edits.size()), text);
  }
  storage.commit(make_write("", edits));
  storage.build_segments();
  const auto ranges = storage.list_ranges();
  ASSERT_GE(ranges.size(), 2);
  EXPECT_LT(ranges.front().second * kNumbersPerPassage, 1'000'000);
  EXPECT_EQ(storage.count_files(), ranges.size());
  EXPECT_EQ(storage.count_postings("rent"), kPassageCount);
  for (size_t index = 0; index < kPassageCount; ++index) {
    EXPECT_EQ(storage.count_postings(std::to_string(kFirstNumber + index * kNumbersPerPassage)), 1);
  }
  storage.reopen();
  EXPECT_EQ(storage.list_ranges(), ranges);
}

TEST(WordStoreTest, drops_a_file_of_another_history) {
  WordStorage storage;
  WordStorage other("fee");
  for (WordStorage* each : {&storage, &other}) {
    each->put_passages(1023);
    each->build_segments();
  }
  const std::string name = "000000000000.words";
  ASSERT_TRUE(
      write_file_atomically(storage.get_word_path() / name, read_file(other.get_word_path() / name).value()));
  storage.reopen();
  EXPECT_THAT(storage.list_ranges(), IsEmpty());
  storage.build_segments();
  EXPECT_EQ(storage.count_postings("rent"), 1023);
}

TEST(WordStoreTest, drops_a_file_whose_history_diverges_before_a_deleted_last_passage) {
  WordStorage storage;
  WordStorage other;
  for (WordStorage* each : {&storage, &other}) {
    each->put_passages(1000);
    Edits edits;
    while (edits.size() < 23) {
      edits.emplace_back(fmt::format("late{}", edits.size()), each == &storage ? "payable" : "waived");
    }
    each->commit(make_write("", edits));
    each->build_segments();
  }
  storage.commit(make_write("", {{"late22", ""}}));
  const std::string name = "000000000000.words";
  ASSERT_TRUE(
      write_file_atomically(storage.get_word_path() / name, read_file(other.get_word_path() / name).value()));
  storage.build_segments();
  EXPECT_EQ(storage.count_postings("waived"), 0);
  EXPECT_EQ(storage.count_postings("payable"), 22);
}

TEST(WordStoreTest, uses_no_file_whose_history_differs_in_one_text) {
  WordStorage storage;
  WordStorage other;
  for (WordStorage* each : {&storage, &other}) {
    each->put_passages(500);
    each->commit(make_write("", {{"diverged", each == &storage ? "zpayable" : "zpaysble"}}));
    each->put_passages(522);
    each->build_segments();
  }
  const std::string name = "000000000000.words";
  std::ofstream(storage.get_word_path() / name) << read_file(other.get_word_path() / name).value();
  const WordSegment::Pointer segment = storage.store->acquire_word_segments()->front();
  EXPECT_FALSE(segment->visit_postings("zpaysble", /*is_prefix=*/false, [](const Postings&) {}));
  storage.build_segments();
  EXPECT_EQ(storage.count_postings("zpaysble"), 0);
  EXPECT_EQ(storage.count_postings("zpayable"), 1);
}

TEST(WordStoreTest, an_erasure_waits_for_the_segments_of_deleted_passages) {
  WordStorage storage;
  storage.put_passages(1100);
  storage.build_segments();
  const LogPosition position = storage.commit(make_write("", {{"7", ""}, {"1050", ""}})).position;
  ASSERT_TRUE(storage.log->trim_entries({Epoch{1}, position}));
  EXPECT_EQ(storage.count_postings("po7") + storage.count_postings("po1050"), 2);
  ASSERT_TRUE(storage.store->schedule_pack_erasure(position).value());
  for (int segment = 0; segment < 2; ++segment) {
    EXPECT_TRUE(storage.store->has_pack_to_rewrite());
    EXPECT_TRUE(storage.store->build_word_segment().value());
  }
  EXPECT_FALSE(storage.store->has_pack_to_rewrite());
  EXPECT_EQ(storage.count_postings("po7") + storage.count_postings("po1050"), 0);
  EXPECT_EQ(storage.count_postings("rent"), 1098);
}

TEST(WordStoreTest, omits_a_damaged_text) {
  WordStorage storage;
  storage.put_passages(8191);
  ASSERT_TRUE(storage.store->write_next_pack());
  flip_bit(storage.get_path() / "texts" / "255" / "000000.pack", 1000);
  storage.build_segments();
  EXPECT_EQ(storage.count_postings("rent"), 8190);
  EXPECT_EQ(
      SegmentLookup(*storage.store->acquire_word_segments()->front()).find_indexed_passages()->count_rows(),
      8190);
}

TEST(WordStoreTest, a_failed_write_leaves_the_store_usable) {
  WordStorage storage;
  storage.put_passages(1023);
  storage.reopen();
  create_directories(storage.get_word_path() / "000000000000.words" / "foreign");
  EXPECT_TRUE(storage.store->build_word_segment().value());
  EXPECT_FALSE(storage.store->build_word_segment().value());
  EXPECT_THAT(storage.list_ranges(), IsEmpty());
  EXPECT_EQ(storage.failure_count, 0);
}

TEST(WordStoreTest, removing_the_shard_deletes_its_files) {
  WordStorage storage;
  storage.put_passages(1023);
  storage.build_segments();
  ASSERT_TRUE(storage.database->remove_shard(kShard));
  EXPECT_EQ(storage.count_files(), 0);
}

}  // namespace
}  // namespace driftless
