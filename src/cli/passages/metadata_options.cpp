#include "cli/passages/metadata_options.h"

#include <CLI/CLI.hpp>

#include "cli/client/client_options.h"
#include "cli/client/filter_expression.h"
#include "schema/date_order.h"

namespace driftless {

Result<boost::json::object> parse_metadata_expressions(std::string_view flag,
                                                       const std::vector<std::string>& expressions) {
  return parse_field_values(flag, expressions, /*allows_null=*/true).map([](boost::json::object metadata) {
    for (auto& [field, values] : metadata) {
      values = boost::json::value(values.as_array().size() == 1 ? values.at(0) : values);
    }
    return metadata;
  });
}

void add_date_order_option(CLI::App& command, std::string& date_order) {
  command
      .add_option(
          "--date-order", date_order,
          "Store metadata such as 01/03/2024 as YYYY-MM-DD: dmy, mdy, ymd or keep; FIELD=ORDER applies to "
          "one field, and FIELD=ORDER:1950 reads two-digit years as 1950 to 2049; repeatable")
      ->join(',')
      ->check([](const std::string& text) {
        const Result<DateOrderRules> rules = parse_date_order(text);
        return rules ? std::string() : rules.error().message;
      });
}

Result<std::string> exempt_keyword_fields(GatewayClient& client, std::string date_order) {
  const Result<DateOrderRules> rules = parse_date_order(date_order);
  DRIFTLESS_RETURN_IF_ERROR(rules);
  if (!rules->default_conversion.order) {
    return date_order;
  }
  const Result<boost::json::object> schema =
      retry_transient_errors([&] { return client.request_json({.target = "/v1/schema"}); });
  DRIFTLESS_RETURN_IF_ERROR(schema);
  for (const boost::json::value& declaration : schema->at("fields").as_array()) {
    const std::string_view field = declaration.at("field").as_string();
    if (declaration.at("type") == "keyword" && !find_conversion(*rules, field).is_named) {
      date_order += fmt::format(",{}=keep", field);
    }
  }
  return date_order;
}

}  // namespace driftless
