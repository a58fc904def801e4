// Random filters with a given selectivity on the mixed corpus.
#pragma once

#include "benchmark/labels.h"

namespace driftless {

enum class FilterKind { kNone, kEquality, kConjunction, kRange, kWall };
inline constexpr std::array kFilterKindNames = {"none", "equality", "conjunction", "range", "wall"};

// Returns a filter that is expected to accept the share `selectivity`, at most 0.5, of a large corpus.
// Every second wall hides that share instead.
LabelFilter generate_filter(const SourceSet& sources, FilterKind kind, double selectivity,
                            RandomStream& random);

}  // namespace driftless
