// The metadata of one segment: a sequence of attribute tables, and a short buffer of the newest rows.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "index/attributes/attribute_table.h"
#include "index/attributes/attribute_type_summary.h"
#include "index/attributes/group_key.h"

namespace driftless {

// Readers take no lock. A change of the tables creates a new AttributeIndex, and an append writes only to an
// element of the buffer that no reader's row count covers yet.
class AttributeIndex {
 public:
  using Pointer = std::shared_ptr<const AttributeIndex>;

  struct Part {
    uint32_t find_run(uint32_t row) const { return table->get_runs().find_run(row - first_row); }

    uint32_t first_row = 0;
    AttributeTable::Pointer table;
    uint64_t creation_evaluation_count = 0;  // The value of get_evaluation_count() at the table's flush.
  };

  std::span<const Part> get_parts() const { return parts_; }
  // Returns the parts, and a new table of the buffered rows below row_count if there are any.
  std::vector<Part> list_parts_with_buffer(uint32_t row_count) const;
  uint32_t get_first_buffered_row() const { return first_buffered_row_; }
  // Returns null for a buffered row.
  const Part* find_part(uint32_t row) const;
  // Of the rows in the tables.
  const AttributeTypeSummary& get_type_summary() const { return type_summary_; }

  // True if the row is in a table that failed its checksum. Such a row has no attributes, and passes no
  // filter.
  bool is_row_damaged(uint32_t row) const;
  // Whether a buffered row's attributes have the checksum from its append.
  bool is_buffered_row_intact(uint32_t row) const;
  RowAttributes get_attributes(uint32_t row) const;
  // Returns combine_attribute_digests() of the row's attributes in field, which is from
  // encode_grouping().
  ValueDigest compute_group_key(std::string_view field, uint32_t row, WorkCost& cost) const;
  // The same for all rows, which is much faster. row_count is that of the SegmentView that holds this index.
  std::vector<ValueDigest> compute_group_keys(std::string_view field, uint32_t row_count,
                                              WorkCost& cost) const;
  // True if is_known holds for the key of every row. It also returns false for a table whose keys are many,
  // or have not been through compute_group_keys() yet.
  bool has_only_known_groups(std::string_view field, uint32_t row_count,
                             absl::FunctionRef<bool(ValueDigest)> is_known, WorkCost& cost) const;
  bool matches_filter(const Filter& filter, uint32_t row, WorkCost& cost) const;
  // Returns the first row after a buffered row that does not share its attributes, or row_count.
  uint32_t find_buffered_run_end(uint32_t row, uint32_t row_count) const;

  // Counts the filters that visit all tables, to tell when a flush or a merge pays. A concurrent call may be
  // lost.
  void record_evaluation(uint32_t row_count) const {
    // With nothing to merge, the store would only move a cache line between the cores.
    if (parts_.size() > 1 || first_buffered_row_ < row_count) {
      evaluation_count_.store(get_evaluation_count() + 1, std::memory_order_relaxed);
    }
  }
  uint64_t get_evaluation_count() const { return evaluation_count_.load(std::memory_order_relaxed); }

  // Returns consecutive tables that should be concatenated, or none. Either they have at least min_growth
  // times the rows of the first, or filters have spent as much time on the others as the merge will take.
  // Both bound how often a row is rewritten.
  std::vector<AttributeTable::Pointer> plan_merge(double min_growth) const;

 private:
  friend class FieldReader;
  friend class AttributeIndexWriter;
  friend class AttributeTestPeer;
  static constexpr size_t kBufferRowCount = 128;
  struct Buffer : std::array<RowAttributesPointer, kBufferRowCount> {
    std::array<uint64_t, kBufferRowCount> checksums{};
  };

  // Returns an index with the same tables and an empty buffer.
  std::shared_ptr<AttributeIndex> copy_index() const;

  std::vector<Part> parts_;
  mutable std::atomic<uint64_t> evaluation_count_ = 0;
  uint32_t first_buffered_row_ = 0;
  std::shared_ptr<Buffer> buffer_ = std::make_shared<Buffer>();
  AttributeTypeSummary type_summary_;
};

// The attributes of consecutive rows, in the form that an AttributeIndexWriter appends in constant time.
struct AttributeBatch {
  static AttributeBatch build_from_rows(std::span<const RowAttributesPointer> rows);
  // Returns nothing if the rows are too few or too large for a table of their own.
  static std::optional<AttributeBatch> build_if_suitable(std::span<const RowAttributesPointer> rows);

  AttributeTable::Pointer table;
  AttributeTypeSummary type_summary;
};

// Not thread-safe. Every call takes time in proportion to its input, plus that of one flush of the buffer.
class AttributeIndexWriter {
 public:
  const AttributeIndex::Pointer& get_index() const { return index_; }

  void append_row(RowAttributesPointer attributes);
  void append_batch(const AttributeBatch& batch);
  // Moves the buffered rows to a table.
  void flush_buffer();
  // True if testing the buffered rows may have cost filters as much as a flush will.
  bool is_flush_due() const;
  // Replaces sources, a result of plan_merge(), with their concatenation. Merges must not overlap in time.
  void replace_tables(std::span<const AttributeTable::Pointer> sources, AttributeTable::Pointer merged);

 private:
  // Replaces the buffer with an empty one.
  void add_part(const AttributeBatch& batch);

  AttributeIndex::Pointer index_ = std::make_shared<AttributeIndex>();
  size_t buffered_row_count_ = 0;
  size_t buffered_bytes_ = 0;  // Successive rows with equal attributes count once.
  uint64_t flush_evaluation_count_ = 0;
};

size_t estimate_size_bytes(const RowAttributes& attributes);

}  // namespace driftless
