#include "migration/value_rules/early_filter.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <map>
#include <ranges>
#include <set>

#include "common/json.h"
#include "migration/value_rules/date_order.h"
#include "migration/value_rules/early_timestamp.h"
#include "migration/value_rules/scalar.h"
#include "migration/value_rules/unicode.h"

namespace driftless::legacy {
namespace {

namespace json = boost::json;

using ValuePredicate = decltype(EarlyCondition::matches_value);
// The operator and the operand of each bound.
using Bounds = std::vector<std::pair<std::string, json::value>>;

// Two texts are equal if their keys are.
std::string make_text_key(std::string_view text, bool is_folded, ValueRules rules) {
  if (!is_folded) {
    return normalize_text(text, rules);
  }
  const std::string folded = fold_text(text, rules);
  return rules == ValueRules::kVersion3 ? remove_punctuation(folded) : folded;
}

EarlyCondition make_condition(std::string_view field, bool is_folded, ValueRules rules,
                              ValuePredicate matches_value, bool is_negated) {
  return {[=, key = make_text_key(field, is_folded, rules)](std::string_view name) {
            return make_text_key(name, is_folded, rules) == key;
          },
          std::move(matches_value), is_negated};
}

bool accept_value(const json::value& /*scalar*/, std::string_view /*field*/) {
  return true;
}

// order compares a value with the bound.
bool satisfies_bound(std::string_view name, std::partial_ordering order) {
  return std::is_eq(order)       ? name.ends_with('e')
         : name.starts_with('g') ? std::is_gt(order)
                                 : std::is_lt(order);
}

std::string format_version_1_text(const json::value& value) {
  if (value.is_string()) {
    return std::string(value.get_string());
  }
  return value.is_double() ? fmt::format("{}", value.get_double()) : format_json(value);
}

std::optional<double> parse_version_1_number(std::string_view text) {
  double number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc{} && end == text.end() && std::isfinite(number) ? std::optional(number)
                                                                            : std::nullopt;
}

std::partial_ordering compare_under_version_1(std::string_view value, std::string_view bound) {
  const std::optional<double> bound_seconds = parse_version_1_seconds(bound);
  if (!bound_seconds) {
    return parse_version_1_number(value).value_or(NAN) <=> parse_version_1_number(bound).value_or(NAN);
  }
  const double seconds = parse_version_1_seconds(value).value_or(NAN);
  const bool is_within_day = bound.size() == std::string_view("2024-03-01").size() &&
                             seconds >= *bound_seconds && seconds < *bound_seconds + kSecondsPerDay;
  return is_within_day ? std::partial_ordering::equivalent : seconds <=> *bound_seconds;
}

std::partial_ordering compare_numbers(const std::optional<Decimal>& value,
                                      const std::optional<Decimal>& bound) {
  return value && bound ? value->sort_key <=> bound->sort_key : std::partial_ordering::unordered;
}

// A value within the period of bound is equivalent to it.
std::partial_ordering compare_times(const std::optional<Timestamp>& value,
                                    const std::optional<Timestamp>& bound) {
  if (!value || !bound) {
    return std::partial_ordering::unordered;
  }
  const int64_t elapsed_seconds = value->unix_seconds - bound->unix_seconds;
  return elapsed_seconds >= 0 && elapsed_seconds < bound->period_seconds
             ? std::strong_ordering::equal
             : std::tie(value->unix_seconds, value->fraction) <=>
                   std::tie(bound->unix_seconds, bound->fraction);
}

bool are_number_spellings_equal(const Scalar& value, const Scalar& operand, bool is_folded,
                                bool has_same_text) {
  const NumberSource first_textual_source =
      is_folded ? NumberSource::kOtherString : NumberSource::kJsonStringIfFolded;
  const NumberSource source = value.get_number_source();
  if (operand.is_number) {
    return source < first_textual_source;
  }
  if (operand.get_number_source() >= first_textual_source) {
    return source == operand.get_number_source() && has_same_text;
  }
  if (source == NumberSource::kCanonicalString) {
    return value.folded == operand.folded;
  }
  return value.is_number || (source != NumberSource::kOtherString && has_same_text);
}

// A scalar under version 2 or 3.
struct ComparedScalar : Scalar {
  ComparedScalar(const json::value& value, bool is_identifier, bool is_folded, ValueRules rules)
      : Scalar(value, is_identifier, rules),
        text_key(is_folded ? make_text_key(text, is_folded, rules) : text) {}

  const std::string& get_lookup_key() const { return number ? number->sort_key : text_key; }

  std::string text_key;
};

bool is_equal(const ComparedScalar& value, const ComparedScalar& operand, bool is_folded) {
  const bool has_same_text = value.text_key == operand.text_key;
  if (operand.number) {
    return std::is_eq(compare_numbers(value.number, operand.number)) &&
           are_number_spellings_equal(value, operand, is_folded, has_same_text);
  }
  if (!operand.time || !value.time) {
    return !operand.time && !value.time && !value.number && has_same_text;
  }
  if (!operand.time->is_ambiguous) {
    return std::is_eq(compare_times(value.time, operand.time));
  }
  return !value.number && value.time->is_ambiguous && value.has_same_reading(operand) && has_same_text;
}

ValuePredicate make_equality(std::string_view field, const json::value& operand, bool is_folded,
                             ValueRules rules) {
  if (rules == ValueRules::kVersion1) {
    std::set<std::string> texts;
    std::ranges::transform(view_elements(operand), std::inserter(texts, texts.end()), format_version_1_text);
    return [texts = std::move(texts)](const json::value& scalar, std::string_view /*field*/) {
      return texts.contains(format_version_1_text(scalar));
    };
  }
  // An unambiguous time can equal values with any lookup key, and has none here.
  std::multimap<std::optional<std::string>, ComparedScalar> operands;
  const bool has_identifiers = rules == ValueRules::kVersion3;
  const bool is_identifier = has_identifiers && !is_folded && is_identifier_field(field);
  for (const json::value& element : view_elements(operand)) {
    ComparedScalar scalar(element, is_identifier, is_folded, rules);
    scalar.is_number &= !is_identifier;
    operands.emplace(scalar.has_unambiguous_time() ? std::nullopt : std::optional(scalar.get_lookup_key()),
                     scalar);
  }
  return [=, operands = std::move(operands)](const json::value& scalar, std::string_view name) {
    const ComparedScalar value(scalar, has_identifiers && is_identifier_field(name), is_folded, rules);
    const auto has_equal_operand = [&](const std::optional<std::string>& key) {
      const auto [begin, end] = operands.equal_range(key);
      return std::any_of(begin, end,
                         [&](const auto& entry) { return is_equal(value, entry.second, is_folded); });
    };
    return has_equal_operand(value.get_lookup_key()) || (value.time && has_equal_operand(std::nullopt));
  };
}

// Returns the year that the integer part of number is, if that is a recent one.
std::optional<Timestamp> read_recent_year(const std::optional<Decimal>& number) {
  const auto years = std::views::iota(kFirstRecentYear, kLastRecentYear + 2);
  const auto next_year = std::ranges::partition_point(years, [&](int year) {
    return std::is_gteq(compare_numbers(number, parse_decimal(std::to_string(year))));
  });
  return next_year == years.begin() || next_year == years.end()
             ? std::nullopt
             : std::optional(make_year_timestamp(*next_year - 1));
}

ValuePredicate make_version_1_range(const Bounds& bounds) {
  return [bounds](const json::value& scalar, std::string_view /*field*/) {
    return std::ranges::all_of(bounds, [text = format_version_1_text(scalar)](const auto& bound) {
      return satisfies_bound(bound.first, compare_under_version_1(text, format_version_1_text(bound.second)));
    });
  };
}

ValuePredicate make_range(const Bounds& operands, ValueRules rules) {
  const bool reads_years = rules == ValueRules::kVersion3;
  std::vector<std::pair<std::string, Scalar>> bounds;
  bool has_year_bound = false;
  bool has_only_numbers = true;
  for (const auto& [name, operand] : operands) {
    Scalar& bound = bounds.emplace_back(name, Scalar(operand, /*is_identifier=*/false, rules)).second;
    if (const std::optional<int> year = bound.read_year(); year && reads_years) {
      bound.time = make_year_timestamp(*year);
      has_year_bound = true;
    }
    has_only_numbers &= bound.number.has_value();
  }
  return [=](const json::value& scalar, std::string_view /*field*/) {
    Scalar value(scalar, /*is_identifier=*/false, rules);
    if (value.number && has_only_numbers && has_year_bound) {
      value.time.reset();
    } else if (!value.time && !has_only_numbers && reads_years) {
      value.time = read_recent_year(value.number);
    }
    bool has_number_in_range = true;
    bool has_time_in_range = true;
    for (const auto& [name, bound] : bounds) {
      has_number_in_range &= satisfies_bound(name, compare_numbers(value.number, bound.number));
      has_time_in_range &= satisfies_bound(name, compare_times(value.time, bound.time));
    }
    return has_number_in_range || has_time_in_range;
  };
}

// Ignores the options of a condition, none of which decides whether a passage matches.
void add_conditions(EarlyFilter& filter, std::string_view field, const json::object& operators,
                    ValueRules rules) {
  Bounds bounds;
  for (const auto& [name, operand] : operators) {
    if (name.starts_with("any_of") || name.starts_with("none_of")) {
      const bool is_folded = name.ends_with("_folded");
      filter.conditions.push_back(make_condition(field, is_folded, rules,
                                                 make_equality(field, operand, is_folded, rules),
                                                 name.starts_with("none_of")));
    } else if (name == "exists") {
      filter.conditions.push_back(
          make_condition(field, /*is_folded=*/false, rules, accept_value, operand == false));
    } else if (name.starts_with("gt") || name.starts_with("lt")) {
      bounds.emplace_back(name, operand);
    }
  }
  if (!bounds.empty()) {
    filter.conditions.push_back(make_condition(
        field, /*is_folded=*/false, rules,
        rules == ValueRules::kVersion1 ? make_version_1_range(bounds) : make_range(bounds, rules),
        /*is_negated=*/false));
  }
}

}  // namespace

bool EarlyCondition::matches(const json::object& metadata) const {
  return is_negated != std::ranges::any_of(metadata, [&](const json::key_value_pair& member) {
           return matches_field(member.key()) &&
                  std::ranges::any_of(view_elements(member.value()), [&](const json::value& element) {
                    return !element.is_null() && matches_value(element, member.key());
                  });
         });
}

bool EarlyFilter::matches(std::string_view metadata) const {
  if (conditions.empty()) {
    return true;
  }
  const json::value object = parse_json(metadata.empty() ? "{}" : metadata).value();
  return std::ranges::all_of(
      conditions, [&](const EarlyCondition& condition) { return condition.matches(object.as_object()); });
}

Result<EarlyFilter> parse_early_filter(std::string_view text, ValueRules rules) {
  const Result<json::value> value = parse_json(text.empty() ? "{}" : text);
  DRIFTLESS_RETURN_IF_ERROR(value);
  EarlyFilter filter;
  for (const json::value& object : view_elements(*value)) {
    if (!is_json_object(object)) {
      return make_error(ErrorCode::kInvalidArgument, "filter must be an object, got {}",
                        abbreviate_json(object));
    }
    for (const auto& [field, operand] : object.get_object()) {
      add_conditions(filter, field,
                     is_json_object(operand) ? operand.get_object() : json::object{{"any_of", operand}},
                     rules);
    }
  }
  return filter;
}

void add_early_wall_field(EarlyFilter& filter, std::string_view field) {
  for (const bool is_folded : {true, false}) {
    filter.conditions.push_back(
        make_condition(field, is_folded, ValueRules::kVersion3, accept_value, /*is_negated=*/true));
  }
}

}  // namespace driftless::legacy
