#include "query/filter.h"

#include <algorithm>
#include <map>

#include "common/json.h"
#include "common/limits.h"
#include "query/comparison.h"
#include "query/filter_binding.h"
#include "query/number_strings.h"
#include "query/restriction.h"
#include "schema/document_attributes.h"

namespace driftless {
namespace {

namespace json = boost::json;

using Intervals = std::vector<AttributeInterval>;

// The option of a condition that mark_wall_conditions sets.
constexpr std::string_view kWallOption = "is_wall";
// Its value after mark_hiding_conditions.
constexpr std::string_view kHidingWall = "hiding";
// The option that widen_wall_conditions sets.
constexpr std::string_view kWideningOption = "is_widened";

// Returns the union as sorted, disjoint and non-empty intervals.
Intervals merge_intervals(Intervals intervals) {
  // The lists mostly consist of a few sorted parts, for which a merge sort compares far fewer strings.
  if (!std::ranges::is_sorted(intervals)) {
    std::ranges::stable_sort(intervals);
  }
  Intervals merged;
  merged.reserve(intervals.size());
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

// Returns the parts of intervals outside removed. Both are sorted and disjoint.
Intervals subtract_intervals(Intervals intervals, const Intervals& removed) {
  Intervals remaining;
  for (AttributeInterval& interval : intervals) {
    for (auto other = std::ranges::upper_bound(removed, interval.begin, {}, &AttributeInterval::end);
         other != removed.end() && other->begin < interval.end; ++other) {
      remaining.push_back({std::exchange(interval.begin, other->end), other->begin});
    }
    remaining.push_back(std::move(interval));
  }
  std::erase_if(remaining, [](const AttributeInterval& interval) { return interval.begin >= interval.end; });
  return remaining;
}

void append_intervals(Intervals& target, Intervals source) {
  std::ranges::move(source, std::back_inserter(target));
}

void normalize_intervals(Condition& condition) {
  condition.intervals = merge_intervals(std::move(condition.intervals));
  condition.undecided_intervals =
      subtract_intervals(merge_intervals(std::move(condition.undecided_intervals)), condition.intervals);
}

void add_ambiguous_intervals(Condition& condition, Intervals ambiguous, bool skips_undecided,
                             AmbiguousMatches ambiguous_matches) {
  ambiguous = merge_intervals(std::move(ambiguous));
  if (skips_undecided && ambiguous_matches == AmbiguousMatches::kSkippable) {
    condition.intervals = subtract_intervals(std::move(condition.intervals), ambiguous);
    return;
  }
  const Intervals skipped =
      skips_undecided ? subtract_intervals(ambiguous, condition.intervals) : Intervals();
  append_intervals(condition.undecided_intervals, subtract_intervals(std::move(ambiguous), skipped));
  condition.undecided_intervals = merge_intervals(std::move(condition.undecided_intervals));
}

TextMatch select_match(std::string_view operator_name) {
  return operator_name.ends_with("_folded") ? TextMatch::kFolded : TextMatch::kCanonical;
}

// What the operators on one field share.
struct ConditionContext {
  std::string_view field;
  FieldType type;
  bool is_wall = false;
  bool is_widened = false;
  bool skips_undecided = false;
  bool accepts_undecided = false;
  std::map<TextMatch, AttributeInterval> equal_fields;

  // Folds the name once for all operators.
  const AttributeInterval& get_equal_fields(TextMatch match) {
    const auto [entry, is_new] = equal_fields.try_emplace(match);
    if (is_new) {
      entry->second = find_equal_fields(field, match);
    }
    return entry->second;
  }
};

class FilterBuilder {
 public:
  explicit FilterBuilder(bool is_from_client,
                         AmbiguousMatches ambiguous_matches = AmbiguousMatches::kSkippable)
      : is_from_client_(is_from_client), ambiguous_matches_(ambiguous_matches) {}

  Result<Filter> build_filter(const json::value& value) && {
    for (const json::value& object : view_elements(value)) {
      if (!is_json_object(object)) {
        return make_error(ErrorCode::kInvalidArgument, "filter must be an object, got {}",
                          abbreviate_json(object));
      }
      for (const auto& [field, operand] : object.get_object()) {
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
    for (auto& [fields, exclusion] : exclusions_) {
      normalize_intervals(exclusion);
      if (!exclusion.intervals.empty()) {
        filter.conditions.push_back(std::move(exclusion));
      }
    }
    return filter;
  }

 private:
  size_t count_conditions() const { return requirement_count_ + exclusions_.size(); }

  Status add_conditions(std::string_view field, const json::value& operand) {
    ConditionContext context{field};
    if (!is_json_object(operand) || operand.get_object().empty()) {
      return add_value_set(context, "any_of", operand);
    }
    const json::object& operators = operand.get_object();
    Result<FieldType> type = parse_condition_type(operators);
    DRIFTLESS_RETURN_IF_ERROR(type);
    context.type = std::move(*type);
    context.is_wall = !is_from_client_ && operators.contains(kWallOption);
    context.is_widened = context.is_wall && operators.contains(kWideningOption);
    context.skips_undecided =
        context.is_wall || (operators.contains(kSkipOperator) && operators.at(kSkipOperator) == true);
    context.accepts_undecided = context.is_wall && operators.at(kWallOption) == json::string(kHidingWall);
    std::vector<Bound> bounds;
    size_t option_count = 0;
    for (const auto& [name, value] : operators) {
      if (name == "any_of" || name == "none_of" || name == kAnySpellingOperator || name == kDenyOperator) {
        DRIFTLESS_RETURN_IF_ERROR(add_value_set(context, name, value));
      } else if (name == "exists" || (name == kFoldedExistenceOperator && !is_from_client_)) {
        DRIFTLESS_RETURN_IF_ERROR(add_existence(context, value, select_match(name)));
      } else if (is_bound_operator(name)) {
        bounds.push_back({name, &value});
      } else if (const bool is_option = name == kTypeOption || name == kFormatOption ||
                                        (name == kSkipOperator && value.is_bool()) ||
                                        ((name == kWallOption || name == kWideningOption) && context.is_wall);
                 !is_option || ++option_count == operators.size()) {
        return make_error(
            ErrorCode::kInvalidArgument,
            "filter.{} has {}, expected any_of, none_of, {}, {}, exists, gt, gte, lt or lte",
            abbreviate_text(field, 80),
            is_option ? "no operator" : fmt::format("the unknown operator \"{}\"", abbreviate_text(name, 80)),
            kAnySpellingOperator, kDenyOperator);
      }
    }
    if (bounds.empty()) {
      return {};
    }
    return compare_with_bounds(field, context.type, bounds).and_then([&](Comparison comparison) {
      Intervals number_strings;
      if (context.skips_undecided && !context.is_wall && context.type.get_kind() == FieldKind::kUndeclared) {
        NumberStrings strings = compare_number_strings(comparison, bounds);
        number_strings = subtract_intervals(merge_intervals(std::move(strings.accepted)),
                                            merge_intervals(std::move(strings.ambiguous)));
      }
      add_condition(context, std::move(comparison), /*is_negated=*/false, TextMatch::kCanonical,
                    std::move(number_strings));
      return count_values(1);
    });
  }

  Status add_value_set(ConditionContext& context, std::string_view name, const json::value& operand) {
    DRIFTLESS_RETURN_IF_ERROR(count_values(std::max<size_t>(view_elements(operand).size(), 1)));
    // Two spellings of an ID are two documents.
    const bool hides_other_spellings = context.is_widened && context.accepts_undecided && name == "any_of" &&
                                       !is_identifier_field(context.field);
    const TextMatch match = hides_other_spellings ? TextMatch::kFolded : select_match(name);
    Comparison comparison;
    for (const json::value& element : view_elements(operand)) {
      if (element.is_null() || !is_json_scalar(element)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "filter.{} must be a string, number, boolean or a list of these, got {}",
                          abbreviate_text(context.field, 80), abbreviate_json(element));
      }
      DRIFTLESS_RETURN_IF_ERROR(add_equal_values(comparison, context.field, context.type, element, match));
    }
    add_condition(context, std::move(comparison), name.starts_with("none_of"), match);
    return {};
  }

  Status add_existence(ConditionContext& context, const json::value& operand, TextMatch match) {
    if (!operand.is_bool()) {
      return make_error(ErrorCode::kInvalidArgument, "filter.{}.exists must be true or false, got {}",
                        abbreviate_text(context.field, 80), abbreviate_json(operand));
    }
    add_condition(context, {.accepted = {{"", "\xFF"}}}, !operand.get_bool(), match);
    return count_values(1);
  }

  // number_strings are undecided values that match under kSkipOperator.
  void add_condition(ConditionContext& context, Comparison comparison, bool is_negated, TextMatch match,
                     Intervals number_strings = {}) {
    // Whether more intervals make the filter accept fewer passages, or a hiding one cover more.
    const bool do_intervals_exclude = is_negated != context.accepts_undecided;
    if (context.skips_undecided) {
      Intervals undecided = std::exchange(comparison.undecided, {});
      append_intervals(comparison.accepted, do_intervals_exclude ? std::move(undecided) : Intervals());
    }
    append_intervals(
        ambiguous_matches_ == AmbiguousMatches::kSkippable ? comparison.accepted : comparison.undecided,
        std::move(number_strings));
    const AttributeInterval& fields = context.get_equal_fields(match);
    const DocumentValues values = !context.is_wall                             ? DocumentValues::kId
                                  : context.is_widened && do_intervals_exclude ? DocumentValues::kBoth
                                                                               : DocumentValues::kStored;
    Condition added{fields, add_document_intervals(fields, std::move(comparison.accepted), values),
                    is_negated, std::move(comparison.undecided)};
    normalize_intervals(added);
    if (!context.is_wall && !comparison.ambiguous.empty()) {
      add_ambiguous_intervals(added, std::move(comparison.ambiguous), context.skips_undecided,
                              ambiguous_matches_);
    }
    added.is_declared =
        !added.undecided_intervals.empty() && context.type.get_kind() != FieldKind::kUndeclared;
    if (!is_negated) {
      add_requirement(std::move(added));
    } else if (!added.intervals.empty()) {
      Condition& exclusion =
          exclusions_.try_emplace(fields, Condition{.fields = fields, .negated = true}).first->second;
      append_intervals(exclusion.intervals, std::move(added.intervals));
      append_intervals(exclusion.undecided_intervals, std::move(added.undecided_intervals));
      exclusion.is_declared |= added.is_declared;
    }
  }

  // Two requirements cannot be intersected, because different elements of a list may satisfy them.
  void add_requirement(Condition added) {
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
  AmbiguousMatches ambiguous_matches_;
  size_t value_count_ = 0;
  size_t requirement_count_ = 0;
  // Both by Condition::fields.
  std::map<AttributeInterval, std::vector<Condition>> requirements_;
  std::map<AttributeInterval, Condition> exclusions_;
};

}  // namespace

bool is_bound_operator(std::string_view name) {
  return name == "gt" || name == "gte" || name == "lt" || name == "lte";
}

bool Condition::matches_attribute(std::string_view attribute) const {
  return find_interval(intervals, attribute) != nullptr;
}

Intervals Condition::list_decided_intervals() const {
  return subtract_intervals(intervals, undecided_intervals);
}

Filter select_undecided_passages(Filter filter, const Condition& condition) {
  // A negated condition accepts its undecided values as it is.
  for (Condition& other : filter.conditions) {
    append_intervals(other.intervals, other.negated ? Intervals() : other.undecided_intervals);
    other.undecided_intervals.clear();
    normalize_intervals(other);
  }
  filter.conditions.push_back({condition.fields, condition.undecided_intervals});
  filter.conditions.push_back({condition.fields, condition.list_decided_intervals(), /*negated=*/true});
  return filter;
}

json::value mark_wall_conditions(json::value filter) {
  visit_conditions(filter, [](std::string_view /*field*/, json::value& operand) {
    expand_operators(operand)[kWallOption] = true;
  });
  return filter;
}

json::value mark_hiding_conditions(json::value filter) {
  visit_conditions(filter, [](std::string_view /*field*/, json::value& operand) {
    expand_operators(operand)[kWallOption] = kHidingWall;
  });
  return filter;
}

json::value widen_wall_conditions(json::value filter) {
  visit_conditions(filter, [](std::string_view /*field*/, json::value& operand) {
    if (is_json_object(operand) && operand.get_object().contains(kWallOption)) {
      operand.get_object()[kWideningOption] = true;
    }
  });
  return filter;
}

bool Condition::matches(std::span<const FieldAttributes> passage_fields) const {
  if (restriction) {
    return restriction->admits_passage(passage_fields);
  }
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
  return FilterBuilder(/*is_from_client=*/true).build_filter(value);
}

Result<Filter> parse_filter_text(std::string_view text, const RestrictionSource* source,
                                 AmbiguousMatches ambiguous_matches) {
  if (const std::string_view line = detach_restriction_line(text); !line.empty()) {
    if (source == nullptr) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the filter refers to walls that are not available here");
    }
    return parse_filter_text(text, nullptr, ambiguous_matches).and_then([&](Filter filter) {
      return source->add_restriction(line, filter).map([&] { return std::move(filter); });
    });
  }
  if (text.empty()) {
    return {};
  }
  return parse_json(text).and_then([&](const json::value& value) {
    return FilterBuilder(/*is_from_client=*/false, ambiguous_matches).build_filter(value);
  });
}

std::string combine_filters(std::string_view first, std::string_view second) {
  std::string line(detach_restriction_line(first));
  line += detach_restriction_line(second);
  if (first.empty() || second.empty()) {
    return line.append(first.empty() ? second : first);
  }
  const auto remove_brackets = [](std::string_view text) {
    return text.starts_with('[') ? text.substr(1, text.size() - 2) : text;
  };
  return fmt::format("{}[{},{}]", line, remove_brackets(first), remove_brackets(second));
}

}  // namespace driftless
