#include "storage/vectors/vector_file.h"

#include <gmock/gmock.h>

#include <fstream>

#include "common/files/file.h"
#include "support/temporary_directory.h"

namespace driftless {
namespace {

using testing::ElementsAre;

constexpr size_t kSlotBytes = 140;

StoredVector make_vector(Version version) {
  StoredVector vector{version, SpaceId{version + 100}};
  vector.code.fill(static_cast<int8_t>(version));
  return vector;
}

class VectorFileTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(file.open_file().ok());
    // The slot of version 29 spans two disk blocks.
    ASSERT_TRUE(
        file.write_vectors({{make_vector(28), make_vector(29), make_vector(30), make_vector(90)}}).ok());
  }

  std::vector<Version> list_versions() const {
    std::vector<Version> versions;
    const auto add_version = [&](const StoredVector& vector) {
      EXPECT_EQ(vector, make_vector(vector.version));
      versions.push_back(vector.version);
    };
    EXPECT_TRUE(file.visit_vectors({0, 200}, add_version).ok());
    return versions;
  }

  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "vectors";
  VectorFile file{path};
};

TEST_F(VectorFileTest, a_damaged_or_truncated_slot_is_empty) {
  EXPECT_THAT(list_versions(), ElementsAre(28, 29, 30, 90));
  std::fstream(path).seekp(29 * kSlotBytes + 5).put('x');
  std::filesystem::resize_file(path, 91 * kSlotBytes - 8);
  EXPECT_THAT(list_versions(), ElementsAre(28, 30));
}

TEST_F(VectorFileTest, erasure_leaves_only_zeros_and_keeps_the_neighbors) {
  ASSERT_TRUE(file.erase_vector(28).ok());
  ASSERT_TRUE(file.erase_vector(30).ok());
  EXPECT_THAT(list_versions(), ElementsAre(29, 90));
  for (const Version version : {29, 90, 5000}) {
    ASSERT_TRUE(file.erase_vector(version).ok());
  }
  EXPECT_EQ(read_file(path).value(), std::string(91 * kSlotBytes, '\0'));
}

}  // namespace
}  // namespace driftless
