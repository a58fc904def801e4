#include "scoring/space_scorer.h"

#include <algorithm>

#include "common/hash.h"

namespace driftless {
namespace {

constexpr double kUnitDotProduct = 127 * 127;

CellAxes list_nonzero_groups(CellAxes axes) {
  axes.nonzero_groups.clear();
  for (size_t first_axis = 0; first_axis < axes.axes.size(); first_axis += kAxisGroupSize) {
    if (std::ranges::any_of(std::span(axes.axes).subspan(first_axis, kAxisGroupSize),
                            [](const Code& axis) { return axis != Code{}; })) {
      axes.nonzero_groups.push_back(first_axis);
    }
  }
  return axes;
}

CellAxes interleave_nonzero_groups(CellAxes axes) {
  constexpr size_t kAxisCount = InterleavedAxes::kAxisCount;
  axes.interleaved_groups.assign((axes.nonzero_groups.size() + 1) / 2, {});
  for (size_t index = 0; index < axes.nonzero_groups.size() * kAxisGroupSize; ++index) {
    const Code& axis = axes.axes[axes.nonzero_groups[index / kAxisGroupSize] + index % kAxisGroupSize];
    InterleavedAxes& output = axes.interleaved_groups[index / kAxisCount];
    for (size_t dimension = 0; dimension < axis.size(); ++dimension) {
      output.values[(dimension / 4 * kAxisCount + index % kAxisCount) * 4 + dimension % 4] = axis[dimension];
      output.sums[index % kAxisCount] += axis[dimension];
    }
  }
  return axes;
}

template <typename Element>
uint64_t hash_vector(const std::vector<Element>& elements, uint64_t seed) {
  return hash_bytes({reinterpret_cast<const char*>(elements.data()), elements.size() * sizeof(Element)},
                    seed);
}

}  // namespace

SpaceScorer::SpaceScorer(CellAxes cell_axes)
    : cell_axes_(interleave_nonzero_groups(list_nonzero_groups(std::move(cell_axes)))),
      checksum_(compute_checksum()) {}

uint64_t SpaceScorer::compute_checksum() const {
  const CellAxes* axes = find_cell_axes();
  if (axes == nullptr) {
    return 0;
  }
  const uint64_t counts = uint64_t{axes->cell_count} << 32 | axes->axis_count;
  return hash_vector(axes->axes,
                     hash_vector(axes->interleaved_groups, hash_vector(axes->nonzero_groups, counts)));
}

void SpaceScorer::restore_axes(const SpaceScorer& pristine) const {
  if (cell_axes_) {
    cell_axes_->replace_value(*pristine.find_cell_axes());
  }
  checksum_ = pristine.checksum_.load();
}

void SpaceScorer::decode_passage(std::string_view vector, DecodedPassage& passage) const {
  if (const CellAxes* axes = find_cell_axes()) {
    DRIFTLESS_CHECK(decode_cell_passage(vector, *axes, passage.cell_passage));
  } else {
    passage.code = parse_code(vector).value();
  }
}

double SpaceScorer::compute_score(uint32_t distance) const {
  return cell_axes_ ? (kZeroScoreDistance - static_cast<double>(distance)) / kUnitDotProduct
                    : 1 - distance / (2 * kUnitDotProduct);
}

Result<QueryScorer> QueryScorer::create(SpaceScorerPointer space, std::string_view query_vector) {
  Result<CellQuery> query =
      space->find_cell_axes() != nullptr
          ? decode_cell_query(query_vector)
          : parse_code(query_vector).map([](const Code& code) { return CellQuery{code}; });
  DRIFTLESS_RETURN_IF_ERROR(query);
  return QueryScorer(std::move(space), std::move(*query));
}

uint32_t QueryScorer::compute_distance(std::string_view passage_vector) {
  space_->decode_passage(passage_vector, passage_);
  return compute_distance(passage_);
}

uint32_t QueryScorer::compute_distance(const DecodedPassage& passage) {
  const CellAxes* axes = space_->find_cell_axes();
  if (axes == nullptr) {
    return driftless::compute_distance(query_.code, passage.code);
  }
  const auto [projection, is_new] = projections_.try_emplace(passage.cell_passage.cell);
  if (is_new) {
    projection->second = project_query(*axes, query_.code, passage.cell_passage.cell);
  }
  return compute_cell_distance(query_, projection->second, passage.cell_passage);
}

}  // namespace driftless
