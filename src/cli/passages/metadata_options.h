// The options of the commands that write metadata.
#pragma once

#include <string>
#include <vector>

#include "common/json.h"

namespace CLI {
class App;
}

namespace driftless {

class GatewayClient;

// Parses FIELD=VALUE expressions. A repeated field becomes a list. flag names the option in error messages.
// An unquoted null is no string.
[[nodiscard]] Result<boost::json::object> parse_metadata_expressions(
    std::string_view flag, const std::vector<std::string>& expressions);

// Adds --date-order. date_order becomes the input of parse_date_order().
void add_date_order_option(CLI::App& command, std::string& date_order);

// Returns date_order with FIELD=keep for each declared keyword to which its default order would apply. A wall
// compares a keyword as it is spelled.
[[nodiscard]] Result<std::string> exempt_keyword_fields(GatewayClient& client, std::string date_order);

}  // namespace driftless
