#include "cli/backup/schema_backup.h"

#include <fmt/ranges.h>

#include "cli/standard_streams.h"
#include "common/concurrency/mutex.h"
#include "common/json.h"
#include "schema/schema_export.h"

namespace driftless {
namespace {

// Returns the fields of schema that a passage of source does not fit.
Result<std::set<std::string>> check_backup_metadata(const RestoreSource& source, const Schema& schema) {
  std::set<std::string> fields;
  if (schema.get_declarations().empty()) {
    return fields;
  }
  Mutex mutex;
  DRIFTLESS_RETURN_IF_ERROR(source.visit_metadata([&](std::string_view metadata) {
    if (schema.check_metadata(metadata)) {
      return;
    }
    const MutexLock lock(mutex);
    for (const auto& [field, declaration] : schema.get_declarations()) {
      if (!fields.contains(field) && !Schema(0, {declaration}).check_metadata(metadata)) {
        fields.insert(field);
      }
    }
  }));
  return fields;
}

}  // namespace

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

Status prepare_target_schema(GatewayClient& client, const RestoreSource& source) {
  const Result<Schema> present = fetch_schema_text(client).and_then(parse_schema);
  DRIFTLESS_RETURN_IF_ERROR(present);
  std::vector<FieldDeclaration> extra_declarations;
  std::vector<FieldDeclaration> replacements;
  for (const auto& [field, declaration] : present->get_declarations()) {
    const FieldDeclaration* backup_declaration = source.schema.find_declaration(field);
    if (backup_declaration == nullptr) {
      extra_declarations.push_back(declaration);
    } else if (*backup_declaration != declaration) {
      replacements.push_back(*backup_declaration);
    }
  }
  const Result<std::set<std::string>> fields = check_backup_metadata(source, Schema(0, extra_declarations));
  DRIFTLESS_RETURN_IF_ERROR(fields);
  if (!fields->empty()) {
    return make_error(ErrorCode::kConflict,
                      "passages of the backup do not fit the cluster's declarations of {}: remove each with "
                      "`driftless schema remove FIELD`, and repeat the restore",
                      make_printable(fmt::to_string(fmt::join(*fields, ", "))));
  }
  return replacements.empty() ? Status() : restore_schema(client, Schema(0, replacements));
}

Result<std::set<std::string>> find_unfit_fields(const RestoreSource& source) {
  Result<std::set<std::string>> fields = check_backup_metadata(source, source.schema);
  DRIFTLESS_RETURN_IF_ERROR(fields);
  for (const std::string& field : *fields) {
    print_diagnostic(
        "the field {} was declared during the backup, and a passage does not fit it, so a restore leaves "
        "that declaration out\n",
        make_printable(field));
  }
  return fields;
}

}  // namespace driftless
