#include "migration/value_rules/range.h"

#include <algorithm>
#include <ranges>

#include "common/json.h"
#include "common/types.h"
#include "migration/value_rules/equality.h"
#include "migration/value_rules/timestamp.h"
#include "migration/value_rules/unicode.h"

namespace driftless::legacy {
namespace {

constexpr int kFirstFourDigitYear = 1000;
constexpr int kLastFourDigitYear = 9999;

AttributeInterval change_type(AttributeInterval interval, AttributeType type) {
  interval.begin.front() = interval.end.front() = to_underlying(type);
  return interval;
}

// Returns the numbers of the years from first_year to last_year whose first instant is in times.
AttributeInterval find_year_numbers(const AttributeInterval& times, int first_year, int last_year) {
  const auto find_first_year = [=](const std::string& min_attribute) {
    const auto years = std::views::iota(first_year, last_year + 1);
    const auto found = std::ranges::partition_point(
        years, [&](int year) { return make_time_attribute(make_year_timestamp(year)) < min_attribute; });
    return first_year + (found - years.begin());
  };
  return {make_number_attribute(find_first_year(times.begin)),
          make_number_attribute(find_first_year(times.end))};
}

// Returns the numbers of the recent years that are entirely in times.
AttributeInterval find_whole_year_numbers(const AttributeInterval& times) {
  const auto years = std::views::iota(kFirstRecentYear, kLastRecentYear + 1);
  const auto end = std::ranges::partition_point(
      years, [&](int year) { return make_time_attribute(make_year_timestamp(year + 1)) <= times.end; });
  const std::string begin = find_year_numbers(times, kFirstRecentYear, kLastRecentYear).begin;
  return {begin, std::max(begin, make_number_attribute(kFirstRecentYear + (end - years.begin())))};
}

// Returns the numbers below and above the four-digit ones.
std::vector<AttributeInterval> list_numbers_outside_years() {
  const AttributeInterval numbers = find_all_attributes(AttributeType::kNumber);
  return {{numbers.begin, make_number_attribute(kFirstFourDigitYear)},
          {make_number_attribute(kLastFourDigitYear + 1), numbers.end}};
}

AttributeInterval intersect_intervals(const AttributeInterval& left, const AttributeInterval& right) {
  return {std::max(left.begin, right.begin), std::min(left.end, right.end)};
}

AttributeInterval find_compact_date_numbers() {
  return {make_number_attribute(kFirstCompactDate), make_number_attribute(kCompactDateLimit)};
}

// Returns the numbers that start with a recent year. See find_year_factor().
AttributeInterval find_recent_numbers(int64_t year_factor) {
  return {make_number_attribute(kFirstRecentYear * year_factor),
          make_number_attribute((kLastRecentYear + 1) * year_factor)};
}

std::vector<AttributeInterval> subtract_interval(const std::vector<AttributeInterval>& intervals,
                                                 const AttributeInterval& removed) {
  std::vector<AttributeInterval> remaining;
  for (const auto& [begin, end] : intervals) {
    remaining.push_back({begin, std::min(end, removed.begin)});
    remaining.push_back({std::max(begin, removed.end), end});
  }
  return remaining;
}

}  // namespace

Status Range::apply_bound(std::string_view field, std::string_view name, const boost::json::value& operand) {
  Bound bound = parse_bound(operand);
  // A released wall keeps a bound that only its release reads, such as "2024-03-01 14:00-15:00".
  if (bound.attributes.empty() && rules_ < ValueRules::kVersion4) {
    bound = parse_bound(operand, ValueRules::kVersion3);
  }
  std::erase_if(intervals_, [&](const auto& entry) { return !bound.attributes.contains(entry.first); });
  if (intervals_.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "filter.{}.{} must be a number or a date with one meaning, such as 2024, 2024-03 or "
                      "2024-03-01, and of the same kind as the other bound, got {}",
                      abbreviate_text(field, 80), name, abbreviate_json(operand));
  }
  narrow_intervals(name, bound);
  if (rules_ < ValueRules::kVersion4) {
    narrow_intervals(name, parse_bound(operand, ValueRules::kVersion3));
  }
  // Version 1 compares doubles, so an exclusive bound also excludes the numbers that round to it.
  if (rules_ == ValueRules::kVersion1 && !name.ends_with('e') &&
      intervals_.contains(AttributeType::kNumber)) {
    narrow_intervals(fmt::format("{}e", name), parse_bound(find_adjacent_double(operand, name == "gt")));
  }
  has_year_bound_ |= bound.year.has_value();
  has_upper_year_bound_ |= bound.year && name.starts_with('l');
  has_other_bound_ |= !bound.year;
  const bool is_recent_year = bound.year >= kFirstRecentYear && bound.year <= kLastRecentYear;
  recent_year_bound_count_ += is_recent_year ? 1 : 0;
  has_evident_year_bound_ |= is_recent_year && !is_round_year(bound.year.value_or(0));
  // As a number, 2020.03 is above its own year.
  if (const std::optional<int64_t> year_factor = is_recent_year ? 0 : bound.year_factor) {
    comparable_dates_ = intersect_intervals(comparable_dates_, find_recent_numbers(*year_factor));
  }
  has_numeric_date_bound_ |= bound.year_factor.has_value();
  has_padded_date_bound_ |= bound.year_factor && bound.has_leading_zero;
  return {};
}

void Range::narrow_intervals(std::string_view name, const Bound& bound) {
  for (const auto& [type, equal_attributes] : bound.attributes) {
    if (!intervals_.contains(type)) {
      continue;
    }
    AttributeInterval& interval = intervals_.at(type);
    if (name.starts_with('g')) {
      interval.begin =
          std::max(interval.begin, name == "gte" ? equal_attributes.begin : equal_attributes.end);
    } else {
      interval.end = std::min(interval.end, name == "lte" ? equal_attributes.end : equal_attributes.begin);
    }
  }
}

std::vector<AttributeInterval> Range::list_accepted_attributes() const {
  std::vector<AttributeInterval> accepted;
  const bool has_numbers = intervals_.contains(AttributeType::kNumber);
  if (has_numbers) {
    accepted.push_back(intervals_.at(AttributeType::kNumber));
  }
  // Version 2 was the first to read 20240301 as a date, and version 3 the first to read 2024 as one.
  const ValueRules first_date_rules = has_year_bound_ ? ValueRules::kVersion3 : ValueRules::kVersion2;
  if (!intervals_.contains(AttributeType::kTime) || (has_numbers && rules_ < first_date_rules)) {
    return accepted;
  }
  const AttributeInterval& times = intervals_.at(AttributeType::kTime);
  accepted.push_back(times);
  accepted.push_back(change_type(times, AttributeType::kAmbiguousTime));
  // The amount 20240301 is not below 5000.
  if (!(has_numbers && has_year_bound_) && rules_ >= ValueRules::kVersion2) {
    accepted.push_back(change_type(times, AttributeType::kTimeInNumber));
    accepted.push_back(change_type(times, AttributeType::kTimeInNumericString));
  }
  if (!has_numbers && rules_ >= ValueRules::kVersion3) {
    accepted.push_back(rules_ == ValueRules::kVersion3
                           ? find_year_numbers(times, kFirstRecentYear, kLastRecentYear)
                           : find_year_numbers(times, kFirstFourDigitYear, kLastFourDigitYear));
  }
  return accepted;
}

std::vector<AttributeInterval> Range::list_excluded_attributes(std::string_view field) const {
  if (rules_ == ValueRules::kVersion4) {
    return {};
  }
  std::vector<AttributeInterval> excluded{find_reinterpreted_attributes(rules_)};
  // Version 1 compares the bytes of field names. Only a name in NFC can be told from its other forms.
  if (rules_ == ValueRules::kVersion1) {
    excluded.push_back(normalize_text(field) == field ? find_all_attributes(AttributeType::kUnnormalizedText)
                                                      : AttributeInterval{"", "\xFF"});
  }
  return excluded;
}

std::vector<AttributeInterval> Range::list_undecided_attributes() const {
  std::vector<AttributeInterval> undecided;
  if (!intervals_.contains(AttributeType::kTime)) {
    undecided = list_incomparable_dates(find_all_attributes(AttributeType::kNumber));
    undecided.push_back(find_all_attributes(AttributeType::kTime));
    undecided.push_back(find_all_attributes(AttributeType::kAmbiguousTime));
  } else {
    if (intervals_.contains(AttributeType::kNumber)) {
      undecided = list_undecided_numbers();
      std::ranges::move(list_undecided_matches(), std::back_inserter(undecided));
    } else {
      undecided = subtract_interval(list_numbers_outside_years(), find_compact_date_numbers());
      undecided.push_back(find_all_attributes(AttributeType::kNumberLikeDate));
    }
  }
  undecided.push_back(find_all_attributes(AttributeType::kTextWithDigit));
  undecided.push_back(find_all_attributes(AttributeType::kTextLikeDate));
  return undecided;
}

// The field may as well hold amounts, on which a range must not fail. The more the bounds resemble dates, the
// less a value has to.
void Range::append_numbers_like_dates(std::vector<AttributeInterval>& attributes,
                                      const std::vector<AttributeInterval>& numbers) const {
  const bool includes_weak_resemblance =
      intervals_.contains(AttributeType::kTime)
          ? has_other_bound_ || recent_year_bound_count_ > 1 || has_evident_year_bound_
          : has_padded_date_bound_;
  const DateResemblance min_resemblance = !intervals_.contains(AttributeType::kNumber)
                                              ? DateResemblance::kFraction
                                          : includes_weak_resemblance ? DateResemblance::kWeak
                                                                      : DateResemblance::kStrong;
  for (const auto& [begin, end] : numbers) {
    for (const DateResemblance resemblance :
         {DateResemblance::kStrong, DateResemblance::kWeak, DateResemblance::kFraction}) {
      if (resemblance >= min_resemblance) {
        attributes.push_back({make_number_like_date_attribute(resemblance, begin),
                              make_number_like_date_attribute(resemblance, end)});
      }
    }
  }
}

std::vector<AttributeInterval> Range::list_incomparable_dates(const AttributeInterval& numbers) const {
  if (!has_numeric_date_bound_) {
    return {};
  }
  const std::vector<AttributeInterval> incomparable_numbers = subtract_interval({numbers}, comparable_dates_);
  std::vector<AttributeInterval> attributes;
  append_numbers_like_dates(attributes, incomparable_numbers);
  for (const AttributeInterval& interval : incomparable_numbers) {
    const AttributeInterval days = intersect_intervals(interval, find_compact_date_numbers());
    if (has_padded_date_bound_) {
      attributes.insert(attributes.end(), {days, intersect_intervals(interval, find_recent_numbers(1))});
    } else if (days.begin < days.end) {
      attributes.push_back(find_all_attributes(AttributeType::kTimeInNumericString));
    }
  }
  return attributes;
}

void Range::append_compact_dates(std::vector<AttributeInterval>& attributes,
                                 const AttributeInterval& times) const {
  attributes.push_back(change_type(times, AttributeType::kTimeInNumericString));
  if (recent_year_bound_count_ > 0) {
    attributes.push_back(change_type(times, AttributeType::kTimeInNumber));
  }
}

std::vector<AttributeInterval> Range::list_undecided_numbers() const {
  const AttributeInterval& numbers = intervals_.at(AttributeType::kNumber);
  const AttributeInterval& times = intervals_.at(AttributeType::kTime);
  const AttributeInterval years = find_year_numbers(times, kFirstRecentYear, kLastRecentYear);
  std::vector<AttributeInterval> undecided;
  std::vector<AttributeInterval> candidates;
  if (has_other_bound_) {
    undecided = subtract_interval({years}, numbers);
    candidates = {find_all_attributes(AttributeType::kNumber)};
  } else {
    candidates = list_numbers_outside_years();
    candidates.push_back(years);
  }
  // As a number, 20240301 is above every year.
  if (has_upper_year_bound_) {
    append_compact_dates(undecided, times);
  }
  append_numbers_like_dates(undecided, subtract_interval(candidates, numbers));
  return undecided;
}

std::vector<AttributeInterval> Range::list_undecided_matches() const {
  if (!intervals_.contains(AttributeType::kTime)) {
    return list_incomparable_dates(intervals_.at(AttributeType::kNumber));
  }
  const AttributeInterval& times = intervals_.at(AttributeType::kTime);
  std::vector<AttributeInterval> undecided;
  if (!intervals_.contains(AttributeType::kNumber)) {
    // The accepted years are an interval of numbers, which also holds "2024.11".
    append_numbers_like_dates(undecided, {find_year_numbers(times, kFirstFourDigitYear, kLastFourDigitYear)});
    return undecided;
  }
  const AttributeInterval& numbers = intervals_.at(AttributeType::kNumber);
  const AttributeInterval all_times = find_all_attributes(AttributeType::kTime);
  const AttributeInterval years = find_year_numbers(times, kFirstRecentYear, kLastRecentYear);
  const AttributeInterval all_years = find_year_numbers(all_times, kFirstRecentYear, kLastRecentYear);
  if (years == all_years) {
    return {};
  }
  if (has_other_bound_) {
    // As a number, every year is below 20200101.
    undecided = subtract_interval({intersect_intervals(numbers, all_years)}, years);
  }
  if (has_year_bound_ && !has_upper_year_bound_) {
    append_compact_dates(undecided, {all_times.begin, times.begin});
  }
  // "2024.03" is decided if all of its year is in the range.
  append_numbers_like_dates(undecided, subtract_interval({numbers}, find_whole_year_numbers(times)));
  return undecided;
}

}  // namespace driftless::legacy
