#include "query/number_strings.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>

#include "common/types.h"
#include "query/typed_intervals.h"

namespace driftless {
namespace {

using enum AttributeType;

std::string make_number_key(const std::string& number) {
  return parse_decimal(number).value_or(Decimal()).sort_key;
}

void add_number_strings(std::vector<AttributeInterval>& strings, const NumberInterval& numbers) {
  add_numbers(strings, {kNumberString, kNumberText}, numbers);
}

// Adds the strings that spell the JSON numbers in `numbers`.
void add_equal_strings(std::vector<AttributeInterval>& strings, std::span<const AttributeInterval> numbers) {
  static const NumberInterval four_digit_numbers{make_number_key("1000"), make_number_key("9999") + '\xFF'};
  for (const auto& [begin, end] : numbers) {
    if (begin.starts_with(to_underlying(kNumber))) {
      add_number_strings(strings, {begin.substr(1), end.substr(1)});
    } else if (begin.starts_with(to_underlying(kFourDigitNumber))) {
      add_number_strings(strings, {std::max(begin.substr(1), four_digit_numbers.begin),
                                   std::min(end.substr(1), four_digit_numbers.end)});
      add_numbers(strings, {kFourDigitString}, {begin.substr(1), end.substr(1)});
    }
  }
}

// Adds the strings that may be a month of year, such as "2024.03".
void add_year_first_months(std::vector<AttributeInterval>& strings, int year) {
  add_number_strings(strings, {make_number_key(fmt::format("{}.01", year)),
                               make_number_key(fmt::format("{}.9", year)) + '\xFF'});
}

// Those above for each usual year, and the strings such as "3.2024".
const std::vector<AttributeInterval>& list_dotted_months() {
  static const std::vector<AttributeInterval> months = [] {
    std::vector<AttributeInterval> strings;
    for (int year = 1000; year <= 9999; ++year) {
      if (!is_usual_year(year)) {
        continue;
      }
      add_year_first_months(strings, year);
      for (int month = 1; month <= 12 && !is_usual_year(year - 1); ++month) {
        int last_year = year;
        while (is_usual_year(last_year + 1)) {
          ++last_year;
        }
        add_number_strings(strings, {make_number_key(fmt::format("{}.{}", month, year)),
                                     make_number_key(fmt::format("{}.{}", month, last_year)) + '\xFF'});
      }
    }
    std::ranges::sort(strings);
    return strings;
  }();
  return months;
}

// Returns the strings that are no usual year, in ascending order.
const std::vector<AttributeInterval>& list_strings_between_years() {
  static const std::vector<AttributeInterval> intervals = [] {
    std::vector<AttributeInterval> strings{find_all_attributes(kNumberText)};
    std::string begin;
    for (int year = 1000; year <= 9999; ++year) {
      if (is_usual_year(year)) {
        const std::string key = make_number_key(std::to_string(year));
        add_numbers(strings, {kNumberString}, {std::exchange(begin, key + '\xFF'), key});
      }
    }
    add_numbers(strings, {kNumberString}, {begin});
    return strings;
  }();
  return intervals;
}

}  // namespace

NumberStrings compare_number_strings(const Comparison& comparison, std::span<const Bound> bounds) {
  constexpr size_t kDayDigitCount = 8;
  constexpr size_t kMinTimeDigitCount = 12;
  NumberStrings strings;
  bool has_compact_date = false;
  for (const Bound& bound : bounds) {
    const Scalar operand(*bound.operand);
    const bool has_only_digits = std::ranges::all_of(operand.text, absl::ascii_isdigit);
    const bool may_be_time = has_only_digits && operand.text.size() >= kMinTimeDigitCount;
    const std::string_view date_text =
        std::string_view(operand.text).substr(0, may_be_time ? kDayDigitCount : SIZE_MAX);
    if (operand.number && std::ranges::any_of(kDateOrders, [&](DateOrder order) {
          return parse_ordered_date(date_text, order).has_value();
        })) {
      if (may_be_time || !has_only_digits) {
        return {};  // comparison does not list the numbers that a bound such as 6.2024 makes ambiguous.
      }
      has_compact_date = true;
    } else if (const std::optional<int> year = operand.read_year();
               year && is_usual_year(*year) && has_only_digits && !bound.is_inclusive()) {
      add_year_first_months(strings.ambiguous, *year);
    }
  }
  // Years and dates as bounds leave fractions undecided. Those lie between any two integers, so each accepted
  // integer costs an interval. Only the usual years get one, and the others have kFourDigitString.
  const bool compares_only_years =
      std::ranges::count(comparison.undecided, find_all_attributes(kNumber)) != 0;
  if (has_compact_date || compares_only_years) {
    std::ranges::copy(compares_only_years ? list_strings_between_years() : list_dotted_months(),
                      std::back_inserter(strings.ambiguous));
  }
  add_equal_strings(strings.accepted, comparison.accepted);
  add_equal_strings(strings.ambiguous, comparison.ambiguous);
  return strings;
}

}  // namespace driftless
