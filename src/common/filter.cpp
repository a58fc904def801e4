#include "common/filter.h"

#include <absl/time/time.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <limits>

#include "common/json.h"
#include "common/limits.h"

namespace driftless {
namespace {

namespace json = boost::json;

constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr size_t kDateLength = std::string_view("2024-01-31").size();
constexpr double kSecondsPerDay = 86400;

// value is a string, number or boolean.
std::string format_term(const json::value& value) {
  if (value.is_string()) {
    return std::string(value.get_string());
  }
  return value.is_double() ? fmt::format("{}", value.get_double()) : json::serialize(value);
}

std::span<const json::value> view_elements(const json::value& value) {
  return value.is_array() ? std::span(value.get_array().data(), value.get_array().size())
                          : std::span(&value, 1);
}

std::optional<double> parse_number(std::string_view text) {
  double number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc{} && end == text.end() && std::isfinite(number) ? std::optional(number)
                                                                            : std::nullopt;
}

// A date or time without an offset is in UTC.
std::optional<double> parse_date(std::string_view text) {
  if (text.size() < kDateLength || text[4] != '-' || text[7] != '-') {
    return std::nullopt;
  }
  for (const char* format : {"%Y-%m-%d", "%Y-%m-%d%ET%H:%M:%E*S%Ez", "%Y-%m-%d%ET%H:%M:%E*S"}) {
    absl::Time time;
    if (absl::ParseTime(format, {text.data(), text.size()}, &time, nullptr)) {
      return absl::ToDoubleSeconds(time - absl::UnixEpoch());
    }
  }
  return std::nullopt;
}

Result<Condition> parse_value_set(std::string_view field, const json::value& operand, bool negated) {
  Condition condition{.field = std::string(field), .negated = negated};
  for (const json::value& element : view_elements(operand)) {
    if (element.is_null() || element.is_structured()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "filter.{} must be a string, number, boolean or a list of these, got {}",
                        abbreviate_text(field, 80), abbreviate_json(element));
    }
    condition.values.push_back(format_term(element));
  }
  std::ranges::sort(condition.values);
  return condition;
}

// Narrows range by one of the operators gt, gte, lt and lte. A date without a time stands for its whole day.
Status apply_bound(std::optional<Range>& range, std::string_view field, std::string_view name,
                   const json::value& operand) {
  const std::string text = operand.is_number() || operand.is_string() ? format_term(operand) : "";
  const auto date = parse_date(text);
  const auto first = date ? date : parse_number(text);
  const auto kind = date ? Range::Kind::kDate : Range::Kind::kNumber;
  if (!first || (range && range->kind != kind)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "filter.{}.{} must be a number or an ISO 8601 date, the same kind in both bounds, got {}",
        abbreviate_text(field, 80), name, abbreviate_json(operand));
  }
  const bool is_whole_day = date && text.size() == kDateLength;
  const double last = is_whole_day ? std::nextafter(*first + kSecondsPerDay, -kInfinity) : *first;
  range = range.value_or(Range{kind, -kInfinity, kInfinity});
  if (name.starts_with('g')) {
    range->minimum = std::max(range->minimum, name == "gte" ? *first : std::nextafter(last, kInfinity));
  } else {
    range->maximum = std::min(range->maximum, name == "lte" ? last : std::nextafter(*first, -kInfinity));
  }
  return {};
}

Status append_value_set(Filter& filter, std::string_view field, const json::value& operand, bool negated) {
  return parse_value_set(field, operand, negated).map([&](Condition condition) {
    filter.conditions.push_back(std::move(condition));
  });
}

Status append_conditions(Filter& filter, std::string_view field, const json::value& operand) {
  if (!operand.is_object() || operand.get_object().empty()) {
    return append_value_set(filter, field, operand, false);
  }
  std::optional<Range> range;
  for (const auto& [name, value] : operand.get_object()) {
    if (name == "any_of" || name == "none_of") {
      DRIFTLESS_RETURN_IF_ERROR(append_value_set(filter, field, value, name == "none_of"));
    } else if (name == "gt" || name == "gte" || name == "lt" || name == "lte") {
      DRIFTLESS_RETURN_IF_ERROR(apply_bound(range, field, name, value));
    } else {
      return make_error(
          ErrorCode::kInvalidArgument,
          "filter.{} has the unknown operator \"{}\", expected any_of, none_of, gt, gte, lt or lte",
          abbreviate_text(field, 80), abbreviate_text(name, 80));
    }
  }
  if (range) {
    filter.conditions.push_back({.field = std::string(field), .range = range});
  }
  return {};
}

}  // namespace

std::vector<Term> extract_terms(std::string_view metadata) {
  std::vector<Term> terms;
  if (metadata.empty()) {
    return terms;
  }
  std::array<unsigned char, 2048> buffer;
  json::monotonic_resource memory(buffer.data(), buffer.size());
  const auto object = parse_json(metadata, &memory);
  DRIFTLESS_CHECK(object && object->is_object());
  terms.reserve(object->get_object().size());
  for (const auto& [field, value] : object->get_object()) {
    for (const json::value& element : view_elements(value)) {
      if (!element.is_null()) {
        terms.push_back({std::string(field), format_term(element)});
      }
    }
  }
  return terms;
}

std::optional<double> Range::parse_point(Kind kind, std::string_view text) {
  return kind == Kind::kDate ? parse_date(text) : parse_number(text);
}

bool Condition::matches_value(std::string_view value) const {
  if (!range) {
    return std::binary_search(values.begin(), values.end(), value);
  }
  return range->contains(Range::parse_point(range->kind, value));
}

bool Filter::matches(std::span<const Term> terms) const {
  return std::ranges::all_of(conditions, [&](const Condition& condition) {
    return condition.negated != std::ranges::any_of(terms, [&](const Term& term) {
             return term.field == condition.field && condition.matches_value(term.value);
           });
  });
}

Result<Filter> parse_filter(const json::value& value) {
  Filter filter;
  for (const json::value& object : view_elements(value)) {
    if (!object.is_object()) {
      return make_error(ErrorCode::kInvalidArgument, "filter must be an object, got {}",
                        abbreviate_json(object));
    }
    for (const auto& [field, operand] : object.get_object()) {
      DRIFTLESS_RETURN_IF_ERROR(append_conditions(filter, field, operand));
    }
  }
  size_t value_count = 0;
  for (const Condition& condition : filter.conditions) {
    value_count += std::max<size_t>(condition.values.size(), 1);
  }
  if (value_count > kMaxFilterValueCount) {
    return make_error(ErrorCode::kInvalidArgument, "filter has {} values, the limit is {}", value_count,
                      kMaxFilterValueCount);
  }
  return filter;
}

Result<Filter> parse_filter_text(std::string_view text) {
  return text.empty() ? Filter{} : parse_json(text).and_then(parse_filter);
}

}  // namespace driftless
