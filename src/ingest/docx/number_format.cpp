#include "ingest/docx/number_format.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <array>

namespace driftless {
namespace {

std::string format_roman(int number) {
  static constexpr auto kNumerals = std::to_array<std::pair<int, std::string_view>>({{1000, "m"},
                                                                                     {900, "cm"},
                                                                                     {500, "d"},
                                                                                     {400, "cd"},
                                                                                     {100, "c"},
                                                                                     {90, "xc"},
                                                                                     {50, "l"},
                                                                                     {40, "xl"},
                                                                                     {10, "x"},
                                                                                     {9, "ix"},
                                                                                     {5, "v"},
                                                                                     {4, "iv"},
                                                                                     {1, "i"}});
  std::string text;
  for (const auto& [value, numeral] : kNumerals) {
    for (; number >= value; number -= value) {
      text += numeral;
    }
  }
  return text;
}

// Word continues "z" with "aa", "bb" and so on. The letters have letter_bytes each.
std::string format_letters(int number, std::string_view alphabet, size_t letter_bytes) {
  const size_t letter_count = alphabet.size() / letter_bytes;
  const size_t index = number - 1;
  std::string text;
  for (size_t count = index / letter_count + 1; count > 0; --count) {
    text += alphabet.substr(index % letter_count * letter_bytes, letter_bytes);
  }
  return text;
}

std::string format_ordinal(int number) {
  static constexpr std::array kSuffixes{"th", "st", "nd", "rd"};
  return fmt::format("{}{}", number, kSuffixes[number % 10 > 3 || number / 10 % 10 == 1 ? 0 : number % 10]);
}

// number is from 1 to 99.
std::string format_word(int number, bool is_ordinal) {
  static constexpr std::array kCardinals{"",        "one",     "two",       "three",    "four",
                                         "five",    "six",     "seven",     "eight",    "nine",
                                         "ten",     "eleven",  "twelve",    "thirteen", "fourteen",
                                         "fifteen", "sixteen", "seventeen", "eighteen", "nineteen"};
  static constexpr std::array kOrdinals{"",        "first",  "second", "third", "fourth",   "fifth",  "sixth",
                                        "seventh", "eighth", "ninth",  "tenth", "eleventh", "twelfth"};
  static constexpr std::array kTens{"",     "",     "twent",  "thirt", "fort",
                                    "fift", "sixt", "sevent", "eight", "ninet"};
  if (number >= 20) {
    return std::string(kTens[number / 10]) + (number % 10 != 0 ? "y-" + format_word(number % 10, is_ordinal)
                                              : is_ordinal     ? "ieth"
                                                               : "y");
  }
  if (is_ordinal) {
    return number < std::ssize(kOrdinals) ? kOrdinals[number] : kCardinals[number] + std::string("th");
  }
  return kCardinals[number];
}

// number is from 1 to 999.
std::string format_chinese(int number) {
  static constexpr std::array kDigits{"", "一", "二", "三", "四", "五", "六", "七", "八", "九"};
  const int tens = number / 10 % 10;
  std::string text = number >= 100 ? kDigits[number / 100] + std::string("百") : "";
  if (tens != 0) {
    text.append(number / 10 == 1 ? "" : kDigits[tens]).append("十");
  } else if (number >= 100 && number % 10 != 0) {
    text += "零";
  }
  return text + kDigits[number % 10];
}

}  // namespace

std::string format_list_number(int number, std::string_view format) {
  if (format == "none") {
    return "";
  }
  if (format == "decimalZero") {
    return fmt::format("{:02}", number);
  }
  if (number < 1 || number > 999) {
    return std::to_string(number);
  }
  if (format.ends_with("Roman") || format.ends_with("Letter")) {
    const std::string text = format.ends_with("Roman")
                                 ? format_roman(number)
                                 : format_letters(number, "abcdefghijklmnopqrstuvwxyz", 1);
    return format.starts_with("upper") ? absl::AsciiStrToUpper(text) : text;
  }
  if (format.starts_with("russian")) {
    return format_letters(
        number, format == "russianUpper" ? "АБВГДЕЖЗИКЛМНОПРСТУФХЦЧШЩЫЭЮЯ" : "абвгдежзиклмнопрстуфхцчшщыэюя",
        2);
  }
  if ((format == "cardinalText" || format == "ordinalText") && number < 100) {
    std::string text = format_word(number, format == "ordinalText");
    text.front() = absl::ascii_toupper(text.front());
    return text;
  }
  if (format.starts_with("chineseCounting") || format.starts_with("taiwaneseCounting") ||
      format == "japaneseCounting") {
    return format_chinese(number);
  }
  return format == "ordinal" ? format_ordinal(number) : std::to_string(number);
}

}  // namespace driftless
