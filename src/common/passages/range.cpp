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

TermInterval change_type(TermInterval interval, TermType type) {
  interval.begin.front() = interval.end.front() = to_underlying(type);
  return interval;
}

// Returns the numbers that are recent years, and whose first instant is in times.
TermInterval find_year_numbers(const TermInterval& times) {
  const auto find_first_year = [](const std::string& min_term) {
    const auto years = std::views::iota(kFirstRecentYear, kLastRecentYear + 1);
    const auto found = std::ranges::partition_point(
        years, [&](int year) { return make_time_term(make_year_timestamp(year)) < min_term; });
    return kFirstRecentYear + (found - years.begin());
  };
  return {make_number_term(find_first_year(times.begin)), make_number_term(find_first_year(times.end))};
}

}  // namespace

Status Range::apply_bound(std::string_view field, std::string_view name, const boost::json::value& operand) {
  const Bound bound = parse_bound(operand);
  std::erase_if(intervals_, [&](const auto& entry) { return !bound.terms.contains(entry.first); });
  if (intervals_.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "filter.{}.{} must be a number or a date with one meaning, such as 2024, 2024-03 or "
                      "2024-03-01, and of the same kind as the other bound, got {}",
                      abbreviate_text(field, 80), name, abbreviate_json(operand));
  }
  for (auto& [type, interval] : intervals_) {
    const TermInterval& equal_terms = bound.terms.at(type);
    if (name.starts_with('g')) {
      interval.begin = std::max(interval.begin, name == "gte" ? equal_terms.begin : equal_terms.end);
    } else {
      interval.end = std::min(interval.end, name == "lte" ? equal_terms.end : equal_terms.begin);
    }
  }
  has_upper_bound_ |= name.starts_with('l');
  has_year_bound_ |= bound.year.has_value();
  has_recent_year_bound_ |= bound.year >= kFirstRecentYear && bound.year <= kLastRecentYear;
  return {};
}

std::vector<TermInterval> Range::list_accepted_terms() const {
  std::vector<TermInterval> accepted;
  std::ranges::copy(std::views::values(intervals_), std::back_inserter(accepted));
  const bool has_numbers = intervals_.contains(TermType::kNumber);
  // The amount 20240301 is not below 5000.
  if (intervals_.contains(TermType::kTime) && !(has_numbers && has_year_bound_)) {
    accepted.push_back(change_type(intervals_.at(TermType::kTime), TermType::kTimeInNumber));
    accepted.push_back(change_type(intervals_.at(TermType::kTime), TermType::kTimeInNumericString));
  }
  if (!has_numbers) {
    accepted.push_back(find_year_numbers(intervals_.at(TermType::kTime)));
  }
  return accepted;
}

std::vector<TermInterval> Range::list_undecided_terms() const {
  std::vector<TermInterval> undecided{find_all_terms(TermType::kTextLikeDate)};
  if (!intervals_.contains(TermType::kTime)) {
    undecided.push_back(find_all_terms(TermType::kTime));
  } else if (!intervals_.contains(TermType::kNumber)) {
    undecided.push_back(find_all_terms(TermType::kTextWithDigit));
    undecided.push_back({make_number_term(kMinSerialNumber), make_number_term(kFirstCompactDate)});
    undecided.push_back({make_number_term(kCompactDateLimit), find_all_terms(TermType::kNumber).end});
  } else if (has_recent_year_bound_) {
    // As a number, "20240301" is above every year. These are the strings that differ from it as dates.
    const TermInterval times = change_type(intervals_.at(TermType::kTime), TermType::kTimeInNumericString);
    undecided.push_back(
        has_upper_bound_ ? times
                         : TermInterval{find_all_terms(TermType::kTimeInNumericString).begin, times.begin});
  }
  return undecided;
}

std::string explain_undecided_term(std::string_view term) {
  switch (static_cast<TermType>(term.front())) {
    case TermType::kTime:
      return "a date, and a bound is a number: write the bounds as dates";
    case TermType::kTimeInNumericString:
      return "eight digits that may be a date or a number: write the bounds as YYYY-MM-DD";
    case TermType::kNumber:
      return "a number that may count days or seconds, and a bound is a date: write the bounds as numbers, "
             "or "
             "store dates as YYYY-MM-DD";
    default:
      return fmt::format(
          "\"{}\", which is no date with one meaning: store it as YYYY-MM-DD, as `load --date-order` does "
          "for "
          "01/03/2024, or leave it out with != or none_of",
          abbreviate_text(get_term_text(term), 80));
  }
}

}  // namespace driftless
