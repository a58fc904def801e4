#include "schema/date.h"

#include <absl/strings/ascii.h>
#include <absl/time/civil_time.h>

#include <algorithm>
#include <chrono>
#include <string>
#include <utility>

#include "common/text.h"
#include "common/types.h"
#include "schema/month_names.h"

namespace driftless {
namespace {

namespace chrono = std::chrono;

constexpr int64_t kSecondsPerDay = 86400;
constexpr size_t kNanosecondDigitCount = 9;
// Indexed by DateOrder.
constexpr std::array<std::string_view, 3> kOrderNames{"dmy", "mdy", "ymd"};

UnixNanoseconds convert_day(chrono::sys_days day) {
  return UnixNanoseconds{day.time_since_epoch().count()} * kSecondsPerDay * kNanosecondsPerSecond;
}

Date make_month(chrono::year_month month) {
  return {{convert_day(month / 1), convert_day((month + chrono::months(1)) / 1)}, /*is_partial=*/true};
}

chrono::year_month find_calendar_month(UnixNanoseconds time) {
  const absl::CivilSecond civil = absl::CivilSecond() + get_unix_seconds(time);
  return chrono::year(static_cast<int>(civil.year())) / civil.month();
}

// A failed step clears is_valid_, and the later steps run on harmlessly.
class DateParser {
 public:
  explicit DateParser(std::string_view text) : text_(text) {}

  std::optional<Date> parse_certain_date() {
    skip_weekday();
    return finish_date(count_digits() >= 4 ? read_day(read_year()) : read_day_with_year_last());
  }

  std::optional<Date> parse_ordered_date(DateOrder order) {
    skip_weekday();
    const bool has_separators = count_digits() <= 4;
    return finish_date(has_separators ? read_separated_day(order) : read_compact_day(order));
  }

 private:
  // Reads the optional time of day.
  std::optional<Date> finish_date(chrono::year_month_day day) {
    // In "sat 2024-01-01", which is a Monday, the letters are no weekday.
    if (!is_valid_ || !day.ok() || (weekday_ && weekday_ != chrono::weekday(day))) {
      return std::nullopt;
    }
    if (is_month_) {
      return text_.empty() ? std::optional(make_month(day.year() / day.month())) : std::nullopt;
    }
    Date date{{convert_day(day), convert_day(chrono::sys_days(day) + chrono::days(1))}};
    // The last number of "2024-03-01 2" is no hour.
    const bool has_time_marker = text_.find_first_not_of("0123456789 ,.-") != std::string_view::npos;
    if (has_compact_time_ || (has_time_marker && consume_one_of({"t", " at ", ", ", " "}))) {
      date.begin += read_time_of_day();
      date.begin -= read_offset_seconds() * kNanosecondsPerSecond;
      date.end = date.begin + 1;
    } else if (text_ == "z" || text_.find(':') != std::string_view::npos) {
      read_offset_seconds();  // As XML Schema allows. The date still compares as its calendar day.
    }
    is_valid_ &= date.begin >= kAllTimes.begin && date.end <= kAllTimes.end;
    return is_valid_ && text_.empty() ? std::optional(date) : std::nullopt;
  }

  void skip_weekday() {
    const std::string_view word = peek_word();
    weekday_ = find_weekday(word);
    if (weekday_ || is_foreign_weekday_name(word)) {
      text_.remove_prefix(word.size());
      skip_separators();
    }
    consume_prefix("the ");
  }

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
    const bool has_prefix = !text_.empty() && text_[0] == prefix[0] && text_.starts_with(prefix);
    text_.remove_prefix(has_prefix ? prefix.size() : 0);
    return has_prefix;
  }

  // Removes the first of prefixes with which the text starts.
  bool consume_one_of(std::initializer_list<std::string_view> prefixes) {
    return std::ranges::any_of(prefixes, [this](std::string_view prefix) { return consume_prefix(prefix); });
  }

  chrono::year_month_day end_with_month(chrono::year_month month) {
    is_month_ = true;
    return month / 1;
  }

  std::string_view peek_word() const {
    return {text_.begin(), std::ranges::find_if(text_, [](char byte) {
              return absl::ascii_isascii(byte) && !absl::ascii_islower(byte);
            })};
  }

  // Skips the punctuation and the particles between the parts of a date that has a month name.
  void skip_separators() {
    while (consume_one_of({" ", ",", ".", "-", "/", "the ", "day ", "of ", "de ", "del ", "den ", "feira"})) {
    }
  }

  // Other abbreviations are common codes, as in "2024-gen-01", unless they stand as in "12 gen 2024" or "gen.
  // 2024".
  int read_month_name(bool follows_spaced_day) {
    const std::string_view name = peek_word();
    const std::optional<int> month = find_month_number(name);
    text_.remove_prefix(name.size());
    is_valid_ &= month && (is_usual_month_name(name) || text_.starts_with(". ") ||
                           (follows_spaced_day && text_.find_first_of(" .,") == 0));
    skip_separators();
    return month.value_or(0);
  }

  int read_ordinal_day() {
    const int day = read_integer(1, 2, 31);
    is_valid_ &= count_digits() == 0;
    consume_one_of({"st", "nd", "rd", "th", "er", "°"});
    if (text_.starts_with("o ") || text_.starts_with(".o ")) {
      text_.remove_prefix(text_.find(' '));
    }
    return day;
  }

  // Reads three numbers with equal separators, or the two of a month.
  chrono::year_month_day read_separated_day(DateOrder order) {
    const bool is_year_first = order == DateOrder::kYearMonthDay;
    const int first = is_year_first ? read_integer(4, 4, 9999) : read_integer(1, 2, 31);
    const std::optional<char> separator = consume_any_of(text_, "/.-_ ");
    is_valid_ &= separator.has_value();
    if (is_year_first && text_.size() == 2) {
      is_valid_ &= is_usual_year(first);
      return end_with_month(chrono::year(first) / read_integer(2, 2, 12));
    }
    if (order == DateOrder::kMonthDayYear && text_.size() == 4) {
      const chrono::year year = read_year();
      is_valid_ &= is_usual_year(static_cast<int>(year));
      return end_with_month(year / first);
    }
    consume_prefix(" ");
    const int second = read_integer(1, 2, 31);
    is_valid_ &= consume_any_of(text_, "/.-_ ") == separator;
    consume_prefix(" ");
    const int third = is_year_first ? read_integer(1, 2, 31) : read_integer(4, 4, 9999);
    if (separator == '.') {
      consume_prefix(".");
    }
    return arrange_parts(order, first, second, third);
  }

  // Reads 5 to 8 digits. Those of a time may follow a day of 8.
  chrono::year_month_day read_compact_day(DateOrder order) {
    const size_t digit_count = count_digits();
    const bool is_year_first = order == DateOrder::kYearMonthDay;
    has_compact_time_ = digit_count == 12 || digit_count == 14;
    is_month_ = digit_count <= 6;
    is_valid_ &= (digit_count <= 8 || has_compact_time_) && !(is_month_ && order == DateOrder::kDayMonthYear);
    const size_t first_digit_count = is_year_first ? 4 : 2 - digit_count % 2;
    const int first = read_integer(first_digit_count, first_digit_count, 9999);
    const int second = is_month_ && !is_year_first ? 1 : read_integer(2, 2, 31);
    const int third = !is_year_first ? read_integer(4, 4, 9999) : is_month_ ? 1 : read_integer(2, 2, 31);
    is_valid_ &= is_usual_year(is_year_first ? first : third);
    return arrange_parts(order, first, second, third);
  }

  static chrono::year_month_day arrange_parts(DateOrder order, int first, int second, int third) {
    // The constructors keep only the low byte of a month or a day.
    const auto make_day = [](int year, int month, int day) {
      return chrono::year(year) / std::min(month, 99) / std::min(day, 99);
    };
    return order == DateOrder::kDayMonthYear   ? make_day(third, second, first)
           : order == DateOrder::kMonthDayYear ? make_day(third, first, second)
                                               : make_day(first, second, third);
  }

  // Reads "03/2024", "1st march 2024", "01-mar-2024", "mar. 1, 2024" or "march 2024".
  chrono::year_month_day read_day_with_year_last() {
    std::optional<int> day;
    bool has_spaced_day = false;
    if (count_digits() > 0) {
      day = read_ordinal_day();
      if (text_.size() == std::string_view("/2024").size() && consume_any_of(text_, "/-")) {
        const chrono::year year = read_year();
        is_valid_ &= is_usual_year(static_cast<int>(year));
        return end_with_month(year / *day);
      }
      has_spaced_day = text_.starts_with(' ') || text_.starts_with('.');
      skip_separators();
    }
    const int month = read_month_name(has_spaced_day);
    if (!is_valid_) {
      return {};  // Most values that are no date end here.
    }
    if (!day && count_digits() >= 4) {
      return end_with_month(read_year() / month);
    }
    if (!day) {
      day = read_ordinal_day();
      skip_separators();
    }
    return read_year() / month / *day;
  }

  // Reads what follows the year's suffix in "2024年3月1日", "2024年3月" or "2024년 3월 1일".
  chrono::year_month_day read_day_with_suffixes(chrono::year year) {
    consume_prefix(" ");
    const chrono::year_month month = year / read_integer(1, 2, 12);
    is_valid_ &= consume_one_of({"月", "월"});
    if (text_.empty()) {
      return end_with_month(month);
    }
    consume_prefix(" ");
    const int day = read_integer(1, 2, 31);
    is_valid_ &= consume_one_of({"日", "号", "일"});
    return month / day;
  }

  chrono::year_month_day read_week_day(chrono::year year) {
    const chrono::sys_days thursday = chrono::sys_days(year / chrono::January / chrono::Thursday[1]) +
                                      chrono::weeks(read_integer(2, 2, 53) - 1);
    consume_any_of(text_, "-");
    const int weekday = read_integer(1, 1, 7);
    is_valid_ &= weekday != 0 && chrono::year_month_day(thursday).year() == year;
    return thursday + chrono::days(weekday - 4);
  }

  // Reads what follows the year in "2024-03-01", "2024. 3. 1.", "2024-03", "2024-mar-01" or "20240301t1030".
  chrono::year_month_day read_day(chrono::year year) {
    if (consume_one_of({"年", "년"})) {
      return read_day_with_suffixes(year);
    }
    const std::optional<char> separator = consume_any_of(text_, "-/. ");
    if (separator.value_or('-') == '-' && consume_any_of(text_, "w")) {
      return read_week_day(year);
    }
    if (!separator) {
      const chrono::year_month month = year / read_integer(2, 2, 12);
      const int day = read_integer(2, 2, 31);
      is_valid_ &= text_.starts_with('t');
      return month / day;
    }
    if (!peek_word().empty()) {
      const chrono::year_month month = year / read_month_name(/*follows_spaced_day=*/false);
      return text_.empty() ? end_with_month(month) : month / read_ordinal_day();
    }
    if (separator == '-' && text_.size() == 2) {
      return end_with_month(year / read_integer(2, 2, 12));
    }
    const bool has_spaces = consume_prefix(" ");
    const int month = read_integer(1, 2, 12);
    is_valid_ &=
        separator != ' ' && consume_any_of(text_, "-/.") == separator && has_spaces == consume_prefix(" ");
    const int day = read_integer(1, 2, 31);
    if (has_spaces) {
      consume_prefix(".");
    }
    return year / month / day;
  }

  // Reads the optional minutes or seconds of a time or an offset.
  int read_sexagesimal(int maximum) {
    if (consume_any_of(text_, ":")) {
      return read_integer(1, 2, maximum);
    }
    return count_digits() == 0 ? 0 : read_integer(2, 2, maximum);
  }

  // Returns nanoseconds. A leap second is the last nanosecond of its minute.
  int64_t read_time_of_day() {
    int hour = read_integer(1, 2, 24);
    const int minute = read_sexagesimal(59);
    const size_t size_before_second = text_.size();
    int64_t nanoseconds = read_sexagesimal(60) * kNanosecondsPerSecond;
    if (text_.size() < size_before_second && consume_any_of(text_, ".,")) {
      const std::string_view digits = consume_digits(text_);
      is_valid_ &= !digits.empty();
      std::string fraction(digits);
      fraction.resize(kNanosecondDigitCount, '0');
      nanoseconds += std::stoi(fraction);
    }
    if (const bool is_morning = consume_one_of({" am", "am", " a.m."});
        is_morning || consume_one_of({" pm", "pm", " p.m."})) {
      is_valid_ &= hour >= 1 && hour <= 12;
      hour = hour % 12 + (is_morning ? 0 : 12);
    }
    is_valid_ &= hour < 24 || (minute == 0 && nanoseconds == 0);
    return (3600 * hour + 60 * minute) * kNanosecondsPerSecond +
           std::min(nanoseconds, 60 * kNanosecondsPerSecond - 1);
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
    if (text_.starts_with('[') && text_.ends_with(']')) {
      return true;
    }
    const bool is_short_word = text_.rfind(' ') == 0 && text_.size() <= std::string_view(" (cet)").size() &&
                               text_ != " am" && text_ != " pm" && !text_.ends_with(".m.");
    return (is_short_word || (text_.starts_with(" (") && text_.ends_with(')'))) &&
           std::ranges::none_of(text_, absl::ascii_isdigit);
  }

  int64_t read_offset_seconds() {
    consume_any_of(text_, " ");
    const bool names_utc = consume_one_of({"utc", "gmt"});
    std::optional<int64_t> offset_seconds = read_signed_offset();
    if (!names_utc && !offset_seconds) {
      return 0;
    }
    // "gmt +8", or "+0545 +0545" as Go writes a zone without a name.
    if (text_.starts_with(" +") || text_.starts_with(" -")) {
      text_.remove_prefix(1);
      const std::optional<int64_t> first_offset_seconds = std::exchange(offset_seconds, read_signed_offset());
      is_valid_ &= !first_offset_seconds || first_offset_seconds == offset_seconds;
    }
    if (is_at_zone_name()) {
      text_ = {};
    }
    // No zone is further west, so "14:00-15:00" is a period.
    is_valid_ &= offset_seconds.value_or(0) >= -kSecondsPerDay / 2;
    return offset_seconds.value_or(0);
  }

  std::string_view text_;
  std::optional<chrono::weekday> weekday_;  // Set if the text starts with an English name.
  bool is_month_ = false;
  bool has_compact_time_ = false;  // Its digits follow those of the day directly.
  bool is_valid_ = true;
};

// Most metadata values lack the four digits of a year, and so skip all parsing.
bool has_four_digits(std::string_view text) {
  return !std::ranges::search_n(text, 4, true, {}, [](char byte) {
            return absl::ascii_isdigit(byte);
          }).empty();
}

// Returns the day of "31.03.2024" or "5/5/2024", for which no two orders of day and month disagree.
std::optional<Date> parse_day_with_one_order(std::string_view text) {
  // A weekday must agree with the day, but does not choose it.
  const std::string_view digits = text.substr(text.find_first_of("0123456789"));
  if (digits.find_first_of("/.-") > 2) {
    return std::nullopt;
  }
  const std::optional<Date> day_first = DateParser(digits).parse_ordered_date(DateOrder::kDayMonthYear);
  const std::optional<Date> month_first = DateParser(digits).parse_ordered_date(DateOrder::kMonthDayYear);
  const std::optional<Date> date = day_first ? day_first : month_first;
  return date && !date->is_partial && month_first.value_or(*date) == date
             ? DateParser(text).parse_ordered_date(day_first ? DateOrder::kDayMonthYear
                                                             : DateOrder::kMonthDayYear)
             : std::nullopt;
}

// Parses "fri mar 1 10:00:00 2024", as ctime writes it.
std::optional<Date> parse_time_before_year(std::string_view text) {
  const size_t time_offset = text.rfind(' ', text.find(':'));
  const size_t year_offset = text.rfind(' ');
  if (time_offset >= year_offset || text.size() - year_offset != std::string_view(" 2024").size()) {
    return std::nullopt;
  }
  std::string moved(text);
  std::rotate(&moved[time_offset], &moved[year_offset], moved.data() + moved.size());
  return DateParser(moved).parse_certain_date();
}

}  // namespace

std::string_view get_order_name(DateOrder order) {
  return kOrderNames.at(to_underlying(order));
}

std::optional<DateOrder> find_date_order(std::string_view name) {
  const auto* found = std::ranges::find(kDateOrders, name, get_order_name);
  return found == kDateOrders.end() ? std::nullopt : std::optional(*found);
}

std::optional<Date> parse_date(std::string_view folded) {
  if (!has_four_digits(folded)) {
    return std::nullopt;
  }
  std::optional<Date> date = DateParser(folded).parse_certain_date();
  date = date ? date : parse_day_with_one_order(folded);
  return date ? date : parse_time_before_year(folded);
}

std::optional<Date> parse_ordered_date(std::string_view folded, DateOrder order) {
  return has_four_digits(folded) ? DateParser(folded).parse_ordered_date(order) : std::nullopt;
}

bool has_short_year(std::string_view folded) {
  const bool has_first_part = !consume_digits(folded, 2).empty();
  const std::optional<char> separator = consume_any_of(folded, "/.- ");
  const std::string_view second_part = folded.substr(0, folded.find(separator.value_or('/')));
  folded.remove_prefix(second_part.size());
  std::string_view digits = second_part;
  return has_first_part && separator && consume_any_of(folded, "/.- ") &&
         consume_digits(folded).size() == 2 &&
         ((!consume_digits(digits, 2).empty() && digits.empty()) || find_month_number(second_part));
}

bool is_usual_year(int year) {
  return (year >= 1800 && year <= 2199) || year == 9999;
}

Date make_year(int year) {
  return {{convert_day(chrono::year(year) / 1 / 1), convert_day(chrono::year(year + 1) / 1 / 1)},
          /*is_partial=*/true};
}

Date find_year(UnixNanoseconds time) {
  return make_year(static_cast<int>(find_calendar_month(time).year()));
}

Date find_month(UnixNanoseconds time) {
  return make_month(find_calendar_month(time));
}

int64_t get_unix_seconds(UnixNanoseconds time) {
  return static_cast<int64_t>((time - kAllTimes.begin) / kNanosecondsPerSecond +
                              kAllTimes.begin / kNanosecondsPerSecond);
}

}  // namespace driftless
