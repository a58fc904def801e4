#include "index/selection.h"

#include <algorithm>
#include <ranges>

#include "index/attributes/filter_evaluation.h"
#include "index/range_check.h"
#include "index/store/segment.h"

namespace driftless {
namespace {

// From this many matches in a segment on, a page is read in ID order. Comparing all matches for each page
// would make a whole listing quadratic.
constexpr size_t kMinOrderedRowCount = 256;

// The result includes deleted rows.
Result<RowBitmap> evaluate_filter(const SegmentView& view, const Filter& filter, TimePoint deadline) {
  WorkCost cost{};
  DRIFTLESS_RETURN_IF_ERROR(check_ranges_are_decided(filter, view, cost));
  FilterEvaluation evaluation(filter, *view.attributes, view.row_count);
  while (!evaluation.is_finished()) {
    if (Clock::now() > deadline) {
      return make_error(ErrorCode::kTimeout, "the deadline passed while a filter was evaluated");
    }
    evaluation.run_step(cost);
  }
  return evaluation.take_accepted_rows();
}

// Collects the `limit` rows with the smallest IDs after after_id.
class PageCollector {
 public:
  PageCollector(std::string_view after_id, size_t limit) : after_id_(RowId::parse(after_id)), limit_(limit) {}

  // Returns the segments that may have a later ID, each with a lower bound of those IDs, by that bound.
  std::vector<std::pair<RowId, size_t>> order_segments(const IndexSnapshot& snapshot) const {
    std::vector<std::pair<RowId, size_t>> segments;
    for (size_t index = 0; index < snapshot.get_segments().size(); ++index) {
      const SegmentView& view = snapshot.get_segments()[index];
      const auto ordered_rows = view.segment->find_rows_by_id();
      if (!ordered_rows || ordered_rows->size() < view.row_count) {
        segments.emplace_back(after_id_, index);
      } else if (const std::span rows = skip_earlier_rows(view, *ordered_rows); !rows.empty()) {
        segments.emplace_back(view.segment->get_verified_id(rows.front()), index);
      }
    }
    std::ranges::sort(segments);
    return segments;
  }

  bool has_room_for(RowId id) const { return heap_.size() < limit_ || id < heap_.front().id; }

  void add_rows(const SegmentView& view, const RowBitmap& rows) {
    size_t ordered_count = 0;
    if (!after_id_.stem.empty() && rows.count_rows() >= kMinOrderedRowCount) {
      const auto ordered_rows = view.segment->get_rows_by_id(view.row_count);
      ordered_count = ordered_rows->size();
      for (const uint32_t row : skip_earlier_rows(view, *ordered_rows)) {
        if (row < view.row_count && rows.contains(row) && !offer_row(view, row)) {
          break;
        }
      }
    }
    if (ordered_count < view.row_count) {
      rows.visit_rows([&](uint32_t row) {
        return row >= ordered_count && view.segment->get_verified_id(row) > after_id_ && offer_row(view, row);
      });
    }
  }

  std::vector<SelectedRow> take_rows() {
    std::ranges::sort(heap_);
    return std::move(heap_);
  }

 private:
  std::span<const uint16_t> skip_earlier_rows(const SegmentView& view,
                                              std::span<const uint16_t> ordered_rows) const {
    const auto get_id = std::bind_front(&Segment::get_verified_id, view.segment.get());
    return {std::ranges::upper_bound(ordered_rows, after_id_, {}, get_id), ordered_rows.end()};
  }

  // Returns false if the page is full of smaller IDs.
  bool offer_row(const SegmentView& view, uint32_t row) {
    const RowId id = view.segment->get_verified_id(row);
    if (!has_room_for(id)) {
      return false;
    }
    if (is_row_visible(view, row)) {
      if (heap_.size() == limit_) {
        std::ranges::pop_heap(heap_);
        heap_.pop_back();
      }
      heap_.push_back({id, {view.segment.get(), row}});
      std::ranges::push_heap(heap_);
    }
    return true;
  }

  RowId after_id_;
  size_t limit_;
  std::vector<SelectedRow> heap_;  // A max-heap.
};

// Without a filter, it verifies the whole tables.
bool has_intact_attributes(const SegmentView& view, const Filter* filter) {
  const auto is_visible = [&](uint32_t row) { return is_row_visible(view, row); };
  for (const auto& part : view.attributes->get_parts()) {
    if ((part.table->is_damaged() || !(filter != nullptr ? part.table->matches_filter_checksums(*filter)
                                                         : part.table->matches_checksum())) &&
        std::ranges::any_of(std::views::iota(part.first_row, part.first_row + part.table->get_row_count()),
                            is_visible)) {
      return false;
    }
  }
  for (uint32_t row = view.attributes->get_first_buffered_row(); row < view.row_count; ++row) {
    if (is_visible(row) && !view.attributes->is_buffered_row_intact(row)) {
      return false;
    }
  }
  return true;
}

Status verify_segments(const IndexSnapshot& snapshot, bool uses_attributes, const Filter* filter,
                       const SegmentRows& read_rows) {
  for (size_t index = 0; index < snapshot.get_segments().size(); ++index) {
    const SegmentView& view = snapshot.get_segments()[index];
    const bool has_read_rows = index < read_rows.size() && read_rows[index].count_rows() > 0;
    if (!view.segment->verify_deletions(view.deletion_count) || view.segment->is_damaged() ||
        ((uses_attributes || has_read_rows) &&
         !has_intact_attributes(view, has_read_rows ? nullptr : filter))) {
      return make_error(ErrorCode::kUnavailable, "segment {} of a shard's index is damaged in memory",
                        view.segment->get_number());
    }
  }
  return {};
}

}  // namespace

Status verify_selection(const IndexSnapshot& snapshot, bool uses_attributes) {
  return verify_segments(snapshot, uses_attributes, nullptr, {});
}

Status verify_filtered_selection(const IndexSnapshot& snapshot, const Filter& filter,
                                 const SegmentRows& read_rows) {
  return verify_segments(snapshot, !filter.conditions.empty(), &filter, read_rows);
}

Result<SegmentRows> select_rows(const IndexSnapshot& snapshot, const Filter& filter, TimePoint deadline) {
  SegmentRows rows;
  for (const SegmentView& view : snapshot.get_segments()) {
    Result<RowBitmap> segment_rows = evaluate_filter(view, filter, deadline);
    DRIFTLESS_RETURN_IF_ERROR(segment_rows);
    rows.push_back(std::move(*segment_rows));
  }
  return rows;
}

uint64_t count_visible_rows(const IndexSnapshot& snapshot, const SegmentRows& rows) {
  uint64_t row_count = 0;
  for (size_t index = 0; const SegmentView& view : snapshot.get_segments()) {
    const RowBitmap& segment_rows = rows[index++];
    if (view.deletion_count == 0 && !view.is_hidden) {
      row_count += segment_rows.count_rows();
    } else {
      segment_rows.visit_rows([&](uint32_t row) { row_count += is_row_visible(view, row) ? 1 : 0; });
    }
  }
  return row_count;
}

std::vector<SelectedRow> list_visible_rows(const IndexSnapshot& snapshot, const SegmentRows& rows,
                                           std::string_view after_id, size_t limit) {
  PageCollector page(after_id, limit);
  for (const auto& [min_id, index] : page.order_segments(snapshot)) {
    if (page.has_room_for(min_id)) {
      page.add_rows(snapshot.get_segments()[index], rows[index]);
    }
  }
  return page.take_rows();
}

Result<std::vector<SelectedRow>> list_matching_rows(const IndexSnapshot& snapshot, const Filter& filter,
                                                    std::string_view after_id, size_t limit,
                                                    TimePoint deadline) {
  PageCollector page(after_id, limit);
  for (const auto& [min_id, index] : page.order_segments(snapshot)) {
    if (page.has_room_for(min_id)) {
      const SegmentView& view = snapshot.get_segments()[index];
      const Result<RowBitmap> rows = evaluate_filter(view, filter, deadline);
      DRIFTLESS_RETURN_IF_ERROR(rows);
      page.add_rows(view, *rows);
    }
  }
  return page.take_rows();
}

}  // namespace driftless
