#include "schema/schema.h"

#include <algorithm>

#include "common/json.h"
#include "common/passages/document_id.h"
#include "common/unicode.h"
#include "schema/attribute.h"
#include "schema/scalar.h"

namespace driftless {
namespace {

namespace json = boost::json;

tl::unexpected<Error> make_missing_field_error(std::string_view field) {
  return make_error(ErrorCode::kInvalidArgument,
                    "metadata lacks the required field \"{}\"; give it a value, or null if it has none",
                    field);
}

}  // namespace

Result<std::string> parse_declared_name(std::string_view field) {
  if (!is_valid_utf8(field) || is_blank(field) || field.size() > kMaxDeclaredNameBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "field is \"{}\", expected a name of 1 to {} bytes in UTF-8",
                      abbreviate_text(make_printable(field), 80), kMaxDeclaredNameBytes);
  }
  if (is_identifier_field(field)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the field {} cannot be declared: it holds a document's ID, and is always a keyword",
                      kDocumentField);
  }
  return normalize_text(field);
}

Result<FieldDeclaration> parse_declaration(std::string_view field, const json::value& definition) {
  Result<std::string> name = parse_declared_name(field);
  DRIFTLESS_RETURN_IF_ERROR(name);
  if (!is_json_object(definition) || !definition.get_object().contains("type")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the declaration is {}, expected an object with the field type",
                      abbreviate_json(definition));
  }
  FieldDeclaration declaration{.field = std::move(*name)};
  std::string_view kind;
  std::string_view format;
  for (const auto& [member, value] : definition.get_object()) {
    if ((member == "type" || member == "format") && value.is_string()) {
      (member == "type" ? kind : format) = value.get_string();
    } else if (member == "required" && value.is_bool()) {
      declaration.is_required = value.get_bool();
    } else if (!((member == "format" || member == "required") && value.is_null()) &&
               !(member == "field" && value.is_string() && value.get_string() == declaration.field)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the declaration has \"{}\": {}, expected only the strings type and format, and the "
                        "boolean required",
                        abbreviate_text(member, 80), abbreviate_json(value));
    }
  }
  return FieldType::parse(kind, format).map([&](FieldType type) {
    declaration.type = std::move(type);
    return std::move(declaration);
  });
}

json::object format_declaration(const FieldDeclaration& declaration) {
  const std::string& format = declaration.type.get_format();
  return {{"field", declaration.field},
          {"type", declaration.type.get_kind_name()},
          {"format", format.empty() ? json::value() : json::value(format)},
          {"required", declaration.is_required}};
}

Schema::Schema(uint64_t version, std::vector<FieldDeclaration> declarations) : version_(version) {
  for (FieldDeclaration& declaration : declarations) {
    std::string field = declaration.field;
    fields_by_folded_name_.try_emplace(remove_punctuation(fold_text(field)), field);
    declarations_.insert_or_assign(std::move(field), std::move(declaration));
  }
}

const FieldDeclaration* Schema::find_declaration(std::string_view field) const {
  const auto found = declarations_.empty() ? declarations_.end() : declarations_.find(normalize_text(field));
  return found == declarations_.end() ? nullptr : &found->second;
}

const FieldDeclaration* Schema::find_other_spelling(std::string_view field) const {
  const auto found = fields_by_folded_name_.find(remove_punctuation(fold_text(field)));
  return found == fields_by_folded_name_.end() || find_declaration(field) != nullptr
             ? nullptr
             : &declarations_.at(found->second);
}

const FieldType& Schema::get_type(std::string_view field) const {
  static const FieldType undeclared_type;
  const FieldDeclaration* declaration = find_declaration(field);
  return declaration == nullptr ? undeclared_type : declaration->type;
}

std::vector<std::string> Schema::list_required_fields() const {
  std::vector<std::string> fields;
  for (const auto& [field, declaration] : declarations_) {
    if (declaration.is_required) {
      fields.push_back(field);
    }
  }
  return fields;
}

Result<std::vector<const FieldDeclaration*>> Schema::check_values(std::string_view metadata) const {
  std::vector<const FieldDeclaration*> required_fields;
  if (declarations_.empty() || metadata.empty()) {
    return required_fields;
  }
  std::array<unsigned char, 2048> buffer;
  json::monotonic_resource memory(buffer.data(), buffer.size());
  const Result<json::value> members = parse_json(metadata, &memory);
  if (!members || !is_json_object(*members)) {
    return make_error(ErrorCode::kInvalidArgument, "metadata is no JSON object");
  }
  for (const auto& [name, values] : members->get_object()) {
    const FieldDeclaration* declaration = find_declaration(name);
    if (declaration == nullptr) {
      continue;
    }
    if (declaration->is_required) {
      required_fields.push_back(declaration);
    }
    const FieldType& type = declaration->type;
    for (const json::value& value : view_elements(values)) {
      if (!value.is_null() && type.get_kind() != FieldKind::kKeyword && !type.accepts_value(Scalar(value))) {
        return make_error(ErrorCode::kInvalidArgument,
                          "metadata.{} is {}, which does not fit the type {}: expected {}, or null",
                          declaration->field, abbreviate_json(value), type.get_kind_name(),
                          type.describe_values());
      }
    }
  }
  return required_fields;
}

Status Schema::check_metadata(std::string_view metadata) const {
  const Result<std::vector<const FieldDeclaration*>> named_fields = check_values(metadata);
  DRIFTLESS_RETURN_IF_ERROR(named_fields);
  for (const auto& [field, declaration] : declarations_) {
    if (declaration.is_required && std::ranges::count(*named_fields, &declaration) == 0) {
      return make_missing_field_error(field);
    }
  }
  return {};
}

Status Schema::check_assignments(std::string_view assignments) const {
  return check_values(assignments).map([](const std::vector<const FieldDeclaration*>&) {});
}

Status Schema::check_removal(std::string_view field) const {
  if (const FieldDeclaration* declaration = find_declaration(field);
      declaration != nullptr && declaration->is_required) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the required field \"{}\" cannot be removed; set it to null instead",
                      declaration->field);
  }
  return {};
}

}  // namespace driftless
