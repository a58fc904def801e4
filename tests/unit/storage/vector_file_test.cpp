#include "storage/vectors/vector_file.h"

#include <gtest/gtest.h>

#include <fstream>
#include <map>
#include <random>

#include "support/temporary_directory.h"

namespace driftless {
namespace {

constexpr SpaceId kSpace{7};
constexpr Version kVersionCount = 10'000;

size_t count_nonzero_bytes(const std::filesystem::path& path) {
  std::ifstream file(path);
  return std::count_if(std::istreambuf_iterator<char>(file), {}, [](char byte) { return byte != 0; });
}

TEST(VectorFile, keeps_only_the_newest_vectors_after_dense_and_sparse_rewrites) {
  const TemporaryDirectory directory;
  const std::filesystem::path data_path = directory.get_path() / "data";
  std::mt19937 random(1);
  std::map<Version, EncodedVector> expected;
  for (const uint32_t rewritten_percent : {100, 100, 93, 50, 1, 100}) {
    VectorFile file(kSpace, directory.get_path() / "slots", data_path);
    ASSERT_TRUE(file.open_files().ok());
    const Version erased_version = 1 + random() % kVersionCount;
    ASSERT_TRUE(file.erase_vector(erased_version).ok());
    std::vector<StoredVector> vectors;
    for (Version version = 1; version <= kVersionCount; ++version) {
      if (random() % 100 < rewritten_percent) {
        expected[version] = EncodedVector(1 + random() % 400, static_cast<char>('a' + random() % 26));
        vectors.push_back({version, kSpace, expected[version]});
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
    size_t live_bytes = 0;
    const auto add_vector = [&](const StoredVector& stored) {
      actual[stored.version] = stored.vector;
      live_bytes += stored.vector.size();
    };
    ASSERT_TRUE(file.visit_vectors({0, kVersionCount + 1}, add_vector).ok());
    ASSERT_EQ(actual, expected);
    ASSERT_EQ(count_nonzero_bytes(data_path), live_bytes);
  }
}

}  // namespace
}  // namespace driftless
