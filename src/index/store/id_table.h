// Finds the live row of an ID among the segments of one index.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>
#include <optional>
#include <vector>

#include "index/store/segment.h"

namespace driftless {

struct RowAddress {
  bool operator==(const RowAddress&) const = default;

  uint16_t slot;
  uint16_t row;
};

// The table stores only addresses, and reads their IDs from the segments. An entry stands for its row and the
// following ones of the same run, up to the next index that is a multiple of kEntryRowCount. It exists while
// one of those rows is live. Not thread-safe.
class IdTable {
 public:
  using SegmentSlots = std::vector<std::shared_ptr<Segment>>;

  // slots must outlive it.
  explicit IdTable(const SegmentSlots& slots);

  void reserve(size_t entry_count);
  size_t get_entry_count() const { return entry_count_; }
  void prefetch_entry(RowId id) const;

  // True if id follows previous_id, and one entry can stand for both.
  static bool continues_entry(RowId previous_id, RowId id) {
    return id.has_index() && id.index % kEntryRowCount != 0 && previous_id == RowId{id.stem, id.index - 1};
  }
  // If it returns false, neither id nor any ID that continues its entry has a live row.
  bool has_related_entry(RowId id) const;

  std::optional<RowAddress> find_row(RowId id) const;
  // Requires the last row of its segment, and that no other live row has its ID.
  void insert_row(RowAddress address, RowId id);
  // Marks the row as deleted in its segment. Returns false if id has no live row.
  bool delete_row(RowId id);

 private:
  // At most this many entries have the same hash, if a document's passages were written out of order.
  static constexpr uint32_t kEntryRowCount = 16;

  struct Key {
    explicit Key(RowId row_id);

    RowId id;
    size_t hash;
  };
  // Equals each entry with the same stem and multiple of kEntryRowCount.
  struct RelatedKey : Key {
    using Key::Key;
  };
  struct EntryHash {
    using is_transparent = void;
    size_t operator()(const Key& key) const { return key.hash; }
    size_t operator()(RowAddress entry) const {
      return Key(table->get_segment(entry).get_id(entry.row)).hash;
    }
    const IdTable* table;
  };
  struct EntryEqual {
    using is_transparent = void;
    bool operator()(RowAddress left, RowAddress right) const { return left == right; }
    bool operator()(RowAddress entry, const Key& key) const {
      return table->resolve_entry(entry, key.id).has_value();
    }
    bool operator()(RowAddress entry, const RelatedKey& key) const {
      const RowId id = table->get_segment(entry).get_id(entry.row);
      return id.index / kEntryRowCount == key.id.index / kEntryRowCount && id.stem == key.id.stem;
    }
    const IdTable* table;
  };
  using Partition = absl::flat_hash_set<RowAddress, EntryHash, EntryEqual>;

  Segment& get_segment(RowAddress address) const { return *slots_[address.slot]; }
  static size_t get_partition_index(const Key& key);
  // Returns the live row of id, if entry stands for it.
  std::optional<RowAddress> resolve_entry(RowAddress entry, RowId id) const;
  bool has_live_row(RowAddress entry) const;

  const SegmentSlots& slots_;
  // By hash, so that growing one of them stalls the writer only briefly.
  std::vector<Partition> partitions_;
  size_t entry_count_ = 0;
};

}  // namespace driftless
