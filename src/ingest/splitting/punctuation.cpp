#include "ingest/splitting/punctuation.h"

#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include <algorithm>

#include "common/passages/stored_text.h"
#include "common/text.h"

namespace driftless {
namespace {

constexpr size_t kMaxClosingMarkCount = 4;
constexpr size_t kMaxAbbreviationBytes = 8;
constexpr int32_t kZeroWidthJoiner = 0x200D;

bool is_continuation_byte(char byte) {
  return (byte & 0xC0) == 0x80;
}

// Removes and returns the last character of the non-empty text.
int32_t consume_last_code_point(std::string_view& text) {
  size_t offset = text.size() - 1;
  while (offset > 0 && is_continuation_byte(text[offset])) {
    --offset;
  }
  std::string_view character = text.substr(offset);
  text.remove_suffix(character.size());
  return consume_code_point(character);
}

bool is_closing_mark(int32_t code_point) {
  const utf8proc_category_t category = utf8proc_category(code_point);
  return category == UTF8PROC_CATEGORY_PE || category == UTF8PROC_CATEGORY_PF ||
         std::u32string_view(U"\"'*_").find(static_cast<char32_t>(code_point)) != std::u32string_view::npos;
}

std::string_view remove_closing_marks(std::string_view text) {
  for (size_t count = 0; count < kMaxClosingMarkCount && !text.empty(); ++count) {
    std::string_view rest = text;
    // German closes a quotation with the mark that opens an English one.
    if (const int32_t code_point = consume_last_code_point(rest);
        !is_closing_mark(code_point) && utf8proc_category(code_point) != UTF8PROC_CATEGORY_PI) {
      break;
    }
    text = rest;
  }
  return text;
}

// text ends with a point.
bool ends_with_abbreviation(std::string_view text) {
  const Words abbreviations{"abs", "approx", "art",  "bzw", "ca",  "cf",  "cl",  "co",  "corp",
                            "dr",  "gem",    "inc",  "lit", "ltd", "mr",  "mrs", "ms",  "no",
                            "nos", "nr",     "para", "pp",  "sec", "vgl", "vs",  "ziff"};
  const std::string_view tail = text.substr(text.size() - std::min(text.size(), kMaxAbbreviationBytes));
  std::string word = absl::AsciiStrToLower(std::string(tail.substr(tail.find_last_of(" (") + 1)));
  word.pop_back();
  const bool ends_with_initial =
      !word.empty() && absl::ascii_isalpha(word.back()) && (word.size() == 1 || word[word.size() - 2] == '.');
  return ends_with_initial || std::ranges::count(abbreviations, word) != 0;
}

}  // namespace

bool starts_with_any(std::string_view text, Words prefixes) {
  return std::ranges::any_of(prefixes, [&](std::string_view prefix) { return text.starts_with(prefix); });
}

bool ends_with_any(std::string_view text, Words suffixes) {
  return std::ranges::any_of(suffixes, [&](std::string_view suffix) { return text.ends_with(suffix); });
}

bool starts_with_lowercase(std::string_view text) {
  return !text.empty() && utf8proc_category(consume_code_point(text)) == UTF8PROC_CATEGORY_LL;
}

bool ends_with_lowercase_word(std::string_view text) {
  return starts_with_lowercase(text.substr(text.rfind(' ') + 1));
}

bool is_uppercase(std::string_view text) {
  bool has_uppercase = false;
  while (!text.empty()) {
    const utf8proc_category_t category = utf8proc_category(consume_code_point(text));
    if (category == UTF8PROC_CATEGORY_LL) {
      return false;
    }
    has_uppercase |= category == UTF8PROC_CATEGORY_LU;
  }
  return has_uppercase;
}

bool is_first_sentence_uppercase(std::string_view text) {
  return is_uppercase(text.substr(0, text.find(". ")));
}

size_t measure_punctuation(std::string_view text, size_t offset) {
  if (absl::ascii_isascii(text[offset]) || is_continuation_byte(text[offset])) {
    return text[offset] == '.' || text[offset] == ',' || text[offset] == ';' || text[offset] == '!' ||
                   text[offset] == '?'
               ? 1
               : 0;
  }
  std::string_view rest = text.substr(offset);
  if (rest.starts_with(kPhraseBarrier)) {
    return kPhraseBarrier.size();
  }
  if (utf8proc_category(consume_code_point(rest)) != UTF8PROC_CATEGORY_PO) {
    return 0;
  }
  // As in "１．５" and "1，000".
  const auto is_digit = [](int32_t code_point) {
    return utf8proc_category(code_point) == UTF8PROC_CATEGORY_ND;
  };
  const size_t length = text.size() - offset - rest.size();
  std::string_view before = text.substr(0, offset);
  const bool is_in_number = ends_with_any(text.substr(offset, length), {"．", "，"}) && !before.empty() &&
                            !rest.empty() && is_digit(consume_last_code_point(before)) &&
                            is_digit(consume_code_point(rest));
  return is_in_number ? 0 : length;
}

size_t measure_closing_marks(std::string_view text) {
  size_t length = 0;
  std::string_view rest = text;
  for (size_t count = 0;
       count < kMaxClosingMarkCount && !rest.empty() && is_closing_mark(consume_code_point(rest)); ++count) {
    length = text.size() - rest.size();
  }
  return length;
}

Ending classify_ending(std::string_view text) {
  text = remove_closing_marks(text);
  if (text.ends_with('.')) {
    return ends_with_abbreviation(text) ? Ending::kOpen : Ending::kSentence;
  }
  if (ends_with_any(text,
                    {kPhraseBarrier, "!", "?", "。", "．", "｡", "！", "？", "।", "؟", "۔", "።", "။", "។"})) {
    return Ending::kSentence;
  }
  if (ends_with_any(text, {";", "; and", "; or", "；", "؛"})) {
    return Ending::kItem;
  }
  return ends_with_any(text, {":", ",", "-", "：", "，", "、"}) ? Ending::kContinued : Ending::kOpen;
}

bool is_character_boundary(std::string_view text, size_t offset) {
  if (is_continuation_byte(text[offset])) {
    return false;
  }
  std::string_view before = text.substr(0, offset);
  std::string_view after = text.substr(offset);
  if (after.starts_with(kPhraseBarrier)) {
    return false;
  }
  const int32_t previous = consume_last_code_point(before);
  const int32_t next = consume_code_point(after);
  // Thai and Lao write these vowels before their consonant.
  const bool is_leading_vowel =
      std::u32string_view(U"เแโใไເແໂໃໄ").find(static_cast<char32_t>(previous)) != std::u32string_view::npos;
  const utf8proc_category_t category = utf8proc_category(next);
  return utf8proc_grapheme_break(previous, next) && !is_leading_vowel && previous != kZeroWidthJoiner &&
         !is_closing_mark(next) && category != UTF8PROC_CATEGORY_MC && category != UTF8PROC_CATEGORY_PO;
}

}  // namespace driftless
