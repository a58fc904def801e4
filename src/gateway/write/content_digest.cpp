#include "gateway/write/content_digest.h"

#include <map>

#include "common/hash.h"
#include "common/json.h"

namespace driftless {
namespace {

// Exceeds what any valid request has, and bounds the memory.
constexpr size_t kMaxCanonicalValueCount = size_t{1} << 20;

void append_canonical_json(std::string& output, const boost::json::value& value) {
  if (is_json_scalar(value)) {
    append_json(output, value);
  } else if (value.is_array()) {
    output += '[';
    for (const boost::json::value& element : value.get_array()) {
      append_canonical_json(output, element);
    }
    output += ']';
  } else {
    std::map<std::string_view, const boost::json::value*> members;
    for (const boost::json::key_value_pair& member : value.get_object()) {
      members.emplace(member.key(), &member.value());
    }
    output += '{';
    for (const auto& [key, member_value] : members) {
      append_json_string(output, key);
      append_canonical_json(output, *member_value);
    }
    output += '}';
  }
  output += ',';
}

}  // namespace

std::string canonicalize_json(std::string_view text) {
  const Result<boost::json::value> value = parse_json(text, {}, kMaxCanonicalValueCount);
  if (!value) {
    return std::string(text);
  }
  std::string output;
  append_canonical_json(output, *value);
  return output;
}

std::string describe_date_order_effect(
    const DateOrderRules& date_order,
    absl::FunctionRef<Result<std::string>(const DateOrderRules&)> parse_values) {
  if (date_order.is_empty()) {
    return "";
  }
  const auto describe_values = [&](const DateOrderRules& rules) {
    return parse_values(rules).map(canonicalize_json).value_or("refused");
  };
  // The schema may change before a retry.
  const std::string values = describe_values({date_order.default_conversion, date_order.field_conversions});
  return values == describe_values(DateOrderRules()) ? "" : "\n" + values;
}

void extend_digest(std::string& digest, std::string_view part) {
  digest = compute_sha256(digest + compute_sha256(part));
}

}  // namespace driftless
