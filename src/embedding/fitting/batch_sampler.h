// Chooses the passages that are each other's negatives in a training step.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "embedding/split_mix.h"

namespace driftless {

// A batch consists of groups of passages that are near each other in the input, and so mostly from one
// document. Its parties and style cannot tell these apart, which makes the model learn the subjects of
// clauses.
class BatchSampler {
 public:
  static constexpr size_t kGroupSize = 16;
  // A group is drawn from this many successive passages.
  static constexpr size_t kWindowSize = 10 * kGroupSize;

  // batch_size must be a multiple of kGroupSize, and at most passages.size().
  BatchSampler(std::vector<uint32_t> passages, size_t batch_size, uint64_t seed);

  // Returns distinct passages. The result is valid until the next call.
  std::span<const uint32_t> sample_batch();

 private:
  void start_epoch();

  const std::vector<uint32_t> passages_;
  const size_t batch_size_;
  SplitMix generator_;
  std::vector<uint32_t> epoch_order_;
  size_t next_index_ = 0;
};

}  // namespace driftless
