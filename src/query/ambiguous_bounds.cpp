#include "query/ambiguous_bounds.h"

#include <absl/strings/numbers.h>
#include <absl/time/civil_time.h>

#include <algorithm>
#include <functional>
#include <ranges>

#include "query/typed_intervals.h"

namespace driftless {
namespace {

struct IntegerInterval {
  int64_t begin = 0;
  int64_t end = INT64_MAX;

  auto operator<=>(const IntegerInterval&) const = default;
};

// The years for which is_usual_year() holds.
constexpr int kNeverYear = 9999;
constexpr std::array kUsualYearRanges{IntegerInterval{1800, 2200},
                                      IntegerInterval{kNeverYear, kNeverYear + 1}};
constexpr int64_t kMaxMonthNumber = 999912;
constexpr int kLeapYear = 2000;
constexpr int64_t kMaxRunLength = 400;  // The years of one range.
constexpr int64_t kMaxDayRunLength = 31;

struct BoundReadings {
  IntegerInterval amounts;
  TimeInterval times = kAllTimes;
};

// Returns nothing unless each bound is a year, a month or a day in that order, and one has over four digits.
// An amount such as 99999 does not count as the latter, although it is a month of the year 9999.
std::optional<BoundReadings> read_bounds(std::span<const Bound> bounds, DateOrder order) {
  BoundReadings readings;
  bool has_compact_date = false;
  for (const Bound& bound : bounds) {
    const Scalar operand(*bound.operand);
    int amount = 0;
    if (!absl::SimpleAtoi(operand.text, &amount)) {
      return std::nullopt;
    }
    const bool is_year = is_usual_year(amount);
    const std::optional<Date> date = is_year ? make_year(amount) : parse_ordered_date(operand.text, order);
    if (!date) {
      return std::nullopt;
    }
    has_compact_date |= !is_year && date->begin < make_year(kNeverYear).begin;
    apply_bound(readings.amounts, bound, {amount, amount + 1});
    apply_bound<TimeInterval>(readings.times, bound, *date);
  }
  return has_compact_date ? std::optional(readings) : std::nullopt;
}

UnixNanoseconds convert_civil_time(absl::CivilSecond time) {
  return UnixNanoseconds{time - absl::CivilSecond()} * kNanosecondsPerSecond;
}

class AmbiguityFinder {
 public:
  explicit AmbiguityFinder(std::vector<IntegerInterval>& intervals, const BoundReadings& readings)
      : intervals_(intervals), readings_(readings) {}

  // get_period(index) returns a civil year, month or day, and get_number(period) its spelling. Both ascend
  // over the indexes below count.
  void add_sequence(int64_t count, const auto& get_period, const auto& get_number) {
    const auto count_until = [&](const auto& is_reached) {
      const auto indexes = std::views::iota(0, static_cast<int>(count));
      return std::ranges::partition_point(indexes,
                                          [&](int index) { return !is_reached(get_period(index)); }) -
             indexes.begin();
    };
    const auto find_amount = [&](int64_t amount) {
      return count_until([&](auto period) { return get_number(period) >= amount; });
    };
    const auto find_first_start = [&](UnixNanoseconds time) {
      return count_until([&](auto period) { return convert_civil_time(period) >= time; });
    };
    const auto find_first_overlap = [&](UnixNanoseconds time) {
      return count_until([&](auto period) { return convert_civil_time(period + 1) > time; });
    };
    const auto& [amounts, times] = readings_;
    const IntegerInterval matching_amounts{find_amount(amounts.begin), find_amount(amounts.end)};
    const auto get_indexed_number = [&](int64_t index) { return get_number(get_period(index)); };
    add_difference(matching_amounts, {find_first_start(times.begin), find_first_overlap(times.end)},
                   get_indexed_number);
    add_difference({find_first_overlap(times.begin), find_first_start(times.end)}, matching_amounts,
                   get_indexed_number);
  }

  // The same for the numbers prefix + year, which spell one day of the year. There are too many such
  // sequences for a search in each.
  void add_yearly_day(const IntegerInterval& years, absl::CivilDay day, int64_t prefix) {
    const auto clamp_year = [&](int64_t year) { return std::clamp(year, years.begin, years.end); };
    const auto find_year = [&](absl::CivilDay bound) {
      return clamp_year(bound.year() +
                        (std::pair(day.month(), day.day()) < std::pair(bound.month(), bound.day()) ? 1 : 0));
    };
    const IntegerInterval amounts{clamp_year(readings_.amounts.begin - prefix),
                                  clamp_year(readings_.amounts.end - prefix)};
    const IntegerInterval dates{find_year(begin_day_), find_year(end_day_)};
    const auto get_number = [&](int64_t year) { return prefix + year; };
    add_difference(amounts, dates, get_number);
    add_difference(dates, amounts, get_number);
  }

 private:
  // Only consecutive numbers share an interval, so that 202413 is in none.
  void add_difference(const IntegerInterval& kept, const IntegerInterval& removed, const auto& get_number) {
    for (auto [begin, end] : {IntegerInterval{kept.begin, std::min(kept.end, removed.begin)},
                              IntegerInterval{std::max(kept.begin, removed.end), kept.end}}) {
      while (begin < end) {
        const int64_t first_index = begin;
        const int64_t first_number = get_number(first_index);
        // Only years have longer runs than days, and a number is expensive to compute.
        const bool is_long = end - begin > kMaxDayRunLength &&
                             get_number(first_index + kMaxDayRunLength) == first_number + kMaxDayRunLength;
        const auto offsets = std::views::iota(
            0, static_cast<int>(std::min(end - begin, is_long ? kMaxRunLength : kMaxDayRunLength)));
        const int64_t count =
            std::ranges::partition_point(
                offsets,
                [&](int offset) { return get_number(first_index + offset) == first_number + offset; }) -
            offsets.begin();
        intervals_.push_back({first_number, first_number + count});
        begin += count;
      }
    }
  }

  std::vector<IntegerInterval>& intervals_;
  const BoundReadings& readings_;
  const absl::CivilDay begin_day_{absl::CivilSecond() + get_unix_seconds(readings_.times.begin)};
  const absl::CivilDay end_day_{absl::CivilSecond() + get_unix_seconds(readings_.times.end)};
};

// A stored number may have another order than the bounds.
void add_ambiguous_dates(AmbiguityFinder& finder, const IntegerInterval& years) {
  const absl::CivilYear first_year(years.begin);
  const int64_t year_count = years.end - years.begin;
  finder.add_sequence(
      year_count, [&](int64_t index) { return first_year + index; }, [](auto year) { return year.year(); });
  finder.add_sequence(
      12 * year_count, [&](int64_t index) { return absl::CivilMonth(first_year) + index; },
      [](auto month) { return month.year() * 100 + month.month(); });
  finder.add_sequence(
      absl::CivilDay(first_year + year_count) - absl::CivilDay(first_year),
      [&](int64_t index) { return absl::CivilDay(first_year) + index; },
      [](auto day) { return day.year() * 10000 + day.month() * 100 + day.day(); });
  // With the year last, only the numbers of one month or day of the year ascend with their dates.
  for (absl::CivilDay day(kLeapYear); day.year() == kLeapYear; ++day) {
    // "Never" is spelled only as the last day of its year.
    if (years.begin != kNeverYear || day.month() * 100 + day.day() == 1231) {
      finder.add_yearly_day(years, day, int64_t{day.day() * 100 + day.month()} * 10000);
      finder.add_yearly_day(years, day, int64_t{day.month() * 100 + day.day()} * 10000);
    }
    if (day.day() == 1) {
      finder.add_sequence(
          year_count, [&](int64_t index) { return absl::CivilMonth(years.begin + index, day.month()); },
          [&](auto period) { return int64_t{day.month()} * 10000 + period.year(); });
    }
  }
}

void add_integers(std::vector<AttributeInterval>& intervals, const IntegerInterval& integers) {
  const auto make_point = [](int64_t number) {
    return NumberInterval::make_point(parse_decimal(std::to_string(number)).value_or(Decimal()));
  };
  const int64_t last = integers.end - 1;
  // An interval of kNumber also holds fractions, which are no dates. Days are too many for an interval each.
  if (last > kNeverYear && last <= kMaxMonthNumber) {
    for (int64_t number = integers.begin; number <= last; ++number) {
      add_numbers(intervals, {AttributeType::kNumber}, make_point(number));
    }
    return;
  }
  add_numbers(intervals, {last <= kNeverYear ? AttributeType::kFourDigitNumber : AttributeType::kNumber},
              {make_point(integers.begin).begin, make_point(last).end});
}

}  // namespace

std::vector<AttributeInterval> list_ambiguous_numbers(std::span<const Bound> bounds) {
  std::vector<IntegerInterval> numbers;
  for (const DateOrder order : kDateOrders) {
    if (const std::optional<BoundReadings> readings = read_bounds(bounds, order)) {
      AmbiguityFinder finder(numbers, *readings);
      for (const IntegerInterval& years : kUsualYearRanges) {
        add_ambiguous_dates(finder, years);
      }
    }
  }
  // Numbers are much faster to sort than attributes, and the orders repeat many.
  std::ranges::sort(numbers);
  numbers.erase(std::ranges::unique(numbers).begin(), numbers.end());
  std::vector<AttributeInterval> intervals;
  intervals.reserve(numbers.size());
  std::ranges::for_each(numbers, std::bind_front(add_integers, std::ref(intervals)));
  return intervals;
}

}  // namespace driftless
