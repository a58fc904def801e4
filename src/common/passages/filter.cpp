#include "common/passages/filter.h"

#include <algorithm>
#include <map>

#include "common/json.h"
#include "common/limits.h"
#include "common/passages/document_attributes.h"
#include "common/passages/equality.h"
#include "common/passages/filter_cost.h"
#include "common/passages/range.h"
#include "common/types.h"

namespace driftless {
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
  explicit FilterBuilder(bool is_from_client) : is_from_client_(is_from_client) {}

  Result<Filter> build_filter(const json::value& value) && {
    for (const json::value& object : view_elements(value)) {
      if (!is_json_object(object)) {
        return make_error(ErrorCode::kInvalidArgument, "filter must be an object, got {}",
                          abbreviate_json(object));
      }
      for (const auto& [field, operand] : object.get_object()) {
        is_wall_condition_ =
            !is_from_client_ && is_json_object(operand) && find_wall_rules(operand.get_object());
        equal_fields_.clear();
        DRIFTLESS_RETURN_IF_ERROR(add_conditions(field, operand));
        if (is_from_client_ && count_conditions() > kMaxFilterConditionCount) {
          return make_error(ErrorCode::kInvalidArgument,
                            "filter has more independent conditions than the limit of {}, at filter.{}",
                            kMaxFilterConditionCount, abbreviate_text(field, 80));
        }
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
  size_t count_conditions() const {
    return requirement_count_ + exclusions_.size() + range_exclusions_.size();
  }

  Status add_conditions(std::string_view field, const json::value& operand) {
    if (!is_json_object(operand) || operand.get_object().empty()) {
      return add_value_set(field, "any_of", operand, std::nullopt);
    }
    const WallRules wall_rules = is_from_client_ ? std::nullopt : find_wall_rules(operand.get_object());
    const ValueRules rules = wall_rules.value_or(ValueRules::kCurrent);
    std::optional<Range> range;
    bool skips_undecided = false;
    for (const auto& [name, value] : operand.get_object()) {
      if (name == "any_of" || name == "none_of" || name == kAnySpellingOperator || name == kDenyOperator ||
          (name == kPossibleMatchOperator && !is_from_client_)) {
        DRIFTLESS_RETURN_IF_ERROR(add_value_set(field, name, value, wall_rules));
      } else if (name == "exists") {
        DRIFTLESS_RETURN_IF_ERROR(add_existence(field, value, rules));
      } else if (name == kWeakDateOperator && !is_from_client_) {
        add_requirement(field, list_weak_date_attributes());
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
    return count_values(1);
  }

  Status add_value_set(std::string_view field, std::string_view name, const json::value& operand,
                       WallRules wall_rules) {
    DRIFTLESS_RETURN_IF_ERROR(count_values(std::max<size_t>(view_elements(operand).size(), 1)));
    const ValueRules rules = wall_rules.value_or(ValueRules::kCurrent);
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
      if (name == kPossibleMatchOperator) {
        std::ranges::move(find_possibly_equal_attributes(field, element), std::back_inserter(accepted));
      } else if (is_requirement) {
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
    return count_values(1);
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
      requirement_count_ -=
          std::erase_if(requirements, [&](const Condition& other) { return is_redundant(other, added); });
      requirements.push_back(std::move(added));
      ++requirement_count_;
    }
  }

  Status count_values(size_t added_count) {
    value_count_ += added_count;
    if (is_from_client_ && value_count_ > kMaxFilterValueCount) {
      return make_error(ErrorCode::kInvalidArgument, "filter has {} values or more, the limit is {}",
                        value_count_, kMaxFilterValueCount);
    }
    return {};
  }

  bool is_from_client_;
  bool is_wall_condition_ = false;                       // Of the one that is being added.
  std::map<TextMatch, AttributeInterval> equal_fields_;  // Of the same condition.
  size_t value_count_ = 0;
  size_t requirement_count_ = 0;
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

Filter accept_undecided_attributes(Filter filter) {
  for (Condition& condition : filter.conditions) {
    if (!condition.undecided_intervals.empty()) {
      std::ranges::move(std::exchange(condition.undecided_intervals, {}),
                        std::back_inserter(condition.intervals));
      condition.intervals = merge_intervals(std::move(condition.intervals));
    }
  }
  return filter;
}

Status check_range_is_decided(const Condition& range, std::string_view id,
                              std::span<const FieldAttributes> fields) {
  for (const auto& [field, attributes] : fields) {
    for (const std::string& attribute : attributes) {
      if (range.fields.contains(field) && find_interval(range.undecided_intervals, attribute) != nullptr) {
        return make_error(
            ErrorCode::kInvalidArgument, "the range on {0} would skip passage \"{1}\", whose {0} is {2}",
            abbreviate_text(get_field_name(field), 80), id, explain_undecided_attribute(attribute));
      }
    }
  }
  return {};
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

Result<Filter> parse_filter(const json::value& value) {
  DRIFTLESS_RETURN_IF_ERROR(check_decomposed_length("filter", value));
  return FilterBuilder(/*is_from_client=*/true).build_filter(value);
}

Result<Filter> parse_filter_text(std::string_view text) {
  if (text.empty()) {
    return {};
  }
  return parse_json(text).and_then(
      [](const json::value& value) { return FilterBuilder(/*is_from_client=*/false).build_filter(value); });
}

Result<std::string> serialize_filter(const json::value& value) {
  return parse_filter(value).map(
      [&](const Filter& filter) { return filter.conditions.empty() ? std::string() : format_json(value); });
}

std::string apply_date_order_to_filter(std::string text, const DateOrderRules& rules) {
  if (text.empty() || (rules.default_order == DateOrder::kUnspecified && rules.field_orders.empty())) {
    return text;
  }
  json::value filter = parse_json(text).value();
  visit_conditions(filter, [&](std::string_view field, json::object& operators) {
    // apply_date_order folds the name for each operand, so it gets a short one, with the field's order.
    const std::string_view short_name = is_identifier_field(field) ? field : "";
    DateOrderRules field_rules{.default_order = rules.default_order, .value_rules = rules.value_rules};
    const std::string encoded_field = encode_field(field);
    for (const auto& [name, order] : rules.field_orders) {
      if (name == encoded_field) {
        field_rules.field_orders.emplace_back(encode_field(short_name), order);
      }
    }
    for (json::key_value_pair& member : operators) {
      const auto elements = view_elements(member.value());
      json::array operands(elements.begin(), elements.end());
      for (const json::value& element : elements) {
        // A value that a write would refuse can only be stored as it is.
        if (const auto date = apply_date_order(short_name, element, field_rules).value_or(std::nullopt)) {
          operands.push_back(*date);
        }
      }
      if (operands.size() > elements.size() && !is_bound_operator(member.key())) {
        member.value() = std::move(operands);
      }
    }
  });
  return format_json(filter);
}

std::string combine_filters(std::string_view first, std::string_view second) {
  if (first.empty() || second.empty()) {
    return std::string(first.empty() ? second : first);
  }
  const auto remove_brackets = [](std::string_view text) {
    return text.starts_with('[') ? text.substr(1, text.size() - 2) : text;
  };
  return fmt::format("[{},{}]", remove_brackets(first), remove_brackets(second));
}

}  // namespace driftless
