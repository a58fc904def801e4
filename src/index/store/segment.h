// Append-only storage for the rows of one embedding space.
#pragma once

#include <algorithm>
#include <atomic>
#include <span>
#include <string_view>

#include "common/concurrency/mutex.h"
#include "index/attributes/attribute_index.h"
#include "index/row.h"
#include "index/store/id_column.h"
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

  Segment(size_t capacity, std::shared_ptr<VectorColumn> vectors);

  // Unique in the process, and greater than those of all earlier segments.
  uint64_t get_number() const { return number_; }
  RowPosition get_position(uint32_t row) const { return (number_ << kRowBits) + row; }

  // Returns the new row's number. Requires that the segment is not full. attributes is null if the row's
  // batch has been appended to the attribute writer.
  uint32_t append_row(RowId id, const RowValues& values, std::string_view vector,
                      RowAttributesPointer attributes);
  // Requires that row is not deleted yet.
  void delete_row(uint32_t row);

  // For the writer. Readers take these from their view.
  uint32_t get_row_count() const { return row_count_; }
  uint32_t get_deletion_count() const { return deletion_count_; }
  bool is_live(uint32_t row) const { return !is_deleted(row, deletion_count_); }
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
  const IdColumn& get_ids() const { return ids_; }
  RowId get_id(uint32_t row) const { return ids_.get_id(row); }
  Version get_version(uint32_t row) const { return ids_.get_version(row); }
  bool starts_run(uint32_t row) const { return ids_.starts_run(row); }
  ValueDigest get_text_digest(uint32_t row) const { return text_digests_[row]; }
  RowValues get_values(uint32_t row) const { return {get_version(row), get_text_digest(row)}; }

  const RowSequence& get_sequence() const { return sequence_; }

  // These compare the row's ID and values, or the deletion marks, with their checks. After a mismatch,
  // is_damaged() is true for good, because no repair can find such a row by its ID.
  bool verify_row(uint32_t row) const;
  bool verify_deletions(uint32_t deletion_count) const;
  // Returns an empty ID after a mismatch.
  RowId get_verified_id(uint32_t row) const { return verify_row(row) ? get_id(row) : RowId(); }
  bool is_damaged() const { return is_damaged_; }

  // Returns the first n rows ordered by ID, where n is at least about row_count, which a view must cover.
  std::shared_ptr<const std::vector<uint16_t>> get_rows_by_id(uint32_t row_count) const;
  // Returns the latest result of get_rows_by_id(), or null if there is none or it fails its checksum.
  std::shared_ptr<const std::vector<uint16_t>> find_rows_by_id() const;

 private:
  static constexpr size_t kWordBits = 64;

  void discard_damaged_order() const EXCLUSIVE_LOCKS_REQUIRED(sort_mutex_);

  uint64_t number_;
  size_t capacity_;
  std::shared_ptr<VectorColumn> vectors_;
  IdColumn ids_;
  MappedArray<ValueDigest> text_digests_;
  MappedArray<uint16_t> deletion_numbers_;  // The value of deletion_count_ before each row's deletion.
  // One bit per row with a deletion number. Unlike the numbers, these stay in the cache.
  std::vector<std::atomic<uint64_t>> deleted_bits_;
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
  const RowPosition first_position = view.segment_number << kRowBits;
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
