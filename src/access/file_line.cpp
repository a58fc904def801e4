#include "access/file_line.h"

#include <fmt/ranges.h>

#include "common/json.h"
#include "common/unicode.h"
#include "schema/document_source.h"
#include "schema/passage.h"
#include "schema/schema.h"

namespace driftless {
namespace {

namespace json = boost::json;

json::value get_field_value(const json::object& metadata, std::string_view field) {
  const json::value* value = metadata.if_contains(field);
  return value == nullptr ? json::value() : *value;
}

Status make_other_file_error(std::string_view id, std::string_view reason) {
  return make_error(ErrorCode::kConflict,
                    "the document \"{}\" {}: if this is another contract, give it another ID, such as its "
                    "path from the parent directory; if it is the same contract, pass --amend",
                    id, reason);
}

}  // namespace

bool is_file_line(bool has_id_list, std::string_view line_metadata) {
  return has_id_list && !find_document_source(line_metadata).empty();
}

size_t find_target_index(std::string_view line_metadata, std::span<const StoredDocument> documents) {
  const std::string source = find_document_source(line_metadata);
  auto target = std::ranges::find_if(documents, [&](const StoredDocument& document) {
    return !source.empty() && document.metadata && find_document_source(*document.metadata) == source;
  });
  if (target == documents.end()) {
    target =
        std::ranges::find_if(documents, [](const auto& document) { return document.metadata.has_value(); });
  }
  return target == documents.end() ? documents.size() - 1 : target - documents.begin();
}

std::string describe_missing_fields(std::string_view reason, const std::set<std::string>& fields) {
  return fmt::format(
      "the file needs a value for each field that {0}, and lacks {1}: pass --metadata {2}=VALUE, or {2}=null "
      "if it "
      "has none, or add a column to the manifest",
      reason, fmt::join(fields, ", "), *fields.begin());
}

Status check_declared_fields(std::string_view line_metadata, const Schema& schema) {
  if (schema.get_declarations().empty()) {
    return {};
  }
  const std::vector<std::string> required_fields = schema.list_required_fields();
  std::set<std::string> missing_fields(required_fields.begin(), required_fields.end());
  const json::object metadata = parse_metadata(line_metadata);
  for (const auto& member : metadata) {
    missing_fields.erase(normalize_text(member.key()));
    if (const FieldDeclaration* similar = schema.find_other_spelling(member.key());
        similar != nullptr && !metadata.contains(similar->field)) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "the field \"{}\" is another spelling of the declared field \"{}\", whose filters would "
          "miss it: rename it, or declare it too",
          abbreviate_text(member.key(), 80), similar->field);
    }
  }
  return missing_fields.empty() ? Status()
                                : make_error(ErrorCode::kInvalidArgument, "{}",
                                             describe_missing_fields("is required", missing_fields));
}

bool needs_text_comparison(const StoredDocument& target) {
  // An absolute ID identifies the file.
  return target.metadata && !target.id.starts_with('/') && find_document_source(*target.metadata).empty();
}

Status check_same_file(std::string_view line_metadata, size_t id_count, const StoredDocument& target,
                       bool has_same_text) {
  if (!target.metadata) {
    return {};
  }
  const json::object written = parse_metadata(line_metadata);
  const json::object stored = parse_metadata(*target.metadata);
  const auto is_kept = [&](std::string_view field) {
    return get_field_value(written, field) == get_field_value(stored, field);
  };
  if (!find_document_source(*target.metadata).empty()) {
    // A manifest that declares an ID may give it another file.
    const std::string load_id = find_document_load(line_metadata);
    const bool is_declared =
        id_count == 1 && !load_id.empty() && load_id == find_document_load(*target.metadata);
    return is_kept(kSourceField) || is_declared
               ? Status()
               : make_other_file_error(target.id, "was loaded from another file");
  }
  if (!needs_text_comparison(target)) {
    return {};
  }
  for (const auto& member : written) {
    if (!is_load_field(member.key()) && !is_kept(member.key())) {
      return make_other_file_error(
          target.id, fmt::format("does not record its file, and this one would change its metadata.{}",
                                 abbreviate_text(member.key(), 80)));
    }
  }
  return has_same_text ? Status()
                       : make_other_file_error(
                             target.id, "does not record its file, and this one would change its text");
}

}  // namespace driftless
