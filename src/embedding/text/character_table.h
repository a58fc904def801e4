// Unicode normalization, case folding and character classes as one lookup table. A bundle stores it, so a
// library upgrade cannot change a model's tokens.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace driftless {

// The numbers are part of the bundle format.
enum class CharacterClass : uint8_t {
  kSeparator = 0,
  kWord = 1,
  kUnspaced = 2,  // Of a script without spaces between words, or a symbol.
  kReplaced = 3,  // Stands for zero or more other code points.
};

// Immutable.
class CharacterTable {
 public:
  // Code points from here on are separators.
  static constexpr uint32_t kEntryCount = 0x40000;
  static constexpr uint32_t kMaxReplacementLength = 63;
  // As a replacement, this code point stands for nothing and removes the ASCII whitespace that follows.
  static constexpr uint32_t kOptionalHyphen = 0x1F;
  // The table of phrases replaces the end of a line by this separator.
  static constexpr char kLineBreak = 0x7F;

  // An entry holds the class in bits 0-1, and for kReplaced a length in bits 2-7 and an offset into
  // replacements in bits 8-31. A replacement holds its class in bits 0-1 and its code point in bits 8-31.
  CharacterTable(std::vector<uint32_t> entries, std::vector<uint32_t> replacements);

  // Derives the table from utf8proc's Unicode data. From format 3 on, it also folds the variants of Arabic
  // letters and the digits of every script, and admits key literals.
  static CharacterTable build(uint32_t format_version = 3);
  // Unlike the table of format 3, it separates words at symbols, and keeps line breaks and the marks that are
  // no accents.
  static CharacterTable build_for_phrases();

  // Checks a table that was read from a file. The other methods require a valid table.
  [[nodiscard]] Status validate() const;

  static CharacterClass decode_class(uint32_t value) { return static_cast<CharacterClass>(value & 3); }
  static uint32_t decode_code_point(uint32_t replacement) { return replacement >> 8; }

  CharacterClass get_class(uint32_t code_point) const {
    return code_point < kEntryCount ? decode_class(entries_[code_point]) : CharacterClass::kSeparator;
  }
  // code_point must be of class kReplaced.
  std::span<const uint32_t> get_replacement(uint32_t code_point) const {
    const uint32_t entry = entries_[code_point];
    return {replacements_.data() + (entry >> 8), (entry >> 2) & kMaxReplacementLength};
  }

  // Returns valid UTF-8 text with ASCII in lowercase and all replacements applied. For diagnostics: the
  // tokenizer does the same as it splits.
  std::string normalize_text(std::string_view text) const;

  const std::vector<uint32_t>& get_entries() const { return entries_; }
  const std::vector<uint32_t>& get_replacements() const { return replacements_; }
  uint64_t get_checksum() const { return checksum_; }
  // Whether the table in memory still has its checksum.
  bool is_intact() const { return compute_checksum() == checksum_; }

 private:
  static CharacterTable build_table(uint32_t format_version, bool is_for_phrases);
  uint64_t compute_checksum() const;

  std::vector<uint32_t> entries_;
  std::vector<uint32_t> replacements_;
  uint64_t checksum_;
};

void append_utf8(uint32_t code_point, std::string& output);

// Returns the class that code_point has if it is not replaced.
CharacterClass classify_code_point(uint32_t code_point);

}  // namespace driftless
