#include "schema/schema_export.h"

#include <algorithm>

#include "common/json.h"
#include "schema/schema.h"

namespace driftless {

namespace json = boost::json;

std::string format_schema(const Schema& schema) {
  json::array fields;
  for (const auto& [field, declaration] : schema.get_declarations()) {
    fields.push_back(format_declaration(declaration));
  }
  return format_json(json::object{{"fields", std::move(fields)}});
}

Result<Schema> parse_schema(std::string_view text) {
  Result<json::value> document = parse_json(text.empty() ? R"({"fields":[]})" : text);
  if (!document || !document->is_object() || !document->get_object()["fields"].is_array()) {
    return make_error(ErrorCode::kInvalidArgument, "the backup's schema is no object with the list fields");
  }
  std::vector<FieldDeclaration> declarations;
  for (json::value& definition : document->at("fields").get_array()) {
    if (!definition.is_object() || !definition.get_object()["field"].is_string()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the backup's schema has a declaration without a field: {}",
                        abbreviate_json(definition));
    }
    const std::string field(definition.at("field").get_string());
    definition.get_object().erase("field");
    Result<FieldDeclaration> declaration = parse_declaration(field, definition);
    DRIFTLESS_RETURN_IF_ERROR(declaration);
    declarations.push_back(std::move(*declaration));
  }
  return Schema(0, std::move(declarations));
}

Result<BackupSchema> select_backup_schema(std::string_view start_text, std::string_view end_text) {
  const Result<json::value> start = parse_json(start_text);
  DRIFTLESS_RETURN_IF_ERROR(start);
  const Result<json::value> end = parse_json(end_text);
  DRIFTLESS_RETURN_IF_ERROR(end);
  json::error_code error;
  const json::value* start_fields = start->find_pointer("/fields", error);
  const std::span start_declarations =
      start_fields == nullptr ? std::span<const json::value>() : view_elements(*start_fields);
  BackupSchema selected;
  json::array fields;
  for (const json::value& declaration : end->at("fields").as_array()) {
    if (std::ranges::count(start_declarations, declaration) != 0) {
      fields.push_back(declaration);
    } else {
      selected.warnings.push_back(
          fmt::format("the field {} was declared during the backup, which leaves that declaration out",
                      make_printable(declaration.at("field").as_string())));
    }
  }
  selected.text = format_json(json::object{{"fields", fields}}) + '\n';
  return selected;
}

}  // namespace driftless
