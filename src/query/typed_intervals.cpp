#include "query/typed_intervals.h"

#include <absl/time/civil_time.h>

#include <algorithm>

#include "common/json.h"
#include "common/types.h"

namespace driftless {
namespace {

using enum AttributeType;

// Divides times by the months or years that find_period() gives.
struct Periods {
  TimeInterval whole;                 // From the start of the first that is entirely in times.
  std::vector<TimeInterval> partial;  // Up to two.
};

Periods divide_times(const TimeInterval& times, Date (*find_period)(UnixNanoseconds)) {
  const TimeInterval first = find_period(times.begin);
  const TimeInterval last = find_period(times.end - 1);
  Periods periods{
      {first.begin == times.begin ? first.begin : first.end, last.end == times.end ? last.end : last.begin}};
  if (first.begin != times.begin) {
    periods.partial.push_back(first);
  }
  if (last.end != times.end) {
    periods.partial.push_back(last);
  }
  return periods;
}

AttributeInterval find_dates(AttributeType type, const TimeInterval& times) {
  return {make_date_attribute(type, times.begin), make_date_attribute(type, times.end)};
}

std::string make_sort_key(const std::string& number) {
  return parse_decimal(number).value_or(Decimal()).sort_key;
}

// years starts and ends with a year.
NumberInterval find_year_numbers(const TimeInterval& years) {
  const auto make_year_key = [](UnixNanoseconds time) {
    const absl::CivilSecond civil = absl::CivilSecond() + get_unix_seconds(time);
    return make_sort_key(std::to_string(std::max<int64_t>(civil.year(), 1000)));
  };
  return {make_year_key(years.begin), make_year_key(years.end)};
}

}  // namespace

void add_numbers(std::vector<AttributeInterval>& intervals, std::initializer_list<AttributeType> types,
                 const NumberInterval& numbers) {
  static const NumberInterval four_digit_numbers{make_sort_key("1000"), make_sort_key("10000")};
  for (const AttributeType type : types) {
    if (type != kFourDigitNumber ||
        (numbers.begin < four_digit_numbers.end && numbers.end > four_digit_numbers.begin)) {
      intervals.push_back({to_underlying(type) + numbers.begin, to_underlying(type) + numbers.end});
    }
  }
}

void add_amounts(Comparison& comparison, const FieldType& type, const NumberInterval& numbers) {
  add_numbers(comparison.accepted,
              {kAmount, type.has_decimal_comma() ? kCommaAmount : kPointAmount, kFourDigitNumber, kNumber,
               kNumberString},
              numbers);
}

void add_dates(Comparison& comparison, std::optional<DateOrder> order, const TimeInterval& times) {
  if (times.begin >= times.end) {
    return;
  }
  comparison.accepted.push_back(find_dates(get_date_type(order, /*is_month=*/false), times));
  const AttributeType month_type = get_date_type(order, /*is_month=*/true);
  const Periods months = divide_times(times, find_month);
  comparison.accepted.push_back(find_dates(month_type, months.whole));
  for (const TimeInterval& month : months.partial) {
    comparison.undecided.push_back(find_dates(month_type, month));
  }
}

void add_years(Comparison& comparison, std::initializer_list<AttributeType> types,
               const TimeInterval& times) {
  if (times.begin >= times.end) {
    return;
  }
  const Periods years = divide_times(times, find_year);
  add_numbers(comparison.accepted, types, find_year_numbers(years.whole));
  for (const TimeInterval& year : years.partial) {
    add_numbers(comparison.undecided, types, find_year_numbers(year));
  }
}

void add_unix_times(std::vector<AttributeInterval>& intervals, int64_t unit_nanoseconds,
                    const TimeInterval& times) {
  const size_t exponent = std::to_string(unit_nanoseconds).size() - 1;
  const auto make_key = [&](UnixNanoseconds time) {
    return make_sort_key(fmt::format("{}e-{}", time, exponent));
  };
  add_numbers(intervals, {kFourDigitNumber, kNumber, kNumberString},
              {make_key(times.begin), make_key(times.end)});
}

void add_declared_dates(Comparison& comparison, const FieldType& type, const TimeInterval& times) {
  add_dates(comparison, std::nullopt, times);
  if (type.get_date_order()) {
    add_dates(comparison, type.get_date_order(), times);
  }
  if (type.reads_years()) {
    add_years(comparison, {kFourDigitNumber, kNumberString}, times);
  }
  if (type.get_unit_nanoseconds() != 0) {
    add_unix_times(comparison.accepted, type.get_unit_nanoseconds(), times);
  }
}

std::optional<Date> read_date_operand(const FieldType& type, const Scalar& operand) {
  const std::optional<int> year = operand.read_year();
  return year ? make_year(*year) : type.read_date(operand);
}

tl::unexpected<Error> make_operand_error(std::string_view name, const FieldType& type,
                                         const boost::json::value& operand) {
  return make_error(ErrorCode::kInvalidArgument,
                    "filter.{} is {}, which does not fit the type {}: expected {}", abbreviate_text(name, 80),
                    abbreviate_json(operand), type.get_kind_name(), type.describe_values());
}

}  // namespace driftless
