#include "storage/vectors/vector_file.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>
#include <map>
#include <random>
#include <thread>

#include "common/files/file.h"
#include "storage/vectors/vector_record.h"
#include "unit/storage/storage_fixture.h"

namespace driftless {
namespace {

using testing::Each;
using testing::ElementsAre;

constexpr size_t kSlotBytes = 12;

// Odd versions are in another space than the file.
StoredVector make_vector(Version version) {
  return {version, version % 2 == 0 ? kFirstSpace : SpaceId{version},
          EncodedVector(100 * version, static_cast<char>(version))};
}

size_t count_nonzero_bytes(const std::filesystem::path& path) {
  std::ifstream file(path);
  return std::count_if(std::istreambuf_iterator<char>(file), {}, [](char byte) { return byte != 0; });
}

class VectorFileTest : public testing::Test {
 protected:
  void SetUp() override {
    reopen();
    ASSERT_TRUE(
        file->write_vectors({{make_vector(28), make_vector(29), make_vector(30), make_vector(90)}}).ok());
  }

  void reopen() {
    file.emplace(kFirstSpace, slot_path, data_path);
    ASSERT_TRUE(file->open_files().ok());
  }

  std::vector<Version> list_versions() const {
    std::vector<Version> versions;
    const auto add_version = [&](const StoredVector& vector) {
      EXPECT_EQ(vector, make_vector(vector.version));
      versions.push_back(vector.version);
    };
    EXPECT_TRUE(file->visit_vectors({0, 200}, add_version).ok());
    return versions;
  }

  size_t count_data_bytes(char value) const {
    return std::ranges::count(read_file(data_path).value(), value);
  }

  const TemporaryDirectory directory;
  const std::filesystem::path slot_path = directory.get_path() / "slots";
  const std::filesystem::path data_path = directory.get_path() / "data";
  std::optional<VectorFile> file;
};

TEST_F(VectorFileTest, compaction_bounds_the_size_and_hides_no_vector_from_readers) {
  constexpr size_t kVectorCount = 5000;
  constexpr size_t kVectorBytes = 200;
  std::vector<StoredVector> vectors;
  vectors.reserve(kVectorCount);
  for (Version version = 0; version < kVectorCount; ++version) {
    vectors.push_back({version, kFirstSpace, EncodedVector(kVectorBytes, static_cast<char>(version | 1))});
  }
  ASSERT_TRUE(file->write_vectors(vectors).ok());
  const auto check_vectors = [&] {
    std::vector<StoredVector> actual;
    EXPECT_TRUE(
        file->visit_vectors({0, kVectorCount}, [&](const StoredVector& vector) { actual.push_back(vector); })
            .ok());
    EXPECT_TRUE(actual == vectors);
  };
  const std::jthread reader([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      check_vectors();
    }
  });
  std::mt19937 generator(1);
  for (int repair_index = 0; repair_index < 15; ++repair_index) {
    std::vector<StoredVector> repaired;
    std::sample(vectors.begin(), vectors.end(), std::back_inserter(repaired), kVectorCount / 3, generator);
    ASSERT_TRUE(file->write_vectors(repaired).ok());
    ASSERT_TRUE(file->compact_if_fragmented().ok());
    SparseFile data(data_path);
    ASSERT_TRUE(data.open_file().ok());
    EXPECT_LT(data.get_allocated_bytes(), kVectorCount * kVectorBytes * 5 / 2);
  }
  check_vectors();
}

TEST_F(VectorFileTest, scattered_erasures_cause_a_compaction) {
  constexpr size_t kVectorCount = 20000;
  constexpr size_t kVectorBytes = 128;
  std::vector<StoredVector> vectors;
  std::vector<StoredVector> expected;
  std::vector<Version> erased_versions;
  for (Version version = 0; version < kVectorCount; ++version) {
    vectors.push_back({version, kFirstSpace, EncodedVector(kVectorBytes, static_cast<char>(version | 1))});
    if (version % 8 == 0) {
      expected.push_back(vectors.back());
    } else {
      erased_versions.push_back(version);
    }
  }
  ASSERT_TRUE(file->write_vectors(vectors).ok());
  ASSERT_TRUE(file->compact_if_fragmented().ok());
  ASSERT_TRUE(file->erase_vectors(erased_versions).ok());
  ASSERT_TRUE(file->compact_if_fragmented().ok());
  SparseFile data(data_path);
  ASSERT_TRUE(data.open_file().ok());
  EXPECT_LT(data.get_allocated_bytes(), kVectorCount * kVectorBytes / 4);
  std::vector<StoredVector> actual;
  const auto add_vector = [&](const StoredVector& vector) { actual.push_back(vector); };
  ASSERT_TRUE(file->visit_vectors({0, kVectorCount}, add_vector).ok());
  EXPECT_TRUE(actual == expected);
}

TEST_F(VectorFileTest, only_the_vectors_of_a_damaged_or_truncated_record_are_missing) {
  ASSERT_TRUE(file->write_vectors({{make_vector(40), make_vector(100)}}).ok());
  EXPECT_THAT(list_versions(), ElementsAre(28, 29, 30, 40, 90, 100));
  flip_bit(data_path, 2805);
  std::filesystem::resize_file(data_path, file_size(data_path) - 1);
  reopen();
  EXPECT_THAT(list_versions(), ElementsAre(40, 90));
  ASSERT_TRUE(file->write_vectors({{make_vector(29)}}).ok());
  EXPECT_THAT(list_versions(), ElementsAre(29, 40, 90));
  EXPECT_EQ(count_data_bytes(28), 0);
}

TEST_F(VectorFileTest, a_damaged_slot_hides_only_its_own_record) {
  ASSERT_TRUE(file->write_vectors({{make_vector(40)}}).ok());
  for (size_t offset = 0; offset < kSlotBytes; ++offset) {
    flip_bit(slot_path, 40 / kRecordVersionCount * kSlotBytes + offset);
    EXPECT_THAT(list_versions(), ElementsAre(28, 29, 30, 90)) << offset;
    flip_bit(slot_path, 40 / kRecordVersionCount * kSlotBytes + offset);
  }
}

TEST_F(VectorFileTest, single_appended_vectors_leave_no_gaps_and_omit_their_zero_axes) {
  const uint64_t old_size = file_size(data_path);
  std::vector<StoredVector> expected;
  for (Version version = 1000; version < 1100; ++version) {
    expected.push_back(
        {version, kFirstSpace, "cell+axes" + std::string(8, '\0') + std::string(version % 2, 't')});
    ASSERT_TRUE(file->write_vectors({&expected.back(), 1}).ok());
  }
  EXPECT_EQ(file_size(data_path) - old_size, 100 * (2 + 9) + 50);
  std::vector<StoredVector> actual;
  ASSERT_TRUE(
      file->visit_vectors({1001, 1099}, [&](const StoredVector& each) { actual.push_back(each); }).ok());
  EXPECT_EQ(actual, std::vector(expected.begin() + 1, expected.end() - 1));
}

TEST_F(VectorFileTest, erasure_leaves_only_zeros_and_keeps_the_neighbors) {
  const uint64_t old_size = file_size(data_path);
  ASSERT_TRUE(file->erase_vectors({{30, 28}}).ok());
  EXPECT_THAT(list_versions(), ElementsAre(29, 90));
  EXPECT_EQ(count_data_bytes(28) + count_data_bytes(30), 0);
  EXPECT_EQ(file_size(data_path), old_size);
  ASSERT_TRUE(file->erase_vectors({{29, 90, 5000}}).ok());
  EXPECT_THAT(read_file(slot_path).value() + read_file(data_path).value(), Each('\0'));
}

TEST_F(VectorFileTest, a_replaced_vector_leaves_no_copy) {
  ASSERT_TRUE(file->write_vectors({{{30, kFirstSpace, "drifted"}}}).ok());
  EXPECT_EQ(count_data_bytes(30), 0);
  ASSERT_TRUE(file->write_vectors({{make_vector(30)}}).ok());
  EXPECT_EQ(count_data_bytes('d'), 0);
  reopen();
  EXPECT_THAT(list_versions(), ElementsAre(28, 29, 30, 90));
}

TEST_F(VectorFileTest, opening_clears_the_vectors_whose_slots_were_lost) {
  ASSERT_TRUE(file->write_vectors({{make_vector(40)}}).ok());
  std::filesystem::resize_file(slot_path, (40 / kRecordVersionCount + 1) * kSlotBytes);
  std::fstream(slot_path).seekp(28 / kRecordVersionCount * kSlotBytes) << std::string(kSlotBytes, '\0');
  reopen();
  EXPECT_EQ(count_data_bytes(28) + count_data_bytes(90), 0);
  EXPECT_THAT(list_versions(), ElementsAre(40));
}

class PartialRewriteTest : public testing::TestWithParam<double> {};

TEST_P(PartialRewriteTest, takes_little_further_disk_space) {
  constexpr size_t kRangeVersionCount = 1024;
  constexpr size_t kRangeCount = 200;
  const TemporaryDirectory directory;
  const std::filesystem::path data_path = directory.get_path() / "data";
  VectorFile file(kFirstSpace, directory.get_path() / "slots", data_path);
  ASSERT_TRUE(file.open_files().ok());
  const auto count_blocks = [&] {
    struct stat status {};
    EXPECT_EQ(stat(data_path.c_str(), &status), 0);
    return status.st_blocks;
  };
  std::vector<StoredVector> expected;
  for (Version version = 1; version <= kRangeCount * kRangeVersionCount; ++version) {
    expected.push_back({version, kFirstSpace, EncodedVector(120, 1)});
  }
  ASSERT_TRUE(file.write_vectors(expected).ok());
  const auto initial_block_count = count_blocks();

  std::mt19937 generator(1);
  for (size_t range_index = 0; range_index < kRangeCount; ++range_index) {
    std::vector<StoredVector> replacements;
    for (StoredVector& vector :
         std::span(expected).subspan(range_index * kRangeVersionCount, kRangeVersionCount)) {
      if (std::bernoulli_distribution(GetParam())(generator)) {
        replacements.push_back(vector = {vector.version, kFirstSpace, EncodedVector(120, 2)});
      }
    }
    ASSERT_TRUE(file.write_vectors(replacements).ok());
  }

  EXPECT_LT(count_blocks(), initial_block_count * 5 / 4);
  std::vector<StoredVector> actual;
  ASSERT_TRUE(file.visit_vectors({0, expected.size() + 1},
                                 [&](const StoredVector& vector) { actual.push_back(vector); })
                  .ok());
  EXPECT_TRUE(actual == expected);
}

INSTANTIATE_TEST_SUITE_P(Fractions, PartialRewriteTest,
                         testing::Values(0.003, 0.008, 0.02, 0.1, 0.2, 0.3, 1));

TEST(VectorFile, keeps_only_the_newest_vectors_after_dense_and_sparse_rewrites) {
  constexpr Version kVersionCount = 10'000;
  const TemporaryDirectory directory;
  const std::filesystem::path data_path = directory.get_path() / "data";
  std::mt19937 random(1);
  std::map<Version, EncodedVector> expected;
  for (const uint32_t rewritten_percent : {100, 100, 93, 50, 1, 100}) {
    VectorFile file(kFirstSpace, directory.get_path() / "slots", data_path);
    ASSERT_TRUE(file.open_files().ok());
    const Version erased_version = 1 + random() % kVersionCount;
    ASSERT_TRUE(file.erase_vectors({&erased_version, 1}).ok());
    std::vector<StoredVector> vectors;
    for (Version version = 1; version <= kVersionCount; ++version) {
      if (random() % 100 < rewritten_percent) {
        expected[version] = EncodedVector(1 + random() % 400, static_cast<char>('a' + random() % 26));
        vectors.push_back({version, kFirstSpace, expected[version]});
      }
    }
    expected.erase(erased_version);
    for (std::span<const StoredVector> rest = vectors; !rest.empty();) {
      const size_t count = std::min<size_t>(rest.size(), 1 + random() % 300);
      ASSERT_TRUE(file.write_vectors(rest.last(count)).ok());
      ASSERT_TRUE(file.write_vectors(rest.last(count)).ok());  // Replaces the end of the file.
      rest = rest.first(rest.size() - count);
    }

    std::map<Version, EncodedVector> actual;
    std::string live_entries;
    const auto add_vector = [&](const StoredVector& stored) {
      actual[stored.version] = stored.vector;
      append_record_entry(stored, kFirstSpace, live_entries);
    };
    ASSERT_TRUE(file.visit_vectors({0, kVersionCount + 1}, add_vector).ok());
    ASSERT_EQ(actual, expected);
    ASSERT_EQ(count_nonzero_bytes(data_path), live_entries.size());
  }
}

}  // namespace
}  // namespace driftless
