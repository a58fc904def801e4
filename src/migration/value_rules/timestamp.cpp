#include "migration/value_rules/timestamp.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <utility>

#include "common/text.h"
#include "migration/value_rules/date_order.h"
#include "migration/value_rules/month_names.h"

namespace driftless::legacy {
namespace {

namespace chrono = std::chrono;

constexpr std::array<std::string_view, 7> kEnglishWeekdayNames = {
    "monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"};
constexpr size_t kMinWeekdayNameLength = 3;

// A failed step clears is_valid_, and the later steps run on harmlessly.
class TimestampParser {
 public:
  TimestampParser(std::string_view text, ValueRules rules)
      : text_(text), is_version_3_(rules == ValueRules::kVersion3) {}

  std::optional<Timestamp> parse() {
    timestamp_.period_seconds = kSecondsPerDay;
    skip_weekday();
    const chrono::sys_days day = count_digits() >= 4 ? read_day(read_year()) : read_day_with_year_last();
    if (!is_valid_) {
      return std::nullopt;
    }
    timestamp_.unix_seconds = day.time_since_epoch().count() * kSecondsPerDay;
    // In "sat 2024-01-01", which is a Monday, the letters may be a code.
    timestamp_.is_ambiguous |= !is_version_3_ && weekday_ && weekday_ != chrono::weekday(day);
    // In "2024-061 2", the last number may be part of an identifier.
    const bool is_time_certain =
        is_version_3_ || text_.find_first_not_of("0123456789 ,.-") != std::string_view::npos;
    if (timestamp_.period_seconds == kSecondsPerDay && consume_one_of({"t", " at ", ", ", " "})) {
      timestamp_.period_seconds = 0;
      timestamp_.is_ambiguous &= !is_time_certain;
      timestamp_.unix_seconds += read_time_of_day();
      timestamp_.unix_seconds -= read_offset();
    } else if (!timestamp_.is_ambiguous && (text_ == "z" || text_.find(':') != std::string_view::npos)) {
      read_offset();  // As XML Schema allows. The date still compares as its calendar day.
    }
    return is_valid_ && text_.empty() ? std::optional(timestamp_) : std::nullopt;
  }

  // Returns the rest of the text.
  std::string_view skip_weekday() {
    const std::string_view word = peek_word();
    for (unsigned index = 0; index < kEnglishWeekdayNames.size() && word.size() >= kMinWeekdayNameLength;
         ++index) {
      if (kEnglishWeekdayNames[index][0] == word[0] && kEnglishWeekdayNames[index].starts_with(word)) {
        weekday_ = chrono::Monday + chrono::days(index);
      }
    }
    if (weekday_ || (!is_version_3_ && is_foreign_weekday_name(word))) {
      text_.remove_prefix(word.size());
      skip_separators();
    }
    consume_prefix("the ");
    return text_;
  }

 private:
  size_t count_digits() const {
    std::string_view rest = text_;
    return consume_digits(rest).size();
  }

  int read_integer(size_t min_digit_count, size_t max_digit_count, int maximum) {
    const std::string_view digits = consume_digits(text_, max_digit_count);
    int value = 0;
    for (const char digit : digits) {
      value = 10 * value + (digit - '0');
    }
    is_valid_ &= digits.size() >= min_digit_count && value <= maximum;
    return value;
  }

  chrono::year read_year() { return chrono::year(read_integer(4, 4, 9999)); }

  bool consume_prefix(std::string_view prefix) {
    const bool has_prefix =
        !text_.empty() && (prefix.empty() || text_[0] == prefix[0]) && text_.starts_with(prefix);
    text_.remove_prefix(has_prefix ? prefix.size() : 0);
    return has_prefix;
  }

  chrono::sys_days check_day(chrono::year_month_day day) {
    is_valid_ &= day.ok();
    return day;
  }

  chrono::sys_days check_month(chrono::year_month month) {
    if (month.ok()) {
      timestamp_.period_seconds *= static_cast<unsigned>((month / chrono::last).day());
    }
    timestamp_.is_ambiguous = true;
    return check_day(month / 1);
  }

  // Removes the first of prefixes with which the text starts.
  bool consume_one_of(std::initializer_list<std::string_view> prefixes) {
    return std::ranges::any_of(prefixes, [this](std::string_view prefix) { return consume_prefix(prefix); });
  }

  std::string_view peek_word() const {
    return {text_.begin(), std::ranges::find_if(text_, [](char byte) {
              return absl::ascii_isascii(byte) && !absl::ascii_islower(byte);
            })};
  }

  // Skips the punctuation and the particles between the parts of a date that has a month name.
  void skip_separators() {
    while (consume_one_of({" ", ",", ".", "-", "/", "the ", "day ", "of ", "de "}) ||
           (!is_version_3_ && consume_one_of({"del ", "den ", "feira"}))) {
    }
  }

  int read_month_name() {
    const std::string_view name = peek_word();
    const std::optional<int> month = find_month(name);
    is_valid_ &= month.has_value();
    text_.remove_prefix(name.size());
    skip_separators();
    return month.value_or(0);
  }

  int read_ordinal_day() {
    const int day = read_integer(1, 2, 31);
    is_valid_ &= count_digits() == 0;
    consume_one_of({"st", "nd", "rd", "th", "er", "o ", "°"});
    consume_prefix(is_version_3_ ? "" : ".o ");
    return day;
  }

  // Reads "31.03.2024", "03/2024", "1st march 2024", "01-mar-2024", "mar. 1, 2024" or "march 2024".
  chrono::sys_days read_day_with_year_last() {
    std::string_view rest = text_;
    if (const auto parts = DateParts::consume_parts(rest); parts && parts->read_certain_day()) {
      timestamp_.is_ambiguous = std::none_of(text_.begin(), rest.begin(), absl::ascii_islower);
      text_ = rest;
      consume_prefix(!is_version_3_ && parts->may_end_with_point() ? "." : "");
      return parts->read_certain_day().value_or(chrono::year_month_day());
    }
    std::optional<int> day;
    if (count_digits() > 0) {
      day = read_ordinal_day();
      if (text_.size() == std::string_view("/2024").size() && consume_any_of(text_, "/.-")) {
        return check_month(read_year() / *day);
      }
      skip_separators();
    }
    const int month = read_month_name();
    if (!is_valid_) {
      return {};  // Most values that are no date end here.
    }
    if (!day && count_digits() >= 4) {
      return check_month(read_year() / month);
    }
    if (!day) {
      day = read_ordinal_day();
      skip_separators();
    }
    return check_day(read_year() / month / *day);
  }

  // Reads what follows the year's suffix in "2024年3月1日", "2024年3月" or "2024년 3월 1일".
  chrono::sys_days read_day_with_suffixes(chrono::year year) {
    consume_prefix(" ");
    const chrono::year_month month = year / read_integer(1, 2, 12);
    is_valid_ &= consume_one_of({"月", "월"});
    if (text_.empty()) {
      return check_month(month);
    }
    consume_prefix(" ");
    const int day = read_integer(1, 2, 31);
    is_valid_ &= consume_one_of({"日", "号", "일"});
    return check_day(month / day);
  }

  // Reads what follows the first separator in "2024/3/1", "2024. 3. 1." or "2024-mar-01".
  chrono::sys_days read_month_and_day(chrono::year year, char separator) {
    if (!peek_word().empty()) {
      const chrono::year_month month = year / read_month_name();
      return text_.empty() ? check_month(month) : check_day(month / read_ordinal_day());
    }
    timestamp_.is_ambiguous = true;
    const bool has_spaces = consume_prefix(" ");
    const int month = read_integer(1, 2, 12);
    is_valid_ &= separator != ' ' && consume_prefix({&separator, 1}) && has_spaces == consume_prefix(" ");
    const int day = read_integer(1, 2, 31);
    consume_prefix(has_spaces ? "." : "");
    return check_day(year / month / day);
  }

  chrono::sys_days read_week_day(chrono::year year) {
    const chrono::sys_days thursday = chrono::sys_days(year / chrono::January / chrono::Thursday[1]) +
                                      chrono::weeks(read_integer(2, 2, 53) - 1);
    consume_any_of(text_, "-");
    const int weekday = read_integer(1, 1, 7);
    is_valid_ &= weekday != 0 && chrono::year_month_day(thursday).year() == year;
    return thursday + chrono::days(weekday - 4);
  }

  chrono::sys_days read_day(chrono::year year) {
    if (consume_one_of({"年", "년"})) {
      return read_day_with_suffixes(year);
    }
    const std::optional<char> separator = consume_any_of(text_, "-/. ");
    const bool is_extended = separator == '-';
    if (separator && (!is_extended || count_digits() == 1 || peek_word().size() > 1)) {
      return read_month_and_day(year, *separator);
    }
    if (consume_any_of(text_, "w")) {
      return read_week_day(year);
    }
    if (count_digits() == 3) {
      const auto day = chrono::sys_days(year / 1 / 1) + chrono::days(read_integer(3, 3, 366) - 1);
      is_valid_ &= chrono::year_month_day(day).year() == year;
      timestamp_.is_ambiguous = true;
      return day;
    }
    const chrono::year_month month = year / read_integer(2, 2, 12);
    if (is_extended && text_.empty()) {
      return check_month(month);
    }
    is_valid_ &= is_extended == consume_any_of(text_, "-").has_value();
    timestamp_.is_ambiguous = !is_extended || count_digits() == 1;
    return check_day(month / read_integer(is_extended ? 1 : 2, 2, 31));
  }

  // Reads the optional minutes or seconds of a time or an offset.
  int read_sexagesimal(int maximum) {
    if (consume_any_of(text_, ":")) {
      return read_integer(1, 2, maximum);
    }
    return count_digits() == 0 ? 0 : read_integer(2, 2, maximum);
  }

  int64_t read_time_of_day() {
    int hour = read_integer(1, 2, 24);
    const int minute = read_sexagesimal(59);
    const size_t size_before_second = text_.size();
    const int second = read_sexagesimal(60);
    timestamp_.fraction.assign(second == 60 ? 1 : 0, ':');
    if (text_.size() < size_before_second && consume_any_of(text_, ".,")) {
      const std::string_view digits = consume_digits(text_);
      is_valid_ &= !digits.empty();
      timestamp_.fraction += digits.substr(0, digits.find_last_not_of('0') + 1);
    }
    if (const bool is_morning = consume_one_of({" am", "am", " a.m."});
        is_morning || consume_one_of({" pm", "pm", " p.m."})) {
      is_valid_ &= hour >= 1 && hour <= 12;
      hour = hour % 12 + (is_morning ? 0 : 12);
    }
    is_valid_ &= hour < 24 || (minute == 0 && second == 0 && timestamp_.fraction.empty());
    return 3600 * hour + 60 * minute + std::min(second, 59);
  }

  // Reads "z", "+8", "-0500" or "+05:30". Returns nothing if none of them follows.
  std::optional<int64_t> read_signed_offset() {
    const std::optional<char> sign = consume_any_of(text_, "+-z");
    if (!sign || sign == 'z') {
      return sign ? std::optional<int64_t>(0) : std::nullopt;
    }
    int offset_seconds = 3600 * read_integer(1, 2, 23);
    offset_seconds += 60 * read_sexagesimal(59);
    offset_seconds += read_sexagesimal(59);
    return sign == '-' ? -offset_seconds : offset_seconds;
  }

  // A zone name after the offset adds nothing: "[europe/paris]" as in RFC 9557, " cet" as Go writes it, or
  // " (central european time)" as JavaScript does.
  bool is_at_zone_name() const {
    if ((text_.starts_with('[') && text_.ends_with(']')) ||
        (!is_version_3_ && text_.starts_with(" (") && text_.ends_with(')') &&
         std::ranges::none_of(text_, absl::ascii_isdigit))) {
      return true;
    }
    const bool is_short_word = text_.rfind(' ') == 0 && text_.size() <= std::string_view(" (cet)").size();
    return is_short_word && (is_version_3_ || (std::ranges::none_of(text_, absl::ascii_isdigit) &&
                                               text_ != " am" && text_ != " pm" && !text_.ends_with(".m.")));
  }

  int64_t read_offset() {
    consume_any_of(text_, " ");
    const bool names_utc = consume_one_of({"utc", "gmt"});
    std::optional<int64_t> offset_seconds = read_signed_offset();
    if (!names_utc && !offset_seconds) {
      return 0;
    }
    // "gmt +8", or "+0545 +0545" as Go writes a zone without a name.
    if (!is_version_3_ && (text_.starts_with(" +") || text_.starts_with(" -"))) {
      text_.remove_prefix(1);
      const std::optional<int64_t> first_offset_seconds = std::exchange(offset_seconds, read_signed_offset());
      is_valid_ &= !first_offset_seconds || first_offset_seconds == offset_seconds;
    }
    if (is_at_zone_name()) {
      text_ = {};
    }
    // No zone is further west, so "14:00-15:00" is a period.
    is_valid_ &= is_version_3_ || offset_seconds.value_or(0) >= -kSecondsPerDay / 2;
    return offset_seconds.value_or(0);
  }

  std::string_view text_;
  bool is_version_3_;
  Timestamp timestamp_;
  std::optional<chrono::weekday> weekday_;  // Set if the text starts with an English name.
  bool is_valid_ = true;
};

// Returns "fri mar 1 2024 10:00:00" for "fri mar 1 10:00:00 2024", as ctime writes it.
std::optional<std::string> move_year_before_time(std::string_view text) {
  const size_t colon = text.find(':');
  const size_t time_offset = text.rfind(' ', colon);
  const size_t year_offset = text.rfind(' ');
  if (time_offset >= year_offset || text.size() - year_offset != std::string_view(" 2024").size()) {
    return std::nullopt;
  }
  std::string moved(text);
  std::rotate(&moved[time_offset], &moved[year_offset], moved.data() + moved.size());
  return moved;
}

bool is_recent_year(std::string_view digits) {
  const int year = digits.size() == 4 ? std::stoi(std::string(digits)) : 0;
  return year >= kFirstRecentYear && year <= kLastRecentYear;
}

bool is_evident_year(std::string_view digits) {
  return is_recent_year(digits) && !is_round_year(std::stoi(std::string(digits)));
}

bool is_day_or_month(std::string_view two_digits) {
  return two_digits >= "01" && two_digits <= "31";
}

bool is_month(std::string_view digits) {
  return digits.size() == 2 && digits >= "01" && digits <= "12";
}

bool starts_with_year_and_month(std::string_view digits) {
  return is_recent_year(digits.substr(0, 4)) && is_month(digits.substr(4, 2));
}

// True if the eight digits are a recent year, before or after a day and a month in either order.
bool is_compact_date(std::string_view digits) {
  const auto has_parts = [&](size_t year_offset, size_t day_offset) {
    return is_recent_year(digits.substr(year_offset, 4)) && is_day_or_month(digits.substr(day_offset, 2)) &&
           is_day_or_month(digits.substr(day_offset + 2, 2));
  };
  return has_parts(0, 4) || has_parts(4, 0);
}

}  // namespace

std::optional<Timestamp> parse_timestamp(std::string_view text, ValueRules rules) {
  // Most metadata values lack the four digits of a year, and so skip the lookup of names.
  const auto is_digit = [](char byte) { return absl::ascii_isdigit(byte); };
  if (std::ranges::search_n(text, 4, true, {}, is_digit).empty()) {
    return std::nullopt;
  }
  std::optional<Timestamp> timestamp = TimestampParser(text, rules).parse();
  if (rules == ValueRules::kVersion3) {
    return timestamp;
  }
  if (timestamp) {
    timestamp->is_ambiguous |= has_possible_code(text);
  } else if (const std::optional<std::string> moved = move_year_before_time(text)) {
    timestamp = TimestampParser(*moved, rules).parse();
  }
  return timestamp;
}

std::string_view skip_weekday(std::string_view text) {
  return TimestampParser(text, ValueRules::kVersion4).skip_weekday();
}

Timestamp make_year_timestamp(int year) {
  const chrono::sys_days first_day = chrono::year(year) / 1 / 1;
  return {.unix_seconds = first_day.time_since_epoch().count() * kSecondsPerDay,
          .period_seconds = (chrono::year(year).is_leap() ? 366 : 365) * kSecondsPerDay};
}

bool resembles_date(std::string_view text) {
  while (!text.empty()) {
    if (!absl::ascii_isdigit(text.front())) {
      const int32_t code_point = consume_code_point(text);
      if (code_point > 0x7F && utf8proc_category(code_point) == UTF8PROC_CATEGORY_ND) {
        return true;
      }
      continue;
    }
    if (std::string_view rest = text; DateParts::consume_parts(rest)) {
      return true;
    }
    if (is_recent_year(consume_digits(text))) {
      return true;
    }
  }
  return false;
}

std::optional<DateResemblance> find_date_resemblance(std::string_view text, bool is_json_number) {
  const std::string_view integer = consume_digits(text);
  consume_any_of(text, ".");
  const std::string_view fraction = consume_digits(text);
  const bool has_fraction = fraction.find_first_not_of('0') != std::string_view::npos;
  const bool has_date_length = integer.size() == 8 || integer.size() == 12 || integer.size() == 14;
  const bool is_compact_month =
      integer.size() == 6 && fraction.empty() &&
      (starts_with_year_and_month(integer) ||
       (!is_json_number && is_month(integer.substr(0, 2)) && is_evident_year(integer.substr(2))));
  if (has_fraction ? is_recent_year(integer) || (integer.size() <= 2 && is_recent_year(fraction))
                   : is_compact_month || (has_date_length && is_compact_date(integer.substr(0, 8)))) {
    return is_json_number ? DateResemblance::kWeak : DateResemblance::kStrong;
  }
  const bool has_century = integer.starts_with("19") || integer.starts_with("20");
  const bool is_short_date =
      fraction.empty() ? integer.size() == 6 && (has_century || is_day_or_month(integer.substr(2, 2)))
                       : integer.size() == 2 && fraction.size() == 2 && integer <= "12";
  if ((integer.size() == 8 && has_century) || (is_short_date && !is_json_number)) {
    return DateResemblance::kWeak;
  }
  const size_t leading_zero_count = std::min(integer.find_first_not_of('0'), integer.size());
  if (text.starts_with('e') || (has_fraction && integer.size() - leading_zero_count == 4)) {
    return DateResemblance::kFraction;
  }
  return std::nullopt;
}

std::optional<int64_t> find_year_factor(std::string_view text) {
  const std::string_view integer = consume_digits(text);
  const bool has_point = consume_any_of(text, ".").has_value();
  const std::string_view fraction = consume_digits(text);
  if (!has_point && integer.size() != 6) {
    if (find_date_resemblance(integer, /*is_json_number=*/false) != DateResemblance::kStrong) {
      return std::nullopt;
    }
    return starts_with_year_and_month(integer) ? std::llround(std::pow(10, integer.size() - 4)) : 0;
  }
  // 200001, 2000.01 and 1.2050 are amounts, unlike 062000 and 12.2050.
  const bool allows_round_year = integer.starts_with('0') || integer.size() == 2;
  const auto spells_month = [&](std::string_view year, std::string_view month) {
    return is_month(month) && (allows_round_year ? is_recent_year(year) : is_evident_year(year));
  };
  if (has_point ? spells_month(integer, fraction) : spells_month(integer.substr(0, 4), integer.substr(4))) {
    return has_point ? 1 : 100;
  }
  if (has_point ? spells_month(fraction, fmt::format("{:0>2}", integer))
                : spells_month(integer.substr(2), integer.substr(0, 2))) {
    return 0;
  }
  return std::nullopt;
}

}  // namespace driftless::legacy
