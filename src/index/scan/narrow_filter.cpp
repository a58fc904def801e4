#include "index/scan/narrow_filter.h"

#include <cmath>

#include "index/attributes/table_batch.h"

namespace driftless {
namespace {

constexpr size_t kBatchTableCount = 24;
constexpr size_t kMaxSampledTableCount = 3;
// The listing is one step of a search, so its lookups must be few.
constexpr size_t kMaxIntervalCount = 64;
// The evaluation goes on beyond the limit up to this factor, because the work so far would be lost.
constexpr size_t kCandidateLimitTolerance = 2;

// The intact tables of all segments.
struct TableList {
  std::vector<const AttributeTable*> tables;
  std::vector<SearchRow> first_rows;
};

TableList list_tables(std::span<const SegmentView* const> segments) {
  for (const SegmentView* view : segments) {
    __builtin_prefetch(view->attributes->get_parts().data());
  }
  TableList list;
  list.tables.reserve(2 * segments.size());
  list.first_rows.reserve(2 * segments.size());
  for (uint32_t segment = 0; segment < segments.size(); ++segment) {
    for (const AttributeIndex::Part& part : segments[segment]->attributes->get_parts()) {
      if (!part.table->is_damaged()) {
        list.tables.push_back(part.table.get());
        list.first_rows.push_back({segment, part.first_row});
      }
    }
  }
  return list;
}

// Returns the conditions with their estimated numbers of rows, the rarest first and the negated ones last.
std::vector<std::pair<double, const Condition*>> order_conditions(const Filter& filter, const TableList& list,
                                                                  size_t row_count, TableBatch& batch,
                                                                  WorkCost& cost) {
  std::vector<const AttributeTable*> sample;
  double run_count = 1;
  const size_t sample_size = std::min(kMaxSampledTableCount, list.tables.size());
  for (size_t index = 0; index < sample_size; ++index) {
    run_count += sample.emplace_back(list.tables[index * list.tables.size() / sample_size])
                     ->get_runs()
                     .get_run_count();
  }
  std::vector<std::pair<double, const Condition*>> conditions;
  conditions.reserve(filter.conditions.size());
  for (const Condition& condition : filter.conditions) {
    const double share =
        condition.negated ? INFINITY
                          : static_cast<double>(batch.look_up_condition(sample, condition, cost)) / run_count;
    conditions.emplace_back(share * static_cast<double>(row_count + 1), &condition);
  }
  std::ranges::sort(conditions);
  return conditions;
}

void append_buffered_rows(const Filter& filter, std::span<const SegmentView* const> segments,
                          std::vector<SearchRow>& rows, WorkCost& cost) {
  for (uint32_t segment = 0; segment < segments.size(); ++segment) {
    const SegmentView& view = *segments[segment];
    view.attributes->record_evaluation(view.row_count);
    for (uint32_t row = view.attributes->get_first_buffered_row(); row < view.row_count; ++row) {
      if (view.attributes->matches_filter(filter, row, cost)) {
        rows.push_back({segment, row});
      }
    }
  }
}

}  // namespace

std::optional<std::vector<SearchRow>> list_accepted_rows(const Filter& filter,
                                                         std::span<const SegmentView* const> segments,
                                                         size_t max_candidate_count, WorkCost& cost) {
  size_t interval_count = 0;
  for (const Condition& condition : filter.conditions) {
    interval_count += condition.intervals.size();
  }
  if (interval_count > kMaxIntervalCount || std::ranges::all_of(filter.conditions, &Condition::negated)) {
    return std::nullopt;
  }
  size_t row_count = 0;
  for (const SegmentView* view : segments) {
    row_count += view->row_count;
  }
  const TableList list = list_tables(segments);
  TableBatch batch;
  const auto conditions = order_conditions(filter, list, row_count, batch, cost);
  if (conditions.front().first > static_cast<double>(max_candidate_count)) {
    return std::nullopt;
  }
  std::vector<SearchRow> rows;
  size_t candidate_count = 0;
  for (size_t first = 0; first < list.tables.size(); first += kBatchTableCount) {
    const auto tables =
        std::span(list.tables).subspan(first, std::min(kBatchTableCount, list.tables.size() - first));
    for (const AttributeTable* table : tables) {
      prefetch_bytes(table, sizeof(AttributeTable));
    }
    candidate_count += batch.look_up_condition(tables, *conditions.front().second, cost);
    if (std::max(candidate_count, rows.size()) / kCandidateLimitTolerance > max_candidate_count) {
      return std::nullopt;
    }
    batch.select_runs(cost);
    for (const auto& [estimate, condition] : std::span(conditions).subspan(1)) {
      batch.retain_runs(*condition, cost);
    }
    batch.visit_runs([&](size_t index, std::span<const uint16_t> runs) {
      const auto [segment, first_row] = list.first_rows[first + index];
      const RowRuns& table_runs = tables[index]->get_runs();
      for (const uint32_t run : runs) {
        for (uint32_t row = table_runs.get_first_row(run), end = table_runs.get_first_row(run + 1); row < end;
             ++row) {
          rows.push_back({segment, first_row + row});
        }
      }
    });
  }
  const auto table_row_count = std::ssize(rows);
  append_buffered_rows(filter, segments, rows, cost);
  std::ranges::inplace_merge(rows, rows.begin() + table_row_count, {},
                             [](SearchRow row) { return uint64_t{row.segment} << 32 | row.row; });
  return rows;
}

}  // namespace driftless
