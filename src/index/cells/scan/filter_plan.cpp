#include "index/cells/scan/filter_plan.h"

#include <cmath>

#include "index/scan/narrow_filter.h"

namespace driftless {
namespace {

// A filter weakens the limit, so the search finds more matches. Each costs this much, without and with its
// test.
constexpr double kMatchNs = 700;
constexpr double kTestedMatchNs = 3000;
// For each row: finding its slot, and before that listing it without bitmaps.
constexpr double kLocatedRowNs = 8;
constexpr double kListedRowNs = 25;
// A given limit is the k-th distance of many nodes, so it leaves about this many hits to one.
constexpr double kLimitedHitCount = 1;
// A search with such a limit starts with row tests, until they have cost this share of the least that bitmaps
// do.
constexpr double kBlindTestShare = 0.04;
// After a sample has predicted that tests are cheaper, it is this share of the alternative.
constexpr double kPredictedTestShare = 1;
// Listing cannot be split into steps. This keeps it within a few milliseconds.
constexpr double kMaxCandidateCount = 600'000;
// With more candidates, bitmaps are faster.
constexpr double kMaxCandidateShare = 0.02;

WorkCost round_cost(double nanoseconds) {
  return WorkCost(std::llround(nanoseconds));
}

}  // namespace

FilterPlan::FilterPlan(Search& search) : search_(search) {
  if (search.filter->has_all_bitmaps()) {
    state_ = State::kBuildingBitmaps;
  } else if (search.has_max_distance()) {
    state_ = State::kTesting;
    row_test_limit_ = std::chrono::round<WorkCost>(kBlindTestShare * search.filter->estimate_bitmap_cost(0));
  }
}

void FilterPlan::run_step(WorkCost& cost, WorkCost max_cost) {
  if (state_ == State::kBuildingBitmaps || has_sampled_) {
    state_ = build_bitmaps(cost, max_cost);
  } else {
    state_ = choose_method(cost);
  }
}

double FilterPlan::get_hit_count() const {
  return search_.has_max_distance() ? kLimitedHitCount : search_.query.k;
}

// With n of all rows accepted, there are hit_count * row_count / n matches.
double FilterPlan::compute_break_even_row_count(double match_ns, double row_ns) const {
  return std::sqrt(get_hit_count() * static_cast<double>(search_.row_count) * match_ns / row_ns);
}

FilterPlan::State FilterPlan::choose_method(WorkCost& cost) {
  if (try_list_rows(compute_break_even_row_count(kTestedMatchNs, kListedRowNs), cost)) {
    return State::kFinal;
  }
  has_sampled_ = true;
  const auto [accepted_share, bitmap_cost] = search_.filter->sample_segments(cost);
  accepted_share_ = accepted_share;
  const double match_count = get_hit_count() / accepted_share;
  const WorkCost alternative_cost =
      bitmap_cost +
      round_cost(std::min(kLocatedRowNs * accepted_share * static_cast<double>(search_.row_count),
                          kMatchNs * match_count));
  row_test_limit_ = std::chrono::round<WorkCost>(kPredictedTestShare * alternative_cost);
  if (round_cost(kTestedMatchNs * match_count) < alternative_cost) {
    return State::kTesting;
  }
  // A conjunction of wide conditions has many candidates, and still few rows.
  const auto row_count = static_cast<double>(search_.row_count);
  const bool is_narrow = accepted_share * row_count <= compute_break_even_row_count(kMatchNs, kLocatedRowNs);
  return is_narrow && try_list_rows(kMaxCandidateShare * row_count, cost) ? State::kFinal
                                                                          : State::kBuildingBitmaps;
}

bool FilterPlan::try_list_rows(double max_candidate_count, WorkCost& cost) {
  const auto rows =
      list_accepted_rows(*search_.query.filter, search_.segments,
                         static_cast<size_t>(std::min(kMaxCandidateCount, max_candidate_count)), cost);
  if (rows) {
    locate_rows(*rows, cost);
  }
  return rows.has_value();
}

FilterPlan::State FilterPlan::build_bitmaps(WorkCost& cost, WorkCost max_cost) {
  RowFilter& filter = *search_.filter;
  filter.build_bitmaps(cost, max_cost);
  if (!filter.has_all_bitmaps()) {
    return State::kBuildingBitmaps;
  }
  const auto accepted_count = static_cast<double>(filter.get_accepted_row_count());
  if (accepted_count > compute_break_even_row_count(kMatchNs, kLocatedRowNs)) {
    accepted_share_ = accepted_count / static_cast<double>(search_.row_count);
    return State::kFinal;
  }
  std::vector<SearchRow> accepted_rows;
  accepted_rows.reserve(filter.get_accepted_row_count());
  for (uint32_t segment = 0; segment < search_.segments.size(); ++segment) {
    if (const std::optional<RowBitmap>& rows = filter.get_bitmap(segment)) {
      rows->visit_rows([&](uint32_t row) { accepted_rows.push_back({segment, row}); });
    }
  }
  locate_rows(accepted_rows, cost);
  return State::kFinal;
}

void FilterPlan::locate_rows(std::span<const SearchRow> accepted_rows, WorkCost& cost) {
  const auto accepted_count = static_cast<double>(accepted_rows.size());
  accepted_share_ = accepted_count / static_cast<double>(std::max<size_t>(1, search_.row_count));
  slot_filter_.emplace(accepted_rows, search_);
  cost += round_cost(kLocatedRowNs * accepted_count);
}

}  // namespace driftless
