#include "cli/backup/schema_backup.h"

#include <algorithm>

#include "cli/standard_streams.h"
#include "common/json.h"

namespace driftless {
namespace {

namespace json = boost::json;

Result<json::array> parse_fields(std::string_view text) {
  return parse_json(text).map([](json::value schema) { return std::move(schema.at("fields").as_array()); });
}

}  // namespace

Result<json::array> fetch_declared_fields(GatewayClient& client) {
  return client.send_with_retries({.target = "/v1/schema"}).and_then([](const HttpResponse& response) {
    return parse_fields(response.body);
  });
}

Status save_schema(GatewayClient& client, const json::array& start_fields,
                   const std::filesystem::path& directory, BackupManifest& manifest) {
  const Result<json::array> end_fields = fetch_declared_fields(client);
  DRIFTLESS_RETURN_IF_ERROR(end_fields);
  json::array fields;
  for (const json::value& declaration : *end_fields) {
    if (std::ranges::count(start_fields, declaration) != 0) {
      fields.push_back(declaration);
    } else {
      print_diagnostic("the field {} was declared during the backup, which leaves that declaration out\n",
                       make_printable(declaration.at("field").as_string()));
    }
  }
  return write_backup_file(directory, "schema.json", format_json(json::object{{"fields", fields}}) + '\n')
      .map([&](BackupFile file) { manifest.schema = std::move(file); });
}

Status restore_schema(GatewayClient& client, const std::filesystem::path& directory,
                      const BackupManifest& manifest) {
  if (!manifest.schema) {
    return {};
  }
  const Result<json::array> fields = read_backup_file(directory, *manifest.schema).and_then(parse_fields);
  DRIFTLESS_RETURN_IF_ERROR(fields);
  const Result<json::array> present_fields = fetch_declared_fields(client);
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
