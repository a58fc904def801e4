#include "index/store/segment.h"

#include <numeric>

#include <algorithm>
#include <array>
#include <bit>

#include "common/hash.h"
#include "index/attributes/packed_array.h"

namespace driftless {
namespace {

std::atomic<uint64_t> next_segment_number = 0;

uint32_t compute_row_checksum(RowId id, const RowValues& values) {
  const std::array<uint64_t, 4> numbers = {id.index, values.version, absl::Uint128High64(values.text_digest),
                                           absl::Uint128Low64(values.text_digest)};
  return hash_elements(numbers, hash_bytes(id.stem));
}

}  // namespace

Segment::Segment(size_t capacity, std::shared_ptr<VectorColumn> vectors)
    : number_(next_segment_number++),
      capacity_(capacity),
      vectors_(std::move(vectors)),
      ids_(capacity),
      text_digests_(capacity),
      deletion_numbers_(capacity),
      deleted_bits_(capacity / kWordBits + 1),
      row_checksums_(capacity),
      sequence_(capacity) {
  DRIFTLESS_CHECK(capacity > 0 && capacity <= kMaxCapacity);
}

uint32_t Segment::append_row(RowId id, const RowValues& values, std::string_view vector,
                             RowAttributesPointer attributes) {
  const uint32_t row = row_count_++;
  vectors_->set_vector(row, vector);
  ids_.append_row(row, id, values.version);
  text_digests_[row] = values.text_digest;
  row_checksums_[row] = compute_row_checksum(id, values);
  sequence_.append_row(row, id, values.version, row == 0 ? RowId() : get_id(row - 1));
  if (attributes) {
    attributes_.append_row(std::move(attributes));
  }
  if (is_full()) {
    attributes_.flush_buffer();
  }
  return row;
}

void Segment::delete_row(uint32_t row) {
  deletion_numbers_[row] = deletion_count_++;
  deleted_bits_[row / kWordBits].fetch_or(uint64_t{1} << (row % kWordBits), std::memory_order_release);
}

bool Segment::verify_row(uint32_t row) const {
  const bool is_intact =
      ids_.is_readable(row) && compute_row_checksum(get_id(row), get_values(row)) == row_checksums_[row];
  if (!is_intact) {
    is_damaged_ = true;
  }
  return is_intact;
}

bool Segment::verify_deletions(uint32_t deletion_count) const {
  size_t marked_count = 0;
  for (size_t word = 0; word * kWordBits < capacity_; ++word) {
    for (uint64_t bits = deleted_bits_[word].load(std::memory_order_acquire); bits != 0; bits &= bits - 1) {
      const size_t row = word * kWordBits + std::countr_zero(bits);
      marked_count += row < capacity_ && deletion_numbers_[row] < deletion_count ? 1 : 0;
    }
  }
  if (marked_count != deletion_count) {
    is_damaged_ = true;
  }
  return marked_count == deletion_count;
}

void Segment::discard_damaged_order() const {
  if (rows_by_id_ && hash_elements(*rows_by_id_, 0) != order_checksum_) {
    rows_by_id_.reset();
  }
}

std::shared_ptr<const std::vector<uint16_t>> Segment::get_rows_by_id(uint32_t row_count) const {
  constexpr size_t kMaxUnsortedRowCount = 2048;
  const MutexLock lock(sort_mutex_);
  discard_damaged_order();
  if (!rows_by_id_ || rows_by_id_->size() + kMaxUnsortedRowCount < row_count) {
    // Verifies each ID, because a changed one would stay at a wrong position, where no page reads it.
    std::vector<RowId> ids(row_count);
    for (uint32_t row = 0; row < row_count; ++row) {
      ids[row] = get_verified_id(row);
    }
    std::vector<uint16_t> rows(row_count);
    std::iota(rows.begin(), rows.end(), 0);
    std::ranges::sort(rows, {}, [&](uint32_t row) -> const RowId& { return ids[row]; });
    order_checksum_ = hash_elements(rows, 0);
    rows_by_id_ = std::make_shared<const std::vector<uint16_t>>(std::move(rows));
  }
  return rows_by_id_;
}

std::shared_ptr<const std::vector<uint16_t>> Segment::find_rows_by_id() const {
  const MutexLock lock(sort_mutex_);
  discard_damaged_order();
  return rows_by_id_;
}

}  // namespace driftless
