#include "gateway/write/released_lines.h"

#include <algorithm>
#include <charconv>

#include "common/json.h"

namespace driftless {
namespace {

namespace json = boost::json;

constexpr size_t kReleasedMaxIdBytes = 512;
constexpr size_t kReleasedMaxTextBytes = size_t{64} << 10;
constexpr size_t kReleasedMaxMetadataBytes = size_t{16} << 10;
constexpr size_t kReleasedMaxValueCount = 65536;

std::string_view get_id_field(const json::object& line) {
  return line.contains("id") ? "id" : "_id";
}

// Returns an empty string if the line has no valid ID.
std::string read_id(const json::object& line) {
  const json::value* id = line.if_contains(get_id_field(line));
  if (id != nullptr && id->is_string() && id->get_string().size() <= kReleasedMaxIdBytes) {
    return std::string(id->get_string());
  }
  return id != nullptr && (id->is_int64() || id->is_uint64()) ? json::serialize(*id) : "";
}

// 41f7d39 rounded each number that is no 64-bit integer to a double, and wrote 1.0 as 1.
void append_rounded_json(std::string& output, const json::value& value) {
  output += value.is_array() ? "[" : "";
  const auto elements = view_elements(value);
  for (const json::value& element : elements) {
    output += &element == elements.data() ? "" : ",";
    if (is_json_number(element) && !element.is_int64() && !element.is_uint64()) {
      const std::string literal = format_json(element);
      double number = 0;
      std::from_chars(literal.data(), literal.data() + literal.size(), number);
      output += fmt::format("{}", number + 0.0);  // The addition turns -0.0 into 0.0.
    } else {
      append_json(output, element);
    }
  }
  output += value.is_array() ? "]" : "";
}

using Members = std::vector<const json::key_value_pair*>;

std::optional<std::string> format_members(const Members& members, const DateOrderRules& date_order,
                                          void (*append_value)(std::string&, const json::value&)) {
  std::string output;
  for (const json::key_value_pair* member : members) {
    const auto dates = apply_date_order(member->key(), member->value(), date_order);
    if (!dates || !std::ranges::all_of(view_elements(member->value()), is_json_scalar)) {
      return std::nullopt;
    }
    output += output.empty() ? '{' : ',';
    append_json_string(output, member->key());
    output += ':';
    const std::optional<json::value>& rewritten = *dates;
    append_value(output, rewritten ? *rewritten : member->value());
  }
  output += output.empty() ? "" : "}";
  return output.size() <= kReleasedMaxMetadataBytes ? std::optional(std::move(output)) : std::nullopt;
}

bool has_only_output_fields(const json::object& line) {
  static constexpr auto kFields =
      std::to_array<std::string_view>({"copy_count", "distance", "id", "metadata", "rerank_score", "score",
                                       "shard", "space", "text", "version"});
  const auto is_output_field = [](std::string_view field) {
    return std::ranges::binary_search(kFields, field);
  };
  return line.contains("id") && line.contains("metadata") && line.contains("version") &&
         (line.at("version").is_int64() || line.at("version").is_null()) &&
         std::ranges::all_of(line, is_output_field, &json::key_value_pair::key);
}

// Adds the fields beside id and text, as 5c69bda and 183e2a3 did. Returns false if they refused one.
bool add_extra_members(const json::object& line, const json::object& metadata, Members& members) {
  return has_only_output_fields(line) || std::ranges::all_of(line, [&](const json::key_value_pair& member) {
           const std::string_view field = member.key();
           if (field == get_id_field(line) || field == "text" || field == "metadata" || field == "delete") {
             return true;
           }
           const json::value* nested = metadata.if_contains(field);
           if (nested == nullptr) {
             members.push_back(&member);
           }
           return field != "vector" && (nested == nullptr || *nested == member.value());
         });
}

void read_metadata(const json::object& line, const DateOrderRules& date_order, ReleasedLine& result) {
  result.metadata = {};
  const json::value* nested = line.if_contains("metadata");
  const bool has_metadata = nested != nullptr && !nested->is_null();
  if (has_metadata && !is_json_object(*nested)) {
    return;
  }
  const json::object no_fields;
  const json::object& metadata = has_metadata ? nested->get_object() : no_fields;
  Members members;
  for (const json::key_value_pair& member : metadata) {
    members.push_back(&member);
  }
  const DateOrderRules keep_dates{DateOrder::kKeep};
  result.metadata[kRelease41f7d39] = format_members(members, keep_dates, append_rounded_json);
  if (add_extra_members(line, metadata, members)) {
    result.metadata[kRelease5c69bda] = format_members(members, keep_dates, append_json);
    result.metadata[kRelease183e2a3] = format_members(members, date_order, append_json);
  }
}

}  // namespace

std::optional<ReleasedLine> parse_released_line(std::string_view line, std::string_view path_id,
                                                const DateOrderRules& date_order) {
  Result<json::value> value = parse_json(line, {}, kReleasedMaxValueCount);
  // Only 41f7d39 accepted a repeated key, and kept its last value as Boost.JSON does.
  const bool is_strict_json = value.has_value();
  if (json::error_code error; !is_strict_json && line.size() <= 2 * kReleasedMaxValueCount) {
    value = json::parse(remove_byte_order_mark(line), error);
  }
  if (!value || !is_json_object(*value)) {
    return std::nullopt;
  }
  const json::object& object = value->get_object();
  ReleasedLine result{path_id.empty() ? read_id(object) : std::string(path_id)};
  const json::value* is_delete = path_id.empty() ? object.if_contains("delete") : nullptr;
  if (result.id.empty() || (is_delete != nullptr && !is_delete->is_bool())) {
    return std::nullopt;
  }
  if (is_delete == nullptr || !is_delete->get_bool()) {
    const json::string* text = object.contains("text") ? object.at("text").if_string() : nullptr;
    if (text == nullptr || text->size() > kReleasedMaxTextBytes || is_blank(*text)) {
      return std::nullopt;
    }
    result.text = *text;
    result.is_reply = has_only_output_fields(object);
    read_metadata(object, date_order, result);
  }
  if (!is_strict_json || (object.contains(get_id_field(object)) && read_id(object) != result.id)) {
    result.metadata[kRelease5c69bda].reset();
    result.metadata[kRelease183e2a3].reset();
  }
  return result;
}

}  // namespace driftless
