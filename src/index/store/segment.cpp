#include "index/store/segment.h"

#include <numeric>

#include <algorithm>
#include <bit>

#include "common/hash.h"
#include "common/limits.h"
#include "index/attributes/packed_array.h"

namespace driftless {

Segment::Segment(uint64_t number, size_t capacity, std::shared_ptr<VectorColumn> vectors)
    : number_(number),
      capacity_(capacity),
      vectors_(std::move(vectors)),
      packed_values_(capacity),
      high_versions_(capacity),
      deletion_numbers_(capacity),
      deleted_bits_(capacity / kWordBits + 1),
      id_group_offsets_(capacity / kIdGroupRowCount + 2),
      id_ends_(capacity),
      id_bytes_(capacity * kMaxIdBytes),
      row_checksums_(capacity),
      sequence_(capacity) {
  DRIFTLESS_CHECK(capacity > 0 && capacity <= kMaxCapacity);
}

uint32_t Segment::append_row(std::string_view id, const RowValues& values, std::string_view vector,
                             RowAttributesPointer attributes) {
  DRIFTLESS_CHECK(id.size() <= kMaxIdBytes);
  const uint32_t row = row_count_++;
  vectors_->set_vector(row, vector);
  static_assert(kIdGroupRowCount * kMaxIdBytes <= UINT16_MAX);
  const uint32_t group_offset = id_group_offsets_[row / kIdGroupRowCount];
  std::ranges::copy(id, &id_bytes_[group_offset + get_relative_id_offset(row)]);
  id_ends_[row] = get_relative_id_offset(row) + id.size();
  id_group_offsets_[row / kIdGroupRowCount + 1] = group_offset + id_ends_[row];
  if (row == 0) {
    first_version_ = values.version;
  }
  const Version version_bits = values.version ^ first_version_;
  packed_values_[row] = {absl::Uint128High64(values.text_digest), absl::Uint128Low64(values.text_digest),
                         static_cast<uint32_t>(version_bits)};
  if (version_bits >> 32 != 0) {
    high_versions_[row] = version_bits >> 32;
    has_high_versions_.store(true, std::memory_order_relaxed);
  }
  row_checksums_[row] = compute_row_checksum(row);
  sequence_.append_row(row, id, values.version, row == 0 ? "" : get_id(row - 1));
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

uint32_t Segment::compute_row_checksum(uint32_t row) const {
  const PackedValues& values = packed_values_[row];
  return hash_bytes(get_id(row), get_version(row) ^ values.text_digest_high ^ values.text_digest_low);
}

bool Segment::verify_row(uint32_t row) const {
  const bool is_intact =
      id_group_offsets_[row / kIdGroupRowCount] + id_ends_[row] <= capacity_ * kMaxIdBytes &&
      get_relative_id_offset(row) <= id_ends_[row] && compute_row_checksum(row) == row_checksums_[row];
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
    std::vector<uint16_t> rows(row_count);
    std::iota(rows.begin(), rows.end(), 0);
    std::ranges::sort(rows, {}, [this](uint32_t row) { return get_id(row); });
    // A changed ID would stay at a wrong position, where no page reads it.
    for (uint32_t row = 0; row < row_count; ++row) {
      verify_row(row);
    }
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
