#include "migration/value_rules/filter.h"

#include <algorithm>
#include <map>

#include "common/json.h"
#include "common/types.h"
#include "migration/value_rules/document_attributes.h"
#include "migration/value_rules/equality.h"
#include "migration/value_rules/range.h"

namespace driftless::legacy {
namespace {

namespace json = boost::json;

using Intervals = std::vector<AttributeInterval>;

// The option of a condition that mark_wall_conditions sets. Its operand is a ValueRules.
constexpr std::string_view kWallOption = "wall_rules";

// Returns the union as sorted, disjoint and non-empty intervals.
Intervals merge_intervals(Intervals intervals) {
  std::ranges::sort(intervals);
  Intervals merged;
  for (AttributeInterval& interval : intervals) {
    if (!merged.empty() && interval.begin <= merged.back().end) {
      merged.back().end = std::max(merged.back().end, interval.end);
    } else if (interval.begin < interval.end) {
      merged.push_back(std::move(interval));
    }
  }
  return merged;
}

const AttributeInterval* find_interval(const Intervals& intervals, std::string_view attribute) {
  const auto found = std::ranges::upper_bound(intervals, attribute, {}, &AttributeInterval::end);
  return found != intervals.end() && found->contains(attribute) ? &*found : nullptr;
}

bool is_subset(const Intervals& inner, const Intervals& outer) {
  return std::ranges::all_of(inner, [&](const AttributeInterval& interval) {
    const AttributeInterval* enclosing = find_interval(outer, interval.begin);
    return enclosing != nullptr && interval.end <= enclosing->end;
  });
}

// Whether `wider` has no effect beside `narrower`. Without it, an undecided attribute of `narrower` would
// name a passage that `wider` rejects, which may be a wall.
bool is_redundant(const Condition& wider, const Condition& narrower) {
  return is_subset(narrower.intervals, wider.intervals) &&
         (narrower.undecided_intervals.empty() ||
          is_subset(narrower.undecided_intervals, wider.undecided_intervals));
}

// Whether an element of field is in exclusion.exempting_intervals, and has no excluded attribute.
bool has_exempting_element(const Condition& exclusion, const FieldAttributes& field) {
  if (exclusion.exempting_intervals.empty()) {
    return false;
  }
  std::vector<AttributeInterval> excluded_numbers;
  for (const std::string& attribute : field.attributes) {
    if (exclusion.matches_attribute(attribute)) {
      excluded_numbers.push_back(find_equal_numbers(attribute));
    }
  }
  excluded_numbers = merge_intervals(std::move(excluded_numbers));
  return std::ranges::any_of(field.attributes, [&](const std::string& attribute) {
    return find_interval(exclusion.exempting_intervals, attribute) != nullptr &&
           find_interval(excluded_numbers, attribute) == nullptr;
  });
}

// Unset for a condition that is no part of a wall.
using WallRules = std::optional<ValueRules>;

WallRules find_wall_rules(const json::object& operators) {
  const json::value* version = operators.if_contains(kWallOption);
  return version != nullptr && version->is_int64() ? WallRules(static_cast<ValueRules>(version->get_int64()))
                                                   : std::nullopt;
}

class FilterBuilder {
 public:
  Result<Filter> build_filter(const json::value& value) && {
    for (const json::value& object : view_elements(value)) {
      if (!is_json_object(object)) {
        return make_error(ErrorCode::kInvalidArgument, "filter must be an object, got {}",
                          abbreviate_json(object));
      }
      for (const auto& [field, operand] : object.get_object()) {
        is_wall_condition_ = is_json_object(operand) && find_wall_rules(operand.get_object());
        equal_fields_.clear();
        DRIFTLESS_RETURN_IF_ERROR(add_conditions(field, operand));
      }
    }
    Filter filter;
    for (auto& [fields, requirements] : requirements_) {
      for (Condition& requirement : requirements) {
        filter.conditions.push_back(std::move(requirement));
      }
    }
    for (auto& [fields, intervals] : exclusions_) {
      filter.conditions.push_back({fields, merge_intervals(std::move(intervals)), true});
    }
    std::ranges::move(range_exclusions_, std::back_inserter(filter.conditions));
    return filter;
  }

 private:
  Status add_conditions(std::string_view field, const json::value& operand) {
    if (!is_json_object(operand) || operand.get_object().empty()) {
      return add_value_set(field, "any_of", operand, std::nullopt);
    }
    const WallRules wall_rules = find_wall_rules(operand.get_object());
    const ValueRules rules = wall_rules.value_or(ValueRules::kVersion4);
    std::optional<Range> range;
    bool skips_undecided = false;
    for (const auto& [name, value] : operand.get_object()) {
      if (name == "any_of" || name == "none_of" || name == kAnySpellingOperator || name == kDenyOperator) {
        DRIFTLESS_RETURN_IF_ERROR(add_value_set(field, name, value, wall_rules));
      } else if (name == "exists") {
        DRIFTLESS_RETURN_IF_ERROR(add_existence(field, value, rules));
      } else if (is_bound_operator(name)) {
        DRIFTLESS_RETURN_IF_ERROR((range ? *range : range.emplace(rules)).apply_bound(field, name, value));
      } else if (name == kSkipOperator && value.is_bool() && operand.get_object().size() > 1) {
        skips_undecided = value.get_bool();
      } else if (name != kWallOption || !wall_rules) {
        return make_error(ErrorCode::kInvalidArgument,
                          "filter.{} has the unknown operator \"{}\", expected any_of, none_of, {}, {}, "
                          "exists, gt, gte, lt or lte",
                          abbreviate_text(field, 80), abbreviate_text(name, 80), kAnySpellingOperator,
                          kDenyOperator);
      }
    }
    if (!range) {
      return {};
    }
    skips_undecided |= wall_rules.has_value();
    add_requirement(field, range->list_accepted_attributes(), TextMatch::kCanonical,
                    skips_undecided ? Intervals() : range->list_undecided_attributes());
    if (skips_undecided) {
      exclude_undecided_matches(field, *range);
    }
    add_exclusion(field, range->list_excluded_attributes(field));
    return {};
  }

  Status add_value_set(std::string_view field, std::string_view name, const json::value& operand,
                       WallRules wall_rules) {
    const ValueRules rules = wall_rules.value_or(ValueRules::kVersion4);
    const bool is_requirement = name.starts_with("any_of");
    const TextMatch match = name.ends_with("_folded") ? TextMatch::kFolded
                            : is_requirement          ? TextMatch::kCanonical
                                                      : select_exclusion_match(field, operand, rules);
    Intervals accepted;
    Intervals excluded;
    for (const json::value& element : view_elements(operand)) {
      if (element.is_null() || !is_json_scalar(element)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "filter.{} must be a string, number, boolean or a list of these, got {}",
                          abbreviate_text(field, 80), abbreviate_json(element));
      }
      if (is_requirement) {
        AllowedAttributes allowed = find_allowed_attributes(field, element, match, rules);
        std::ranges::move(allowed.accepted, std::back_inserter(accepted));
        std::ranges::move(allowed.excluded, std::back_inserter(excluded));
      } else {
        std::ranges::move(wall_rules ? find_denied_attributes(field, element, match, rules)
                                     : find_equal_attributes(field, element, match),
                          std::back_inserter(excluded));
      }
    }
    if (is_requirement) {
      add_requirement(field, std::move(accepted), match);
    }
    add_exclusion(field, std::move(excluded), match);
    return {};
  }

  Status add_existence(std::string_view field, const json::value& operand, ValueRules rules) {
    if (!operand.is_bool()) {
      return make_error(ErrorCode::kInvalidArgument, "filter.{}.exists must be true or false, got {}",
                        abbreviate_text(field, 80), abbreviate_json(operand));
    }
    const AttributeInterval all_attributes{"", "\xFF"};
    if (operand.get_bool()) {
      add_requirement(field, {all_attributes});
    } else {
      add_exclusion(field, {all_attributes}, select_exclusion_match(field, operand, rules));
    }
    return {};
  }

  // Folds the name once for all operators of a condition.
  const AttributeInterval& get_equal_fields(std::string_view field, TextMatch match) {
    const auto [entry, is_new] = equal_fields_.try_emplace(match);
    if (is_new) {
      entry->second = find_equal_fields(field, match);
    }
    return entry->second;
  }

  void add_exclusion(std::string_view field, Intervals excluded, TextMatch match = TextMatch::kCanonical) {
    if (!excluded.empty()) {
      const AttributeInterval& fields = get_equal_fields(field, match);
      std::ranges::move(add_document_intervals(fields, std::move(excluded), is_wall_condition_),
                        std::back_inserter(exclusions_[fields]));
    }
  }

  // It cannot be merged with other exclusions of the field, from which no element of a list exempts.
  void exclude_undecided_matches(std::string_view field, const Range& range) {
    const AttributeInterval& fields = get_equal_fields(field, TextMatch::kCanonical);
    Condition added{.fields = fields,
                    .intervals = merge_intervals(
                        add_document_intervals(fields, range.list_undecided_matches(), is_wall_condition_)),
                    .negated = true,
                    .exempting_intervals = merge_intervals(range.list_accepted_attributes())};
    if (!added.intervals.empty() && std::ranges::count(range_exclusions_, added) == 0) {
      range_exclusions_.push_back(std::move(added));
    }
  }

  // Two requirements cannot be intersected, because different elements of a list may satisfy them.
  void add_requirement(std::string_view field, Intervals accepted, TextMatch match = TextMatch::kCanonical,
                       Intervals undecided = {}) {
    const AttributeInterval& fields = get_equal_fields(field, match);
    Condition added{
        .fields = fields,
        .intervals = merge_intervals(add_document_intervals(fields, std::move(accepted), is_wall_condition_)),
        .undecided_intervals = merge_intervals(std::move(undecided))};
    std::vector<Condition>& requirements = requirements_[added.fields];
    if (std::ranges::none_of(requirements,
                             [&](const Condition& other) { return is_redundant(added, other); })) {
      std::erase_if(requirements, [&](const Condition& other) { return is_redundant(other, added); });
      requirements.push_back(std::move(added));
    }
  }

  bool is_wall_condition_ = false;                       // Of the one that is being added.
  std::map<TextMatch, AttributeInterval> equal_fields_;  // Of the same condition.
  // Both by Condition::fields.
  std::map<AttributeInterval, std::vector<Condition>> requirements_;
  std::map<AttributeInterval, Intervals> exclusions_;
  std::vector<Condition> range_exclusions_;
};

// Calls visit with the field and the operators of each condition of a valid filter.
void visit_conditions(json::value& filter,
                      const std::function<void(std::string_view, json::object&)>& visit) {
  const std::span objects = filter.is_array() ? std::span(filter.get_array()) : std::span(&filter, 1);
  for (json::value& object : objects) {
    for (json::key_value_pair& member : object.as_object()) {
      if (!is_json_object(member.value()) || member.value().get_object().empty()) {
        member.value() = json::object{{"any_of", member.value()}};
      }
      visit(member.key(), member.value().get_object());
    }
  }
}

}  // namespace

bool is_bound_operator(std::string_view name) {
  return name == "gt" || name == "gte" || name == "lt" || name == "lte";
}

bool Condition::matches_attribute(std::string_view attribute) const {
  return find_interval(intervals, attribute) != nullptr;
}

json::value mark_wall_conditions(json::value filter, ValueRules rules) {
  visit_conditions(filter, [&](std::string_view /*field*/, json::object& operators) {
    operators[kWallOption] = to_underlying(rules);
  });
  return filter;
}

bool Condition::matches(std::span<const FieldAttributes> passage_fields) const {
  return negated != std::ranges::any_of(passage_fields, [&](const FieldAttributes& field) {
           return fields.contains(field.field) &&
                  std::ranges::any_of(field.attributes,
                                      std::bind_front(&Condition::matches_attribute, this)) &&
                  !has_exempting_element(*this, field);
         });
}

bool Filter::matches(std::span<const FieldAttributes> fields) const {
  return std::ranges::all_of(conditions,
                             [&](const Condition& condition) { return condition.matches(fields); });
}

Result<Filter> parse_filter_text(std::string_view text) {
  if (text.empty()) {
    return {};
  }
  return parse_json(text).and_then(
      [](const json::value& value) { return FilterBuilder().build_filter(value); });
}

}  // namespace driftless::legacy
