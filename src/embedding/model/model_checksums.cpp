#include "embedding/model/model_checksums.h"

#include "common/hash.h"
#include "embedding/cells/term_model.h"
#include "embedding/kernels/kernel_dispatch.h"
#include "embedding/model/byte_view.h"
#include "embedding/split_mix.h"

namespace driftless {

ModelChecksums::ModelChecksums(const ModelParameters& pristine)
    : rows(pristine.table->rows.size()),
      cells(pristine.cells ? pristine.cells->compute_checksums() : CellChecksums()),
      settings(compute_settings_checksum(pristine)) {
  SplitMix generator(0);
  for (uint64_t& multiplier : multipliers) {
    multiplier = generator.draw_bits() | 1;
  }
  std::array<uint64_t, kDimensionCount> input_multipliers;
  for (size_t input = 0; input < kDimensionCount; ++input) {
    input_multipliers[input] = compute_linear_checksum(pristine.projection->get_matrix()[input], multipliers);
  }
  const WeightTable& table = *pristine.table;
  run_with_kernel(get_fastest_embedding_kernel(), [&](auto /*register_size*/) {
    for (size_t row = 0; row < rows.size(); ++row) {
      rows[row] = table.weights[row] * compute_linear_checksum(table.rows[row], input_multipliers);
    }
  });
}

uint64_t compute_settings_checksum(const ModelParameters& parameters) {
  const TokenizerSettings& tokenizer = parameters.tokenizer;
  const std::array<uint64_t, 8> fields = {parameters.terms ? parameters.terms->compute_checksum() : 0,
                                          tokenizer.max_word_length,
                                          tokenizer.stem_length,
                                          tokenizer.joins_runs,
                                          tokenizer.folds_ascii_case,
                                          tokenizer.characters->get_checksum(),
                                          tokenizer.vocabulary->get_checksum(),
                                          std::bit_cast<uint64_t>(parameters.output_scale)};
  return hash_bytes(view_array_bytes(fields), hash_bytes(view_array_bytes(parameters.frequency_weights)));
}

}  // namespace driftless
