#include "common/passages/timestamp.h"

#include <chrono>

#include "common/text.h"

namespace driftless {
namespace {

namespace chrono = std::chrono;

constexpr int64_t kSecondsPerDay = 86400;

// A failed step clears is_valid_, and the later steps run on harmlessly.
class TimestampParser {
 public:
  explicit TimestampParser(std::string_view text) : text_(text) {}

  std::optional<Timestamp> parse() {
    const chrono::year year(read_integer(4, 4, 9999));
    if (!is_valid_) {
      return std::nullopt;
    }
    timestamp_.period_seconds = kSecondsPerDay;
    timestamp_.unix_seconds = read_day(year).time_since_epoch().count() * kSecondsPerDay;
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

  chrono::sys_days read_week_day(chrono::year year) {
    const chrono::sys_days thursday = chrono::sys_days(year / chrono::January / chrono::Thursday[1]) +
                                      chrono::weeks(read_integer(2, 2, 53) - 1);
    consume_any_of(text_, "-");
    const int weekday = read_integer(1, 1, 7);
    is_valid_ &= weekday != 0 && chrono::year_month_day(thursday).year() == year;
    return thursday + chrono::days(weekday - 4);
  }

  chrono::sys_days read_day(chrono::year year) {
    const bool is_extended = consume_any_of(text_, "-").has_value();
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
    const chrono::year_month_day day = month / read_integer(2, 2, 31);
    is_valid_ &= day.ok();
    timestamp_.is_ambiguous = !is_extended;
    return day;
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
