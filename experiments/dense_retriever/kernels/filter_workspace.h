// The memory in which the kernels sketch a batch of codes, and compare it with a cluster.
#pragma once

#include <cstring>
#include <vector>

#include "index/dense/kernels/prefetch_stream.h"
#include "index/dense/kernels/sketch.h"

namespace driftless {

inline constexpr size_t kMaxBatchSize = 256;

// One value per code of a batch, and room for a vector past the last.
template <typename Value>
struct alignas(64) BatchArray : std::array<Value, kMaxBatchSize + kLaneCount> {};

using QuerySet = std::array<uint32_t, kMaxBatchSize / 32>;  // One bit per code of a batch.

// What sketching the next stage requires. Every member consists of BatchArrays of 32-bit values.
struct SketchInputs {
  std::array<BatchArray<int32_t>, kGroupCount> groups;  // The biased codes.
  BatchArray<float> radii;
  BatchArray<float> arithmetic_errors;
  // Sums over the rounded fine coordinates.
  BatchArray<int32_t> fine_squared_norms;
  BatchArray<int32_t> fine_sums;
  BatchArray<float> fine_squared_errors;
  // As of the last stage that has been sketched.
  BatchArray<float> squared_residuals;
  BatchArray<float> packed_squared_norms;
  BatchArray<float> product_errors;  // The sum of the bounds of |r| * |n|.
};

// The queries that have been sketched for a stage after the first. See sketch.h.
struct StageQueries {
  // Stage 1 has all queries, each in the slot of its index, and does not use these three.
  QuerySet members;
  size_t slot_count;
  BatchArray<uint16_t> slots;  // By query.

  // By slot. Stage 1 has divided groups like stage 0, and neither biases nor shifts.
  std::array<BatchArray<int32_t>, kStageAxisCounts.back() / kGroupSize> groups;
  BatchArray<int32_t> level_biases;  // They turn a . b into a . (b - 7.5), and make the shift round up.
  BatchArray<int32_t> shifts;
  BatchArray<int32_t> trailers;
  BatchArray<int32_t> min_scores;
};

// Codes, and their sketches in the current cluster. Stages 2 and 3 are sketched only where they are needed.
struct SketchBatch {
  // Unused lanes are sketched too, so they hold valid codes.
  SketchBatch() {
    for (BatchArray<int32_t>& group : inputs.groups) {
      group.fill(kBiasBits);
    }
  }

  void add_code(const BiasedCode& code, int32_t squared_norm) {
    for (size_t group = 0; group < kGroupCount; ++group) {
      std::memcpy(&inputs.groups[group][size], &code.components[group * kGroupSize], kGroupSize);
    }
    squared_norms[size++] = squared_norm;
  }

  PrefetchStream stream;  // Every kernel that takes the batch advances it.
  size_t size = 0;
  SketchInputs inputs{};
  SketchInputs selected_inputs{};  // Temporary.
  BatchArray<int32_t> squared_norms{};
  BatchArray<int32_t> max_distances{};

  // Stage 0. Groups are signed bytes.
  BatchArray<int32_t> box_group{};
  // Without a byte dot product instruction, the fine bytes of queries are even, and these are their halves.
  std::array<BatchArray<int32_t>, kHeadGroupCount> divided_groups{};
  BatchArray<int32_t> masked_group{};  // The last of those without the residual norm, for stage 1.
  BatchArray<int32_t> min_scores{};
  BatchArray<int32_t> max_box_distances{};

  std::array<StageQueries, kStageCount> stages{};  // Element 0 is unused.
};

// The blocks that each stage compares with a query at once. More share its loads, but are ruled out less.
inline constexpr std::array<size_t, kStageCount> kPairBlockCounts = {kSketchTileBlockCount, 2, 2, 1};
static_assert(kPairBlockCounts.back() == 1);

// The reusable memory of Kernels::filter_chunk, and its output.
struct FilterWorkspace {
  // A pair is the index of a query, plus its first block shifted by this.
  static constexpr int kBlockShift = 16;
  // The length of the lists, with room for a vector past their end.
  static constexpr size_t kMaxPairCount =
      kMaxBatchSize * kMaxChunkTileCount * kSketchTileBlockCount + 6 * kLaneCount;

  SketchBatch queries;
  // Moving averages, which guide the stream: the share of each stage's blocks that some query needed.
  std::array<float, kStageCount> needed_shares{};

  // The input of each stage, and then the pairs that remain.
  std::array<std::vector<uint32_t>, kStageCount + 1> pairs;
  std::vector<uint32_t> run_ends;  // Of the current stage: where the pairs of each block end.
  // The dot products so far, which a stage passes on to the next, and where each pair has them.
  std::vector<Lanes<int32_t>> sums;
  std::array<std::vector<uint32_t>, kStageCount + 1> sum_indexes;
  std::vector<uint16_t> row_masks;  // The output of the latest stage: one bit per row that remains.

  // Output: the pairs that no bound has ruled out. The vectors may be longer than candidate_count.
  size_t candidate_count = 0;
  std::vector<uint32_t> candidate_tags;
  std::vector<uint32_t> candidate_queries;
  // The pairs of a block and a query that entered each stage. They accumulate over calls.
  std::array<uint64_t, kStageCount> block_pair_counts{};
};

}  // namespace driftless
