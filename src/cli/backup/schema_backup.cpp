#include "cli/backup/schema_backup.h"

#include "cli/standard_streams.h"
#include "common/concurrency/mutex.h"
#include "common/json.h"
#include "schema/schema_export.h"

namespace driftless {

Result<std::string> fetch_schema_text(GatewayClient& client) {
  return client.send_with_retries({.target = "/v1/schema"}).map([](HttpResponse response) {
    return std::move(response.body);
  });
}

Status restore_schema(GatewayClient& client, const Schema& schema,
                      const std::set<std::string>& excluded_fields) {
  const Result<Schema> present = fetch_schema_text(client).and_then(parse_schema);
  DRIFTLESS_RETURN_IF_ERROR(present);
  for (const auto& [field, declaration] : schema.get_declarations()) {
    const FieldDeclaration* present_declaration = present->find_declaration(field);
    const bool is_present = present_declaration != nullptr && *present_declaration == declaration;
    if (is_present == excluded_fields.contains(field)) {
      boost::json::object definition = format_declaration(declaration);
      definition.erase("field");
      DRIFTLESS_RETURN_IF_ERROR(
          client.send_with_retries({is_present ? "DELETE" : "PUT", "/v1/schema/" + encode_percent(field),
                                    is_present ? "" : format_json(definition)}));
    }
  }
  return {};
}

Result<std::set<std::string>> find_unfit_fields(const RestoreSource& source) {
  std::set<std::string> fields;
  if (source.schema.get_declarations().empty()) {
    return fields;
  }
  Mutex mutex;
  DRIFTLESS_RETURN_IF_ERROR(source.visit_metadata([&](std::string_view metadata) {
    if (source.schema.check_metadata(metadata)) {
      return;
    }
    const MutexLock lock(mutex);
    for (const auto& [field, declaration] : source.schema.get_declarations()) {
      if (!fields.contains(field) && !Schema(0, {declaration}).check_metadata(metadata)) {
        fields.insert(field);
      }
    }
  }));
  for (const std::string& field : fields) {
    print_diagnostic(
        "the field {} was declared during the backup, and a passage does not fit it, so a restore leaves "
        "that "
        "declaration out\n",
        make_printable(field));
  }
  return fields;
}

}  // namespace driftless
