#include "cli/backup/schema_backup.h"

#include <algorithm>

#include "common/json.h"

namespace driftless {
namespace {

namespace json = boost::json;

Result<json::array> parse_fields(std::string_view text) {
  return parse_json(text).map([](json::value schema) { return std::move(schema.at("fields").as_array()); });
}

}  // namespace

Result<std::string> fetch_schema_text(GatewayClient& client) {
  return client.send_with_retries({.target = "/v1/schema"}).map([](HttpResponse response) {
    return std::move(response.body);
  });
}

Status restore_schema(GatewayClient& client, std::string_view schema_text) {
  const Result<json::array> fields = parse_fields(schema_text);
  DRIFTLESS_RETURN_IF_ERROR(fields);
  const Result<json::array> present_fields = fetch_schema_text(client).and_then(parse_fields);
  DRIFTLESS_RETURN_IF_ERROR(present_fields);
  for (const json::value& declaration : *fields) {
    if (std::ranges::count(*present_fields, declaration) == 0) {
      json::object definition = declaration.as_object();
      definition.erase("field");
      DRIFTLESS_RETURN_IF_ERROR(client.send_with_retries(
          {"PUT", "/v1/schema/" + encode_percent(declaration.at("field").as_string()),
           format_json(definition)}));
    }
  }
  return {};
}

}  // namespace driftless
