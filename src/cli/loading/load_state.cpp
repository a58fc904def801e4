#include "cli/loading/load_state.h"

#include <algorithm>

#include "access/declared_fields.h"
#include "common/hash.h"
#include "common/json.h"
#include "common/passages/document_id.h"
#include "schema/document_source.h"
#include "schema/passage.h"

namespace driftless {
namespace {

namespace json = boost::json;

std::string get_string_member(const json::object& object, std::string_view name) {
  const json::value* value = object.if_contains(name);
  const auto values = value == nullptr ? std::span<const json::value>() : view_elements(*value);
  return !values.empty() && values.front().is_string() ? std::string(values.front().get_string()) : "";
}

}  // namespace

const ListedDocument* StoredFile::find_document(const std::string& suffix) const {
  const auto found = documents.find(suffix);
  return found == documents.end() ? nullptr : &found->second;
}

bool StoredFile::has_later_wall() const {
  return std::ranges::any_of(documents, [](const auto& entry) { return entry.second.has_later_wall; });
}

StoredFile& add_listed_document(const json::object& element, bool may_remove_walls,
                                StoredFiles& stored_files) {
  const json::object& metadata = element.at("metadata").as_object();
  ListedDocument document{.id = get_string_member(element, "id"),
                          .metadata = format_json(element.at("metadata")),
                          .has_mixed_metadata = element.at("has_mixed_metadata").as_bool(),
                          .metadata_hash = get_string_member(element, kMetadataHashField),
                          .text_hash = get_string_member(element, "text_hash"),
                          .source = get_string_member(metadata, kSourceField),
                          .load_id = get_string_member(metadata, kLoadField),
                          .record = parse_load_record(get_string_member(element, "digest"), metadata),
                          .has_later_wall = !may_remove_walls && element.contains("has_later_wall"),
                          .has_joint_wall = !may_remove_walls && element.contains("has_joint_wall"),
                          .has_wall_on_id = !may_remove_walls && element.contains("has_wall_on_id")};
  document.has_delete_mark = has_delete_mark(document.metadata);
  std::string suffix = "/" + get_string_member(metadata, kAttachmentField);
  if (suffix.size() == 1 || !document.id.ends_with(suffix)) {
    suffix.clear();
  }
  const std::string id = document.id.substr(0, document.id.size() - suffix.size());
  StoredFile& file = stored_files[id];
  file.id = id;
  file.documents.try_emplace(suffix, std::move(document));
  return file;
}

void SourceFile::declare_metadata(const std::string& declared_metadata, std::string_view date_order) {
  metadata = declared_metadata;
  // The gateway refuses the line of a file for which this fails.
  converted_metadata = parse_date_order(date_order)
                           .and_then([&](const DateOrderRules& rules) {
                             return serialize_metadata(parse_metadata(metadata), rules);
                           })
                           .value_or(metadata);
  declarations_digest = compute_declarations_digest(metadata, date_order);
  declared_fields = format_declared_fields(converted_metadata);
}

bool SourceFile::has_declarations_of(const ListedDocument& document) const {
  // The digest depends on the order of the fields. A partial load changes only the digest.
  const bool has_digest = declarations_digest == document.record.declarations_digest;
  const bool has_fields = declared_fields == document.record.declared_fields;
  return (has_digest && (has_fields || is_partial)) || (has_fields && !document.record.is_partial);
}

bool SourceFile::redeclares_updated_document(const ListedDocument& document) const {
  if (has_declarations_of(document)) {
    return false;
  }
  const json::object declared = parse_metadata(converted_metadata);
  return std::ranges::any_of(parse_metadata(document.metadata), [&](const auto& member) {
    return is_user_field(member.key()) && !member.value().is_null() && !declared.contains(member.key());
  });
}

json::object select_later_wall_values(const ListedDocument& document, const json::object& other_fields,
                                      const WallFields& wall_fields) {
  json::object metadata = parse_metadata(document.metadata);
  for (const auto& member : other_fields) {
    metadata.emplace(member.key(), nullptr);
  }
  json::object values;
  for (const auto& [name, value] : parse_metadata(
           remove_recorded_wall_fields(document.has_joint_wall ? "" : document.record.declared_fields,
                                       format_json(metadata), wall_fields))) {
    if (is_user_field(name) && (!wall_fields || wall_fields->contains(fold_field_name(name)))) {
      values[name] = value;
    }
  }
  return values;
}

bool repeats_later_wall(std::string_view metadata, const ListedDocument& document,
                        const WallFields& wall_fields) {
  if (!document.has_later_wall) {
    return true;
  }
  json::object fields = parse_metadata(metadata);
  return !document.has_wall_on_id && !document.has_mixed_metadata &&
         std::ranges::all_of(select_later_wall_values(document, fields, wall_fields),
                             [&](const auto& member) { return fields[member.key()] == member.value(); });
}

std::string hash_undeclared_fields(const json::object& metadata, const SourceFile& file) {
  json::object declared = parse_metadata(file.converted_metadata);
  uint32_t hash = 0;
  for (const auto& [name, value] : metadata) {
    if (is_user_field(name) && declared[name] != value) {
      hash += hash_bytes(format_json(value), hash_bytes(name));
    }
  }
  return fmt::format("{:08x}", hash);
}

bool is_user_field(std::string_view field) {
  return field != kDocumentField && !is_load_field(field);
}

}  // namespace driftless
