// Builds the postings of a new partition from the encoded terms of its rows.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string_view>

#include "index/cells/postings/posting_table_writer.h"

namespace driftless {

// A row has about three times as many terms as it adds to its tile. So each tile is first reduced to one lane
// mask for each term, and only those are sorted. It keeps its memory from table to table. Not thread-safe.
class TermInverter {
 public:
  // Spares copying the arrays of a typical table as they grow.
  void reserve_rows(size_t row_count);
  // Adds the table's next tile. Each row is the part of an encoded vector after the coordinates.
  void add_tile(std::span<const std::string_view> rows);
  // Adds the table's lists to writer, and begins the next table.
  void write_lists(PostingTableWriter& writer);

 private:
  struct [[gnu::packed]] KeyState {
    LaneMask lanes;     // In the current tile.
    uint32_t term_end;  // 1 plus its index in terms_, if the table has the key.
  };
  struct Posting {
    uint32_t key_index;  // Of its KeyState. It equals a small key, as are those that a model knows.
    uint32_t lane;
  };
  struct Term {
    uint32_t key_index;
    uint32_t tile_count;
  };
  struct [[gnu::packed]] TileTerm {
    LaneMask lanes;
    uint32_t term;  // In terms_.
  };

  void copy_rows(std::span<const std::string_view> rows);
  // Fills postings_ with keys, and large_key_postings_ with those that still need an index.
  std::span<Posting> decode_postings(size_t row_count);
  void index_large_keys();
  // Sets the lanes of the keys, and returns the first posting of each.
  std::span<const Posting> collect_lanes(std::span<Posting> postings);
  void append_tile_terms(std::span<const Posting> first_postings);
  TermKey get_key(uint32_t term) const;
  // Returns the indexes in terms_, by ascending hash.
  std::vector<uint32_t> sort_terms() const;
  void sort_tiles(std::span<const uint32_t> term_order);

  // Of the current tile.
  std::vector<char> row_bytes_;
  std::array<size_t, kTileRowCount> row_offsets_{};
  ScratchVector<Posting> postings_;
  std::vector<Posting*> large_key_postings_;

  ScratchVector<KeyState> key_states_;  // Zero between tables.
  absl::flat_hash_map<TermKey, uint32_t> large_key_indexes_;
  std::vector<TermKey> large_keys_;
  std::vector<Term> terms_;
  ScratchVector<TileTerm> tile_terms_;
  std::vector<size_t> tile_ends_;  // In tile_terms_.
  ScratchVector<TileLanes> sorted_tiles_;
};

}  // namespace driftless
