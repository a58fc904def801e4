#include "embedding/text/word_rules.h"

#include <algorithm>
#include <array>

#include "embedding/text/normalized_text.h"

namespace driftless {
namespace {

constexpr size_t kGroupDigitCount = 3;
// Fewer letters after a dotted number belong to it. More are a word whose space was lost: "2.1Term".
constexpr size_t kMinAttachedWordBytes = 4;
static_assert(kMaxLineBreakBytes < NormalizedText::kPaddingBytes);

enum ByteClass : uint8_t { kAsciiLetter = 1, kNonAscii = 2, kDigit = 4 };

// A lookup has no branch to mispredict where letters and digits alternate.
constexpr auto kByteClasses = [] {
  std::array<uint8_t, 256> classes{};
  for (unsigned byte = 0; byte < classes.size(); ++byte) {
    classes[byte] = ((byte | 0x20) - 'a' < 26 ? kAsciiLetter : 0) | (byte >= 0x80 ? kNonAscii : 0) |
                    (byte - '0' < 10 ? kDigit : 0);
  }
  return classes;
}();

bool has_class(char byte, uint8_t classes) {
  return (kByteClasses[static_cast<uint8_t>(byte)] & classes) != 0;
}

bool is_ascii_letter(char byte) {
  return has_class(byte, kAsciiLetter);
}

bool is_letter(char byte) {
  return has_class(byte, kAsciiLetter | kNonAscii);
}

bool is_word_byte(char byte) {
  return has_class(byte, kAsciiLetter | kNonAscii | kDigit);
}

size_t count_digits(const char* begin) {
  size_t count = 0;
  while (is_ascii_digit(begin[count])) {
    ++count;
  }
  return count;
}

bool is_single_letter(const char* begin) {
  return is_ascii_letter(begin[0]) && !is_word_byte(begin[1]);
}

bool is_decimal_comma(const char* separator) {
  return separator[0] == ',' && is_ascii_digit(separator[1]) && count_digits(separator + 1) <= 2;
}

const char* copy_run(const char* begin, std::string& output) {
  const char* end = begin;
  while (is_word_byte(*end)) {
    ++end;
  }
  output.append(begin, end - begin);
  return end;
}

// Reads a single letter, with those that follow it as initials or as a letter-spaced word.
const char* read_single_letters(const char* begin, std::string& output) {
  const char separator = begin[1];
  size_t count = 1;
  if (separator == '.' || separator == ' ') {
    while (begin[2 * count - 1] == separator && is_single_letter(begin + 2 * count)) {
      ++count;
    }
  }
  if (separator == ' ' && count < kMinSpacedLetterCount) {
    count = 1;
  }
  for (size_t index = 0; index < count; ++index) {
    output += begin[2 * index];
  }
  return begin + 2 * count - 1;
}

// Reads the groups of thousands that follow the leading digits of an amount, which end at begin.
const char* read_digit_groups(const char* begin, std::string& output) {
  constexpr size_t kMaxGroupCount = 5;
  const char separator = *begin;
  const char* end = begin;
  size_t group_count = 0;
  for (; group_count < kMaxGroupCount && *end == separator && count_digits(end + 1) == kGroupDigitCount;
       ++group_count) {
    end += 1 + kGroupDigitCount;
  }
  if (group_count == 0) {
    return begin;
  }
  // A point may also be a decimal point, and a space may separate the cells of a table.
  const bool ends_like_amount =
      (std::string_view(end - kGroupDigitCount, end) == "000" && *end != '%') || is_decimal_comma(end);
  const bool is_amount = separator == ',' || separator == '\'' || (separator == '.' && group_count > 1) ||
                         ((separator == '.' || separator == ' ') && ends_like_amount);
  if (!is_amount) {
    return begin;
  }
  std::remove_copy(begin, end, std::back_inserter(output), separator);
  return copy_run(end, output);
}

// Reads the decimals or the subsection numbers that follow a digit.
const char* read_dotted_parts(const char* cursor, std::string& output) {
  const size_t integer_size = output.size();
  while (is_ascii_digit(cursor[-1]) && is_ascii_digit(cursor[1]) &&
         (*cursor == '.' || (output.size() == integer_size && is_decimal_comma(cursor)))) {
    output += '.';
    const char* digits_end = cursor + 1 + count_digits(cursor + 1);
    if (std::all_of(digits_end, digits_end + kMinAttachedWordBytes, is_letter)) {
      output.append(cursor + 1, digits_end);
      cursor = digits_end;
    } else {
      cursor = copy_run(cursor + 1, output);
    }
  }
  if (std::string_view(output).substr(integer_size) == ".00") {
    output.resize(integer_size);
  }
  return cursor;
}

}  // namespace

const char* read_word(const char* begin, std::string& output) {
  if (is_single_letter(begin)) {
    return read_single_letters(begin, output);
  }
  const char* end = copy_run(begin, output);
  const char* digits = end;
  while (is_ascii_digit(digits[-1])) {
    --digits;
  }
  if (digits == end) {
    return end;
  }
  if (*digits != '0' && end <= digits + kGroupDigitCount) {
    end = read_digit_groups(end, output);
  }
  return read_dotted_parts(end, output);
}

const char* find_next_part(const char* end) {
  if (is_letter(*end)) {
    return end;
  }
  const char* next = end + 1;
  bool is_joined = false;
  switch (*end) {
    case '-':
      while (*next == ' ' && next < end + kMaxLineBreakBytes + 1) {
        ++next;
      }
      is_joined = next == end + 1 ? is_word_byte(*next) : is_letter(end[-1]) && is_letter(*next);
      break;
    case '_':
      is_joined = is_word_byte(*next);
      break;
    case '/':
    case ':':
      is_joined = is_ascii_digit(end[-1]) && is_ascii_digit(*next);
      break;
    case '(':
      is_joined = is_ascii_digit(end[-1]) && is_word_byte(*next);
      break;
    case ')':
      ++next;
      is_joined = end[1] == '(' && is_word_byte(*next);
      break;
    default:
      break;
  }
  return is_joined ? next : nullptr;
}

std::string_view truncate_word(std::string_view word, size_t max_length) {
  if (word.size() <= max_length || is_ascii_digit(word.back())) {
    return word;
  }
  size_t code_point_count = 0;
  for (size_t offset = 0; offset < word.size(); ++offset) {
    code_point_count += (word[offset] & 0xC0) != 0x80;  // Continuation bytes start none.
    if (code_point_count > max_length) {
      return word.substr(0, offset);
    }
  }
  return word;
}

std::string_view remove_footnote_number(std::string_view word) {
  if (!is_ascii_digit(word.back())) {
    return word;
  }
  const size_t letter_count = std::ranges::find_if(word, is_ascii_digit) - word.begin();
  return letter_count >= 3 && word.size() <= letter_count + 2 ? word.substr(0, letter_count) : word;
}

}  // namespace driftless
