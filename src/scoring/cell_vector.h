// The vectors of model format 3, their encoding and distance. See docs/internals/model-specification.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "common/types.h"

namespace driftless {

// Identifies a word, a stem or a word pair.
using TermKey = uint32_t;

inline constexpr size_t kMaxCellCount = 256;
inline constexpr size_t kMaxAxisCount = 32;
// A fitted model leaves all but the first group of most cells zero.
inline constexpr size_t kAxisGroupSize = 8;
inline constexpr size_t kMaxQueryTermCount = 16;
// The score that one unit of QueryTerm::weight adds.
inline constexpr int32_t kTermWeightUnit = 128;
inline constexpr uint32_t kMaxTermWeightSum = 255;
// A distance is this value minus the score. No coordinates and weights can reach it.
inline constexpr int32_t kZeroScoreDistance = 1'000'000;
static_assert(kMaxAxisCount * 128 * 128 + kMaxTermWeightSum * kTermWeightUnit < kZeroScoreDistance);

// Zero from the space's axis_count on.
using CellCoordinates = std::array<int8_t, kMaxAxisCount>;

// Two groups of axes as the dot product instructions read them.
struct alignas(64) InterleavedAxes {
  static constexpr size_t kAxisCount = 2 * kAxisGroupSize;

  std::array<int8_t, kAxisCount * sizeof(Code)> values;  // [dimension / 4][axis][dimension % 4]
  std::array<int32_t, kAxisCount> sums;                  // Of each axis's components.
};

struct CellAxes {
  uint32_t cell_count = 0;
  uint32_t axis_count = 0;  // Of each cell: 16, 24 or 32.
  std::vector<Code> axes;   // [cell][axis]. Each is a unit vector times 128.
  // The first index in `axes` of each group of kAxisGroupSize that is not all zero. A SpaceScorer sets it,
  // and the copy of those groups.
  std::vector<uint16_t> nonzero_groups;
  std::vector<InterleavedAxes> interleaved_groups;
};

struct CellPassage {
  uint8_t cell = 0;
  CellCoordinates coordinates{};
  std::vector<TermKey> terms;  // Strictly ascending.

  bool operator==(const CellPassage&) const = default;
};

struct QueryTerm {
  TermKey key = 0;
  uint8_t weight = 0;  // Positive.

  bool operator==(const QueryTerm&) const = default;
};

struct CellQuery {
  Code code{};
  // By strictly ascending key. The weights sum to at most kMaxTermWeightSum.
  absl::InlinedVector<QueryTerm, kMaxQueryTermCount> terms;

  bool operator==(const CellQuery&) const = default;
};

EncodedVector encode_cell_passage(const CellPassage& passage, uint32_t axis_count);
// The two steps of encode_cell_passage, for an embedder that knows the terms before the cell.
//
// The keys follow the cell and the coordinates as Exp-Golomb codes, the lowest bit first, padded with zeros
// to a byte. Let min_key be the previous key plus 1, or 0; order the bit width of min_key / 32; value = key -
// min_key + 2^order; and width the bit width of value minus 1. A code is (width - order) zeros, a one, and
// the low width bits of value.
EncodedVector encode_passage_terms(std::span<const TermKey> terms, uint32_t axis_count);
void set_passage_position(uint8_t cell, std::span<const int8_t> coordinates, EncodedVector& vector);
// Overwrites passage, and reuses its memory.
[[nodiscard]] Status decode_cell_passage(std::string_view bytes, const CellAxes& axes, CellPassage& passage);

EncodedVector encode_cell_query(const CellQuery& query);
[[nodiscard]] Result<CellQuery> decode_cell_query(std::string_view bytes);

// Returns the rounded coordinates of code along the axes of one cell.
CellCoordinates project_query(const CellAxes& axes, const Code& code, uint32_t cell);

// projection is that of the query's code in the passage's cell.
uint32_t compute_cell_distance(const CellQuery& query, const CellCoordinates& projection,
                               const CellPassage& passage);

}  // namespace driftless
