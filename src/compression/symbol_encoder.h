// Encodes texts with a SymbolTable.
#pragma once

#include "compression/symbol_table.h"
#include "compression/symbol_trie.h"

namespace driftless {

// Immutable, and so thread-safe. A full table's takes 5 MB, and 60 ms to construct. table must outlive it.
class SymbolEncoder {
 public:
  explicit SymbolEncoder(const SymbolTable& table);

  // Takes any bytes. The frame is valid until this thread's next call.
  std::string_view encode_text(std::string_view text) const;
  // Sets are_found[rank] for each symbol that occurs in text as a sequence of whole words.
  void mark_symbols(std::string_view text, std::vector<bool>& are_found) const;

 private:
  const SymbolTable& table_;
  SymbolTrie trie_;
  std::vector<PrefixCodeword> codewords_;  // By rank.
  std::array<std::array<PrefixCodeword, kLiteralAlphabetSize>, kLiteralContextCount> literal_codewords_{};
};

}  // namespace driftless
