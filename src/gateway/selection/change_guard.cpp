#include "gateway/selection/change_guard.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>

#include "common/json.h"
#include "common/passages/document_id.h"
#include "gateway/documents/document_states.h"
#include "gateway/selection/passage_listing.h"
#include "query/filter_binding.h"
#include "query/filter_cost.h"
#include "schema/document_source.h"
#include "schema/passage.h"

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
  json::object options;  // Of the field's type.
};

struct FilterOutline {
  std::map<std::string, FieldOperands> fields;
  std::string any_spelling_filter;  // The filter with any_of_folded for each any_of.
  std::string attachment_filter;    // From select_omitted_attachments().
  bool has_requirement = false;
};

// A check must not fail on a value that it cannot compare.
json::object make_condition(std::string_view field, json::object options, std::string_view name,
                            const json::value& operand) {
  options[name] = operand;
  options[kSkipOperator] = true;
  return {{field, std::move(options)}};
}

// Returns the filter of the attachments that `text` leaves out only because it names their e-mail, or an
// empty string if it names no document.
std::string select_omitted_attachments(const std::string& text) {
  json::value filter = parse_json(text).value();
  json::value ids;
  visit_conditions(filter, [&](std::string_view field, json::value& operand) {
    if (field == kDocumentField && ids.is_null() && expand_operators(operand).contains("any_of")) {
      ids = operand.at("any_of");
      // The condition of a wall matches the attachments too.
      operand = mark_wall_conditions(json::object{{field, operand}}).at(field);
    }
  });
  const json::object others{{kDocumentField, json::object{{"none_of", ids}}},
                            {kAttachmentField, json::object{{"exists", true}}}};
  return ids.is_null() ? "" : combine_filters(format_json(filter), format_json(others));
}

FilterOutline outline_filter(const std::string& text) {
  FilterOutline outline;
  json::array any_spelling_filter;
  // The parser drops the conditions that others imply, which bounds the number of checks.
  std::vector<Condition> unchecked = parse_filter_text(text).value().conditions;
  outline.has_requirement = !std::ranges::all_of(unchecked, &Condition::negated);
  const auto add_conditions = [&](const std::string& field, json::object operators) {
    FieldOperands& operands = outline.fields[field];
    for (const std::string_view option : {kTypeOption, kFormatOption}) {
      if (operators.contains(option)) {
        operands.options[option] = operators.at(option);
      }
    }
    // Two spellings of an ID are two documents, and a declared number or date equals all its spellings.
    const FieldKind kind = parse_condition_type(operators).value_or(FieldType()).get_kind();
    if (field != kDocumentField && kind <= FieldKind::kKeyword) {
      for (const auto& [name, negated_name] : kEqualityOperators) {
        if (const json::value* values = operators.if_contains(negated_name)) {
          std::ranges::copy(view_elements(*values), std::back_inserter(operands.excluded));
        }
        if (const json::value* values = operators.if_contains(name)) {
          const Condition required =
              parse_filter(make_condition(field, operands.options, name, *values)).value().conditions.at(0);
          if (std::erase_if(unchecked, [&](const Condition& other) {
                return !other.negated && other.fields == required.fields &&
                       other.intervals == required.intervals;
              }) != 0) {
            const auto elements = view_elements(*values);
            operands.required.push_back({json::array(elements.begin(), elements.end()), negated_name});
          }
          any_spelling_filter.push_back(
              make_condition(field, operands.options, kAnySpellingOperator, *values));
          operators.erase(name);
        }
      }
    }
    // The other operators stay together, since the bounds and options of a range depend on each other.
    if (operators.size() > operators.count(kSkipOperator) + operands.options.size()) {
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
  outline.attachment_filter = select_omitted_attachments(text);
  return outline;
}

// Returns the passages' values that match spelling_filter, as FIELD=VALUE.
std::vector<std::string> list_spellings(const PassagePage& page, const std::string& spelling_filter) {
  const Filter is_spelling = parse_filter_text(spelling_filter).value();
  std::vector<std::string> spellings;
  for (const proto::StoredPassage& passage : page.passages) {
    json::object metadata = parse_metadata(passage.metadata());
    // A filter takes this field from the ID.
    if (const std::optional<PassageLocation> location = parse_passage_id(passage.id())) {
      metadata[kDocumentField] = location->document_id;
    }
    for (const auto& [name, values] : metadata) {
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
                                           const std::string& field, const json::object& options,
                                           const json::array& operands, std::string_view negated_operator,
                                           bool is_exclusion) {
  if (operands.empty()) {
    co_return Mistake();
  }
  json::object condition = make_condition(field, options, negated_operator, operands);
  condition.at(field).as_object()[kAnySpellingOperator] = operands;
  const std::string spelling_filter = format_json(condition);
  const std::string sample_filter = combine_filters(filter, spelling_filter);
  const std::string after_id;
  MemoryReservation memory(std::make_shared<MemoryBudget>("sampled passages", kSampleMemoryBytes));
  const auto page = co_await list_passages(context, sample_filter, after_id, kSampledPassageCount, memory);
  if (!page || page->passages.empty()) {
    co_return page.map([](const PassagePage&) { return Mistake(); });
  }
  co_return co_await run_work(&context.workers, [&] {
    return fmt::format(
        "filter.{} {} passages that spell its value differently, such as {}; list each spelling, or match "
        "all "
        "with {} and {} (--any-spelling)",
        abbreviate_text(field, 80), is_exclusion ? "does not exclude" : "leaves out",
        fmt::join(list_spellings(*page, spelling_filter), ", "), kAnySpellingOperator, kDenyOperator);
  });
}

Task<Result<Mistake>> find_unknown_field(const GatewayContext& context, const std::string& mandatory_filter,
                                         const std::string& field) {
  const std::string filter =
      combine_filters(mandatory_filter, format_json(make_condition(field, {}, "exists", true)));
  const Result<bool> has_field = co_await has_matching_passage(context, filter);
  co_return has_field.map([&](bool exists) {
    return exists ? Mistake() : fmt::format("no passage has the field \"{}\"", abbreviate_text(field, 80));
  });
}

Task<Result<Mistake>> find_omitted_attachment(const GatewayContext& context, const std::string& filter) {
  const std::string after_id;
  MemoryReservation memory(std::make_shared<MemoryBudget>("sampled passages", kSampleMemoryBytes));
  const auto page = co_await list_passages(context, filter, after_id, 1, memory);
  co_return page.map([](const PassagePage& found) {
    return found.passages.empty()
               ? Mistake()
               : fmt::format(
                     "filter.document names an e-mail and leaves out its attachment \"{}\"; select the "
                     "e-mail with all its attachments by {}={}",
                     get_routing_key(found.passages.front().id()), kSourceField,
                     find_document_source(found.passages.front().metadata()));
  });
}

}  // namespace

Task<Result<bool>> may_have_attachments(const GatewayContext& context, const std::string& document_id) {
  const std::string no_request_id;
  std::vector<std::string> ids(1, document_id);
  const DocumentStates states = co_await read_document_states(context, std::move(ids), no_request_id);
  co_return states.status.map([&] {
    return std::ranges::any_of(states.documents.at(document_id).metadata(), [](const std::string& metadata) {
      const std::string digest = find_document_digest(metadata);
      return !digest.empty() && !digest.ends_with("/1");
    });
  });
}

Task<Result<Mistake>> find_likely_mistake(const GatewayContext& context, const std::string& requested_filter,
                                          const std::string& mandatory_filter) {
  const FilterOutline outline = co_await run_request_parser(context, estimate_filter_bytes(requested_filter),
                                                            [&] { return outline_filter(requested_filter); });
  const std::string filter = combine_filters(requested_filter, mandatory_filter);
  const std::string any_spelling_filter = combine_filters(outline.any_spelling_filter, mandatory_filter);
  std::vector<Task<Result<Mistake>>> checks;
  for (const auto& [field, operands] : outline.fields) {
    if (!mandatory_filter.empty() && operands.options.empty()) {
      checks.push_back(find_unknown_field(context, mandatory_filter, field));
    }
    for (const Requirement& required : operands.required) {
      checks.push_back(find_other_spellings(context, any_spelling_filter, field, operands.options,
                                            required.operands, required.negated_operator,
                                            /*is_exclusion=*/false));
    }
    checks.push_back(find_other_spellings(context, filter, field, operands.options, operands.excluded,
                                          "none_of", /*is_exclusion=*/true));
  }
  const std::string attachment_filter = combine_filters(outline.attachment_filter, mandatory_filter);
  if (!outline.attachment_filter.empty()) {
    checks.push_back(find_omitted_attachment(context, attachment_filter));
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
