#include "common/passages/range.h"

#include <algorithm>
#include <ranges>

#include "common/json.h"
#include "common/passages/timestamp.h"
#include "common/types.h"

namespace driftless {
namespace {

// A number with more digits than a year may count days or seconds from some epoch.
constexpr int kMinSerialNumber = 10000;

AttributeInterval change_type(AttributeInterval interval, AttributeType type) {
  interval.begin.front() = interval.end.front() = to_underlying(type);
  return interval;
}

// Returns the numbers that are recent years, and whose first instant is in times.
AttributeInterval find_year_numbers(const AttributeInterval& times) {
  const auto find_first_year = [](const std::string& min_attribute) {
    const auto years = std::views::iota(kFirstRecentYear, kLastRecentYear + 1);
    const auto found = std::ranges::partition_point(
        years, [&](int year) { return make_time_attribute(make_year_timestamp(year)) < min_attribute; });
    return kFirstRecentYear + (found - years.begin());
  };
  return {make_number_attribute(find_first_year(times.begin)),
          make_number_attribute(find_first_year(times.end))};
}

}  // namespace

Status Range::apply_bound(std::string_view field, std::string_view name, const boost::json::value& operand) {
  const Bound bound = parse_bound(operand);
  std::erase_if(intervals_, [&](const auto& entry) { return !bound.attributes.contains(entry.first); });
  if (intervals_.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "filter.{}.{} must be a number or a date with one meaning, such as 2024, 2024-03 or "
                      "2024-03-01, and of the same kind as the other bound, got {}",
                      abbreviate_text(field, 80), name, abbreviate_json(operand));
  }
  for (auto& [type, interval] : intervals_) {
    const AttributeInterval& equal_attributes = bound.attributes.at(type);
    if (name.starts_with('g')) {
      interval.begin =
          std::max(interval.begin, name == "gte" ? equal_attributes.begin : equal_attributes.end);
    } else {
      interval.end = std::min(interval.end, name == "lte" ? equal_attributes.end : equal_attributes.begin);
    }
  }
  has_upper_bound_ |= name.starts_with('l');
  has_year_bound_ |= bound.year.has_value();
  has_recent_year_bound_ |= bound.year >= kFirstRecentYear && bound.year <= kLastRecentYear;
  return {};
}

std::vector<AttributeInterval> Range::list_accepted_attributes() const {
  std::vector<AttributeInterval> accepted;
  std::ranges::copy(std::views::values(intervals_), std::back_inserter(accepted));
  const bool has_numbers = intervals_.contains(AttributeType::kNumber);
  // The amount 20240301 is not below 5000.
  if (intervals_.contains(AttributeType::kTime) && !(has_numbers && has_year_bound_)) {
    accepted.push_back(change_type(intervals_.at(AttributeType::kTime), AttributeType::kTimeInNumber));
    accepted.push_back(change_type(intervals_.at(AttributeType::kTime), AttributeType::kTimeInNumericString));
  }
  if (!has_numbers) {
    accepted.push_back(find_year_numbers(intervals_.at(AttributeType::kTime)));
  }
  return accepted;
}

std::vector<AttributeInterval> Range::list_undecided_attributes() const {
  std::vector<AttributeInterval> undecided{find_all_attributes(AttributeType::kTextLikeDate)};
  if (!intervals_.contains(AttributeType::kTime)) {
    undecided.push_back(find_all_attributes(AttributeType::kTime));
  } else if (!intervals_.contains(AttributeType::kNumber)) {
    undecided.push_back(find_all_attributes(AttributeType::kTextWithDigit));
    undecided.push_back({make_number_attribute(kMinSerialNumber), make_number_attribute(kFirstCompactDate)});
    undecided.push_back(
        {make_number_attribute(kCompactDateLimit), find_all_attributes(AttributeType::kNumber).end});
  } else if (has_recent_year_bound_) {
    // As a number, "20240301" is above every year. These are the strings that differ from it as dates.
    const AttributeInterval times =
        change_type(intervals_.at(AttributeType::kTime), AttributeType::kTimeInNumericString);
    undecided.push_back(
        has_upper_bound_
            ? times
            : AttributeInterval{find_all_attributes(AttributeType::kTimeInNumericString).begin, times.begin});
  }
  return undecided;
}

std::string explain_undecided_attribute(std::string_view attribute) {
  switch (static_cast<AttributeType>(attribute.front())) {
    case AttributeType::kTime:
      return "a date, and a bound is a number: write the bounds as dates";
    case AttributeType::kTimeInNumericString:
      return "eight digits that may be a date or a number: write the bounds as YYYY-MM-DD";
    case AttributeType::kNumber:
      return "a number that may count days or seconds, and a bound is a date: write the bounds as numbers, "
             "or "
             "store dates as YYYY-MM-DD";
    default:
      return fmt::format(
          "\"{}\", which is no date with one meaning: store it as YYYY-MM-DD, as "
          "`load --date-order FIELD=dmy` does for 01/03/2024, or leave it out with != or none_of",
          abbreviate_text(get_attribute_text(attribute), 80));
  }
}

}  // namespace driftless
