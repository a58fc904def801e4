#include "common/passage.h"

#include <algorithm>

#include "common/json.h"
#include "common/limits.h"

namespace driftless {
namespace {

namespace json = boost::json;

// Holds the parsed form of a typical passage without heap allocation.
using ParseBuffer = std::array<unsigned char, 8192>;

Result<json::value> parse_object(std::string_view text, json::memory_resource& memory) {
  auto value = parse_json(text, &memory);
  if (value && !value->is_object()) {
    return make_error(ErrorCode::kInvalidArgument, "a passage must be a JSON object, got {}",
                      abbreviate_json(*value));
  }
  return value;
}

Result<std::string> extract_id(const json::object& object) {
  const json::value* id = object.contains("id") ? object.if_contains("id") : object.if_contains("_id");
  if (id == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "id is required");
  }
  if (!id->is_string() && !id->is_int64() && !id->is_uint64()) {
    return make_error(ErrorCode::kInvalidArgument, "id must be a string or a 64-bit integer, got {}",
                      abbreviate_json(*id));
  }
  return id->is_string() ? std::string(id->get_string()) : json::serialize(*id);
}

Result<std::string> extract_text(const json::object& object) {
  const json::value* value = object.if_contains("text");
  if (value == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "text is required");
  }
  if (!value->is_string()) {
    return make_error(ErrorCode::kInvalidArgument, "text must be a string, got {}", abbreviate_json(*value));
  }
  const std::string_view text = value->get_string();
  if (text.size() > kMaxTextBytes) {
    return make_error(ErrorCode::kInvalidArgument, "text has {} bytes, the limit is {} (64 KiB)", text.size(),
                      kMaxTextBytes);
  }
  if (is_blank(text)) {
    return make_error(ErrorCode::kInvalidArgument, "text must not be blank");
  }
  return std::string(text);
}

// Boost.JSON writes 0.5 as 5E-1; this keeps numbers as users write them.
void append_metadata_value(std::string& output, const json::value& value) {
  if (value.is_string()) {
    append_json_string(output, value.get_string());
  } else if (value.is_double()) {
    output += fmt::format("{}", value.get_double());
  } else if (value.is_array()) {
    output += '[';
    for (const json::value& element : value.get_array()) {
      output += output.back() == '[' ? "" : ",";
      append_metadata_value(output, element);
    }
    output += ']';
  } else {
    output += json::serialize(value);
  }
}

Result<std::string> extract_metadata(const json::object& object) {
  const json::value* metadata = object.if_contains("metadata");
  if (metadata == nullptr || metadata->is_null()) {
    return std::string();
  }
  if (!metadata->is_object()) {
    return make_error(ErrorCode::kInvalidArgument, "metadata must be an object, got {}",
                      abbreviate_json(*metadata));
  }
  std::string output;
  for (const auto& [field, value] : metadata->get_object()) {
    if (!(value.is_array() ? std::ranges::all_of(value.get_array(), &json::value::is_primitive)
                           : value.is_primitive())) {
      return make_error(ErrorCode::kInvalidArgument,
                        "metadata.{} must be a string, number, boolean, null or a list of these, got {}",
                        abbreviate_text(field, 80), abbreviate_json(value));
    }
    output += output.empty() ? '{' : ',';
    append_json_string(output, field);
    output += ':';
    append_metadata_value(output, value);
  }
  output += output.empty() ? "" : "}";
  if (output.size() > kMaxMetadataBytes) {
    return make_error(ErrorCode::kInvalidArgument, "metadata has {} bytes, the limit is {} (16 KiB)",
                      output.size(), kMaxMetadataBytes);
  }
  return output;
}

Result<Passage> extract_passage(std::string id, const json::object& object) {
  auto text = extract_text(object);
  DRIFTLESS_RETURN_IF_ERROR(text);
  auto metadata = extract_metadata(object);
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

Result<PassageLine> parse_passage_line(std::string_view line) {
  ParseBuffer buffer;
  json::monotonic_resource memory(buffer.data(), buffer.size());
  const auto value = parse_object(line, memory);
  if (!value) {
    return make_error(value.error().code,
                      "{}; expected JSON Lines: one object on each line, ended by LF or CRLF",
                      value.error().message);
  }
  const json::object& object = value->get_object();
  auto id = extract_id(object);
  DRIFTLESS_RETURN_IF_ERROR(id);
  DRIFTLESS_RETURN_IF_ERROR(validate_id(*id));
  if (const json::value* is_delete = object.if_contains("delete")) {
    if (!is_delete->is_bool()) {
      return make_error(ErrorCode::kInvalidArgument, "delete must be true or false, got {}",
                        abbreviate_json(*is_delete));
    }
    if (is_delete->get_bool()) {
      return PassageLine{.passage = {.id = std::move(*id)}, .is_delete = true};
    }
  }
  auto passage = extract_passage(std::move(*id), object);
  DRIFTLESS_RETURN_IF_ERROR(passage);
  return PassageLine{.passage = std::move(*passage)};
}

Result<Passage> parse_passage_body(std::string_view id, std::string_view body) {
  DRIFTLESS_RETURN_IF_ERROR(validate_id(id));
  ParseBuffer buffer;
  json::monotonic_resource memory(buffer.data(), buffer.size());
  const auto value = parse_object(body, memory);
  DRIFTLESS_RETURN_IF_ERROR(value);
  return extract_passage(std::string(id), value->get_object());
}

std::string format_passage_line(const Passage& passage) {
  std::string line = "{\"id\":";
  append_json_string(line, passage.id);
  line += ",\"text\":";
  append_json_string(line, passage.text);
  if (!passage.metadata.empty()) {
    line += ",\"metadata\":" + passage.metadata;
  }
  return line += '}';
}

}  // namespace driftless
