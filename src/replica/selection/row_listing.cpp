#include "replica/selection/row_listing.h"

#include "index/attributes/field_reader.h"
#include "index/store/segment.h"
#include "schema/sort_key.h"

namespace driftless {
namespace {

// Collects the `limit` rows with the smallest positions after after_position.
class SortedPageCollector {
 public:
  SortedPageCollector(const proto::ListOrder& order, FieldType type, std::string_view after_position,
                      size_t limit)
      : order_(order), type_(std::move(type)), after_position_(after_position), limit_(limit) {}

  Status add_rows(const SegmentView& view, const RowBitmap& rows) {
    std::vector<std::string> keys;
    const Grouping grouping(order_.field());
    FieldReader reader(order_.field(), [&](std::string_view value_key) {
      keys.push_back(make_sort_key(type_, grouping, value_key, order_.is_descending()));
      return static_cast<uint32_t>(keys.size() - 1);
    });
    Status status;
    std::string key;
    bool is_key_in_page = false;
    rows.visit_rows([&](uint32_t row) {
      if (!status || !is_row_visible(view, row)) {
        return;
      }
      const Result<bool> has_other_values = reader.read_row(*view.attributes, row);
      if (!has_other_values) {
        status = tl::unexpected(has_other_values.error());
        return;
      }
      if (*has_other_values) {
        key = kMissingSortKey;
        for (const uint32_t value : reader.get_values()) {
          key = std::min(key, keys[value]);
        }
        is_key_in_page = key >= after_position_.substr(0, key.size()) &&
                         (heap_.size() < limit_ || key <= heap_.front().key);
      }
      if (is_key_in_page) {
        offer_row(key, {view.segment->get_verified_id(row), {view.segment.get(), row}});
      }
    });
    return status;
  }

  std::vector<ListedRow> take_rows() {
    std::ranges::sort_heap(heap_);
    std::vector<ListedRow> rows;
    rows.reserve(heap_.size());
    for (const auto& [key, row] : heap_) {
      rows.push_back({key + row.id.format(), row.location});
    }
    return rows;
  }

 private:
  struct KeyedRow {
    std::string key;
    SelectedRow row;

    auto operator<=>(const KeyedRow&) const = default;
  };

  void offer_row(const std::string& key, const SelectedRow& row) {
    if (after_position_.starts_with(key) && row.id <= RowId::parse(after_position_.substr(key.size()))) {
      return;
    }
    if (heap_.size() == limit_) {
      if (std::tie(key, row) > std::tie(heap_.front().key, heap_.front().row)) {
        return;
      }
      std::ranges::pop_heap(heap_);
      heap_.pop_back();
    }
    heap_.push_back({key, row});
    std::ranges::push_heap(heap_);
  }

  const proto::ListOrder& order_;
  const FieldType type_;
  const std::string_view after_position_;
  const size_t limit_;
  std::vector<KeyedRow> heap_;  // A max-heap.
};

}  // namespace

Result<std::vector<ListedRow>> list_rows(const IndexSnapshot& snapshot, const SegmentRows& rows,
                                         const proto::SelectRequest& request, std::string_view after_position,
                                         size_t limit, TimePoint deadline) {
  if (!request.has_order()) {
    return format_positions(list_visible_rows(snapshot, rows, after_position, limit));
  }
  Result<FieldType> type = FieldType::parse(request.order().kind(), request.order().format());
  DRIFTLESS_RETURN_IF_ERROR(type);
  SortedPageCollector page(request.order(), std::move(*type), after_position, limit);
  for (size_t index = 0; const SegmentView& view : snapshot.get_segments()) {
    if (Clock::now() > deadline) {
      return make_error(ErrorCode::kOverloaded, "a node could not sort a list in time");
    }
    DRIFTLESS_RETURN_IF_ERROR(page.add_rows(view, rows[index++]));
  }
  return page.take_rows();
}

std::vector<ListedRow> format_positions(std::span<const SelectedRow> rows) {
  std::vector<ListedRow> listed_rows;
  listed_rows.reserve(rows.size());
  for (const auto& [id, location] : rows) {
    listed_rows.push_back({id.format(), location});
  }
  return listed_rows;
}

}  // namespace driftless
