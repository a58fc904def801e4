#include "security/api_key.h"

#include <absl/functional/function_ref.h>

#include <algorithm>

#include "access/viewer.h"
#include "access/wall_definition.h"
#include "common/hash.h"
#include "common/json.h"
#include "common/text.h"
#include "common/types.h"
#include "query/filter.h"
#include "query/filter_binding.h"

namespace driftless {
namespace {

namespace json = boost::json;

constexpr size_t kMaxGroupCount = 256;
constexpr double kMinRate = 0.001;
constexpr double kMaxRate = 1e9;
constexpr size_t kMaxKeyDefinitionBytes = size_t{256} << 10;
constexpr std::string_view kTemporaryKeyPrefix = "restore-";
// Too many for a name that an operator chose, such as one with a date.
constexpr size_t kTemporaryKeyDigitCount = 24;
constexpr std::array<std::string_view, 4> kRoleNames{"none", "read", "write", "admin"};

Status parse_name(const json::value& value, proto::ApiKey& key) {
  return validate_record_name(value).map([&] { key.set_name(std::string(value.get_string())); });
}

Status parse_groups(const json::value& value, proto::ApiKey& key) {
  if (!value.is_array() || value.get_array().size() > kMaxGroupCount ||
      !std::ranges::all_of(value.get_array(), &json::value::is_string)) {
    return make_error(ErrorCode::kInvalidArgument, "groups must be a list of at most {} names, got {}",
                      kMaxGroupCount, abbreviate_json(value));
  }
  for (const json::value& group : value.get_array()) {
    key.add_groups(std::string(group.get_string()));
    DRIFTLESS_RETURN_IF_ERROR(validate_principal(std::string(kGroupPrincipal).append(group.get_string())));
  }
  return {};
}

Status parse_priority(const json::value& value, proto::ApiKey& key) {
  key.set_has_batch_priority(value == "batch");
  if (!key.has_batch_priority() && value != "interactive") {
    return make_error(ErrorCode::kInvalidArgument, "priority must be interactive or batch, got {}",
                      abbreviate_json(value));
  }
  return {};
}

Status parse_max_rate(const json::value& value, proto::ApiKey& key) {
  key.set_max_rate(value.is_number() ? value.to_number<double>() : 0);
  if (key.max_rate() < kMinRate || key.max_rate() > kMaxRate) {
    return make_error(ErrorCode::kInvalidArgument, "max_rate must be {} to {} requests per second, got {}",
                      kMinRate, kMaxRate, abbreviate_json(value));
  }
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

json::object make_deny_filter(json::object deny) {
  for (auto& [field, values] : deny) {
    values = json::object{{kDenyOperator, values}};
  }
  return deny;
}

using WallCheck = absl::FunctionRef<Status(const json::value&)>;

// Refuses whatever would hide nothing. Release 0.1.0 has stored such keys, so it concerns only new ones.
Status check_deny_values(const json::value& definition) {
  const json::value* deny = definition.is_object() ? definition.get_object().if_contains("deny") : nullptr;
  if (deny == nullptr || !is_json_object(*deny)) {
    return {};
  }
  for (const auto& [field, values] : deny->get_object()) {
    if (is_blank(field) || view_elements(values).empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "deny needs a field and at least one value, got \"{}\": {}",
                        abbreviate_text(field, 80), abbreviate_json(values));
    }
  }
  return {};
}

Status parse_deny(const json::value& value, WallCheck check_wall, proto::ApiKey& key) {
  if (!is_json_object(value)) {
    return make_error(ErrorCode::kInvalidArgument, "deny must be an object, got {}", abbreviate_json(value));
  }
  DRIFTLESS_RETURN_IF_ERROR(check_wall(make_deny_filter(value.get_object())));
  key.set_deny_filter(value.get_object().empty() ? "" : format_json(value));
  return {};
}

Status parse_allow(const json::value& value, WallCheck check_wall, proto::ApiKey& key) {
  if (view_elements(value).empty() || !std::ranges::all_of(view_elements(value), is_json_object)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "allow must be an object or a non-empty list of objects, got {}",
                      abbreviate_json(value));
  }
  DRIFTLESS_RETURN_IF_ERROR(check_wall(value));
  const bool has_condition = std::ranges::any_of(
      view_elements(value), [](const json::value& element) { return !element.get_object().empty(); });
  key.set_allow_filter(has_condition ? format_json(value) : "");
  return {};
}

Status parse_field(std::string_view field, const json::value& value, WallCheck check_wall,
                   proto::ApiKey& key) {
  if (field == "name") {
    return parse_name(value, key);
  }
  if (field == "role") {
    return parse_role(value, key);
  }
  if (field == "allow" || field == "deny") {
    return value.is_null() ? Status() : (field == "allow" ? parse_allow : parse_deny)(value, check_wall, key);
  }
  if (field == "groups" || field == "priority" || field == "max_rate") {
    const auto parse_value = field == "groups"     ? parse_groups
                             : field == "priority" ? parse_priority
                                                   : parse_max_rate;
    return value.is_null() ? Status() : parse_value(value, key);
  }
  // Ignoring a misspelled "deny" would create a key without its wall.
  return make_error(ErrorCode::kInvalidArgument,
                    "unknown field \"{}\": expected name, role, allow, deny, groups, priority or max_rate",
                    abbreviate_text(field, 80));
}

// Malformed text becomes a string, which is no filter.
json::value parse_optional_filter(const std::string& text) {
  return text.empty() ? json::value() : parse_json(text).value_or(json::string(make_printable(text)));
}

Result<proto::ApiKey> parse_key(const json::value& document, WallCheck check_wall) {
  const json::object* fields = document.if_object();
  if (fields == nullptr || !fields->contains("name") || !fields->contains("role")) {
    return make_error(ErrorCode::kInvalidArgument, "a key must be an object with name and role, got {}",
                      abbreviate_json(document));
  }
  proto::ApiKey key;
  key.set_format_version(kApiKeyFormatVersion);
  for (const auto& [field, value] : *fields) {
    DRIFTLESS_RETURN_IF_ERROR(parse_field(field, value, check_wall, key));
  }
  key.set_value_rules(has_wall(key) ? kCurrentValueRules : 0);
  if (key.role() == proto::KEY_ROLE_ADMIN && has_wall(key)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an admin key cannot have allow or deny, since it can create other keys");
  }
  return key;
}

Result<proto::ApiKey> set_field_types(proto::ApiKey key, const json::value& field_types) {
  return serialize_field_types(field_types).map([&](std::string text) {
    key.set_field_types(std::move(text));
    return std::move(key);
  });
}

}  // namespace

std::string generate_key_secret() {
  return "dl_" + encode_hex(generate_random_bytes(32));
}

Result<proto::ApiKey> parse_key_definition(std::string_view body) {
  FilterBinder binder;
  return parse_key_definition(body, binder);
}

Result<proto::ApiKey> parse_key_definition(std::string_view body, FilterBinder& binder) {
  if (body.size() > kMaxKeyDefinitionBytes) {
    return make_error(ErrorCode::kTooLarge, "the key has {} bytes, the limit is {}", body.size(),
                      kMaxKeyDefinitionBytes);
  }
  const auto document = parse_json(body);
  DRIFTLESS_RETURN_IF_ERROR(document);
  DRIFTLESS_RETURN_IF_ERROR(check_deny_values(*document));
  const auto check_wall = [&](const json::value& filter) {
    return binder.bind_filter(filter).map([](const std::string&) {});
  };
  return parse_key(*document, check_wall).and_then([&](proto::ApiKey key) {
    return set_field_types(std::move(key), binder.get_field_types());
  });
}

Result<proto::ApiKey> parse_exported_key(const json::value& definition) {
  json::object fields = definition.as_object();
  const json::value field_types = fields.emplace("field_types", json::object()).first->value();
  fields.erase("field_types");
  return parse_key(fields, [](const json::value&) { return Status(); }).and_then([&](proto::ApiKey key) {
    return set_field_types(std::move(key), field_types);
  });
}

std::string generate_temporary_key_name() {
  return std::string(kTemporaryKeyPrefix) + encode_hex(generate_random_bytes(kTemporaryKeyDigitCount / 2));
}

bool is_temporary_key(const proto::ApiKey& key) {
  const std::string& name = key.name();
  return key.role() == proto::KEY_ROLE_ADMIN && name.starts_with(kTemporaryKeyPrefix) &&
         name.size() == kTemporaryKeyPrefix.size() + kTemporaryKeyDigitCount &&
         name.find_first_not_of("0123456789abcdef", kTemporaryKeyPrefix.size()) == std::string::npos;
}

json::object format_key(const proto::ApiKey& key) {
  json::object fields{{"name", key.name()},
                      {"role", get_role_name(key.role())},
                      {"allow", parse_optional_filter(key.allow_filter())},
                      {"deny", parse_optional_filter(key.deny_filter())},
                      {"revoked", key.is_revoked()}};
  if (!key.groups().empty()) {
    fields["groups"] = json::array(key.groups().begin(), key.groups().end());
  }
  if (key.has_batch_priority()) {
    fields["priority"] = "batch";
  }
  if (key.max_rate() != 0) {
    const auto whole_rate = static_cast<int64_t>(key.max_rate());
    fields["max_rate"] = static_cast<double>(whole_rate) == key.max_rate() ? json::value(whole_rate)
                                                                           : json::value(key.max_rate());
  }
  if (!key.field_types().empty()) {
    fields["field_types"] = parse_field_types(key);
  }
  if (needs_wall_conversion(key)) {
    fields["converting"] = true;
  }
  if (!key.disabled_reason().empty()) {
    fields["disabled_reason"] = key.disabled_reason();
  } else if (const Status syntax = check_wall_syntax(build_mandatory_filter(key));
             !syntax && !key.is_revoked()) {
    fields["disabled_reason"] = syntax.error().message;
  }
  return fields;
}

json::object parse_field_types(const proto::ApiKey& key) {
  const json::value field_types = parse_optional_filter(key.field_types());
  return serialize_field_types(field_types) ? field_types.get_object() : json::object();
}

std::string_view get_role_name(proto::KeyRole role) {
  return kRoleNames.at(role);
}

bool has_wall(const proto::ApiKey& key) {
  return !key.allow_filter().empty() || !key.deny_filter().empty();
}

bool needs_wall_conversion(const proto::ApiKey& key) {
  return has_wall(key) && key.value_rules() < kCurrentValueRules && !key.is_revoked();
}

bool lacks_value_rules(const proto::ApiKey& key) {
  return key.value_rules() == 0 && !key.allow_filter().empty() && !key.is_revoked();
}

std::string build_mandatory_filter(const proto::ApiKey& key) {
  if (!has_wall(key)) {
    return "";
  }
  const json::value deny = parse_optional_filter(key.deny_filter());
  const json::value allow = parse_optional_filter(key.allow_filter());
  const json::object field_types = parse_field_types(key);
  if ((!deny.is_null() && !is_json_object(deny)) || field_types.empty() != key.field_types().empty()) {
    return "null";
  }
  const auto format_wall = [&](json::value filter) {
    add_field_types(filter, field_types);
    return format_json(mark_wall_conditions(std::move(filter)));
  };
  return combine_filters(allow.is_null() ? "" : format_wall(allow),
                         deny.is_null() ? "" : format_wall(make_deny_filter(deny.as_object())));
}

Status check_wall_syntax(std::string_view mandatory_filter) {
  const Result<json::value> filter = parse_json(mandatory_filter.empty() ? "{}" : mandatory_filter);
  if (!filter || !std::ranges::all_of(view_elements(*filter), is_json_object)) {
    return make_error(ErrorCode::kInvalidArgument, "its wall does not parse: {}",
                      filter ? "allow, deny or field_types is malformed" : filter.error().message);
  }
  return {};
}

}  // namespace driftless
