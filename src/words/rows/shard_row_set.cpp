#include "words/rows/shard_row_set.h"

#include <bit>

namespace driftless {
namespace {

constexpr uint32_t kWordBits = 64;
// A step over a list of one row in this many takes about as long as a pass over a bitmap.
constexpr size_t kRowsPerListedRow = 256;

}  // namespace

uint32_t find_first_row(const RowBitmap& rows, uint32_t begin, uint32_t end) {
  if (begin >= end) {
    return end;
  }
  const std::span<const uint64_t> words = rows.get_words();
  size_t index = begin / kWordBits;
  uint64_t bits = words[index] & ~uint64_t{0} << begin % kWordBits;
  const size_t last_index = (end - 1) / kWordBits;
  while (bits == 0 && index + 4 <= last_index &&
         (words[index + 1] | words[index + 2] | words[index + 3] | words[index + 4]) == 0) {
    index += 4;
  }
  while (bits == 0 && index < last_index) {
    bits = words[++index];
  }
  return std::min<size_t>(end, index * kWordBits + std::countr_zero(bits));
}

ShardRowSet::ShardRowSet(std::vector<ShardRow> rows)
    : list_(rows.empty() ? nullptr : std::make_shared<const std::vector<ShardRow>>(std::move(rows))) {}

ShardRowSet::ShardRowSet(RowBitmap rows) : bitmap_(std::make_shared<const RowBitmap>(std::move(rows))) {}

bool ShardRowSet::is_empty() const {
  return bitmap_ ? std::ranges::none_of(bitmap_->get_words(), std::identity()) : !list_;
}

ShardRow ShardRowSet::find_first_row(ShardRow begin, ShardRow end) const {
  if (bitmap_) {
    return driftless::find_first_row(*bitmap_, begin, end);
  }
  const std::span<const ShardRow> rows = get_list();
  const auto row = std::ranges::lower_bound(rows, begin);
  return row == rows.end() ? end : std::min(end, *row);
}

void ShardRowSet::split_segments(const ShardRows& rows, SegmentRows& output) const {
  const size_t first_index = output.size();
  output.resize(first_index + rows.get_views().size());
  for (size_t index = 0; index < rows.get_views().size(); ++index) {
    const ShardRow begin = ShardRows::make_row(index, 0);
    const uint32_t row_count = rows.get_views()[index].row_count;
    if (find_first_row(begin, begin + row_count) == begin + row_count) {
      continue;
    }
    RowBitmap& segment_rows = output[first_index + index] = RowBitmap(row_count);
    if (bitmap_) {
      segment_rows.insert_bits(std::as_bytes(bitmap_->get_words()).subspan(begin / 8, (row_count + 7) / 8));
    }
  }
  for (const ShardRow row : get_list()) {
    output[first_index + (row >> kRowBits)].insert(ShardRows::get_segment_row(row));
  }
}

ShardRowSet unite_rows(const ShardRowSet& left, const ShardRowSet& right) {
  if (!left.bitmap_ && (right.bitmap_ || !left.list_)) {
    return left.list_ ? unite_rows(right, left) : right;
  }
  if (!right.bitmap_ && !right.list_) {
    return left;
  }
  if (!left.bitmap_) {
    std::vector<ShardRow> rows;
    std::ranges::set_union(*left.list_, *right.list_, std::back_inserter(rows));
    return ShardRowSet(std::move(rows));
  }
  RowBitmap rows = *left.bitmap_;
  if (right.bitmap_) {
    rows.unite(*right.bitmap_);
  } else {
    right.visit_rows([&](ShardRow row) { rows.insert(row); });
  }
  return ShardRowSet(std::move(rows));
}

ShardRowSet intersect_rows(const ShardRowSet& left, const ShardRowSet& right) {
  if (left.bitmap_ && right.bitmap_) {
    RowBitmap rows = *left.bitmap_;
    rows.intersect(*right.bitmap_, /*is_negated=*/false);
    return ShardRowSet(std::move(rows));
  }
  if (left.bitmap_ || (!right.bitmap_ && right.get_list().size() < left.get_list().size())) {
    return intersect_rows(right, left);
  }
  return left.filter_rows([&](ShardRow row) { return right.contains(row); });
}

ShardRowSet subtract_rows(const ShardRowSet& left, const ShardRowSet& right) {
  if (!right.bitmap_ && !right.list_) {
    return left;
  }
  if (!left.bitmap_) {
    return left.filter_rows([&](ShardRow row) { return !right.contains(row); });
  }
  RowBitmap rows = *left.bitmap_;
  if (right.bitmap_) {
    rows.intersect(*right.bitmap_, /*is_negated=*/true);
  } else {
    right.visit_rows([&](ShardRow row) { rows.erase(row); });
  }
  return ShardRowSet(std::move(rows));
}

ShardRowSetBuilder::ShardRowSetBuilder(const ShardRows& rows) : end_(rows.get_end()) {
  for (const SegmentView& view : rows.get_views()) {
    max_list_size_ += (view.row_count + kRowsPerListedRow - 1) / kRowsPerListedRow;
  }
}

void ShardRowSetBuilder::insert_range(ShardRow begin, ShardRow end) {
  if (begin == end) {
    return;
  }
  if (bitmap_ || list_.size() + (end - begin) > max_list_size_) {
    get_bitmap().insert_range(begin, end);
    return;
  }
  for (; begin < end; ++begin) {
    list_.push_back(begin);
  }
}

RowBitmap& ShardRowSetBuilder::get_bitmap() {
  if (!bitmap_) {
    bitmap_.emplace(end_);
    for (const ShardRow row : list_) {
      bitmap_->insert(row);
    }
  }
  return *bitmap_;
}

ShardRowSet ShardRowSetBuilder::take_rows() {
  if (bitmap_) {
    return ShardRowSet(std::move(*bitmap_));
  }
  if (!std::ranges::is_sorted(list_)) {
    std::ranges::sort(list_);
  }
  list_.erase(std::ranges::unique(list_).begin(), list_.end());
  return ShardRowSet(std::move(list_));
}

}  // namespace driftless
