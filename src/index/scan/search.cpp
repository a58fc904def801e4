#include "index/scan/search.h"

#include "index/cells/scan/cell_search.h"
#include "index/exhaustive/exhaustive_search.h"
#include "index/range_check.h"
#include "index/scan/filter_parser.h"

namespace driftless {

Status check_query_code(const Code& code) {
  if (std::ranges::min(code) < -127) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a query code has the component -128; the minimum is -127");
  }
  return {};
}

std::unique_ptr<Search> Search::create(IndexQuery query, std::span<const IndexSnapshotPointer> snapshots) {
  if (!snapshots.empty() && snapshots.front()->get_scorer()->find_cell_axes() != nullptr) {
    return std::make_unique<CellSearch>(std::move(query), snapshots);
  }
  return std::make_unique<ExhaustiveSearch>(std::move(query), snapshots);
}

Search::Search(IndexQuery index_query, std::span<const IndexSnapshotPointer> snapshots)
    : query(std::move(index_query)), collector(query, segments, *this) {
  for (const IndexSnapshotPointer& snapshot : snapshots) {
    RowPosition uncovered_begin = 0;
    for (const LayoutView& view : snapshot->get_layouts()) {
      layouts.push_back({&view, static_cast<uint32_t>(segments.size())});
      uncovered_begin = view.layout->positions.end;
    }
    const size_t first_segment = segments.size();
    for (const SegmentView& view : snapshot->get_segments()) {
      segments.push_back(&view);
      row_count += view.row_count;
    }
    for (auto segment = static_cast<uint32_t>(segments.size()); segment-- > first_segment;) {
      const uint32_t first_row = find_row(*segments[segment], uncovered_begin);
      if (first_row == segments[segment]->row_count) {
        break;
      }
      first_uncovered_rows.push_back({segment, first_row});
    }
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
  if (!query.filter || query.filter->conditions.empty()) {
    return;
  }
  if (const Status status = check_ranges_are_decided(*query.filter, segments, cost); !status) {
    error = status.error();
    return;
  }
  filter.emplace(*query.filter, segments);
}

}  // namespace driftless
