// Expresses each vocabulary row as a sum of trained vectors, its components, so that related words share what
// is learned about any of them. Only the sums are stored, so this costs nothing when a text is embedded.
#pragma once

#include <span>
#include <vector>

#include "embedding/fitting/vocabulary_fitting.h"

namespace driftless {

// Component i is row i's own. A word adds one for its stem if other words have that stem, and a compound adds
// the components of its parts instead. A plural in s also adds its singular's own component.
class RowComposition {
 public:
  RowComposition(const TokenizerSettings& settings, std::span<const Term> terms);

  std::span<const uint32_t> get_components(uint32_t row) const {
    return {components_.data() + offsets_[row], components_.data() + offsets_[row + 1]};
  }
  // Per component, its size relative to that of a word with the same frequency and no relatives.
  std::span<const float> get_scales() const { return scales_; }

 private:
  std::vector<uint32_t> offsets_ = {0};
  std::vector<uint32_t> components_;
  std::vector<float> scales_;
};

}  // namespace driftless
