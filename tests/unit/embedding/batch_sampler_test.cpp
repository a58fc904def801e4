#include "embedding/fitting/batch_sampler.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <set>

namespace driftless {
namespace {

TEST(BatchSampler, draws_distinct_passages_in_groups_of_neighbors_and_omits_none) {
  constexpr size_t kBatchSize = 128;
  for (const uint32_t passage_count : {128, 131, 1999}) {
    std::vector<uint32_t> passages(passage_count);
    std::iota(passages.begin(), passages.end(), 0);
    BatchSampler sampler(passages, kBatchSize, 1);
    std::set<uint32_t> drawn_passages;
    for (int step = 0; step < 100; ++step) {
      const std::span<const uint32_t> batch = sampler.sample_batch();
      ASSERT_EQ(std::set(batch.begin(), batch.end()).size(), kBatchSize);
      drawn_passages.insert(batch.begin(), batch.end());
      for (size_t index = 0; index < batch.size(); ++index) {
        const auto [low, high] = std::minmax(batch[index], batch[index - index % BatchSampler::kGroupSize]);
        ASSERT_LT(std::min(high - low, passage_count + low - high), BatchSampler::kWindowSize);
      }
    }
    EXPECT_EQ(drawn_passages.size(), passage_count);
  }
}

}  // namespace
}  // namespace driftless
