// A dictionary of words and phrases, the symbols, with a Huffman code for each. It decodes a short text by
// itself. docs/internals/storage.md has the format, and journal/symbol-coding.md the alternatives.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "compression/prefix_code.h"

namespace driftless {

inline constexpr size_t kMaxSymbolBytes = 64;

// Text that no symbol matches is spelled out, each byte with the code for the class of the byte before it.
inline constexpr size_t kLiteralContextCount = 6;
inline constexpr uint32_t kLiteralEnd = 256;
inline constexpr size_t kLiteralAlphabetSize = kLiteralEnd + 1;
// The context of a literal's first byte is 0.
inline constexpr auto kLiteralContexts = [] {
  std::array<uint8_t, 256> contexts{};
  for (int byte = 0; byte < 256; ++byte) {
    contexts[byte] = byte >= '0' && byte <= '9'                           ? 1
                     : byte >= 'A' && byte <= 'Z'                         ? 2
                     : std::string_view("aeiou").find(byte) != ~size_t{0} ? 3
                     : byte >= 'a' && byte <= 'z'                         ? 4
                     : byte >= 0x80                                       ? 5
                                                                          : 0;
  }
  return contexts;
}();

// How often a sample uses each part of a table.
struct SymbolCounts {
  std::vector<std::pair<std::string_view, uint32_t>> symbols;  // Distinct, of 1 to kMaxSymbolBytes.
  uint32_t text_count = 0;
  uint32_t literal_count = 0;
  std::array<std::array<uint32_t, kLiteralAlphabetSize>, kLiteralContextCount> literal_bytes{};
};

// Immutable, and so thread-safe. Symbols are identified by their rank in the code.
class SymbolTable {
 public:
  static std::string serialize_counts(SymbolCounts counts);
  // Returns null if bytes are invalid.
  static std::unique_ptr<const SymbolTable> parse_bytes(std::string_view bytes);

  // Includes the two empty symbols, which end a text and start a literal.
  size_t get_symbol_count() const { return extents_.size(); }
  std::string_view get_symbol(uint32_t rank) const {
    return {bytes_ + extents_[rank].offset, extents_[rank].size_bytes};
  }

  // Whether frame can come from a SymbolEncoder. No zstd frame can.
  static bool is_symbol_frame(std::string_view frame) { return !frame.empty() && (frame[0] & 0x80) != 0; }
  // Appends the text to output. Returns false if frame is invalid.
  [[nodiscard]] bool decode_text(std::string_view frame, std::string& output) const;

 private:
  friend class SymbolEncoder;

  struct SymbolExtent {
    uint32_t offset : 24;
    uint32_t size_bytes : 8;
  };
  struct LiteralCode {
    PrefixCode code;
    std::array<uint16_t, kLiteralAlphabetSize> values{};  // By rank.
  };

  // Maps extents_ and bytes_, and copies the former. Returns the latter, which has size_bytes.
  char* map_symbols(std::span<const SymbolExtent> extents, size_t size_bytes);

  PrefixCode code_;
  uint32_t end_rank_ = 0;
  uint32_t literal_rank_ = 0;
  std::shared_ptr<void> mapping_;
  std::span<const SymbolExtent> extents_;
  const char* bytes_ = nullptr;  // kMaxSymbolBytes follow the last symbol.
  std::array<LiteralCode, kLiteralContextCount> literal_codes_;
};

}  // namespace driftless
