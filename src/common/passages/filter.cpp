#include "common/passages/filter.h"

#include <algorithm>
#include <limits>
#include <map>

#include "common/json.h"
#include "common/limits.h"
#include "common/passages/range.h"

namespace driftless {
namespace {

namespace json = boost::json;

using Intervals = std::vector<AttributeInterval>;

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

bool is_bound_operator(std::string_view name) {
  return name == "gt" || name == "gte" || name == "lt" || name == "lte";
}

class FilterBuilder {
 public:
  FilterBuilder(size_t max_value_count, size_t max_condition_count)
      : max_value_count_(max_value_count), max_condition_count_(max_condition_count) {}

  Result<Filter> build_filter(const json::value& value) && {
    for (const json::value& object : view_elements(value)) {
      if (!is_json_object(object)) {
        return make_error(ErrorCode::kInvalidArgument, "filter must be an object, got {}",
                          abbreviate_json(object));
      }
      for (const auto& [field, operand] : object.get_object()) {
        DRIFTLESS_RETURN_IF_ERROR(add_conditions(field, operand));
        if (requirement_count_ + exclusions_.size() > max_condition_count_) {
          return make_error(ErrorCode::kInvalidArgument,
                            "filter has more independent conditions than the limit of {}, at filter.{}",
                            max_condition_count_, abbreviate_text(field, 80));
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
      if (!intervals.empty()) {
        filter.conditions.push_back({fields, merge_intervals(std::move(intervals)), true});
      }
    }
    return filter;
  }

 private:
  Status add_conditions(std::string_view field, const json::value& operand) {
    if (!is_json_object(operand) || operand.get_object().empty()) {
      return add_value_set(field, "any_of", operand);
    }
    std::optional<Range> range;
    bool skips_undecided = false;
    for (const auto& [name, value] : operand.get_object()) {
      if (name == "any_of" || name == "none_of" || name == kAnySpellingOperator || name == kDenyOperator) {
        DRIFTLESS_RETURN_IF_ERROR(add_value_set(field, name, value));
      } else if (name == "exists") {
        DRIFTLESS_RETURN_IF_ERROR(add_existence(field, value));
      } else if (is_bound_operator(name)) {
        DRIFTLESS_RETURN_IF_ERROR((range ? *range : range.emplace()).apply_bound(field, name, value));
      } else if (name == kSkipOperator && value.is_bool() && operand.get_object().size() > 1) {
        skips_undecided = value.get_bool();
      } else {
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
    add_requirement(field, range->list_accepted_attributes(), TextMatch::kCanonical,
                    skips_undecided ? Intervals() : range->list_undecided_attributes());
    return count_values(1);
  }

  Status add_value_set(std::string_view field, std::string_view name, const json::value& operand) {
    DRIFTLESS_RETURN_IF_ERROR(count_values(std::max<size_t>(view_elements(operand).size(), 1)));
    const TextMatch match = name.ends_with("_folded") ? TextMatch::kFolded : TextMatch::kCanonical;
    const bool is_requirement = name.starts_with("any_of");
    Intervals required;
    Intervals& intervals = is_requirement ? required : exclusions_[find_equal_fields(field, match)];
    for (const json::value& element : view_elements(operand)) {
      if (element.is_null() || !is_json_scalar(element)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "filter.{} must be a string, number, boolean or a list of these, got {}",
                          abbreviate_text(field, 80), abbreviate_json(element));
      }
      std::ranges::move(find_equal_attributes(field, element, match), std::back_inserter(intervals));
    }
    if (is_requirement) {
      add_requirement(field, std::move(required), match);
    }
    return {};
  }

  Status add_existence(std::string_view field, const json::value& operand) {
    if (!operand.is_bool()) {
      return make_error(ErrorCode::kInvalidArgument, "filter.{}.exists must be true or false, got {}",
                        abbreviate_text(field, 80), abbreviate_json(operand));
    }
    const AttributeInterval all_attributes{"", "\xFF"};
    if (operand.get_bool()) {
      add_requirement(field, {all_attributes});
    } else {
      exclusions_[find_equal_fields(field, TextMatch::kCanonical)].push_back(all_attributes);
    }
    return count_values(1);
  }

  // Two requirements cannot be intersected, because different elements of a list may satisfy them.
  void add_requirement(std::string_view field, Intervals accepted, TextMatch match = TextMatch::kCanonical,
                       Intervals undecided = {}) {
    Condition added{.fields = find_equal_fields(field, match),
                    .intervals = merge_intervals(std::move(accepted)),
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
    if (value_count_ > max_value_count_) {
      return make_error(ErrorCode::kInvalidArgument, "filter has {} values or more, the limit is {}",
                        value_count_, max_value_count_);
    }
    return {};
  }

  size_t max_value_count_;
  size_t max_condition_count_;
  size_t value_count_ = 0;
  size_t requirement_count_ = 0;
  // Both by Condition::fields.
  std::map<AttributeInterval, std::vector<Condition>> requirements_;
  std::map<AttributeInterval, Intervals> exclusions_;
};

}  // namespace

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

json::value skip_undecided_values(json::value filter) {
  const std::span objects = filter.is_array() ? std::span(filter.get_array()) : std::span(&filter, 1);
  for (json::value& object : objects) {
    for (json::key_value_pair& member : object.as_object()) {
      json::object* operators = member.value().if_object();
      if (operators != nullptr &&
          std::ranges::any_of(*operators, is_bound_operator, &json::key_value_pair::key)) {
        (*operators)[kSkipOperator] = true;
      }
    }
  }
  return filter;
}

bool Condition::matches(std::span<const FieldAttributes> passage_fields) const {
  return negated != std::ranges::any_of(passage_fields, [&](const FieldAttributes& field) {
           return fields.contains(field.field) &&
                  std::ranges::any_of(field.attributes, std::bind_front(&Condition::matches_attribute, this));
         });
}

bool Filter::matches(std::span<const FieldAttributes> fields) const {
  return std::ranges::all_of(conditions,
                             [&](const Condition& condition) { return condition.matches(fields); });
}

Result<Filter> parse_filter(const json::value& value) {
  return FilterBuilder(kMaxFilterValueCount, kMaxFilterConditionCount).build_filter(value);
}

Result<Filter> parse_filter_text(std::string_view text) {
  constexpr size_t kUnlimited = std::numeric_limits<size_t>::max();
  if (text.empty()) {
    return {};
  }
  return parse_json(text).and_then(
      [](const json::value& value) { return FilterBuilder(kUnlimited, kUnlimited).build_filter(value); });
}

Result<std::string> serialize_filter(const json::value& value) {
  return parse_filter(value).map(
      [&](const Filter& filter) { return filter.conditions.empty() ? std::string() : format_json(value); });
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
