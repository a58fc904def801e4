// Append-only storage for the rows of one embedding space.
#pragma once

#include <algorithm>
#include <atomic>
#include <span>
#include <string_view>

#include "common/concurrency/mutex.h"
#include "index/attributes/attribute_index.h"
#include "index/row.h"
#include "index/store/mapped_array.h"
#include "index/store/row_sequence.h"
#include "index/store/segment_view.h"
#include "index/store/vector_column.h"

namespace driftless {

// Orders the rows of an index by the time of their append: the segment's number, and then kRowBits of row.
using RowPosition = uint64_t;
inline constexpr int kRowBits = 16;

// One thread at a time appends and deletes. Any thread reads the rows that a SegmentView covers, which
// never change, except that they get marked as deleted.
class Segment {
 public:
  static constexpr size_t kMaxCapacity = size_t{1} << kRowBits;

  Segment(uint64_t number, size_t capacity, std::shared_ptr<VectorColumn> vectors);

  uint64_t get_number() const { return number_; }
  RowPosition get_position(uint32_t row) const { return (number_ << kRowBits) + row; }

  // Returns the new row's number. Requires that the segment is not full. attributes is null if the row's
  // batch has been appended to the attribute writer.
  uint32_t append_row(std::string_view id, const RowValues& values, std::string_view vector,
                      RowAttributesPointer attributes);
  // Requires that row is not deleted yet.
  void delete_row(uint32_t row);

  // For the writer. Readers take these from their view.
  uint32_t get_row_count() const { return row_count_; }
  uint32_t get_deletion_count() const { return deletion_count_; }
  const AttributeIndex::Pointer& get_attribute_index() const { return attributes_.get_index(); }
  AttributeIndexWriter& get_attribute_writer() { return attributes_; }
  const std::shared_ptr<VectorColumn>& get_vectors() const { return vectors_; }
  // Requires a full segment. Without vectors, its rows cannot be compacted.
  void replace_vectors(std::shared_ptr<VectorColumn> vectors) { vectors_ = std::move(vectors); }
  bool is_full() const { return row_count_ == capacity_; }

  // True if row was among the first deletion_count rows to be deleted.
  bool is_deleted(uint32_t row, uint32_t deletion_count) const {
    return (deleted_bits_[row / kWordBits].load(std::memory_order_acquire) >> (row % kWordBits) & 1) != 0 &&
           deletion_numbers_[row] < deletion_count;
  }
  std::string_view get_id(uint32_t row) const {
    const size_t begin = get_relative_id_offset(row);
    return {&id_bytes_[id_group_offsets_[row / kIdGroupRowCount] + begin], id_ends_[row] - begin};
  }
  Version get_version(uint32_t row) const {
    const Version high_bits = has_high_versions_.load(std::memory_order_relaxed) ? high_versions_[row] : 0;
    return (high_bits << 32 | packed_values_[row].low_version) ^ first_version_;
  }
  ValueDigest get_text_digest(uint32_t row) const {
    return absl::MakeUint128(packed_values_[row].text_digest_high, packed_values_[row].text_digest_low);
  }
  RowValues get_values(uint32_t row) const { return {get_version(row), get_text_digest(row)}; }

  const RowSequence& get_sequence() const { return sequence_; }

  // These compare the row's ID and values, or the deletion marks, with their checks. After a mismatch,
  // is_damaged() is true for good, because no repair can find such a row by its ID.
  bool verify_row(uint32_t row) const;
  bool verify_deletions(uint32_t deletion_count) const;
  // Returns an empty ID after a mismatch.
  std::string_view get_verified_id(uint32_t row) const { return verify_row(row) ? get_id(row) : ""; }
  bool is_damaged() const { return is_damaged_; }

  // Returns the first n rows ordered by ID, where n is at least about row_count, which a view must cover.
  std::shared_ptr<const std::vector<uint16_t>> get_rows_by_id(uint32_t row_count) const;
  // Returns the latest result of get_rows_by_id(), or null if there is none or it fails its checksum.
  std::shared_ptr<const std::vector<uint16_t>> find_rows_by_id() const;

 private:
  static constexpr size_t kWordBits = 64;
  static constexpr size_t kIdGroupRowCount = 64;

  struct [[gnu::packed]] PackedValues {
    uint64_t text_digest_high;
    uint64_t text_digest_low;
    uint32_t low_version;
  };

  size_t get_relative_id_offset(uint32_t row) const {
    return row % kIdGroupRowCount == 0 ? 0 : id_ends_[row - 1];
  }

  uint32_t compute_row_checksum(uint32_t row) const;
  void discard_damaged_order() const EXCLUSIVE_LOCKS_REQUIRED(sort_mutex_);

  uint64_t number_;
  size_t capacity_;
  std::shared_ptr<VectorColumn> vectors_;
  MappedArray<PackedValues> packed_values_;
  // Versions are stored as their XOR with the first, so the high halves are zero and take no memory as a
  // rule.
  MappedArray<uint32_t> high_versions_;
  Version first_version_ = 0;
  std::atomic<bool> has_high_versions_ = false;
  MappedArray<uint16_t> deletion_numbers_;  // The value of deletion_count_ before each row's deletion.
  // One bit per row with a deletion number. Unlike the numbers, these stay in the cache.
  std::vector<std::atomic<uint64_t>> deleted_bits_;
  std::vector<uint32_t> id_group_offsets_;  // Where the IDs of each group of rows begin in id_bytes_.
  MappedArray<uint16_t> id_ends_;           // Relative to the row's group.
  MappedArray<char> id_bytes_;
  MappedArray<uint32_t> row_checksums_;
  RowSequence sequence_;
  mutable std::atomic<bool> is_damaged_ = false;
  AttributeIndexWriter attributes_;
  uint32_t row_count_ = 0;
  uint32_t deletion_count_ = 0;
  mutable Mutex sort_mutex_;
  mutable std::shared_ptr<const std::vector<uint16_t>> rows_by_id_ GUARDED_BY(sort_mutex_);
  mutable uint64_t order_checksum_ GUARDED_BY(sort_mutex_) = 0;
};

// Returns the first row of view from position on, or its row count.
inline uint32_t find_row(const SegmentView& view, RowPosition position) {
  const RowPosition first_position = view.segment->get_position(0);
  return std::clamp(position, first_position, first_position + view.row_count) - first_position;
}

// Requires view.is_hidden.
[[gnu::cold]] bool is_row_hidden(const SegmentView& view, uint32_t row);

inline bool is_row_visible(const SegmentView& view, uint32_t row) {
  return row < view.row_count &&
         (view.deletion_count == 0 || !view.segment->is_deleted(row, view.deletion_count)) &&
         (!view.is_hidden || !is_row_hidden(view, row));
}

}  // namespace driftless
