// The tokenizer's fast path: computes the token of each run as if it were a word by itself.
#pragma once

#include <cstdint>
#include <vector>

#include "embedding/kernels/lanes.h"
#include "embedding/text/normalized_text.h"
#include "embedding/text/token.h"

namespace driftless {

// Works on a vector register of runs at a time. Reuses its buffers between texts.
class PlainWords {
 public:
  // max_word_length and stem_length are those of TokenizerSettings.
  void assign(const NormalizedText& text, uint32_t max_word_length, uint32_t stem_length,
              EmbeddingKernel kernel);

  // Copies the tokens of the runs from first_run on, and returns their number. Stops at the first run that is
  // not a short ASCII word, or to which a rule of word_rules.h may apply. The outputs are those of
  // TokenColumns, and up to kMaxLaneCount further elements of each are overwritten.
  template <size_t Bytes>
  size_t copy_tokens(size_t first_run, uint64_t* keys, uint64_t* stem_keys, uint64_t* descriptors) const {
    using Operations = LaneOperations<Bytes>;
    const uint64_t* run_keys = &keys_[first_run];
    const uint64_t* run_stem_keys = &stem_keys_[first_run];
    const uint64_t* run_descriptors = &descriptors_[first_run];
    for (size_t index = 0;; index += Operations::kLaneCount) {
      const auto descriptor = Operations::load_lanes(run_descriptors + index);
      std::memcpy(keys + index, run_keys + index, Bytes);
      std::memcpy(stem_keys + index, run_stem_keys + index, Bytes);
      std::memcpy(descriptors + index, &descriptor, Bytes);
      if (const uint32_t stop_mask = extract_lane_signs(Operations::is_equal(descriptor, 0))) {
        return index + std::countr_zero(stop_mask);
      }
    }
  }

 private:
  void load_runs(const NormalizedText& text);
  template <size_t Bytes>
  void read_separators(std::span<const uint32_t> boundaries, uint64_t max_number_size);
  template <size_t Bytes>
  void compute_tokens(std::span<const uint32_t> boundaries, uint32_t max_word_length, uint32_t stem_length);
  void hash_long_runs(const NormalizedText& text);
  template <size_t Bytes>
  void mix_keys(size_t run_count, bool has_stems);

  std::vector<uint64_t> long_runs_;  // The indexes of the runs of more than eight bytes.
  size_t long_run_count_ = 0;
  // Per run. Its first eight bytes, and those around its boundaries.
  std::vector<uint64_t> prefixes_;
  std::vector<uint64_t> contexts_;
  std::vector<uint64_t> keys_;
  std::vector<uint64_t> stem_keys_;
  std::vector<uint64_t> descriptors_;  // Zero where copy_tokens stops.
};

}  // namespace driftless
