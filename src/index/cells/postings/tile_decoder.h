// Decodes the terms of a tile's rows.
#pragma once

#include <span>
#include <string_view>

#include "index/cells/postings/posting_list.h"
#include "index/instruction_set.h"
#include "index/store/scratch_vector.h"
#include "scoring/cell_vector.h"

namespace driftless {

// It reads several rows at once, since each key has to wait for the previous one of its row. It keeps its
// memory from tile to tile. Not thread-safe.
class TileDecoder {
 public:
  explicit TileDecoder(InstructionSet instruction_set = get_supported_instruction_sets().back())
      : instruction_set_(instruction_set) {}

  // Each row is the part of an encoded vector after the coordinates.
  void decode_rows(std::span<const std::string_view> rows);
  // The keys ascend strictly, also if the row is malformed. They are valid until the next decode_rows().
  std::span<TermKey> get_keys(size_t lane) { return {rows_[lane].keys, rows_[lane].key_count}; }

  struct Row {
    uint32_t bit_offset;  // Of its next key.
    uint32_t min_key;     // The least that the next key can be.
    TermKey* keys;
    size_t key_count;
  };

 private:
  const InstructionSet instruction_set_;
  std::vector<char> bytes_;
  ScratchVector<TermKey> keys_;
  std::array<Row, kTileRowCount> rows_{};
};

}  // namespace driftless
