#include "common/unicode.h"

#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <numeric>
#include <vector>

#include "common/result.h"
#include "common/text.h"

namespace driftless {
namespace {

using CodePoints = std::vector<int32_t>;

constexpr int32_t kDotlessI = 0x131;
constexpr int32_t kCombiningDotAbove = 0x307;
constexpr int32_t kMinusSign = 0x2212;
constexpr int32_t kNextLine = 0x85;
constexpr size_t kCodePointCount = 0x110000;
constexpr size_t kMaxDecompositionLength = 18;
// Besides the quotation marks: accents and modifier letters, which Unicode does not class as punctuation.
constexpr std::u32string_view kApostrophes =
    U"`\u00B4\u02B9\u02BB\u02BC\u02BD\u02C8\u02CA\u02CB\u2018\u2019\uA78C\uFF40";

int get_combining_class(int32_t code_point) {
  return utf8proc_get_property(code_point)->combining_class;
}

// utf8proc_decompose orders combining marks by insertion, which takes quadratic time for a long run of them.
CodePoints decompose_text(std::string_view text, int options) {
  CodePoints code_points;
  while (!text.empty()) {
    std::array<int32_t, 32> parts;
    const auto part_count = utf8proc_decompose_char(consume_code_point(text), parts.data(), parts.size(),
                                                    static_cast<utf8proc_option_t>(options), nullptr);
    DRIFTLESS_CHECK(part_count >= 0 && part_count <= std::ssize(parts));
    code_points.insert(code_points.end(), parts.begin(), parts.begin() + part_count);
  }
  for (auto run_end = code_points.begin(); run_end != code_points.end();) {
    const auto run_begin = std::find_if(run_end, code_points.end(), get_combining_class);
    run_end = std::find_if_not(run_begin, code_points.end(), get_combining_class);
    std::ranges::stable_sort(run_begin, run_end, {}, get_combining_class);
  }
  return code_points;
}

std::string compose_text(CodePoints code_points) {
  code_points.push_back(0);  // The UTF-8 and its terminator are written in place.
  const auto byte_count =
      utf8proc_reencode(code_points.data(), std::ssize(code_points) - 1,
                        static_cast<utf8proc_option_t>(UTF8PROC_COMPOSE | UTF8PROC_STABLE));
  return {reinterpret_cast<const char*>(code_points.data()), static_cast<size_t>(byte_count)};
}

int32_t unify_typography(int32_t code_point) {
  const utf8proc_category_t category = utf8proc_category(code_point);
  if ((code_point >= '\t' && code_point <= '\r') || code_point == kNextLine ||
      (category >= UTF8PROC_CATEGORY_ZS && category <= UTF8PROC_CATEGORY_ZP)) {
    return ' ';
  }
  if (category == UTF8PROC_CATEGORY_PD || code_point == kMinusSign) {
    return '-';
  }
  return kApostrophes.find(static_cast<char32_t>(code_point)) == std::u32string_view::npos ? code_point
                                                                                           : '\'';
}

enum class CharacterClass : uint8_t { kSeparator, kDigit, kOther };

CharacterClass classify_code_point(int32_t code_point) {
  const utf8proc_category_t category = utf8proc_category(code_point);
  if (code_point == ' ' || category == UTF8PROC_CATEGORY_CC ||
      (category >= UTF8PROC_CATEGORY_PC && category <= UTF8PROC_CATEGORY_PO)) {
    return CharacterClass::kSeparator;
  }
  return category == UTF8PROC_CATEGORY_ND ? CharacterClass::kDigit : CharacterClass::kOther;
}

// Every metadata value of every indexed row is folded and classified, so ASCII has tables.
std::array<CharacterClass, 128> classify_ascii_characters() {
  std::array<CharacterClass, 128> classes{};
  std::ranges::generate(classes, [code_point = 0]() mutable { return classify_code_point(code_point++); });
  return classes;
}

constexpr auto kFoldedAscii = [] {
  std::array<char, 128> folded{};
  std::iota(folded.begin(), folded.end(), 0);
  std::iota(&folded['A'], &folded['Z' + 1], 'a');
  std::fill(&folded['\t'], &folded['\r' + 1], ' ');
  folded['`'] = '\'';
  return folded;
}();

bool is_ascii(std::string_view text) {
  return std::ranges::all_of(text, [](char byte) { return absl::ascii_isascii(byte); });
}

// The typography comes first, because NFKC turns an acute accent into a space and a combining mark.
std::string fold_non_ascii_text(std::string_view text) {
  CodePoints unified = decompose_text(text, UTF8PROC_DECOMPOSE);
  std::ranges::transform(unified, unified.begin(), unify_typography);
  CodePoints folded;
  for (const int32_t code_point :
       decompose_text(compose_text(std::move(unified)),
                      UTF8PROC_DECOMPOSE | UTF8PROC_COMPAT | UTF8PROC_CASEFOLD | UTF8PROC_IGNORE)) {
    if (code_point != kCombiningDotAbove || folded.empty() || folded.back() != 'i') {
      folded.push_back(code_point == kDotlessI ? 'i' : unify_typography(code_point));
    }
  }
  return compose_text(std::move(folded));
}

size_t compute_decomposition_length(int32_t code_point) {
  std::array<int32_t, kMaxDecompositionLength> parts;
  const auto options = static_cast<utf8proc_option_t>(UTF8PROC_DECOMPOSE | UTF8PROC_COMPAT);
  return std::max<utf8proc_ssize_t>(
      1, utf8proc_decompose_char(code_point, parts.data(), parts.size(), options, nullptr));
}

}  // namespace

std::string normalize_text(std::string_view text) {
  if (is_ascii(text)) {
    return std::string(text);
  }
  // After a Hangul syllable, utf8proc takes the vowel U+11A7 for an empty final consonant, and drops it. It
  // composes with nothing, so the parts that start with it are normalized apart.
  std::string normalized;
  while (!text.empty()) {
    const std::string_view part = text.substr(0, text.find("\u11A7", 1));
    normalized += compose_text(decompose_text(part, UTF8PROC_DECOMPOSE));
    text.remove_prefix(part.size());
  }
  return normalized;
}

std::string fold_text(std::string_view text) {
  const bool is_ascii_text = is_ascii(text);
  std::string folded = is_ascii_text ? std::string(text) : fold_non_ascii_text(text);
  if (is_ascii_text) {
    for (char& byte : folded) {
      byte = kFoldedAscii[byte];
    }
  }
  if (std::ranges::find(folded, ' ') != folded.end()) {  // All other white space has become spaces.
    absl::RemoveExtraAsciiWhitespace(&folded);
  }
  return folded;
}

std::string remove_punctuation(std::string_view folded) {
  static const auto kAsciiClasses = classify_ascii_characters();
  std::string result(folded);
  char* output = result.data();
  bool follows_digit = false;
  bool follows_separator = false;
  while (!folded.empty()) {
    std::string_view rest = folded.substr(1);
    const auto first_byte = static_cast<uint8_t>(folded.front());
    const CharacterClass character_class = first_byte < kAsciiClasses.size()
                                               ? kAsciiClasses[first_byte]
                                               : classify_code_point(consume_code_point(rest = folded));
    if (character_class != CharacterClass::kSeparator) {
      const bool is_digit = character_class == CharacterClass::kDigit;
      if (is_digit && follows_digit && follows_separator) {
        *output++ = ' ';
      }
      *output++ = folded.front();
      output = std::copy(folded.data() + 1, rest.data(), output);
      follows_digit = is_digit;
    }
    follows_separator = character_class == CharacterClass::kSeparator;
    folded = rest;
  }
  result.resize(output - result.data());
  return result;
}

// Event loops call this for each character of a filter, and decomposing U+FDFA takes 19 table lookups.
size_t get_decomposition_length(int32_t code_point) {
  static std::array<std::atomic<uint8_t>, kCodePointCount> cached_lengths;  // Zero until computed.
  std::atomic<uint8_t>& length = cached_lengths[code_point];
  if (length == 0) {
    length = compute_decomposition_length(code_point);
  }
  return length;
}

size_t count_decomposed_characters(std::string_view text) {
  size_t character_count = 0;
  while (!text.empty()) {
    if (uint64_t block = 0; text.size() >= sizeof(block)) {
      std::memcpy(&block, text.data(), sizeof(block));
      if ((block & 0x8080808080808080) == 0) {
        character_count += sizeof(block);
        text.remove_prefix(sizeof(block));
        continue;
      }
    }
    int32_t code_point = 0;
    const auto byte_count =
        utf8proc_iterate(reinterpret_cast<const uint8_t*>(text.data()), std::ssize(text), &code_point);
    character_count += byte_count > 1 ? get_decomposition_length(code_point) : 1;
    text.remove_prefix(std::max<utf8proc_ssize_t>(byte_count, 1));
  }
  return character_count;
}

}  // namespace driftless
