// Builds the postings of a new partition from the encoded terms of its rows.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string_view>

#include "index/cells/postings/posting_table_writer.h"
#include "index/cells/postings/slot_lists.h"
#include "index/cells/postings/tile_decoder.h"
#include "index/store/scratch_vector.h"

namespace driftless {

// It keeps its memory from table to table. Not thread-safe.
class TermInverter {
 public:
  // Spares copying the arrays of a typical table as they grow.
  void reserve_rows(size_t row_count);
  // Adds the table's next tile. Each row is the part of an encoded vector after the coordinates.
  void add_tile(std::span<const std::string_view> rows);
  // Adds the table's lists to writer, and begins the next table.
  void write_lists(PostingTableWriter& writer);

 private:
  struct Occurrence {
    TermKey key;
    Slot slot;
  };

  // Replaces each key with the index of its list. That equals a small key, as are those that a model knows.
  // Moves the keys without a list to unlisted_occurrences_, and returns the rest.
  std::span<const uint32_t> index_large_keys(Slot slot, std::span<TermKey> keys);

  TileDecoder decoder_;
  SlotLists lists_;
  size_t tile_count_ = 0;
  absl::flat_hash_map<TermKey, uint32_t> large_key_indexes_;
  std::vector<TermKey> large_keys_;
  // Of the large keys beyond the limit of lists, which are sorted instead. That is slower, but a key that
  // occurs once takes an eighth of the memory.
  ScratchVector<Occurrence> unlisted_occurrences_;
};

}  // namespace driftless
