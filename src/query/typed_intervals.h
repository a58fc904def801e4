// The attributes in which a declared type finds some numbers or times. Private to this directory.
#pragma once

#include "query/comparison.h"
#include "schema/attribute_layout.h"

namespace driftless {

// Sort keys of numbers, from begin up to, and without, end.
struct NumberInterval {
  std::string begin;
  std::string end = "\xFF";

  // Returns the interval with only this number.
  static NumberInterval make_point(const Decimal& number) {
    return {number.sort_key, number.sort_key + '\xFF'};
  }
};

// Narrows interval to the side of a bound that its name selects. value has all that equals the bound.
template <typename Interval>
void apply_bound(Interval& interval, const Bound& bound, const Interval& value) {
  if (bound.is_lower()) {
    interval.begin = std::max(interval.begin, bound.is_inclusive() ? value.begin : value.end);
  } else {
    interval.end = std::min(interval.end, bound.is_inclusive() ? value.end : value.begin);
  }
}

void add_numbers(std::vector<AttributeInterval>& intervals, std::initializer_list<AttributeType> types,
                 const NumberInterval& numbers);

// Adds the values of a number field.
void add_amounts(Comparison& comparison, const FieldType& type, const NumberInterval& numbers);

// Adds the days, times and months that have one meaning or, with an order, that meaning. A month that is only
// partly in times is undecided.
void add_dates(Comparison& comparison, std::optional<DateOrder> order, const TimeInterval& times);
// The same for the years that numbers of these types stand for.
void add_years(Comparison& comparison, std::initializer_list<AttributeType> types, const TimeInterval& times);
void add_unix_times(std::vector<AttributeInterval>& intervals, int64_t unit_nanoseconds,
                    const TimeInterval& times);

// Adds the values of a date field.
void add_declared_dates(Comparison& comparison, const FieldType& type, const TimeInterval& times);

// Reads an operand of a date field. Four digits are a year in every format.
std::optional<Date> read_date_operand(const FieldType& type, const Scalar& operand);

// name is the field and the operator, as in "signed.gte".
tl::unexpected<Error> make_operand_error(std::string_view name, const FieldType& type,
                                         const boost::json::value& operand);

}  // namespace driftless
