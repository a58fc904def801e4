// The rows of one index: a log of segments, and a table from ID to row.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "index/store/id_table.h"

namespace driftless {

// Attribute tables of one segment that are to be concatenated.
struct AttributeMerge {
  std::shared_ptr<Segment> segment;
  std::vector<AttributeTable::Pointer> tables;
};

// True if the segment's compaction is due, and has rows to move.
bool has_rows_to_compact(const SegmentView& view, size_t segment_capacity);

// An edit deletes the old row and appends a new one. Not thread-safe.
class RowStore {
 public:
  using ColumnFactory = Callback<std::shared_ptr<VectorColumn>(PageSize page_size)>;
  struct StoredRow {
    Segment* segment;
    uint32_t row;
  };

  RowStore(size_t segment_capacity, ColumnFactory create_column);
  RowStore(const RowStore&) = delete;
  RowStore& operator=(const RowStore&) = delete;

  void reserve(size_t row_count) { expected_row_count_ = row_count; }
  // Returns false if the batch does not fit in the open segment. Otherwise the batch's rows must be put next,
  // with null attributes.
  [[nodiscard]] bool try_append_attributes(const AttributeBatch& batch);
  void put_row(RowId id, const RowValues& values, std::string_view vector, RowAttributesPointer attributes);
  // The same, if id has no live row.
  void insert_row(RowId id, const RowValues& values, std::string_view vector,
                  RowAttributesPointer attributes);
  const IdTable& get_id_table() const { return id_table_; }
  bool erase(std::string_view id);
  std::optional<StoredRow> find_row(std::string_view id) const;
  // Returns the row of id if its entry in the ID table, its values and its attributes are all intact.
  std::optional<StoredRow> find_intact_row(std::string_view id, const RowValues& values,
                                           const RowAttributes& attributes) const;
  size_t get_row_count() const { return row_count_; }
  // Returns the position after the last appended row.
  RowPosition get_end_position() const { return end_position_; }
  size_t get_id_entry_count() const { return id_table_.get_entry_count(); }

  // Returns the current state of all segments, oldest first.
  std::vector<SegmentView> get_views() const;
  std::vector<std::shared_ptr<Segment>> list_segments() const;

  // If most rows of the open segment are deleted, appends no more to it, and makes its compaction due.
  void close_segment_if_mostly_deleted();
  bool is_compaction_due(const Segment& segment) const;
  // True if run_compaction_step() has work.
  bool has_segment_to_compact() const { return compaction_slot_ || choose_slot_to_compact(); }
  // Returns up to max_count segments whose compaction is due, but needs their vectors back.
  std::vector<SegmentView> list_views_without_vectors(size_t max_count) const;
  // Moves some rows out of a segment with many deletions, and drops it once empty. Returns false if there
  // is no such segment with its vectors.
  bool run_compaction_step();

  // Returns whether it has moved buffered rows to an attribute table.
  bool flush_attribute_buffer_if_due();
  // Returns the merge of the newest segment that needs one, and flushes its buffer to be part of it. With
  // expects_many_rows, only filters can cause a merge in the segment that is being filled.
  std::optional<AttributeMerge> plan_attribute_merge(bool expects_many_rows);
  // True if the last append filled a segment of which hardly any attribute tables have been merged.
  bool has_attribute_merge_backlog() const;

 private:
  // Returns the segment of append_slot_, which it creates if there is none.
  Segment& open_segment();
  // First tries the row after the last one found, because repair visits rows in the order of their appends.
  std::optional<RowAddress> find_address(RowId id) const;
  std::optional<uint16_t> choose_slot_to_compact() const;

  size_t segment_capacity_;
  ColumnFactory create_column_;
  std::vector<std::shared_ptr<Segment>> slots_;  // Null where free.
  std::vector<uint16_t> slots_by_age_;
  std::optional<uint16_t> append_slot_;
  IdTable id_table_{slots_};
  size_t expected_row_count_ = 0;
  size_t row_count_ = 0;
  RowPosition end_position_ = 0;
  std::optional<uint16_t> compaction_slot_;
  size_t compaction_row_ = 0;
  mutable RowAddress last_found_{};
};

}  // namespace driftless
