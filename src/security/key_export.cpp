#include "security/key_export.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <set>

#include "access/wall_definition.h"
#include "common/hash.h"
#include "common/json.h"
#include "common/types.h"
#include "query/filter.h"
#include "security/api_key.h"

namespace driftless {
namespace {

namespace json = boost::json;

Result<proto::ApiKey> parse_key_line(Result<json::value> document, uint32_t default_rules) {
  DRIFTLESS_RETURN_IF_ERROR(document);
  if (!is_json_object(*document)) {
    return make_error(ErrorCode::kInvalidArgument, "a key must be an object, got {}",
                      abbreviate_json(*document));
  }
  json::object& fields = document->get_object();
  const json::value hash = fields["secret_sha256"];
  const json::value is_revoked = fields["revoked"];
  if (!hash.is_string() || hash.get_string().size() != 64 ||
      !std::ranges::all_of(hash.get_string(), absl::ascii_isxdigit)) {
    return make_error(ErrorCode::kInvalidArgument, "secret_sha256 must be 64 hexadecimal digits, got {}",
                      abbreviate_json(hash));
  }
  if (!is_revoked.is_bool()) {
    return make_error(ErrorCode::kInvalidArgument, "revoked must be a boolean, got {}",
                      abbreviate_json(is_revoked));
  }
  const json::value value_rules = fields.emplace("value_rules", default_rules).first->value();
  json::error_code error;
  const auto rules = value_rules.to_number<uint32_t>(error);
  if (error || rules == 0 || rules > kCurrentValueRules) {
    return make_error(ErrorCode::kInvalidArgument, "value_rules must be 1 to {}, got {}", kCurrentValueRules,
                      abbreviate_json(value_rules));
  }
  const json::value disabled_reason = fields["disabled_reason"];
  if (!disabled_reason.is_null() && (!disabled_reason.is_string() || disabled_reason.get_string().empty())) {
    return make_error(ErrorCode::kInvalidArgument, "disabled_reason must be a non-empty string, got {}",
                      abbreviate_json(disabled_reason));
  }
  fields.erase("disabled_reason");
  fields.erase("value_rules");
  fields.erase("secret_sha256");
  fields.erase("revoked");
  Result<proto::ApiKey> definition = parse_exported_key(*document);
  // Release 41f7d39 accepted walls that later ones refuse, and the wall of a revoked key has no effect.
  if (!definition && is_revoked.get_bool()) {
    fields.erase("allow");
    fields.erase("deny");
    definition = parse_exported_key(*document);
  }
  return definition.and_then([&](proto::ApiKey key) -> Result<proto::ApiKey> {
    key.set_secret_sha256(absl::HexStringToBytes(hash.get_string().c_str()));
    key.set_is_revoked(is_revoked.get_bool());
    key.set_value_rules(has_wall(key) ? rules : 0);
    key.set_disabled_reason(disabled_reason.is_null() ? "" : std::string(disabled_reason.get_string()));
    const std::string filter = key.is_revoked() ? "" : build_mandatory_filter(key);
    DRIFTLESS_RETURN_IF_ERROR(check_wall_syntax(filter));
    // The conversion disables a legacy key whose wall has an invalid condition.
    const bool is_in_use = rules == kCurrentValueRules && disabled_reason.is_null();
    DRIFTLESS_RETURN_IF_ERROR(parse_filter_text(is_in_use ? filter : ""));
    return key;
  });
}

void parse_wall_line(const json::value& definition, std::set<std::string>& names, ParsedKeys& parsed) {
  Result<proto::WallRecord> wall = parse_exported_wall(definition);
  if (wall && !names.insert(wall->name()).second) {
    wall = make_error(ErrorCode::kInvalidArgument, "the name \"{}\" is repeated", wall->name());
  }
  if (wall) {
    *parsed.list.add_walls() = std::move(*wall);
  } else {
    parsed.errors.push_back(
        {wall.error().code, fmt::format("wall {}: {}", abbreviate_json(definition), wall.error().message)});
    parsed.has_invalid_wall = true;
  }
}

}  // namespace

std::string format_wall_line(const proto::WallRecord& wall) {
  json::object line;
  line["wall"] = format_wall(wall);
  return format_json(line) + '\n';
}

std::string format_key_line(const proto::ApiKey& key) {
  json::object fields = format_key(key);
  fields["secret_sha256"] = encode_hex(key.secret_sha256());
  fields.erase("converting");
  if (key.value_rules() != 0) {
    fields["value_rules"] = key.value_rules();
  }
  return format_json(fields) + '\n';
}

ParsedKeys parse_key_lines(std::string_view lines) {
  return parse_key_lines_with_rules(lines, 2);
}

ParsedKeys parse_key_lines_with_rules(std::string_view lines, uint32_t default_rules) {
  ParsedKeys parsed;
  std::set<std::string> names;
  std::set<std::string> wall_names;
  for (const auto line :
       absl::StrSplit(absl::string_view(lines.data(), lines.size()), '\n', absl::SkipWhitespace())) {
    Result<json::value> document = parse_json({line.data(), line.size()});
    if (document && document->is_object() && document->get_object().contains("wall")) {
      parse_wall_line(document->at("wall"), wall_names, parsed);
      continue;
    }
    const json::value* name =
        document && document->is_object() ? document->get_object().if_contains("name") : nullptr;
    const std::string name_suffix =
        name == nullptr ? "" : fmt::format(" (its name is {})", abbreviate_json(*name));
    Result<proto::ApiKey> key = parse_key_line(std::move(document), default_rules);
    if (key && !names.insert(key->name()).second) {
      key = make_error(ErrorCode::kInvalidArgument, "the name \"{}\" is repeated", key->name());
    }
    if (key) {
      *parsed.list.add_keys() = std::move(*key);
    } else {
      const size_t key_number = parsed.list.keys_size() + parsed.errors.size() + 1;
      parsed.errors.push_back(
          {key.error().code, fmt::format("key {}: {}{}", key_number, key.error().message, name_suffix)});
    }
  }
  return parsed;
}

}  // namespace driftless
