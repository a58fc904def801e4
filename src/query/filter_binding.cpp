#include "query/filter_binding.h"

#include <algorithm>

#include "common/json.h"
#include "common/unicode.h"
#include "query/filter.h"
#include "query/filter_cost.h"
#include "schema/value_key.h"

namespace driftless {
namespace {

namespace json = boost::json;

bool has_operators(const json::value& operand) {
  return is_json_object(operand) && !operand.get_object().empty();
}

bool has_type(const json::value& operand) {
  return has_operators(operand) &&
         (operand.get_object().contains(kTypeOption) || operand.get_object().contains(kFormatOption));
}

bool has_only_folded_operators(const json::value& operand) {
  return has_operators(operand) &&
         std::ranges::all_of(operand.get_object(), [](const json::key_value_pair& member) {
           return member.key().ends_with("_folded") || member.key() == kSkipOperator;
         });
}

// Folded operators cover every spelling of field, but would read a declared one without its type.
Status check_other_spellings(const Schema& schema, std::string_view field) {
  const AttributeInterval spellings = find_equal_fields(field, TextMatch::kFolded);
  for (const auto& [name, declaration] : schema.get_declarations()) {
    if (declaration.type.get_kind() != FieldKind::kKeyword &&
        find_equal_fields(name, TextMatch::kFolded) == spellings) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the field \"{}\" is declared as \"{}\": use that name, which also covers the other "
                        "spellings in this condition",
                        abbreviate_text(field, 80), name);
    }
  }
  return {};
}

}  // namespace

std::string UndeclaredField::format_existence_filter() const {
  json::object filter;
  filter[name] = json::object{{is_folded ? kFoldedExistenceOperator : "exists", true}};
  return format_json(filter);
}

std::string FilterBinder::bind_grouping(std::string_view field) {
  has_used_schema_ |= !is_identifier_field(field);
  return encode_grouping(field, schema_->get_type(field));
}

Result<std::string> FilterBinder::bind_filter(json::value filter, const DateOrderRules& date_order) {
  DRIFTLESS_RETURN_IF_ERROR(check_decomposed_length("filter", filter));
  DateOrderRules bound_date_order = date_order;
  bound_date_order.schema = schema_;
  convert_operands(filter, bound_date_order);
  Status status;
  visit_conditions(filter, [&](std::string_view field, json::value& operand) {
    if (has_type(operand)) {
      status = make_error(
          ErrorCode::kInvalidArgument,
          "filter.{} has the option {} or {}, which only the schema sets: use `driftless schema set`",
          abbreviate_text(field, 80), kTypeOption, kFormatOption);
    }
    if (is_identifier_field(field)) {
      return;
    }
    has_used_schema_ = true;
    if (const FieldDeclaration* declaration = schema_->find_declaration(field)) {
      json::object& options = field_types_[declaration->field].emplace_object();
      options[kTypeOption] = declaration->type.get_kind_name();
      if (!declaration->type.get_format().empty()) {
        options[kFormatOption] = declaration->type.get_format();
      }
    } else if (const bool is_folded = has_only_folded_operators(operand);
               named_fields_
                   .insert(find_equal_fields(field, is_folded ? TextMatch::kFolded : TextMatch::kCanonical))
                   .second) {
      undeclared_fields_.push_back({std::string(field), is_folded});
      status = status && is_folded ? check_other_spellings(*schema_, field) : status;
    }
  });
  DRIFTLESS_RETURN_IF_ERROR(status);
  add_field_types(filter, field_types_);
  return parse_filter(filter).map(
      [&](const Filter& parsed) { return parsed.conditions.empty() ? "" : format_json(filter); });
}

void convert_operands(json::value& filter, const DateOrderRules& date_order) {
  visit_conditions(filter, [&](std::string_view field, json::value& operand) {
    const FieldConversion conversion = find_conversion(date_order, field);
    const std::function<void(json::value&)> convert_strings = [&](json::value& value) {
      if (value.is_array()) {
        std::ranges::for_each(value.get_array(), convert_strings);
      } else if (is_json_object(value)) {
        std::ranges::for_each(value.get_object(), convert_strings,
                              [](json::key_value_pair& member) -> json::value& { return member.value(); });
      } else if (auto date = convert_dates(field, value, conversion).value_or(std::nullopt)) {
        value = std::move(*date);
      }
    };
    if (conversion.order) {
      convert_strings(operand);
    }
  });
}

void add_field_types(json::value& filter, const json::object& field_types) {
  if (field_types.empty()) {
    return;
  }
  visit_conditions(filter, [&](std::string_view field, json::value& operand) {
    if (const json::value* options = field_types.if_contains(normalize_text(field))) {
      expand_operators(operand).insert(options->as_object().begin(), options->as_object().end());
    }
  });
}

void visit_conditions(json::value& filter, const std::function<void(std::string_view, json::value&)>& visit) {
  const std::span objects = filter.is_array() ? std::span(filter.get_array()) : std::span(&filter, 1);
  for (json::value& object : objects) {
    if (is_json_object(object)) {
      for (json::key_value_pair& member : object.get_object()) {
        visit(member.key(), member.value());
      }
    }
  }
}

json::object& expand_operators(json::value& operand) {
  if (!has_operators(operand)) {
    json::object operators;
    operators["any_of"] = std::move(operand);
    operand = std::move(operators);
  }
  return operand.get_object();
}

Result<FieldType> parse_condition_type(const json::object& operators) {
  const json::value* kind = operators.if_contains(kTypeOption);
  const json::value* format = operators.if_contains(kFormatOption);
  if (kind == nullptr && format == nullptr) {
    return FieldType();
  }
  const auto get_text = [](const json::value* option) {
    return option == nullptr     ? ""
           : option->is_string() ? std::string(option->get_string())
                                 : format_json(*option);
  };
  return FieldType::parse(get_text(kind), get_text(format));
}

}  // namespace driftless
