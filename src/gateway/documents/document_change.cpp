#include "gateway/documents/document_change.h"

#include "common/json.h"
#include "common/passages/document_id.h"
#include "gateway/documents/file_identity.h"

namespace driftless {
namespace {

namespace json = boost::json;

// About what a passage's vector and rows take on a disk.
constexpr size_t kPassageOverheadBytes = 256;

// A number is accepted because a line's id may be one. Null and lists would match no filter on the field.
Status add_document_field(json::object& metadata, std::string_view id) {
  const json::value& value = metadata.emplace(kDocumentField, id).first->value();
  if (value.is_string() ? value.get_string() != id
                        : value.is_null() || value.is_array() || format_json(value) != id) {
    return make_error(ErrorCode::kInvalidArgument,
                      "metadata.document is {}, but that field holds the document's id: rename it",
                      abbreviate_json(value));
  }
  return {};
}

absl::flat_hash_set<std::string> list_encoded_fields(const json::object& metadata) {
  absl::flat_hash_set<std::string> fields;
  for (const json::key_value_pair& member : metadata) {
    fields.insert(encode_field(member.key()));
  }
  return fields;
}

Status add_stored_fields(json::object& metadata, const absl::flat_hash_set<std::string>& stored_metadata) {
  const absl::flat_hash_set<std::string> named_fields = list_encoded_fields(metadata);
  for (const std::string& text : stored_metadata) {
    for (const auto& [field, value] : parse_metadata(text)) {
      if (named_fields.contains(encode_field(field))) {
        continue;
      }
      json::value& kept_value = metadata[field];
      if (kept_value.is_null()) {
        kept_value = value;
      } else if (!value.is_null() && kept_value != value) {
        return make_error(
            ErrorCode::kConflict,
            "the stored passages of the document differ in metadata.{}, which is {} and {}: give "
            "that field its new value, or null",
            abbreviate_text(field, 80), abbreviate_json(kept_value), abbreviate_json(value));
      }
    }
  }
  return {};
}

Result<std::string> build_metadata(const DocumentLine& line, std::string_view id,
                                   const DocumentChange& change) {
  json::object metadata = parse_metadata(line.metadata);
  DRIFTLESS_RETURN_IF_ERROR(add_document_field(metadata, id));
  DRIFTLESS_RETURN_IF_ERROR(add_stored_fields(metadata, change.metadata));
  std::string text = format_json(std::move(metadata));
  if (text.size() > kMaxMetadataBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "metadata has {} bytes with the field document and the stored fields, the limit is {}",
                      text.size(), kMaxMetadataBytes);
  }
  return text;
}

Status check_expansion(const DocumentLine& line, size_t id_bytes, size_t metadata_bytes,
                       DocumentRules& rules) {
  size_t input_bytes = metadata_bytes;
  for (const std::string& text : line.texts) {
    input_bytes += text.size();
  }
  const size_t stored_bytes = line.texts.size() * (id_bytes + metadata_bytes + kPassageOverheadBytes);
  const size_t excess_bytes = stored_bytes - std::min(stored_bytes, kMaxExpansionFactor * input_bytes);
  if (excess_bytes > rules.remaining_excess_bytes) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "metadata has {} bytes and is stored with each of {} passages, which takes {} bytes; the limit is "
        "{} times the document's {} bytes, plus 16 MiB for each request: shorten the metadata{}",
        metadata_bytes, line.texts.size(), stored_bytes, kMaxExpansionFactor, input_bytes,
        excess_bytes > kMaxExcessBytes ? "" : ", or send the document alone");
  }
  rules.remaining_excess_bytes -= excess_bytes;
  return {};
}

}  // namespace

Status apply_document_line(const DocumentLine& line, std::span<const std::string> ids,
                           std::span<DocumentChange> changes, DocumentRules& rules) {
  const size_t index = find_target_index(line, ids, changes);
  DocumentChange& change = changes[index];
  for (const std::string& metadata : change.metadata) {
    if (!check_metadata_visible(metadata, rules.mandatory_filter)) {
      return make_error(ErrorCode::kForbidden, "the API key may not change the document with this id");
    }
  }
  if (line.texts.empty()) {
    change.metadata.clear();
    change.line = &line;
    return {};
  }
  if (const size_t id_bytes = format_passage_id({ids[index], line.texts.size() - 1}).size();
      id_bytes > kMaxIdBytes) {
    return make_error(ErrorCode::kInvalidArgument, "id has {} bytes with the suffix #{}, the limit is {}",
                      id_bytes, line.texts.size() - 1, kMaxIdBytes);
  }
  const Result<std::string> metadata = build_metadata(line, ids[index], change);
  DRIFTLESS_RETURN_IF_ERROR(metadata);
  DRIFTLESS_RETURN_IF_ERROR(check_metadata_visible(*metadata, rules.mandatory_filter));
  DRIFTLESS_RETURN_IF_ERROR(check_file_identity(line, index, *metadata, ids, changes, rules));
  DRIFTLESS_RETURN_IF_ERROR(check_expansion(line, ids[index].size(), metadata->size(), rules));
  change.metadata = {*metadata};
  change.line = &line;
  return {};
}

bool keeps_unnamed_fields(const DocumentChange& change, std::string_view edited_metadata) {
  const json::object named_fields = parse_metadata(change.line->metadata);
  const json::object new_fields = parse_metadata(*change.metadata.begin());
  return std::ranges::all_of(parse_metadata(edited_metadata), [&](const json::key_value_pair& member) {
    const json::value* new_value = new_fields.if_contains(member.key());
    return member.value().is_null() || member.key() == kDocumentField ||
           named_fields.contains(member.key()) || (new_value != nullptr && *new_value == member.value());
  });
}

}  // namespace driftless
