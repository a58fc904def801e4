// Property: on every instruction set, stage 1 keeps a single row whose bound reaches the limit exactly.
#include <gtest/gtest.h>

#include "index/cells/kernels/cell_kernels.h"

namespace driftless {
namespace {

// The bound of a row's word includes word_weight, but the row's tile has no term.
bool is_weighed_row_kept(const CellKernels& kernels, int32_t word_score, uint8_t word_weight,
                         int32_t min_score) {
  static const ProjectedQuery kQuery{};
  PartitionScan scan;
  scan.word_mask = 1;
  const std::array rows{ListedRow{.index = 0, .slot = 0, .level = get_score_level(word_score)}};
  WeighedRow weighed_row{};
  return kernels.weigh_rows(scan, rows, &word_weight, kQuery, min_score, &weighed_row) == 1;
}

TEST(RowWeighingTest, keeps_a_row_at_the_limit_and_drops_one_a_level_below) {
  constexpr int32_t kLevelScore = 1 << kScoreLevelShift;
  for (const InstructionSet instruction_set : get_supported_instruction_sets()) {
    const CellKernels& kernels = get_cell_kernels(instruction_set);
    for (const uint8_t word_weight : {0, 1, 200}) {
      for (int32_t word_score = 0; word_score < (kMaxScoreLevel + 4) * kLevelScore; word_score += 51) {
        const int32_t row_score = word_score - kTermWeightUnit * word_weight;
        ASSERT_TRUE(is_weighed_row_kept(kernels, word_score, word_weight, row_score)) << word_score;
        // The last level has no upper bound.
        ASSERT_EQ(is_weighed_row_kept(kernels, word_score, word_weight, row_score + kLevelScore),
                  get_score_level(word_score) == kMaxScoreLevel)
            << word_score;
      }
    }
  }
}

}  // namespace
}  // namespace driftless
