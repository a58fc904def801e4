#include "cli/filter_expression.h"

#include <algorithm>
#include <array>

namespace driftless {

namespace json = boost::json;

Result<json::object> parse_filter_expressions(std::string_view flag,
                                              const std::vector<std::string>& expressions) {
  // An operator comes before its prefixes.
  static constexpr std::array<std::pair<std::string_view, std::string_view>, 6> kOperators{
      {{"!=", "none_of"}, {">=", "gte"}, {"<=", "lte"}, {"=", "any_of"}, {">", "gt"}, {"<", "lt"}}};
  json::object filter;
  for (const std::string_view expression : expressions) {
    const size_t field_length =
        std::min({expression.find_first_of("=<>"), expression.find("!="), expression.size()});
    const std::string_view remainder = expression.substr(field_length);
    const auto* found = std::ranges::find_if(
        kOperators, [&](const auto& entry) { return remainder.starts_with(entry.first); });
    if (field_length == 0 || found == kOperators.end()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} must be FIELD=VALUE, or use !=, <, <=, > or >=, got \"{}\"", flag, expression);
    }
    const auto& [symbol, name] = *found;
    const std::string_view value = remainder.substr(symbol.size());
    json::object& operators =
        filter.emplace(expression.substr(0, field_length), json::object()).first->value().as_object();
    if (name.ends_with("_of")) {
      operators.emplace(name, json::array()).first->value().as_array().emplace_back(value);
    } else if (!operators.emplace(name, value).second) {
      return make_error(ErrorCode::kInvalidArgument, "{} \"{}\" repeats a bound", flag, expression);
    }
  }
  return filter;
}

}  // namespace driftless
