#include "embedding/model/model_parameters.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "embedding/split_mix.h"

namespace driftless {

Projection::Projection(const ProjectionMatrix& matrix) : matrix_(matrix) {
  for (size_t input = 0; input < kDimensionCount; input += 2) {
    for (size_t output = 0; output < kDimensionCount; ++output) {
      input_pairs_[input / 2][output] = {matrix[input][output], matrix[input + 1][output]};
    }
  }
}

ModelParameters create_initial_parameters(uint32_t format_version) {
  constexpr uint32_t kStemLength = 6;
  ModelParameters parameters{.tokenizer = get_format_settings(format_version)};
  parameters.tokenizer.stem_length = kStemLength;
  parameters.tokenizer.characters = std::make_shared<CharacterTable>(CharacterTable::build(format_version));
  for (uint32_t count = 1; count <= kMaxOccurrenceCount; ++count) {
    parameters.frequency_weights[count - 1] =
        std::min<long>(std::lround(8 * (1 + std::log(count))), kMaxFrequencyWeight);
  }
  return parameters;
}

AlignedRow<int8_t> create_seeded_row(uint64_t seed, size_t row_index) {
  SplitMix generator(seed, row_index);
  AlignedRow<int8_t> row;
  for (size_t offset = 0; offset < kDimensionCount; offset += sizeof(uint64_t)) {
    const uint64_t bits = generator.draw_bits();
    std::memcpy(&row[offset], &bits, sizeof(bits));
  }
  for (int8_t& component : row) {
    component = component == INT8_MIN ? int8_t{0} : component;
  }
  return row;
}

std::shared_ptr<const WeightTable> create_seeded_table(const Vocabulary& vocabulary, uint64_t seed) {
  constexpr uint16_t kContentWordWeight = 512;
  constexpr uint16_t kStopWordWeight = 128;
  auto table = std::make_shared<WeightTable>(vocabulary.get_row_count());
  for (size_t row = 0; row < vocabulary.get_row_count(); ++row) {
    table->rows[row] = create_seeded_row(seed, row);
    table->weights[row] = row < vocabulary.get_stop_word_count() ? kStopWordWeight : kContentWordWeight;
  }
  return table;
}

}  // namespace driftless
