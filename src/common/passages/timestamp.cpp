#include "common/passages/timestamp.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <chrono>

#include "common/text.h"

namespace driftless {
namespace {

namespace chrono = std::chrono;

constexpr int64_t kSecondsPerDay = 86400;
constexpr std::array<std::string_view, 12> kMonthNames = {"january",   "february", "march",    "april",
                                                          "may",       "june",     "july",     "august",
                                                          "september", "october",  "november", "december"};
constexpr size_t kMinMonthNameLength = 3;

// A failed step clears is_valid_, and the later steps run on harmlessly.
class TimestampParser {
 public:
  explicit TimestampParser(std::string_view text) : text_(text) {}

  std::optional<Timestamp> parse() {
    timestamp_.period_seconds = kSecondsPerDay;
    const chrono::sys_days day = count_digits() >= 4 ? read_day(read_year()) : read_day_with_month_name();
    if (!is_valid_) {
      return std::nullopt;
    }
    timestamp_.unix_seconds = day.time_since_epoch().count() * kSecondsPerDay;
    if (consume_any_of(text_, "t ")) {
      timestamp_.period_seconds = 0;
      timestamp_.is_ambiguous = false;
      timestamp_.unix_seconds += read_time_of_day();
      timestamp_.unix_seconds -= read_offset();
    } else if (!timestamp_.is_ambiguous && (text_ == "z" || text_.find(':') != std::string_view::npos)) {
      read_offset();  // As XML Schema allows. The date still compares as its calendar day.
    }
    return is_valid_ && text_.empty() ? std::optional(timestamp_) : std::nullopt;
  }

 private:
  size_t count_digits() const { return std::min(text_.find_first_not_of("0123456789"), text_.size()); }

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
    const bool has_prefix = text_.starts_with(prefix);
    text_.remove_prefix(has_prefix ? prefix.size() : 0);
    return has_prefix;
  }

  chrono::sys_days check_day(chrono::year_month_day day) {
    is_valid_ &= day.ok();
    return day;
  }

  // Reads "1 march 2024", "01-mar-2024" or "mar. 1, 2024".
  chrono::sys_days read_day_with_month_name() {
    const auto read_day_of_month = [this] {
      const int day = read_integer(1, 2, 31);
      consume_any_of(text_, ",");
      is_valid_ &= consume_any_of(text_, " -").has_value();
      return day;
    };
    const std::optional<int> leading_day =
        count_digits() > 0 ? std::optional(read_day_of_month()) : std::nullopt;
    const std::string_view name(text_.begin(), std::ranges::find_if_not(text_, absl::ascii_islower));
    const auto* month = std::ranges::find_if(
        kMonthNames, [&](std::string_view full_name) { return full_name.starts_with(name); });
    if (name.size() < kMinMonthNameLength || month == kMonthNames.end()) {
      is_valid_ = false;
      return {};
    }
    text_.remove_prefix(name.size());
    consume_any_of(text_, ".,");
    is_valid_ &= consume_any_of(text_, " -").has_value();
    const int day = leading_day ? *leading_day : read_day_of_month();
    return check_day(read_year() / static_cast<int>(month - kMonthNames.begin() + 1) / day);
  }

  // Reads what follows the year's suffix in "2024/3/1" or "2024年3月1日".
  chrono::sys_days read_month_and_day(chrono::year year, std::string_view month_suffix,
                                      std::string_view day_suffix) {
    const int month = read_integer(1, 2, 12);
    is_valid_ &= consume_prefix(month_suffix);
    const int day = read_integer(1, 2, 31);
    is_valid_ &= consume_prefix(day_suffix);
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
    if (consume_prefix("年")) {
      return read_month_and_day(year, "月", "日");
    }
    const std::optional<char> separator = consume_any_of(text_, "-/.");
    const bool is_extended = separator == '-';
    if (separator && (!is_extended || count_digits() == 1)) {
      timestamp_.is_ambiguous = true;
      return read_month_and_day(year, {&*separator, 1}, "");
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
    if (is_extended && text_.empty() && month.ok()) {
      timestamp_.period_seconds *= static_cast<unsigned>((month / chrono::last).day());
      timestamp_.is_ambiguous = true;
      return month / 1;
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
    const int hour = read_integer(1, 2, 24);
    const int minute = read_sexagesimal(59);
    const size_t size_before_second = text_.size();
    const int second = read_sexagesimal(60);
    timestamp_.fraction.assign(second == 60 ? 1 : 0, ':');
    if (text_.size() < size_before_second && consume_any_of(text_, ".,")) {
      const std::string_view digits = consume_digits(text_);
      is_valid_ &= !digits.empty();
      timestamp_.fraction += digits.substr(0, digits.find_last_not_of('0') + 1);
    }
    is_valid_ &= hour < 24 || (minute == 0 && second == 0 && timestamp_.fraction.empty());
    return 3600 * hour + 60 * minute + std::min(second, 59);
  }

  std::optional<char> read_offset_sign() {
    constexpr std::string_view kMinusSign = "\u2212";
    if (!text_.starts_with(kMinusSign)) {
      return consume_any_of(text_, "+-z");
    }
    text_.remove_prefix(kMinusSign.size());
    return '-';
  }

  int64_t read_offset() {
    consume_any_of(text_, " ");
    const size_t size_before_offset = text_.size();
    if (text_.starts_with("utc") || text_.starts_with("gmt")) {
      text_.remove_prefix(3);
    }
    int64_t offset_seconds = 0;
    if (const std::optional<char> sign = read_offset_sign(); sign && sign != 'z') {
      offset_seconds = 3600 * read_integer(1, 2, 23);
      offset_seconds += 60 * read_sexagesimal(59);
      offset_seconds += read_sexagesimal(59);
      offset_seconds *= sign == '-' ? -1 : 1;
    }
    // A zone name after the offset adds nothing: "[europe/paris]" as in RFC 9557, or " cet" as Go writes it.
    const bool has_zone_name = (text_.starts_with('[') && text_.ends_with(']')) ||
                               (text_.rfind(' ') == 0 && text_.size() <= std::string_view(" +0545").size());
    if (text_.size() < size_before_offset && has_zone_name) {
      text_ = {};
    }
    return offset_seconds;
  }

  std::string_view text_;
  Timestamp timestamp_;
  bool is_valid_ = true;
};

}  // namespace

std::optional<Timestamp> parse_timestamp(std::string_view text) {
  return TimestampParser(text).parse();
}

}  // namespace driftless
