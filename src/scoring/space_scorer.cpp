#include "scoring/space_scorer.h"

namespace driftless {
namespace {

constexpr double kUnitDotProduct = 127 * 127;

}  // namespace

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
  const CellAxes* axes = space_->find_cell_axes();
  if (axes == nullptr) {
    return driftless::compute_distance(query_.code, parse_code(passage_vector).value());
  }
  DRIFTLESS_CHECK(decode_cell_passage(passage_vector, *axes, passage_));
  const auto [projection, is_new] = projections_.try_emplace(passage_.cell);
  if (is_new) {
    projection->second = project_query(*axes, query_.code, passage_.cell);
  }
  return compute_cell_distance(query_, projection->second, passage_);
}

}  // namespace driftless
