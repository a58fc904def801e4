// The attributes that the bounds of one range condition accept, and those for which they have no answer.
#pragma once

#include <map>
#include <vector>

#include "common/result.h"
#include "migration/value_rules/attribute.h"

namespace driftless::legacy {

// A bound may be a number, a time, or both, as 2024 and 20240301 are. The range has the types that all of its
// bounds have.
class Range {
 public:
  // Under earlier rules, it accepts only what those and the current rules both do.
  explicit Range(ValueRules rules) : rules_(rules) {}

  // name is gt, gte, lt or lte. field is for the error message.
  [[nodiscard]] Status apply_bound(std::string_view field, std::string_view name,
                                   const boost::json::value& operand);

  // These are unsorted, and may hold empty intervals.
  std::vector<AttributeInterval> list_accepted_attributes() const;
  // The values that may be dates, but that cannot be compared with the bounds.
  std::vector<AttributeInterval> list_undecided_attributes() const;
  // Those of the undecided attributes whose value is inside the range as a number, but may be a date outside
  // it. Such a value has an accepted attribute too.
  std::vector<AttributeInterval> list_undecided_matches() const;
  // Under earlier rules, a passage does not match if field has one of these.
  std::vector<AttributeInterval> list_excluded_attributes(std::string_view field) const;

 private:
  void narrow_intervals(std::string_view name, const Bound& bound);
  // For bounds that are numbers and dates: the numbers outside the range that may be dates inside it.
  std::vector<AttributeInterval> list_undecided_numbers() const;
  // For bounds that are only numbers, but spell dates: those of numbers that may be dates in another order.
  std::vector<AttributeInterval> list_incomparable_dates(const AttributeInterval& numbers) const;
  // Appends the attributes of those numbers that resemble a date enough for these bounds.
  void append_numbers_like_dates(std::vector<AttributeInterval>& attributes,
                                 const std::vector<AttributeInterval>& numbers) const;
  // For a year bound: appends the attributes of the eight-digit numbers that are days in times.
  void append_compact_dates(std::vector<AttributeInterval>& attributes, const AttributeInterval& times) const;

  ValueRules rules_;
  std::map<AttributeType, AttributeInterval> intervals_{
      {AttributeType::kNumber, find_all_attributes(AttributeType::kNumber)},
      {AttributeType::kTime, find_all_attributes(AttributeType::kTime)}};
  // The numbers that compare as their dates do with each bound that spells a date.
  AttributeInterval comparable_dates_ = find_all_attributes(AttributeType::kNumber);
  bool has_numeric_date_bound_ = false;  // A bound is a number that spells a month, day or time.
  bool has_padded_date_bound_ = false;   // Such a bound starts with a zero, so it is no amount.
  bool has_year_bound_ = false;
  bool has_upper_year_bound_ = false;
  bool has_other_bound_ =
      false;  // A bound is no year. If the range has both types, it is a day like 20240301.
  int recent_year_bound_count_ = 0;
  bool has_evident_year_bound_ = false;  // A bound is a recent year, and no round amount such as 2000.
};

}  // namespace driftless::legacy
