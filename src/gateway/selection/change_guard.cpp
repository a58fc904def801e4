#include "gateway/selection/change_guard.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>

#include "common/json.h"
#include "common/passages/document_id.h"
#include "common/passages/filter_cost.h"
#include "common/passages/scalar.h"
#include "gateway/selection/passage_listing.h"

namespace driftless {
namespace {

namespace json = boost::json;

using Mistake = std::optional<std::string>;

// The message names the spellings of this many passages.
constexpr uint32_t kSampledPassageCount = 16;
constexpr size_t kSampleMemoryBytes = size_t{16} << 20;

// Each operator with its negation.
constexpr std::array<std::pair<std::string_view, std::string_view>, 2> kEqualityOperators{
    {{"any_of", "none_of"}, {kAnySpellingOperator, kDenyOperator}}};

struct Requirement {
  json::array operands;
  std::string_view negated_operator;  // Matches the passages that the requirement leaves out.
};

// The operands of one field's conditions.
struct FieldOperands {
  std::vector<Requirement> required;  // By condition, since different elements of a list may satisfy them.
  json::array excluded;
  // Bounds that may be dates or amounts, by the filter of the values for which that matters.
  std::map<std::string, json::value> ambiguous_bounds;
  std::optional<json::value> short_month_bound;  // See can_spell_short_month().
};

struct FilterOutline {
  std::map<std::string, FieldOperands> fields;
  std::string any_spelling_filter;  // The filter with any_of_folded for each any_of.
  bool has_requirement = false;
};

json::object make_condition(std::string_view field, std::string_view name, const json::value& operand) {
  return {{field, json::object{{name, operand}}}};
}

// Returns the operands, and the dates to which a date order may have rewritten them.
json::array add_date_rewritings(const json::value& operands) {
  json::array spellings;
  for (const json::value& operand : view_elements(operands)) {
    spellings.push_back(operand);
    for (const std::string& date :
         list_date_rewritings(operand.is_string() ? operand.get_string().subview() : "")) {
      spellings.emplace_back(date);
    }
  }
  return spellings;
}

// If operand may be a date, returns the condition for the values that it compares as amounts, although they
// may be dates in another order.
std::optional<json::object> find_ambiguous_values(std::string_view field, const json::value& operand) {
  const Scalar bound(operand);
  const bool is_padded_month = bound.folded.starts_with('0') && can_spell_short_month(bound.folded);
  if (bound.number && !bound.time && (can_spell_date(bound.folded) || is_padded_month)) {
    return make_condition(field, "exists", true);
  }
  const int year = bound.read_year().value_or(0);
  if (year < kFirstRecentYear || year > kLastRecentYear) {
    return std::nullopt;
  }
  if (is_round_year(year)) {
    return make_condition(field, kWeakDateOperator, true);
  }
  // As a JSON number, a date of six digits, or one that has lost its leading zero, has no resemblance to a
  // date.
  return json::object{{field, json::object{{"gte", 10'000}, {"lte", 9'999'999}, {kSkipOperator, true}}}};
}

FilterOutline outline_filter(const std::string& text) {
  FilterOutline outline;
  json::array any_spelling_filter;
  // The parser drops the conditions that others imply, which bounds the number of checks.
  std::vector<Condition> unchecked = parse_filter_text(text).value().conditions;
  outline.has_requirement = !std::ranges::all_of(unchecked, &Condition::negated);
  const auto add_conditions = [&](const std::string& field, json::object operators) {
    FieldOperands& operands = outline.fields[field];
    for (const auto& [name, operand] : operators) {
      if (!is_bound_operator(name)) {
        continue;
      }
      if (const std::optional<json::object> values = find_ambiguous_values(field, operand)) {
        operands.ambiguous_bounds.emplace(format_json(*values), operand);
      } else if (can_spell_short_month(Scalar(operand).folded)) {
        operands.short_month_bound = operand;
      }
    }
    // A document's ID is no name: two spellings are two documents.
    if (field != kDocumentField) {
      for (const auto& [name, negated_name] : kEqualityOperators) {
        if (const json::value* values = operators.if_contains(negated_name)) {
          std::ranges::copy(view_elements(*values), std::back_inserter(operands.excluded));
        }
        if (const json::value* values = operators.if_contains(name)) {
          if (std::erase(unchecked, parse_filter_text(format_json(make_condition(field, name, *values)))
                                        .value()
                                        .conditions.at(0)) != 0) {
            const auto elements = view_elements(*values);
            operands.required.push_back({json::array(elements.begin(), elements.end()), negated_name});
          }
          any_spelling_filter.push_back(
              make_condition(field, kAnySpellingOperator, add_date_rewritings(*values)));
          operators.erase(name);
        }
      }
    }
    // The other operators stay together, since the bounds and options of a range depend on each other.
    if (operators.size() > operators.count(kSkipOperator)) {
      any_spelling_filter.push_back(json::object{{field, std::move(operators)}});
    }
  };
  const json::value filter = parse_json(text).value();
  for (const json::value& conditions : view_elements(filter)) {
    for (const auto& [field, operand] : conditions.as_object()) {
      add_conditions(field,
                     is_json_object(operand) ? operand.get_object() : json::object{{"any_of", operand}});
    }
  }
  outline.any_spelling_filter = format_json(any_spelling_filter);
  return outline;
}

// Returns the passages' values that match spelling_filter, as FIELD=VALUE.
std::vector<std::string> list_spellings(const PassagePage& page, const std::string& spelling_filter) {
  const Filter is_spelling = parse_filter_text(spelling_filter).value();
  std::vector<std::string> spellings;
  for (const proto::StoredPassage& passage : page.passages) {
    const json::value metadata = parse_json(passage.metadata()).value();
    for (const auto& [name, values] : metadata.as_object()) {
      for (const json::value& value : view_elements(values)) {
        std::string spelling = fmt::format("{}={}", abbreviate_text(name, 80), abbreviate_json(value));
        if (spellings.size() < kSampledPassageCount && std::ranges::count(spellings, spelling) == 0 &&
            is_spelling.matches(extract_attributes(format_json(json::object{{name, value}})))) {
          spellings.push_back(std::move(spelling));
        }
      }
    }
  }
  return spellings;
}

// Looks among the matches of `filter` for passages that have only other spellings of the operands.
Task<Result<Mistake>> find_other_spellings(const GatewayContext& context, const std::string& filter,
                                           const std::string& field, const json::array& operands,
                                           std::string_view negated_operator, bool is_exclusion) {
  if (operands.empty()) {
    co_return Mistake();
  }
  // An exclusion protects passages from the change, so every doubt counts.
  json::object operators{{negated_operator, operands}};
  operators[is_exclusion ? kPossibleMatchOperator : kAnySpellingOperator] =
      is_exclusion ? operands : add_date_rewritings(operands);
  const std::string spelling_filter = format_json(json::object{{field, operators}});
  const std::string sample_filter = combine_filters(filter, spelling_filter);
  const std::string after_id;
  MemoryReservation memory(std::make_shared<MemoryBudget>("sampled passages", kSampleMemoryBytes));
  const auto page = co_await list_passages(context, sample_filter, after_id, kSampledPassageCount, memory);
  if (!page || page->passages.empty()) {
    co_return page.map([](const PassagePage&) { return Mistake(); });
  }
  co_return co_await run_work(&context.workers, [&] {
    const std::string unfolded_filter =
        combine_filters(spelling_filter, format_json(make_condition(field, kDenyOperator, operands)));
    return fmt::format(
        "filter.{} {} passages that spell its value differently, such as {}; list each spelling{}",
        abbreviate_text(field, 80), is_exclusion ? "does not exclude" : "leaves out",
        fmt::join(list_spellings(*page, spelling_filter), ", "),
        list_spellings(*page, unfolded_filter).empty()
            ? fmt::format(", or match all with {} and {} (--any-spelling)", kAnySpellingOperator,
                          kDenyOperator)
            : "");
  });
}

Task<Result<Mistake>> find_ambiguous_bound(const GatewayContext& context, std::string ambiguous_filter,
                                           const std::string& field, const json::value& bound) {
  const Result<bool> has_match = co_await has_matching_passage(context, ambiguous_filter);
  co_return has_match.map([&](bool exists) {
    return exists ? fmt::format(
                        "filter.{} has the bound {}, which may be a date or an amount, and compares numbers "
                        "as amounts; write a date as YYYY-MM or YYYY-MM-DD",
                        abbreviate_text(field, 80), abbreviate_json(bound))
                  : Mistake();
  });
}

// Every price below 13 can spell a short month, so bound is ambiguous only if field holds a month with a
// leading zero, such as "03.25". That value need not match, as under a lower bound of 10.24.
Task<Result<Mistake>> find_short_month_bound(const GatewayContext& context, const std::string& filter,
                                             const std::string& mandatory_filter, const std::string& field,
                                             const json::value& bound) {
  const json::object operators{{kWeakDateOperator, true}, {"gte", 1}, {"lt", 10}, {kSkipOperator, true}};
  const std::string month_filter =
      combine_filters(mandatory_filter, format_json(json::object{{field, operators}}));
  const Result<bool> has_month = co_await has_matching_passage(context, month_filter);
  if (!has_month || !*has_month) {
    co_return has_month.map([](bool) { return Mistake(); });
  }
  co_return co_await find_ambiguous_bound(context, filter, field, bound);
}

Task<Result<Mistake>> find_unknown_field(const GatewayContext& context, const std::string& mandatory_filter,
                                         const std::string& field) {
  const std::string filter =
      combine_filters(mandatory_filter, format_json(make_condition(field, "exists", true)));
  const Result<bool> has_field = co_await has_matching_passage(context, filter);
  co_return has_field.map([&](bool exists) {
    return exists ? Mistake() : fmt::format("no passage has the field \"{}\"", abbreviate_text(field, 80));
  });
}

}  // namespace

Task<Result<Mistake>> find_likely_mistake(const GatewayContext& context, const std::string& requested_filter,
                                          const std::string& mandatory_filter) {
  const FilterOutline outline = co_await run_request_parser(context, estimate_filter_bytes(requested_filter),
                                                            [&] { return outline_filter(requested_filter); });
  const std::string filter = combine_filters(requested_filter, mandatory_filter);
  const std::string any_spelling_filter = combine_filters(outline.any_spelling_filter, mandatory_filter);
  std::vector<Task<Result<Mistake>>> checks;
  for (const auto& [field, operands] : outline.fields) {
    checks.push_back(find_unknown_field(context, mandatory_filter, field));
    for (const Requirement& required : operands.required) {
      checks.push_back(find_other_spellings(context, any_spelling_filter, field, required.operands,
                                            required.negated_operator, /*is_exclusion=*/false));
    }
    checks.push_back(
        find_other_spellings(context, filter, field, operands.excluded, "none_of", /*is_exclusion=*/true));
    for (const auto& [value_filter, bound] : operands.ambiguous_bounds) {
      checks.push_back(find_ambiguous_bound(context, combine_filters(filter, value_filter), field, bound));
    }
    if (const std::optional<json::value>& bound = operands.short_month_bound) {
      checks.push_back(find_short_month_bound(context, filter, mandatory_filter, field, *bound));
    }
  }
  std::vector<std::string> mistakes;
  Result<Mistake> invalid_check;  // A check can reach a value that a range cannot compare.
  for (Task<Result<Mistake>>& check : checks) {
    const Result<Mistake> result = co_await std::move(check);
    if (!result && result.error().code != ErrorCode::kInvalidArgument) {
      co_return result;
    }
    if (!result) {
      invalid_check = result;
    } else if (const Mistake& mistake = *result) {
      mistakes.push_back(*mistake);
    }
  }
  if (!outline.has_requirement) {
    mistakes.emplace_back(
        "filter has only negative conditions, so it matches every passage that they do not exclude");
  }
  if (mistakes.empty()) {
    co_return invalid_check;
  }
  if (!invalid_check) {
    mistakes.push_back(invalid_check.error().message);
  }
  co_return Mistake(fmt::to_string(fmt::join(mistakes, ". Also, ")));
}

}  // namespace driftless
