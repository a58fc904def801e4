#include "schema/passage.h"

#include <algorithm>

#include "common/json.h"
#include "common/limits.h"
#include "common/passages/layout_json.h"
#include "common/types.h"
#include "common/unicode.h"
#include "schema/document_source.h"

namespace driftless {
namespace {

namespace json = boost::json;

// Holds the parsed form of a typical passage without heap allocation.
using ParseBuffer = std::array<unsigned char, 8192>;

// Several times what the largest metadata holds.
constexpr size_t kMaxPassageValueCount = 65536;
// A document may have 131,072 passages, each an object of three values.
constexpr size_t kMaxDocumentValueCount = kMaxPassageValueCount + size_t{4} * 131072;
constexpr size_t kMaxMetadataExpansion = 256;
constexpr size_t kMaxListedIdCount = 8;
constexpr std::string_view kPassagesField = "passages";

Result<json::value> parse_object(std::string_view text, json::memory_resource& memory,
                                 const PassageSyntax& syntax) {
  auto value =
      parse_json(text, &memory,
                 syntax.max_text_bytes == kMaxDocumentBytes ? kMaxDocumentValueCount : kMaxPassageValueCount);
  if (value && !is_json_object(*value)) {
    return make_error(ErrorCode::kInvalidArgument, "a passage must be a JSON object, got {}",
                      abbreviate_json(*value));
  }
  return value;
}

std::string_view get_id_field(const json::object& object) {
  return object.contains("id") ? "id" : "_id";
}

Result<std::string> parse_id(const json::value& id) {
  if (!id.is_string() && !id.is_int64() && !id.is_uint64()) {
    return make_error(ErrorCode::kInvalidArgument, "id must be a string or a 64-bit integer, got {}",
                      abbreviate_json(id));
  }
  std::string text = id.is_string() ? std::string(id.get_string()) : json::serialize(id);
  DRIFTLESS_RETURN_IF_ERROR(validate_id(text));
  return text;
}

bool has_id_list(const json::object& object, const PassageSyntax& syntax) {
  return syntax.allows_id_list && object.at(get_id_field(object)).is_array();
}

Result<std::vector<std::string>> parse_id_list(std::string_view field, const json::value& list,
                                               size_t max_count) {
  const auto elements = view_elements(list);
  if (elements.empty() || elements.size() > max_count) {
    return make_error(ErrorCode::kInvalidArgument, "{} is a list of {} elements, expected 1 to {}", field,
                      elements.size(), max_count);
  }
  std::vector<std::string> ids;
  for (const json::value& element : elements) {
    Result<std::string> id = parse_id(element);
    DRIFTLESS_RETURN_IF_ERROR(id);
    ids.push_back(std::move(*id));
  }
  return ids;
}

// Returns a line with only its IDs set.
Result<PassageLine> extract_ids(const json::object& object, const PassageSyntax& syntax) {
  const json::value* id = object.if_contains(get_id_field(object));
  if (id == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "id is required");
  }
  if (!has_id_list(object, syntax)) {
    return parse_id(*id).map(
        [](std::string text) { return PassageLine{.passage = {.id = std::move(text)}}; });
  }
  Result<std::vector<std::string>> ids = parse_id_list("id", *id, kMaxListedIdCount);
  DRIFTLESS_RETURN_IF_ERROR(ids);
  PassageLine line{.passage = {.id = ids->back()}, .listed_ids = std::move(*ids)};
  // As an extra field, it would store the IDs of other documents in the metadata.
  if (object.contains("possible_duplicates")) {
    return make_error(ErrorCode::kInvalidArgument, "possible_duplicates is not supported: remove it");
  }
  return line;
}

Result<std::string> extract_text(const json::object& object, size_t max_bytes) {
  const json::value* value = object.if_contains("text");
  if (value == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "text is required");
  }
  if (!value->is_string()) {
    return make_error(ErrorCode::kInvalidArgument, "text must be a string, got {}", abbreviate_json(*value));
  }
  const std::string_view text = value->get_string();
  if (text.size() > max_bytes) {
    return make_error(ErrorCode::kInvalidArgument, "text has {} bytes, the limit is {}{}", text.size(),
                      max_bytes,
                      max_bytes == kMaxTextBytes ? " (64 KiB); `driftless load --documents` splits long texts"
                                                 : " (16 MiB)");
  }
  if (is_blank(text)) {
    return make_error(ErrorCode::kInvalidArgument, "text must not be blank");
  }
  return std::string(text);
}

// Unset where a line has no layout of its own: in a document, and where only texts are read.
std::optional<LayoutSyntax> get_layout_syntax(const PassageSyntax& syntax, bool is_reply) {
  if (syntax.max_text_bytes != kMaxTextBytes || syntax.ignores_all_extra_fields) {
    return std::nullopt;
  }
  return is_reply ? LayoutSyntax::kTopLevel : LayoutSyntax::kNested;
}

// Whether object is a document that its writer has split.
bool has_passages(const json::object& object, const PassageSyntax& syntax) {
  return syntax.max_text_bytes == kMaxDocumentBytes && !object.contains("text") &&
         object.contains(kPassagesField);
}

// True for a passage as get, list and search return it. Its other fields describe the stored copy.
bool is_api_output(const json::object& object, const PassageSyntax& syntax) {
  if (syntax.is_for_request_id && (object.contains("highlights") || object.contains("group_index"))) {
    return false;
  }
  const json::value* version = object.if_contains("version");
  if (version == nullptr || !(version->is_int64() || version->is_null()) || !object.contains("id") ||
      !object.contains("text") || !object.contains("metadata")) {
    return false;
  }
  const auto has_integer = [&](std::string_view field) {
    return object.contains(field) && object.at(field).is_int64();
  };
  const auto has_number = [&](std::string_view field) {
    const json::value* value = object.if_contains(field);
    return value != nullptr && is_json_scalar(*value) && !value->is_string() && !value->is_bool() &&
           !value->is_null();
  };
  const json::value* space = object.if_contains("space");
  size_t field_count = 4 + std::ranges::count_if(object, [](const json::key_value_pair& member) {
                         return is_layout_member(member.key(), member.value(), LayoutSyntax::kTopLevel);
                       });
  const json::value* highlights = object.if_contains("highlights");
  field_count += highlights != nullptr && highlights->is_array() &&
                         std::ranges::all_of(highlights->get_array(), is_json_object)
                     ? 1
                     : 0;
  if (has_integer("shard")) {
    field_count += space != nullptr && space->is_string() && parse_space_id(space->get_string()) ? 2 : 1;
  } else if (has_integer("distance") && has_number("score")) {
    field_count += 2 + (has_integer("copy_count") ? 1 : 0) + (has_integer("group_index") ? 1 : 0) +
                   (has_number("rerank_score") ? 1 : 0);
  } else {
    return false;  // The version may be a column of an export.
  }
  return object.size() == field_count;
}

// Indexing costs as much as the decomposed text is long, but writes are admitted by their bytes.
Status check_metadata_expansion(std::string_view metadata) {
  const size_t max_length = metadata.size() + kMaxMetadataExpansion;
  if (const size_t length = count_decomposed_characters(metadata); length > max_length) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "metadata has {} characters after Unicode decomposition (NFKD), the limit for its {} bytes "
        "is {}; write ligatures such as U+FDFA as letters",
        length, metadata.size(), max_length);
  }
  return {};
}

bool is_metadata_value(const json::value& value) {
  return std::ranges::all_of(view_elements(value), is_json_scalar);
}

Status append_member(std::string& output, std::string_view field, const json::value& value,
                     const DateOrderRules& date_order) {
  // find_conversion() decomposes field.
  if (field.size() > kMaxMetadataBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "metadata has a field name of {} bytes, the limit is {} (16 KiB)", field.size(),
                      kMaxMetadataBytes);
  }
  if (output.size() > kMaxMetadataBytes) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "metadata has over {} bytes, the limit is {} (16 KiB); it includes every field but id and text",
        output.size(), kMaxMetadataBytes);
  }
  const auto rewritten = convert_dates(field, value, find_conversion(date_order, field));
  DRIFTLESS_RETURN_IF_ERROR(rewritten);
  output += output.empty() ? '{' : ',';
  append_json_string(output, field);
  output += ':';
  const std::optional<json::value>& dates = *rewritten;
  append_json(output, dates ? *dates : value);
  return {};
}

// A wall on a field would miss the passage if the field were dropped.
Status append_extra_field(std::string& output, std::string_view field, const json::value& value,
                          const json::object& metadata, const DateOrderRules& date_order) {
  if (field == "vector" || !is_metadata_value(value)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "field \"{0}\" cannot be stored: {1}; remove it, or pass --ignore-field {0} to `driftless load`",
        abbreviate_text(field, 80),
        field == "vector" ? "vectors are computed from text"
                          : "metadata holds only strings, numbers, booleans, null and lists of these");
  }
  const json::value* nested = metadata.if_contains(field);
  if (nested == nullptr) {
    return append_member(output, field, value, date_order);
  }
  if (*nested != value) {
    return make_error(ErrorCode::kInvalidArgument, "field \"{0}\" is {1}, but metadata.{0} is {2}",
                      abbreviate_text(field, 80), abbreviate_json(value), abbreviate_json(*nested));
  }
  return {};
}

// is_reply is the result of is_api_output() before any field was dropped from object.
Result<std::string> extract_metadata(const json::object& object, const PassageSyntax& syntax, bool is_reply) {
  const json::value* nested = object.if_contains("metadata");
  const bool has_metadata = nested != nullptr && !nested->is_null();
  if (has_metadata && !is_json_object(*nested)) {
    return make_error(ErrorCode::kInvalidArgument, "metadata must be an object, got {}",
                      abbreviate_json(*nested));
  }
  const json::object empty_metadata;
  const json::object& metadata = has_metadata ? nested->get_object() : empty_metadata;
  std::string output;
  for (const auto& [field, value] : metadata) {
    if (!is_metadata_value(value)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "metadata.{} must be a string, number, boolean, null or a list of these, got {}",
                        abbreviate_text(field, 80), abbreviate_json(value));
    }
    DRIFTLESS_RETURN_IF_ERROR(append_member(output, field, value, syntax.date_order));
  }
  if (!syntax.ignores_all_extra_fields && !is_reply) {
    const std::array<std::string_view, 4> known_fields{
        get_id_field(object), has_passages(object, syntax) ? kPassagesField : "text", "metadata", "delete"};
    const std::optional<LayoutSyntax> layout_syntax = get_layout_syntax(syntax, is_reply);
    for (const json::key_value_pair& member : object) {
      const std::string_view field = member.key();
      if (std::ranges::count(known_fields, field) == 0 &&
          !(layout_syntax && is_layout_member(field, member.value(), *layout_syntax))) {
        DRIFTLESS_RETURN_IF_ERROR(
            append_extra_field(output, field, member.value(), metadata, syntax.date_order));
      }
    }
  }
  output += output.empty() ? "" : "}";
  if (output.size() > kMaxMetadataBytes) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "metadata has {} bytes, the limit is {} (16 KiB); it includes every field but id and text",
        output.size(), kMaxMetadataBytes);
  }
  DRIFTLESS_RETURN_IF_ERROR(syntax.is_restore ? Status() : check_metadata_expansion(output));
  return output;
}

Result<Passage> extract_passage(std::string id, const json::object& object, const PassageSyntax& syntax,
                                bool is_reply) {
  auto text = has_passages(object, syntax) ? std::string() : extract_text(object, syntax.max_text_bytes);
  DRIFTLESS_RETURN_IF_ERROR(text);
  if (const std::optional<LayoutSyntax> layout_syntax = get_layout_syntax(syntax, is_reply)) {
    DRIFTLESS_RETURN_IF_ERROR(append_parsed_layout(*text, object, *layout_syntax));
  }
  auto metadata = extract_metadata(object, syntax, is_reply);
  DRIFTLESS_RETURN_IF_ERROR(metadata);
  return Passage{std::move(id), std::move(*text), std::move(*metadata)};
}

}  // namespace

Status validate_id(std::string_view id) {
  if (id.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "id must not be empty");
  }
  if (id.size() > kMaxIdBytes) {
    return make_error(ErrorCode::kInvalidArgument, "id has {} bytes, the limit is {}", id.size(),
                      kMaxIdBytes);
  }
  if (!is_valid_utf8(id)) {
    return make_error(ErrorCode::kInvalidArgument, "id is not valid UTF-8: \"{}\"", make_printable(id));
  }
  return {};
}

Result<PassageLine> parse_passage_line(std::string_view line, const PassageSyntax& syntax) {
  ParseBuffer buffer;
  json::monotonic_resource memory(buffer.data(), buffer.size());
  auto value = parse_object(line, memory, syntax);
  if (!value) {
    const bool names_cause = value.error().message.ends_with("write null");
    return make_error(
        value.error().code, "{}{}", value.error().message,
        names_cause ? "" : "; expected JSON Lines: one object on each line, ended by LF or CRLF");
  }
  json::object& object = value->get_object();
  const bool is_reply = is_api_output(object, syntax);
  for (const std::string& field : syntax.ignored_fields) {
    object.erase(field);
  }
  Result<PassageLine> parsed = extract_ids(object, syntax);
  DRIFTLESS_RETURN_IF_ERROR(parsed);
  if (const json::value* amendment = parsed->listed_ids.empty() || syntax.is_for_request_id
                                         ? nullptr
                                         : object.if_contains(kAmendmentField);
      amendment != nullptr && is_json_object(*amendment)) {
    parsed->amendment = format_json(*amendment);
    object.erase(kAmendmentField);
  }
  if (const json::value* is_delete = object.if_contains("delete")) {
    if (!is_delete->is_bool()) {
      return make_error(ErrorCode::kInvalidArgument, "delete must be true or false, got {}",
                        abbreviate_json(*is_delete));
    }
    if (is_delete->get_bool()) {
      parsed->is_delete = true;
      return parsed;
    }
  }
  auto passage = extract_passage(std::move(parsed->passage.id), object, syntax, is_reply);
  DRIFTLESS_RETURN_IF_ERROR(passage);
  parsed->passage = std::move(*passage);
  parsed->is_reply = is_reply;
  if (has_passages(object, syntax)) {
    auto texts = parse_passages_member(object.at(kPassagesField));
    DRIFTLESS_RETURN_IF_ERROR(texts);
    parsed->split_texts = std::move(*texts);
  }
  return parsed;
}

Result<Passage> parse_passage_body(std::string_view id, std::string_view body, const PassageSyntax& syntax) {
  DRIFTLESS_RETURN_IF_ERROR(validate_id(id));
  ParseBuffer buffer;
  json::monotonic_resource memory(buffer.data(), buffer.size());
  const auto value = parse_object(body, memory, syntax);
  DRIFTLESS_RETURN_IF_ERROR(value);
  const json::object& object = value->get_object();
  if (object.contains(get_id_field(object)) && parse_id(object.at(get_id_field(object))) != id) {
    return make_error(ErrorCode::kInvalidArgument, "id is {} in the body, but \"{}\" in the path",
                      abbreviate_json(object.at(get_id_field(object))), id);
  }
  return extract_passage(std::string(id), object, syntax, is_api_output(object, syntax));
}

Result<std::string> serialize_metadata(const json::value& metadata, const DateOrderRules& date_order) {
  json::object line;
  line["metadata"] = metadata;
  return extract_metadata(line, {.date_order = date_order}, /*is_reply=*/false);
}

json::object parse_metadata(std::string_view metadata) {
  return metadata.empty() ? json::object() : std::move(parse_json(metadata).value().as_object());
}

std::string format_passage_line(const Passage& passage) {
  std::string line = "{\"id\":";
  append_json_string(line, passage.id);
  append_text_members(line += ',', passage.text, LayoutSyntax::kNested);
  if (!passage.metadata.empty()) {
    line += ",\"metadata\":" + passage.metadata;
  }
  return line += '}';
}

}  // namespace driftless
