#include "embedding/text/character_table.h"

#include <utf8proc.h>

#include <algorithm>
#include <array>

#include "common/hash.h"
#include "embedding/model/byte_view.h"
#include "embedding/text/key_literal.h"

namespace driftless {
namespace {

struct CodePointRange {
  uint32_t first;
  uint32_t last;
};

constexpr std::array<CodePointRange, 8> kUnspacedScripts = {{
    {0x0E00, 0x0FFF},    // Thai, Lao, Tibetan
    {0x1000, 0x109F},    // Myanmar
    {0x1780, 0x17FF},    // Khmer
    {0x3005, 0x312F},    // Ideographic marks, kana, Bopomofo
    {0x31A0, 0x31FF},    // Bopomofo and katakana extensions
    {0x3400, 0xA4CF},    // Han, Yi
    {0xF900, 0xFAFF},    // Han compatibility ideographs
    {0x20000, 0x3FFFF},  // Han extensions
}};

struct TypesettingRule {
  std::u32string_view code_points;
  std::string_view replacement;
};

// A separator to which no rule of the tokenizer applies.
constexpr char kNeutralSeparator = '*';

// Maps the characters of word processors and PDFs to the ASCII that the tokenizer's rules are stated in.
constexpr std::array<TypesettingRule, 11> kTypesettingRules = {{
    // Word exports its non-breaking hyphen as U+001E and its optional hyphen as U+001F.
    {U"\x1E\u058A\u2010\u2012\u2013\u2043\u2212", "-"},
    {U"\x02\x1F\u00AD\uFFFE", "\x1F"},
    // A zero-width space or a spacing acute accent may be inside a word or between two.
    {U"\u00B4\u200B", "_"},
    // Apostrophes, no-break spaces and thin spaces separate words, but join groups of thousands.
    {U"\u00A0\u02BC\u2007\u2009\u2018\u2019\u202F", "'"},
    {U"\u00AB\u00BB\u201C\u201D\u201E\u300C\u300D", "\""},
    {U"\u0964\u3002", ";"},
    {U"\u060C\u3001", ","},
    {U"\u2044\u2215", "/"},
    // Copyright and trademark signs, and the placeholders for objects and undecodable bytes.
    {U"\u00A9\u00AE\u2117\u2120\u2122\uFFFC\uFFFD", " "},
    // The spacing accents that TeX sets beside their letters, and the Arabic elongation stroke.
    {U"\u00A8\u00B8\u02C6\u02C7\u02DC\u0640", ""},
    // The dotless i is the lowercase of I in Turkish.
    {U"\u0131", "i"},
}};

// From format 3 on. Arabic, Persian and Urdu keyboards give different code points for one letter, and writers
// omit the dots of a final yeh or teh marbuta. Hamza and madda decompose, and are dropped like accents.
struct LetterVariants {
  std::u32string_view code_points;
  char32_t replacement;
};
constexpr std::array<LetterVariants, 9> kArabicVariants = {{
    {U"\u0671\u0672\u0673", U'\u0627'},              // Alef
    {U"\u06A9\u06AA", U'\u0643'},                    // Kaf
    {U"\u0629\u06BE\u06C1\u06C3\u06D5", U'\u0647'},  // Heh
    {U"\u0649\u06CC\u06D2", U'\u064A'},              // Yeh
    {U"\u066B\u06D4", '.'},
    {U"\u066C", ','},
    {U"\u061B", ';'},
    {U"\u061F", '?'},
    {U"\u066A", '%'},
}};

// Box drawing characters and geometric shapes, which are table borders and bullets.
constexpr CodePointRange kLayoutSymbols = {0x2500, 0x25FF};

bool is_in_unspaced_script(uint32_t code_point) {
  return std::ranges::any_of(kUnspacedScripts, [&](const CodePointRange& range) {
    return code_point >= range.first && code_point <= range.last;
  });
}

// Accents and other reorderable marks are dropped, so canonically equivalent texts get equal tokens without
// canonical reordering.
bool is_dropped(utf8proc_int32_t code_point) {
  const utf8proc_property_t* property = utf8proc_get_property(code_point);
  return property->combining_class != 0 || property->ignorable;
}

// The reorderable marks that distinguish words: the voicing marks of kana, the viramas, and the vowels and
// tone marks of Telugu, Thai, Lao, Tibetan and Myanmar.
bool is_distinctive_mark(uint32_t code_point) {
  const int combining_class =
      utf8proc_get_property(static_cast<utf8proc_int32_t>(code_point))->combining_class;
  return combining_class == 8 || combining_class == 9 || (combining_class >= 84 && combining_class <= 132) ||
         code_point == 0x1037;
}

CharacterClass classify_for_phrases(uint32_t code_point) {
  if (utf8proc_category(static_cast<utf8proc_int32_t>(code_point)) == UTF8PROC_CATEGORY_SO) {
    return CharacterClass::kSeparator;
  }
  // A model drops such a mark, so it must not end a run.
  return is_distinctive_mark(code_point) ? CharacterClass::kWord : classify_code_point(code_point);
}

// The end of a page or a paragraph counts as a blank line.
size_t count_line_breaks(uint32_t code_point) {
  if (code_point == '\f' || code_point == 0x2029) {
    return 2;
  }
  return code_point == '\n' || code_point == '\v' || code_point == 0x85 || code_point == 0x2028 ? 1 : 0;
}

// True for footnote numbers, fractions and symbols, which are no part of an adjacent word even if they
// decompose to letters or digits.
bool is_detached(utf8proc_int32_t code_point) {
  const utf8proc_property_t* property = utf8proc_get_property(code_point);
  return property->category == UTF8PROC_CATEGORY_SO ||
         (property->category == UTF8PROC_CATEGORY_NO && property->decomp_type != UTF8PROC_DECOMP_TYPE_SUB);
}

// Returns the ASCII digit for a decimal digit, the common form for an Arabic variant, or else code_point.
utf8proc_int32_t fold_script_variant(utf8proc_int32_t code_point) {
  for (const auto& [code_points, replacement] : kArabicVariants) {
    if (code_points.find(static_cast<char32_t>(code_point)) != std::u32string_view::npos) {
      return static_cast<utf8proc_int32_t>(replacement);
    }
  }
  // Unicode encodes each set of decimal digits as ten successive code points, from zero to nine.
  int digit_count = 0;
  while (utf8proc_category(code_point - digit_count) == UTF8PROC_CATEGORY_ND) {
    ++digit_count;
  }
  return digit_count == 0 ? code_point : '0' + (digit_count - 1) % 10;
}

// Appends the case-folded compatibility decomposition of code_point, iterated to its fixed point.
void append_normalized(utf8proc_int32_t code_point, bool is_for_phrases, std::vector<uint32_t>& output) {
  for (const TypesettingRule& rule : kTypesettingRules) {
    if (rule.code_points.find(static_cast<char32_t>(code_point)) != std::u32string_view::npos) {
      output.insert(output.end(), rule.replacement.begin(), rule.replacement.end());
      return;
    }
  }
  if (is_dropped(code_point) && !(is_for_phrases && is_distinctive_mark(code_point))) {
    return;
  }
  std::array<utf8proc_int32_t, CharacterTable::kMaxReplacementLength> parts;
  utf8proc_ssize_t part_count = 0;
  for (const int options : {UTF8PROC_DECOMPOSE | UTF8PROC_COMPAT, +UTF8PROC_CASEFOLD}) {
    part_count = utf8proc_decompose_char(code_point, parts.data(), parts.size(),
                                         static_cast<utf8proc_option_t>(options), nullptr);
    DRIFTLESS_CHECK(part_count > 0 && part_count <= std::ssize(parts));
    if (part_count > 1 || parts[0] != code_point) {
      for (const utf8proc_int32_t part : std::span(parts).first(part_count)) {
        append_normalized(part, is_for_phrases, output);
      }
      return;
    }
  }
  output.push_back(code_point);
}

}  // namespace

void append_utf8(uint32_t code_point, std::string& output) {
  std::array<utf8proc_uint8_t, 4> bytes;
  const size_t length = utf8proc_encode_char(static_cast<utf8proc_int32_t>(code_point), bytes.data());
  output.append(bytes.begin(), bytes.begin() + length);
}

CharacterClass classify_code_point(uint32_t code_point) {
  const utf8proc_category_t category = utf8proc_category(static_cast<utf8proc_int32_t>(code_point));
  // The categories from Lu to No are all letters, marks and numbers.
  if (category >= UTF8PROC_CATEGORY_LU && category <= UTF8PROC_CATEGORY_NO) {
    return is_in_unspaced_script(code_point) ? CharacterClass::kUnspaced : CharacterClass::kWord;
  }
  const bool is_layout_symbol = code_point >= kLayoutSymbols.first && code_point <= kLayoutSymbols.last;
  return category == UTF8PROC_CATEGORY_SO && !is_layout_symbol ? CharacterClass::kUnspaced
                                                               : CharacterClass::kSeparator;
}

CharacterTable::CharacterTable(std::vector<uint32_t> entries, std::vector<uint32_t> replacements)
    : entries_(std::move(entries)), replacements_(std::move(replacements)), checksum_(compute_checksum()) {}

uint64_t CharacterTable::compute_checksum() const {
  return hash_bytes(view_array_bytes(entries_), hash_bytes(view_array_bytes(replacements_)));
}

CharacterTable CharacterTable::build(uint32_t format_version) {
  return build_table(format_version, /*is_for_phrases=*/false);
}

CharacterTable CharacterTable::build_for_phrases() {
  return build_table(/*format_version=*/3, /*is_for_phrases=*/true);
}

CharacterTable CharacterTable::build_table(uint32_t format_version, bool is_for_phrases) {
  const auto classify_character = is_for_phrases ? classify_for_phrases : classify_code_point;
  std::vector<uint32_t> entries(kEntryCount);
  std::vector<uint32_t> replacements;
  std::vector<uint32_t> normalized;
  for (uint32_t code_point = 0; code_point < kEntryCount; ++code_point) {
    if (code_point >= ' ' && code_point < 0x80) {
      continue;  // The tokenizer does not look up printable ASCII.
    }
    normalized.clear();
    append_normalized(static_cast<utf8proc_int32_t>(code_point), is_for_phrases, normalized);
    if (is_for_phrases && count_line_breaks(code_point) != 0) {
      normalized.assign(count_line_breaks(code_point), kLineBreak);
    }
    if (format_version >= 3) {
      std::ranges::transform(normalized, normalized.begin(), fold_script_variant);
    }
    if (normalized.size() == 1 && normalized[0] == code_point && code_point != kOptionalHyphen) {
      entries[code_point] = to_underlying(classify_character(code_point));
      continue;
    }
    const auto is_word = [](uint32_t part) { return classify_code_point(part) == CharacterClass::kWord; };
    if (is_detached(static_cast<utf8proc_int32_t>(code_point)) && std::ranges::any_of(normalized, is_word)) {
      normalized.insert(normalized.begin(), kNeutralSeparator);
      normalized.push_back(kNeutralSeparator);
    }
    entries[code_point] =
        replacements.size() << 8 | normalized.size() << 2 | to_underlying(CharacterClass::kReplaced);
    for (const uint32_t part : normalized) {
      replacements.push_back(part << 8 | to_underlying(classify_character(part)));
    }
  }
  if (format_version >= 3) {
    entries[kKeyLiteralMarker] = to_underlying(CharacterClass::kWord);
  }
  return {std::move(entries), std::move(replacements)};
}

std::string CharacterTable::normalize_text(std::string_view text) const {
  std::string normalized;
  while (!text.empty()) {
    utf8proc_int32_t code_point = ' ';
    const utf8proc_ssize_t length = utf8proc_iterate(reinterpret_cast<const utf8proc_uint8_t*>(text.data()),
                                                     std::ssize(text), &code_point);
    text.remove_prefix(std::max<utf8proc_ssize_t>(length, 1));
    if (length > 0 && get_class(code_point) == CharacterClass::kReplaced) {
      for (const uint32_t replacement : get_replacement(code_point)) {
        append_utf8(decode_code_point(replacement), normalized);
      }
    } else {
      append_utf8(length > 1 ? code_point : utf8proc_tolower(std::max(code_point, int32_t{' '})), normalized);
    }
  }
  return normalized;
}

Status CharacterTable::validate() const {
  DRIFTLESS_CHECK(entries_.size() == kEntryCount);
  for (uint32_t code_point = 0; code_point < kEntryCount; ++code_point) {
    const uint32_t entry = entries_[code_point];
    const size_t end = (entry >> 8) + ((entry >> 2) & kMaxReplacementLength);
    if (end > replacements_.size()) {
      return make_error(ErrorCode::kCorruption, "replacement of U+{:04X} ends at {}, limit={}", code_point,
                        end, replacements_.size());
    }
  }
  for (const uint32_t replacement : replacements_) {
    const auto code_point = static_cast<utf8proc_int32_t>(decode_code_point(replacement));
    if (decode_class(replacement) == CharacterClass::kReplaced || code_point == 0 ||
        !utf8proc_codepoint_valid(code_point)) {
      return make_error(ErrorCode::kCorruption, "invalid character replacement: value={:#x}", replacement);
    }
  }
  return {};
}

}  // namespace driftless
