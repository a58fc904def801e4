#include "index/scan/row_filter.h"

#include <cmath>
#include <ranges>

#include "index/prefetch.h"

namespace driftless {
namespace {

constexpr double kBitmapRowNs = 0.04;

constexpr size_t kPrefetchedSegmentCount = 16;

const Filter kNoFilter;

}  // namespace

RowFilter::RowFilter(const Filter& filter, std::span<const SegmentView* const> segments)
    : filter_(filter), segments_(segments) {
  for (const Condition& condition : filter.conditions) {
    lookup_cost_ += estimate_lookup_cost(condition) * std::ssize(segments);
  }
}

RowFilter::RowFilter(const SegmentRows& accepted_rows, std::span<const SegmentView* const> segments)
    : RowFilter(kNoFilter, segments) {
  DRIFTLESS_CHECK(accepted_rows.size() == segments.size());
  bitmaps_.resize(segments.size());
  for (size_t segment = 0; segment < segments.size(); ++segment) {
    if (const size_t row_count = accepted_rows[segment].count_rows(); row_count > 0) {
      accepted_row_count_ += row_count;
      bitmaps_[segment] = accepted_rows[segment];
    }
  }
  bitmap_count_ = segments.size();
}

WorkCost RowFilter::estimate_bitmap_cost(size_t row_count) const {
  return lookup_cost_ + WorkCost(std::llround(kBitmapRowNs * static_cast<double>(row_count)));
}

void RowFilter::prefetch_segments(size_t first_segment) const {
  const auto views = segments_.subspan(first_segment) | std::views::take(kPrefetchedSegmentCount);
  for (const SegmentView* view : views) {
    prefetch_address(view->attributes->get_parts().data());
  }
  absl::InlinedVector<const AttributeTable*, 2 * kPrefetchedSegmentCount> tables;
  for (const SegmentView* view : views) {
    // A segment has more tables only for a short time.
    for (const AttributeIndex::Part& part : view->attributes->get_parts() | std::views::take(2)) {
      tables.push_back(part.table.get());
    }
  }
  AttributeTable::prefetch_lookups(tables, filter_);
}

void RowFilter::build_bitmaps(WorkCost& cost, WorkCost max_cost) {
  bitmaps_.resize(segments_.size());  // Few searches get here, so the constructor leaves it empty.
  for (size_t segment = get_bitmap_count(); segment < segments_.size();) {
    if (!evaluation_) {
      if (segment % kPrefetchedSegmentCount == 0) {
        prefetch_segments(segment);
      }
      evaluation_.emplace(filter_, *segments_[segment]->attributes, segments_[segment]->row_count);
    }
    while (!evaluation_->is_finished()) {
      if (cost >= max_cost) {
        return;
      }
      evaluation_->run_step(cost);
    }
    if (evaluation_->get_accepted_row_count() > 0) {
      accepted_row_count_ += evaluation_->get_accepted_row_count();
      bitmaps_[segment] = evaluation_->take_accepted_rows();
    }
    evaluation_.reset();
    bitmap_count_.store(++segment, std::memory_order_release);
  }
}

void RowFilter::prefetch_rows(std::span<const SearchRow> rows) const {
  if (has_all_bitmaps()) {
    std::ranges::for_each(rows, std::bind_front(&RowFilter::prefetch_bitmap, this));
    return;
  }
  rows = rows.first(std::min(rows.size(), kMaxPrefetchedRowCount));
  for (const SearchRow row : rows) {
    prefetch_address(segments_[row.segment]->attributes.get());
  }
  for (const SearchRow row : rows) {
    prefetch_address(segments_[row.segment]->attributes->get_parts().data());
  }
  absl::InlinedVector<AttributeTable::TableRow, kMaxPrefetchedRowCount> table_rows;
  for (const SearchRow row : rows) {
    if (const AttributeIndex::Part* part = segments_[row.segment]->attributes->find_part(row.row)) {
      prefetch_bytes(part->table.get(), sizeof(AttributeTable));
      table_rows.push_back({part->table.get(), row.row - part->first_row});
    }
  }
  AttributeTable::prefetch_tests(table_rows, filter_);
}

bool RowFilter::accepts_row(SearchRow row, WorkCost& cost) const {
  if (row.segment < get_bitmap_count()) {
    return !is_rejected_by_bitmap(row);
  }
  return segments_[row.segment]->attributes->matches_filter(filter_, row.row, cost);
}

}  // namespace driftless
