#include "replica/vectors/vector_cache.h"

#include <gmock/gmock.h>

#include "common/hash.h"

namespace driftless {
namespace {

using testing::ElementsAre;

const std::vector<EncodedVector> kVectors{"first", "second"};
const std::vector<uint64_t> kDigests{compute_vector_digest(kVectors[0]), compute_vector_digest(kVectors[1])};

TEST(VectorCache, copies_all_vectors_or_none_and_keeps_them) {
  VectorCache cache;
  cache.insert({kVectors[0]});
  EXPECT_EQ(cache.copy_vectors(kDigests), std::nullopt);
  cache.insert({kVectors[1]});
  EXPECT_EQ(cache.copy_vectors(kDigests), kVectors);
  EXPECT_THAT(cache.take(kDigests), ElementsAre(kVectors[0], kVectors[1]));
}

TEST(VectorCache, returns_an_evictable_vector_once_and_only_for_its_digest) {
  VectorCache cache;
  cache.insert_evictable(std::span(kVectors).first(1));
  const std::vector<uint64_t> colliding_digests{kDigests[0] ^ uint64_t{1} << 63};
  EXPECT_THAT(cache.take(colliding_digests), ElementsAre(std::nullopt));
  EXPECT_THAT(cache.take(kDigests), ElementsAre(kVectors[0], std::nullopt));
  EXPECT_THAT(cache.take(kDigests), ElementsAre(std::nullopt, std::nullopt));
}

}  // namespace
}  // namespace driftless
