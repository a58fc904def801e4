#include "index/scan/search.h"

#include "index/cells/scan/cell_search.h"
#include "index/exhaustive/exhaustive_search.h"
#include "index/prefetch.h"
#include "index/range_check.h"
#include "index/scan/filter_parser.h"

namespace driftless {
namespace {

// A longer evaluation is left to the filter plan.
constexpr WorkCost kMaxOwnBitmapCost = std::chrono::microseconds(300);

// A search of a few of a node's shards meets many rows of the others for each hit. True if listing its own
// rows takes less time than rejecting those.
bool has_few_own_rows(const Search& search) {
  constexpr double kMaxOwnShare = 0.25;
  constexpr double kListedRowsPerRejectedRow = 40;
  const auto own_count = static_cast<double>(search.row_count - search.foreign_row_count);
  const double own_share = own_count / static_cast<double>(search.row_count + 1);
  return search.foreign_row_count > 0 && own_share < kMaxOwnShare &&
         own_count * own_share < kListedRowsPerRejectedRow * search.query.get_likely_hit_count();
}

}  // namespace

Status check_query_code(const Code& code) {
  if (std::ranges::min(code) < -127) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a query code has the component -128; the minimum is -127");
  }
  return {};
}

std::unique_ptr<Search> Search::create(IndexQuery query, const SearchScope& scope) {
  if (!scope.snapshots.empty() && scope.snapshots.front()->get_scorer()->find_cell_axes() != nullptr) {
    return std::make_unique<CellSearch>(std::move(query), scope);
  }
  return std::make_unique<ExhaustiveSearch>(std::move(query), scope);
}

Search::Search(IndexQuery index_query, const SearchScope& scope)
    : query(std::move(index_query)),
      snapshots(scope.snapshots),
      segments(scope.segments),
      layouts(scope.layouts),
      first_uncovered_rows(scope.first_uncovered_rows),
      foreign_row_count(scope.foreign_row_count),
      row_count(scope.row_count + foreign_row_count),
      collector(query, segments, *this) {}

// An ID is four dependent cache misses away, and each loop overlaps one of them.
void Search::prefetch_ids(std::span<const SearchRow> rows) const {
  rows = rows.first(std::min<size_t>(rows.size(), query.max_document_count));
  for (const SearchRow row : rows) {
    prefetch_address(&segments[row.segment]->segment->get_ids());
  }
  for (const SearchRow row : rows) {
    segments[row.segment]->segment->get_ids().prefetch_block(row.row);
  }
  for (const SearchRow row : rows) {
    segments[row.segment]->segment->get_ids().prefetch_run(row.row);
  }
}

void Search::prepare_filter(WorkCost& cost) {
  if (query.accepted_rows) {
    filter.emplace(*query.accepted_rows, segments);
    return;
  }
  if (const Status status = parse_query_filter(query); !status) {
    error = status.error();
    return;
  }
  const bool selects_own_rows = has_few_own_rows(*this);
  if (!query.filter && selects_own_rows) {
    query.filter = std::make_shared<const Filter>();
  }
  if (!query.filter || (query.filter->conditions.empty() && !selects_own_rows)) {
    return;
  }
  if (const Status status = check_ranges_are_decided(*query.filter, snapshots, cost); !status) {
    error = status.error();
    return;
  }
  filter.emplace(*query.filter, segments);
  if (selects_own_rows) {
    filter->build_bitmaps(cost, cost + kMaxOwnBitmapCost);
  }
}

}  // namespace driftless
