#include "gateway/documents/document_change.h"

#include <set>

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

// Returns the stored fields that line does not name.
Result<json::object> find_kept_fields(const DocumentLine& line, const MetadataSet& stored_metadata) {
  const absl::flat_hash_set<std::string> named_fields = list_encoded_fields(parse_metadata(line.metadata));
  return find_common_fields(stored_metadata, [&](std::string_view field) {
    return field != kDocumentField && !named_fields.contains(encode_field(field));
  });
}

Status check_is_document(std::string_view id, const DocumentChange& change) {
  if (change.metadata.empty() ||
      std::ranges::any_of(change.metadata, std::bind_front(has_document_field, id))) {
    return {};
  }
  return make_error(
      ErrorCode::kConflict,
      "the document \"{0}\" would replace {1} passages that were not written as a document, such as "
      "\"{0}#{2}\": choose another id, or delete them first",
      id, change.stored_versions.size(),
      std::min_element(change.stored_versions.begin(), change.stored_versions.end())->first);
}

// Leaves out the metadata that a failed write of lines has stored. Each of several lines would otherwise be
// refused for the fields that only the others name.
void remove_final_metadata(std::span<const DocumentLine> lines, const std::string& id,
                           MetadataSet& metadata) {
  std::vector<const DocumentLine*> own_lines;
  for (const DocumentLine& line : lines) {
    if (std::ranges::count(line.ids, id) != 0) {
      own_lines.push_back(&line);
    }
  }
  const std::vector<std::string> texts(metadata.begin(), metadata.end());
  for (size_t index = 0; own_lines.size() > 1 && index < 2; ++index) {
    if (build_final_metadata(own_lines, id, {texts[index]}) == texts[1 - index]) {
      metadata = {texts[index]};
    }
  }
}

Result<std::string> build_metadata(const DocumentLine& line, std::string_view id,
                                   const MetadataSet& stored_metadata) {
  json::object metadata = parse_metadata(line.metadata);
  DRIFTLESS_RETURN_IF_ERROR(add_document_field(metadata, id));
  const Result<json::object> kept_fields = find_kept_fields(line, stored_metadata);
  DRIFTLESS_RETURN_IF_ERROR(kept_fields);
  metadata.insert(kept_fields->begin(), kept_fields->end());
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

// A later delete may have removed the document that the line would have changed, so all its IDs count.
Status check_no_later_write(const DocumentLine& line, std::span<const std::string> ids,
                            std::span<const DocumentChange> changes) {
  for (const std::string& id : line.ids) {
    const DocumentChange& change = changes[std::ranges::lower_bound(ids, id) - ids.begin()];
    if (change.has_later_write && !(line.texts.empty() && change.stored_versions.empty())) {
      return make_overtaken_error(id);
    }
  }
  return {};
}

}  // namespace

Result<std::string> validate_document_line(const DocumentLine& line, size_t index,
                                           std::span<const std::string> ids,
                                           std::span<const DocumentChange> changes,
                                           const CopyTable& copy_table, const DocumentRules& rules) {
  const DocumentChange& change = changes[index];
  DRIFTLESS_RETURN_IF_ERROR(check_document_visible(change.metadata, rules.mandatory_filter));
  DRIFTLESS_RETURN_IF_ERROR(check_no_later_write(line, ids, changes));
  if (line.texts.empty()) {
    return std::string();
  }
  if (const size_t id_bytes = format_passage_id({ids[index], line.texts.size() - 1}).size();
      id_bytes > kMaxIdBytes) {
    return make_error(ErrorCode::kInvalidArgument, "id has {} bytes with the suffix #{}, the limit is {}",
                      id_bytes, line.texts.size() - 1, kMaxIdBytes);
  }
  DRIFTLESS_RETURN_IF_ERROR(check_is_document(ids[index], change));
  Result<std::string> metadata = build_metadata(line, ids[index], change.metadata);
  DRIFTLESS_RETURN_IF_ERROR(metadata);
  DRIFTLESS_RETURN_IF_ERROR(check_metadata_visible(*metadata, rules.mandatory_filter));
  DRIFTLESS_RETURN_IF_ERROR(check_file_identity(line, index, *metadata, ids, changes, copy_table, rules));
  return metadata;
}

Status apply_document_line(const DocumentLine& line, std::span<const std::string> ids,
                           std::span<DocumentChange> changes, CopyTable& copy_table, DocumentRules& rules) {
  const size_t index = find_target_index(line, ids, changes);
  DocumentChange& change = changes[index];
  const Result<std::string> metadata = validate_document_line(line, index, ids, changes, copy_table, rules);
  DRIFTLESS_RETURN_IF_ERROR(metadata);
  if (line.texts.empty()) {
    change.metadata.clear();
    change.line = &line;
    return {};
  }
  DRIFTLESS_RETURN_IF_ERROR(check_expansion(line, ids[index].size(), metadata->size(), rules));
  copy_table.add_line(line, ids[index]);
  change.metadata = {*metadata};
  change.line = &line;
  return {};
}

void apply_document_lines(std::span<const DocumentLine> lines, std::span<const std::string> ids,
                          std::span<DocumentChange> changes, CopyTable& copy_table, DocumentRules& rules,
                          TimePoint deadline, std::vector<LineResult>& results) {
  for (size_t index = 0; results.empty() && index < ids.size(); ++index) {
    MetadataSet& metadata = changes[index].metadata;
    if (metadata.size() == 2 && check_document_visible(metadata, rules.mandatory_filter)) {
      remove_final_metadata(lines, ids[index], metadata);
    }
  }
  for (const DocumentLine& line : lines.subspan(results.size())) {
    results.push_back(apply_document_line(line, ids, changes, copy_table, rules).map([&]() -> size_t {
      return std::ranges::find(changes, &line, &DocumentChange::line) - changes.begin();
    }));
    if (Clock::now() > deadline) {
      return;
    }
  }
}

std::vector<uint64_t> list_deleted_indexes(const DocumentChange& change) {
  std::vector<uint64_t> indexes;
  for (const auto& [index, version] : change.stored_versions) {
    if (index >= change.line->texts.size()) {
      indexes.push_back(index);
    }
  }
  std::ranges::sort(indexes);
  return indexes;
}

Status make_overtaken_error(std::string_view id) {
  return make_error(
      ErrorCode::kConflict,
      "the write with this Idempotency-Key was interrupted, and another request has changed the "
      "document \"{}\" since: check the document, and send the line with a new key to write it",
      id);
}

Status check_document_visible(const MetadataSet& stored_metadata, const Filter& mandatory_filter) {
  for (const std::string& metadata : stored_metadata) {
    if (!check_metadata_visible(metadata, mandatory_filter)) {
      return make_error(ErrorCode::kForbidden, "the API key may not change the document with this id");
    }
  }
  return {};
}

Result<json::object> find_common_fields(const MetadataSet& stored_metadata,
                                        absl::FunctionRef<bool(std::string_view field)> is_selected) {
  json::object common_fields;
  // In a fixed order, so that a repeated request gets the same message.
  const std::set<std::string_view> texts(stored_metadata.begin(), stored_metadata.end());
  for (const std::string_view text : texts) {
    json::object fields = parse_metadata(text);
    for (const auto& [field, value] : fields) {
      if (is_selected(field)) {
        common_fields.emplace(field, text.data() == texts.begin()->data() ? value : json::value());
      }
    }
    for (const auto& [field, value] : common_fields) {
      if (fields[field] != value) {
        return make_error(
            ErrorCode::kConflict,
            "the stored passages of the document differ in metadata.{}, which is {} and {}: give "
            "that field its new value, or null",
            abbreviate_text(field, 80), abbreviate_json(value), abbreviate_json(fields[field]));
      }
    }
  }
  return common_fields;
}

Result<std::string> build_final_metadata(std::span<const DocumentLine* const> lines, std::string_view id,
                                         MetadataSet stored_metadata) {
  Result<std::string> metadata;
  for (const DocumentLine* line : lines) {
    metadata = line->texts.empty() ? std::string() : build_metadata(*line, id, stored_metadata);
    DRIFTLESS_RETURN_IF_ERROR(metadata);
    stored_metadata = metadata->empty() ? MetadataSet() : MetadataSet{*metadata};
  }
  return metadata;
}

bool keeps_unnamed_fields(const DocumentChange& change, std::string_view edited_metadata) {
  MetadataSet metadata = change.metadata;
  metadata.emplace(edited_metadata);
  return find_kept_fields(*change.line, metadata).has_value();
}

}  // namespace driftless
