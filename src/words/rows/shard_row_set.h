// Sets of the rows of one ShardRows.
//
// Most sets of a selective expression have few rows, and each pass over a bitmap of a whole shard would cost
// a tenth of a plain search. So a set is either a sorted list or a bitmap.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "words/rows/shard_rows.h"

namespace driftless {

// Returns the first of rows from begin to before end, or end.
uint32_t find_first_row(const RowBitmap& rows, uint32_t begin, uint32_t end);

// Immutable, and cheap to copy.
class ShardRowSet {
 public:
  ShardRowSet() = default;
  // rows must be distinct and ascending.
  explicit ShardRowSet(std::vector<ShardRow> rows);
  // rows has the size of ShardRows::create_bitmap().
  explicit ShardRowSet(RowBitmap rows);

  bool contains(ShardRow row) const {
    return bitmap_ ? bitmap_->contains(row) : std::ranges::binary_search(get_list(), row);
  }
  bool is_empty() const;
  size_t count_rows() const { return bitmap_ ? bitmap_->count_rows() : get_list().size(); }
  // Returns the first row from begin to before end, or end.
  ShardRow find_first_row(ShardRow begin, ShardRow end) const;

  // Calls visit with each row, in order.
  template <typename Visitor>
  void visit_rows(const Visitor& visit) const {
    if (bitmap_) {
      bitmap_->visit_rows(visit);
    } else {
      std::ranges::for_each(get_list(), std::cref(visit));
    }
  }

  template <typename Predicate>
  ShardRowSet filter_rows(const Predicate& is_retained) const {
    if (bitmap_) {
      RowBitmap rows = *bitmap_;
      rows.retain_rows(is_retained);
      return ShardRowSet(std::move(rows));
    }
    std::vector<ShardRow> rows;
    std::ranges::copy_if(get_list(), std::back_inserter(rows), std::cref(is_retained));
    return ShardRowSet(std::move(rows));
  }

  // Appends one bitmap for each segment. That of a segment without any of the rows has no size.
  void split_segments(const ShardRows& rows, SegmentRows& output) const;

  friend ShardRowSet unite_rows(const ShardRowSet& left, const ShardRowSet& right);
  friend ShardRowSet intersect_rows(const ShardRowSet& left, const ShardRowSet& right);
  friend ShardRowSet subtract_rows(const ShardRowSet& left, const ShardRowSet& right);

 private:
  std::span<const ShardRow> get_list() const {
    return list_ ? std::span(*list_) : std::span<const ShardRow>();
  }

  // At most one is set, and the list is not empty.
  std::shared_ptr<const std::vector<ShardRow>> list_;
  std::shared_ptr<const RowBitmap> bitmap_;
};

ShardRowSet unite_rows(const ShardRowSet& left, const ShardRowSet& right);
ShardRowSet intersect_rows(const ShardRowSet& left, const ShardRowSet& right);
ShardRowSet subtract_rows(const ShardRowSet& left, const ShardRowSet& right);

// Takes rows in any order, also repeatedly.
class ShardRowSetBuilder {
 public:
  explicit ShardRowSetBuilder(const ShardRows& rows);

  void insert_row(ShardRow row) { insert_range(row, row + 1); }
  void insert_range(ShardRow begin, ShardRow end);
  // For inserting many rows. The result is then a bitmap.
  RowBitmap& get_bitmap();

  ShardRowSet take_rows();

 private:
  ShardRow end_;
  size_t max_list_size_ = 0;
  std::vector<ShardRow> list_;
  std::optional<RowBitmap> bitmap_;
};

}  // namespace driftless
