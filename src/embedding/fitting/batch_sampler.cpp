#include "embedding/fitting/batch_sampler.h"

#include <algorithm>
#include <utility>

namespace driftless {
namespace {

// Permutes the groups of group_size successive values. Unlike std::shuffle, it is the same with every
// library.
void shuffle_groups(std::span<uint32_t> values, size_t group_size, SplitMix& generator) {
  for (size_t group = 1; group < values.size() / group_size; ++group) {
    if (const size_t other_group = generator.draw_index(group + 1); other_group != group) {
      std::ranges::swap_ranges(values.subspan(group * group_size, group_size),
                               values.subspan(other_group * group_size, group_size));
    }
  }
}

}  // namespace

BatchSampler::BatchSampler(std::vector<uint32_t> passages, size_t batch_size, uint64_t seed)
    : passages_(std::move(passages)), batch_size_(batch_size), generator_(seed) {}

std::span<const uint32_t> BatchSampler::sample_batch() {
  if (next_index_ + batch_size_ > epoch_order_.size()) {
    start_epoch();
  }
  return std::span(epoch_order_).subspan(std::exchange(next_index_, next_index_ + batch_size_), batch_size_);
}

void BatchSampler::start_epoch() {
  epoch_order_ = passages_;
  std::ranges::rotate(epoch_order_, epoch_order_.begin() + generator_.draw_index(passages_.size()));
  for (size_t first = 0; first < epoch_order_.size(); first += kWindowSize) {
    shuffle_groups({&epoch_order_[first], std::min(kWindowSize, epoch_order_.size() - first)}, 1, generator_);
  }
  shuffle_groups(epoch_order_, kGroupSize, generator_);
  next_index_ = 0;
}

}  // namespace driftless
