#include "gateway/write/legacy_request_ids.h"

#include <algorithm>
#include <array>

#include "common/hash.h"
#include "common/json.h"
#include "common/text.h"
#include "gateway/write/content_digest.h"
#include "query/filter_binding.h"
#include "schema/line_reader.h"

namespace driftless {
namespace {

namespace json = boost::json;

constexpr size_t kLegacyMaxValueCount = 65536;
constexpr size_t kLegacyMaxGroupLineCount = 500;
constexpr size_t kLegacyFullGroupBytes = size_t{8} << 20;
// It held the records of document requests and of changes by filter.
constexpr ShardId kLegacyLockShard{0};

struct LegacyLine {
  std::string id;           // Empty if the line has no valid one.
  std::string description;  // Equal for lines with equal content.
};

std::string_view get_legacy_id_field(const json::object& line) {
  return line.contains("id") ? "id" : "_id";
}

std::string read_legacy_id(const json::object& line) {
  const json::value* id = line.if_contains(get_legacy_id_field(line));
  if (id != nullptr && id->is_string() && id->get_string().size() <= kMaxIdBytes) {
    return std::string(id->get_string());
  }
  return id != nullptr && (id->is_int64() || id->is_uint64()) ? format_json(*id) : "";
}

bool has_only_legacy_reply_fields(const json::object& line) {
  static constexpr auto kFields =
      std::to_array<std::string_view>({"copy_count", "distance", "id", "metadata", "rerank_score", "score",
                                       "shard", "space", "text", "version"});
  return line.contains("id") && line.contains("metadata") && line.contains("version") &&
         (line.at("version").is_int64() || line.at("version").is_null()) &&
         std::ranges::all_of(line, [](const json::key_value_pair& member) {
           return std::ranges::binary_search(kFields, std::string_view(member.key()));
         });
}

// For a line with a text and has_only_legacy_reply_fields(). True for a passage of a list, a get or a search.
bool is_whole_legacy_reply(const json::object& line) {
  const size_t extra_count = line.size() - 4;  // Beside id, text, metadata and version.
  const auto has_integer = [&](std::string_view field) {
    return line.contains(field) && line.at(field).is_int64();
  };
  const auto has_number = [&](std::string_view field) {
    const json::value* value = line.if_contains(field);
    return value != nullptr && is_json_scalar(*value) && !value->is_string() && !value->is_bool() &&
           !value->is_null();
  };
  const json::value* space = line.if_contains("space");
  if (has_integer("shard") && space != nullptr && space->is_string() && parse_space_id(space->get_string())) {
    return extra_count == 2;
  }
  if (has_integer("distance") && has_number("score")) {
    return extra_count ==
           size_t{2} + (has_integer("copy_count") ? 1 : 0) + (has_number("rerank_score") ? 1 : 0);
  }
  return extra_count == 0;
}

// Returns the nested and the extra fields of a put as one JSON object, which is an empty string if it has no
// member. Returns nothing if they are invalid.
std::optional<std::string> collect_legacy_metadata(const json::object& line) {
  const json::value* nested = line.if_contains("metadata");
  const bool has_nested = nested != nullptr && !nested->is_null();
  if (has_nested && !is_json_object(*nested)) {
    return std::nullopt;
  }
  json::object metadata = has_nested ? nested->get_object() : json::object();
  const std::array<std::string_view, 4> known_fields{get_legacy_id_field(line), "text", "metadata", "delete"};
  const bool is_reply = has_only_legacy_reply_fields(line);
  for (const json::key_value_pair& member : line) {
    const std::string_view field = member.key();
    if (!is_reply && std::ranges::count(known_fields, field) == 0 &&
        (field == "vector" || metadata.emplace(field, member.value()).first->value() != member.value())) {
      return std::nullopt;
    }
  }
  const bool has_flat_values = std::ranges::all_of(metadata, [](const json::key_value_pair& member) {
    return std::ranges::all_of(view_elements(member.value()), is_json_scalar);
  });
  std::string text = metadata.empty() ? "" : format_json(std::move(metadata));
  return has_flat_values && text.size() <= kMaxMetadataBytes ? std::optional(std::move(text)) : std::nullopt;
}

std::string describe_legacy_content(std::string_view id, std::string_view text, const std::string& metadata,
                                    const DateOrderRules& date_order) {
  const auto parse_values = [&](const DateOrderRules& rules) {
    return parse_json(metadata).and_then(
        [&](const json::value& fields) { return serialize_metadata(fields, rules); });
  };
  return fmt::format("{} {} {}{}{}{}", id.size(), text.size(), id, text, canonicalize_json(metadata),
                     describe_date_order_effect(date_order, parse_values));
}

// path_id is empty unless input is the body of a put.
LegacyLine describe_legacy_line(std::string_view input, std::string_view path_id,
                                const DateOrderRules& date_order) {
  const auto describe_json = [&] { return "line " + canonicalize_json(input); };
  const Result<json::value> value = parse_json(input, {}, kLegacyMaxValueCount);
  if (!value || !is_json_object(*value)) {
    return {"", describe_json()};
  }
  const json::object& line = value->get_object();
  const std::string id = path_id.empty() ? read_legacy_id(line) : std::string(path_id);
  const json::value* is_delete = path_id.empty() ? line.if_contains("delete") : nullptr;
  if (id.empty() || (is_delete != nullptr && !is_delete->is_bool())) {
    return {"", describe_json()};
  }
  if (is_delete != nullptr && is_delete->get_bool()) {
    return {id, describe_legacy_content(id, "", "", date_order)};
  }
  const json::string* text = line.contains("text") ? line.at("text").if_string() : nullptr;
  if (text == nullptr || text->size() > kMaxTextBytes || is_blank(*text)) {
    return {"", describe_json()};
  }
  const bool has_ignored_fields = has_only_legacy_reply_fields(line) && !is_whole_legacy_reply(line);
  if (const std::optional<std::string> metadata = collect_legacy_metadata(line);
      metadata && !has_ignored_fields) {
    return {id, describe_legacy_content(id, *text, *metadata, date_order)};
  }
  const auto parse_values = [&](const DateOrderRules& rules) {
    return parse_passage_body(id, input, {.date_order = rules}).map([](Passage passage) {
      return std::move(passage.metadata);
    });
  };
  return {id, describe_json() + describe_date_order_effect(date_order, parse_values)};
}

// Each condition gets the form of an object, and its lists get the dates that the rules make of their values.
std::string describe_legacy_filter(json::value filter, const DateOrderRules& rules) {
  visit_conditions(filter, [&](std::string_view field, json::value& operand) {
    const FieldConversion conversion = find_conversion(rules, field);
    for (json::key_value_pair& member : expand_operators(operand)) {
      const auto elements = view_elements(member.value());
      json::array operands(elements.begin(), elements.end());
      for (const json::value& element : elements) {
        if (const auto date = convert_dates(field, element, conversion).value_or(std::nullopt)) {
          operands.push_back(*date);
        }
      }
      const std::string_view name = member.key();
      if (operands.size() > elements.size() && !name.starts_with("gt") && !name.starts_with("lt")) {
        member.value() = std::move(operands);
      }
    }
  });
  return canonicalize_json(format_json(filter));
}

// A shard applied the batches of a request in order, so that of the first one is enough.
std::string compute_legacy_batch_id(const WriteOrigin& origin, std::string_view digest) {
  const std::string& key_name = origin.caller.key_name;
  return compute_sha256(fmt::format("0 {} {} {}{}", encode_hex(digest), key_name.size(), key_name,
                                    origin.idempotency_key))
      .substr(0, kRequestIdBytes);
}

std::string compute_legacy_change_id(const WriteOrigin& origin, std::string_view route,
                                     std::string_view content) {
  return compute_sha256(fmt::format("{}{}\n{}\n{}", compute_sha256(content), route, origin.caller.key_name,
                                    origin.idempotency_key))
      .substr(0, kRequestIdBytes);
}

}  // namespace

LegacyRecordKey identify_legacy_passage_write(const WriteOrigin& origin, const ShardMap& legacy_map,
                                              const std::string& id, std::optional<std::string_view> body,
                                              const proto::WriteCondition& condition) {
  std::string digest;
  extend_digest(digest, id);
  extend_digest(digest, condition.SerializeAsString());
  extend_digest(digest, body ? describe_legacy_line(*body, id, origin.date_order).description
                             : describe_legacy_content(id, "", "", origin.date_order));
  return {compute_legacy_batch_id(origin, digest), {legacy_map.find_passage_shard(id)}};
}

LegacyRecordKey identify_legacy_bulk(const WriteOrigin& origin, const ShardMap& legacy_map,
                                     std::string_view body) {
  std::string digest;
  std::set<ShardId> shards;
  std::ignore = visit_buffer_lines(body, [&](const InputLine& input) {
    const LegacyLine line = describe_legacy_line(input.text, "", origin.date_order);
    extend_digest(digest, line.description);
    if (!line.id.empty()) {
      shards.insert(legacy_map.find_passage_shard(line.id));
    }
    return Status();
  });
  return {compute_legacy_batch_id(origin, digest), std::move(shards)};
}

LegacyRecordKey identify_legacy_documents(const WriteOrigin& origin, std::string_view body) {
  std::string digest;
  // Of the first group with a valid line. Earlier ones had no record.
  size_t first_line_index = 0;
  size_t line_count = 0;
  size_t group_bytes = 0;
  bool has_valid_line = false;
  std::ignore = visit_buffer_lines(body, [&](const InputLine& input) {
    const auto parse_line = [&](const DateOrderRules& rules) {
      return parse_passage_line(
          input.text, {.max_text_bytes = kMaxDocumentBytes, .date_order = rules, .allows_id_list = true});
    };
    const auto parse_values = [&](const DateOrderRules& rules) {
      return parse_line(rules).map([](PassageLine line) { return std::move(line.passage.metadata); });
    };
    const std::string canonical_text = canonicalize_json(input.text);
    extend_digest(digest, canonical_text + describe_date_order_effect(origin.date_order, parse_values));
    if (!has_valid_line) {
      if (line_count == kLegacyMaxGroupLineCount || group_bytes >= kLegacyFullGroupBytes) {
        first_line_index += std::exchange(line_count, 0);
        group_bytes = 0;
      }
      ++line_count;
      group_bytes += canonical_text.size();
      const Result<PassageLine> line = parse_line(origin.date_order);
      has_valid_line = line && (line->is_delete || !is_blank(remove_byte_order_mark(line->passage.text)));
    }
    return Status();
  });
  // Each group of lines had a record, whose ID included the index of its first line.
  const std::string first_group_id =
      compute_sha256(compute_legacy_change_id(origin, "documents", digest) + std::to_string(first_line_index))
          .substr(0, kRequestIdBytes);
  return {first_group_id, {kLegacyLockShard}};
}

LegacyRecordKey identify_legacy_filter_change(const WriteOrigin& origin, std::string_view body) {
  Result<json::value> value = parse_json(body);
  if (!value || !is_json_object(*value)) {
    return {};
  }
  json::object& fields = value->get_object();
  const auto parse_values = [&](const DateOrderRules& rules) {
    const Result<std::string> metadata =
        fields["set"].is_null() ? "" : serialize_metadata(fields["set"], rules);
    return metadata.map([&](const std::string& text) {
      return canonicalize_json(text) + describe_legacy_filter(fields["filter"], rules);
    });
  };
  const std::string content =
      canonicalize_json(body) + describe_date_order_effect(origin.date_order, parse_values);
  return {compute_legacy_change_id(origin, "filter", content), {kLegacyLockShard}};
}

}  // namespace driftless
