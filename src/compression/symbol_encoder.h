// Encodes texts with a SymbolTable.
#pragma once

#include "compression/symbol_table.h"
#include "compression/symbol_trie.h"

namespace driftless {

// Immutable, and so thread-safe. A full table's takes 8 MB, and 60 ms to construct.
class SymbolEncoder {
 public:
  explicit SymbolEncoder(const SymbolTable& table);

  // Takes any bytes. The frame is valid until this thread's next call.
  std::string_view encode_text(std::string_view text) const;
  // Returns the frame of each text, like encode_text and twice as fast.
  std::vector<std::string> encode_texts(std::span<const std::string_view> texts) const;
  // Sets are_found[rank] for each symbol that occurs in text as a sequence of whole words.
  void mark_symbols(std::string_view text, std::vector<bool>& are_found) const;

 private:
  // All that encoding reads of a symbol, usually in one cache line. The symbol's bytes follow it.
  struct SymbolHeader {
    PrefixCodeword codeword;
    uint32_t rank : 24;
    uint32_t size_bytes : 8;

    std::string_view get_bytes() const { return {reinterpret_cast<const char*>(this + 1), size_bytes}; }
  };

  // symbol is a value of the trie.
  const SymbolHeader& get_header(uint32_t symbol) const {
    return *reinterpret_cast<const SymbolHeader*>(static_cast<const uint32_t*>(headers_.get()) + symbol);
  }
  // Completes the matches along the greedy parse of the atoms from begin to before end.
  void complete_matches(const TextAtoms& atoms, size_t begin, size_t end,
                        std::span<SymbolTrie::ShortMatch> matches) const;
  std::string_view write_frame(const TextAtoms& atoms, size_t begin, size_t end,
                               std::span<const SymbolTrie::ShortMatch> matches) const;

  SymbolTrie trie_;
  std::shared_ptr<void> headers_;  // 32 readable bytes follow the last symbol.
  PrefixCodeword end_codeword_{};
  PrefixCodeword literal_codeword_{};
  std::array<std::array<PrefixCodeword, kLiteralAlphabetSize>, kLiteralContextCount> literal_codewords_{};
};

}  // namespace driftless
