#include "cli/client/filter_expression.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>

#include "access/viewer.h"
#include "query/filter.h"

namespace driftless {
namespace {

namespace json = boost::json;

struct Expression {
  std::string_view field;
  std::string_view operator_name;
  std::string value;
  bool is_quoted = false;

  bool is_null() const { return !is_quoted && value == "null"; }
};

bool starts_with_quote(std::string_view text) {
  return std::ranges::any_of(std::array{"\"", "'", "`", "\u2018", "\u201C", "\u201E", "\u00AB"},
                             [&](const char* quote) { return text.starts_with(quote); });
}

// A comma before a space is part of a name, as in "Acme, Inc.".
bool resembles_syntax(const std::string& value) {
  return value.starts_with('[') || value.starts_with('{') ||
         absl::StrReplaceAll(value, {{", ", ""}}).find_first_of(",;|*=") != std::string::npos;
}

// The commas of an LDAP name such as CN=Tax,OU=Paris separate no principals.
bool resembles_principal_list(std::string_view name) {
  return name.find_first_of(name.find('=') != std::string_view::npos ? ";*" : ",;*") !=
             std::string_view::npos ||
         starts_with_quote(name) ||
         std::ranges::any_of(std::array{kKeyPrincipal, kUserPrincipal, kGroupPrincipal},
                             [&](std::string_view prefix) {
                               return name.find(fmt::format(" {}", prefix)) != std::string_view::npos ||
                                      name.find(fmt::format(",{}", prefix)) != std::string_view::npos;
                             });
}

tl::unexpected<Error> make_literal_error(std::string_view flag, std::string_view symbol,
                                         std::string_view text) {
  return make_error(ErrorCode::kInvalidArgument,
                    "{0} must be FIELD{1}VALUE with one literal value, got \"{2}\"; repeat {0} for each "
                    "value, and quote one that contains ,;|*= as in {0} 'client{1}\"A*Star\"'",
                    flag, symbol, text);
}

tl::unexpected<Error> make_null_error(std::string_view flag, std::string_view text, std::string_view cause) {
  return make_error(
      ErrorCode::kInvalidArgument,
      "{} \"{}\": null means no value, {}. For that word, write \"null\" in double quotation marks", flag,
      text, cause);
}

Result<Expression> parse_expression(std::string_view flag, std::string_view text) {
  // An operator comes before its prefixes.
  static constexpr std::array<std::pair<std::string_view, std::string_view>, 6> kOperators{
      {{"!=", "none_of"}, {">=", "gte"}, {"<=", "lte"}, {"=", "any_of"}, {">", "gt"}, {"<", "lt"}}};
  const auto make_syntax_error = [&] {
    return make_error(
        ErrorCode::kInvalidArgument,
        "{} must be FIELD=VALUE or FIELD=\"JSON STRING\", or use !=, <, <=, > or >=, got \"{}\"", flag, text);
  };
  const size_t field_length = std::min({text.find_first_of("=<>"), text.find("!="), text.size()});
  const std::string_view field = trim_white_space(text.substr(0, field_length));
  const auto* found = std::ranges::find_if(
      kOperators, [&](const auto& entry) { return text.substr(field_length).starts_with(entry.first); });
  if (found == kOperators.end() || field.empty() || starts_with_quote(field) ||
      absl::StrContains("~:!^*", field.back())) {
    return make_syntax_error();
  }
  const std::string_view value = trim_white_space(text.substr(field_length + found->first.size()));
  if (const auto quoted = parse_json(value); quoted && quoted->is_string()) {
    return Expression{field, found->second, std::string(quoted->get_string()), true};
  }
  if (value.empty() || starts_with_quote(value) || absl::StrContains("=<>~", value.front())) {
    return make_syntax_error();
  }
  return Expression{field, found->second, std::string(value)};
}

}  // namespace

Result<json::object> parse_filter_expressions(std::string_view flag,
                                              const std::vector<std::string>& expressions,
                                              bool skips_unreadable) {
  json::object filter;
  for (const std::string_view text : expressions) {
    const Result<Expression> expression = parse_expression(flag, text);
    DRIFTLESS_RETURN_IF_ERROR(expression);
    const auto& [field, name, value, is_quoted] = *expression;
    if (name == "none_of" && !is_quoted && resembles_syntax(value)) {
      return make_literal_error(flag, "!=", text);
    }
    json::object& operators = filter.emplace(field, json::object()).first->value().as_object();
    if (expression->is_null()) {
      if (!name.ends_with("_of") ||
          operators.emplace("exists", name == "none_of").first->value() != (name == "none_of")) {
        return make_null_error(flag, text, "so a field takes either =null or !=null");
      }
    } else if (name.ends_with("_of")) {
      operators.emplace(name, json::array()).first->value().as_array().emplace_back(value);
    } else if (!operators.emplace(name, value).second) {
      return make_error(ErrorCode::kInvalidArgument, "{} \"{}\" repeats a bound", flag, text);
    }
    // The operators of one field must all hold, whereas several = are alternatives.
    if (const json::value* exists = operators.if_contains("exists");
        exists != nullptr && !exists->as_bool() && operators.contains("any_of")) {
      return make_null_error(flag, text, "and cannot be one of several alternatives");
    }
    if (skips_unreadable) {
      operators[kSkipOperator] = true;
    }
  }
  return filter;
}

Result<json::object> parse_wall_filter_expressions(std::string_view flag,
                                                   const std::vector<std::string>& expressions) {
  for (const std::string_view text : expressions) {
    if (const Result<Expression> expression = parse_expression(flag, text);
        expression && expression->operator_name == "any_of" && !expression->is_quoted &&
        resembles_syntax(expression->value)) {
      return make_literal_error(flag, "=", text);
    }
  }
  return parse_filter_expressions(flag, expressions);
}

Result<json::object> parse_field_values(std::string_view flag, const std::vector<std::string>& expressions,
                                        bool allows_null) {
  json::object fields;
  for (const std::string_view text : expressions) {
    const Result<Expression> expression = parse_expression(flag, text);
    if (!expression || expression->operator_name != "any_of" ||
        (!expression->is_quoted && resembles_syntax(expression->value))) {
      return make_literal_error(flag, "=", text);
    }
    if (expression->is_null() && !allows_null) {
      return make_null_error(flag, text, "which only a filter can select");
    }
    fields.emplace(expression->field, json::array())
        .first->value()
        .as_array()
        .push_back(expression->is_null() ? json::value() : json::value(expression->value));
  }
  return fields;
}

Result<json::array> parse_principal_names(std::string_view flag, const std::vector<std::string>& arguments,
                                          bool has_prefixes) {
  json::array names;
  for (const std::string_view text : arguments) {
    const std::string_view prefix = text.substr(0, has_prefixes ? text.find(':') + 1 : 0);
    const std::string_view name = text.substr(prefix.size());
    if (const auto quoted = parse_json(name); quoted && quoted->is_string()) {
      names.emplace_back(std::string(prefix).append(quoted->get_string()));
    } else if (resembles_principal_list(name)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{0} must be one literal name, got \"{1}\"; repeat {0} for each name, and quote one "
                        "that contains ,;* as in {0} '{2}\"Tax, Paris\"'",
                        flag, text, has_prefixes ? kGroupPrincipal : "");
    } else {
      names.emplace_back(text);
    }
  }
  return names;
}

}  // namespace driftless
