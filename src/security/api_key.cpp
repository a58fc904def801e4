#include "security/api_key.h"

#include <algorithm>

#include "common/filter.h"
#include "common/hash.h"
#include "common/json.h"

namespace driftless {
namespace {

namespace json = boost::json;

constexpr size_t kMaxKeyNameBytes = 128;
constexpr size_t kMaxKeyDefinitionBytes = size_t{256} << 10;
constexpr std::array<std::string_view, 4> kRoleNames{"none", "read", "write", "admin"};

Status parse_name(const json::value& value, proto::ApiKey& key) {
  const std::string_view name = value.is_string() ? value.get_string().subview() : "";
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || std::string_view("-_.@").find(character) != std::string_view::npos;
  };
  if (name.empty() || name.size() > kMaxKeyNameBytes || !std::ranges::all_of(name, is_allowed)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "name must be 1 to {} ASCII letters, digits and -_.@, got {}", kMaxKeyNameBytes,
                      abbreviate_json(value));
  }
  key.set_name(std::string(name));
  return {};
}

Status parse_role(const json::value& value, proto::ApiKey& key) {
  const auto* found = std::find(kRoleNames.begin() + 1, kRoleNames.end(),
                                value.is_string() ? std::string_view(value.get_string()) : "");
  if (found == kRoleNames.end()) {
    return make_error(ErrorCode::kInvalidArgument, "role must be read, write or admin, got {}",
                      abbreviate_json(value));
  }
  key.set_role(static_cast<proto::KeyRole>(found - kRoleNames.begin()));
  return {};
}

Status parse_wall(std::string_view field, const json::value& value, std::string& filter_text) {
  if (!value.is_null() && !value.is_object()) {
    return make_error(ErrorCode::kInvalidArgument, "{} must be an object, got {}", field,
                      abbreviate_json(value));
  }
  filter_text = value.is_null() || value.get_object().empty() ? "" : json::serialize(value);
  return {};
}

Status parse_field(std::string_view field, const json::value& value, proto::ApiKey& key) {
  if (field == "name") {
    return parse_name(value, key);
  }
  if (field == "role") {
    return parse_role(value, key);
  }
  if (field == "allow" || field == "deny") {
    return parse_wall(field, value,
                      field == "allow" ? *key.mutable_allow_filter() : *key.mutable_deny_filter());
  }
  // Ignoring a misspelled "deny" would create a key without its wall.
  return make_error(ErrorCode::kInvalidArgument, "unknown field \"{}\": expected name, role, allow or deny",
                    abbreviate_text(field, 80));
}

json::value parse_optional_filter(const std::string& text) {
  return text.empty() ? json::value() : parse_json(text).value();
}

}  // namespace

std::string generate_key_secret() {
  return "dl_" + encode_hex(generate_random_bytes(32));
}

Result<proto::ApiKey> parse_key_definition(std::string_view body) {
  if (body.size() > kMaxKeyDefinitionBytes) {
    return make_error(ErrorCode::kTooLarge, "the key has {} bytes, the limit is {}", body.size(),
                      kMaxKeyDefinitionBytes);
  }
  const auto document = parse_json(body);
  DRIFTLESS_RETURN_IF_ERROR(document);
  const json::object* fields = document->if_object();
  if (fields == nullptr || !fields->contains("name") || !fields->contains("role")) {
    return make_error(ErrorCode::kInvalidArgument, "a key must be an object with name and role, got {}",
                      abbreviate_json(*document));
  }
  proto::ApiKey key;
  key.set_format_version(kApiKeyFormatVersion);
  for (const auto& [field, value] : *fields) {
    DRIFTLESS_RETURN_IF_ERROR(parse_field(field, value, key));
  }
  const std::string mandatory_filter = build_mandatory_filter(key);
  DRIFTLESS_RETURN_IF_ERROR(parse_filter_text(mandatory_filter));
  if (key.role() == proto::KEY_ROLE_ADMIN && !mandatory_filter.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an admin key cannot have allow or deny, since it can create other keys");
  }
  return key;
}

json::object format_key(const proto::ApiKey& key) {
  return {{"name", key.name()},
          {"role", get_role_name(key.role())},
          {"allow", parse_optional_filter(key.allow_filter())},
          {"deny", parse_optional_filter(key.deny_filter())},
          {"revoked", key.is_revoked()}};
}

std::string_view get_role_name(proto::KeyRole role) {
  return kRoleNames.at(role);
}

std::string build_mandatory_filter(const proto::ApiKey& key) {
  json::array conjunction;
  if (!key.allow_filter().empty()) {
    conjunction.push_back(parse_json(key.allow_filter()).value());
  }
  if (!key.deny_filter().empty()) {
    json::value denied = parse_json(key.deny_filter()).value();
    for (auto& [field, values] : denied.as_object()) {
      values = json::object{{"none_of", values}};
    }
    conjunction.push_back(std::move(denied));
  }
  return conjunction.empty() ? "" : json::serialize(conjunction);
}

}  // namespace driftless
