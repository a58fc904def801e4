#include "access/wall_definition.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>

#include "access/wall_index.h"
#include "common/json.h"
#include "query/filter_binding.h"

namespace driftless {
namespace {

namespace json = boost::json;

Status parse_principals(std::string_view field, const json::value& list, proto::WallRecord& wall) {
  if (!list.is_array() || !std::ranges::all_of(list.get_array(), &json::value::is_string)) {
    return make_error(ErrorCode::kInvalidArgument, "{} must be a list of principals, got {}", field,
                      abbreviate_json(list));
  }
  std::set<std::string> principals;
  for (const json::value& principal : list.get_array()) {
    const std::string_view text = principal.get_string();
    DRIFTLESS_RETURN_IF_ERROR(validate_principal(text));
    if (text.starts_with(kKeyPrincipal)) {
      if (const Status status = validate_record_name(json::string(text.substr(kKeyPrincipal.size())));
          !status) {
        return make_error(ErrorCode::kInvalidArgument, "a principal key:NAME names one key, whose {}",
                          status.error().message);
      }
    }
    principals.emplace(principal.get_string());
  }
  wall.mutable_principals()->Assign(principals.begin(), principals.end());
  return {};
}

}  // namespace

Result<proto::WallRecord> parse_wall_members(const json::value& definition) {
  if (!is_json_object(definition)) {
    return make_error(ErrorCode::kInvalidArgument, "a wall must be an object, got {}",
                      abbreviate_json(definition));
  }
  json::object members = definition.get_object();
  for (const auto& [name, value] : members) {
    if (name != "name" && name != "filter" && name != "allow_only" && name != "deny" &&
        name != "field_types") {
      return make_error(ErrorCode::kInvalidArgument,
                        "unknown field \"{}\": expected name, filter, allow_only or deny",
                        abbreviate_text(name, 80));
    }
  }
  DRIFTLESS_RETURN_IF_ERROR(validate_record_name(members["name"]));
  proto::WallRecord wall;
  wall.set_format_version(kWallFormatVersion);
  wall.set_is_allow_only(!members["allow_only"].is_null());
  if (wall.is_allow_only() != members["deny"].is_null()) {
    return make_error(ErrorCode::kInvalidArgument, "a wall needs either allow_only or deny, got {}",
                      wall.is_allow_only() ? "both" : "neither");
  }
  const std::string_view list_name = wall.is_allow_only() ? "allow_only" : "deny";
  DRIFTLESS_RETURN_IF_ERROR(parse_principals(list_name, members[list_name], wall));
  const std::span<const json::value> parts = view_elements(members["filter"]);
  if (!std::ranges::all_of(parts, is_json_object) ||
      std::ranges::all_of(parts, [](const json::value& part) { return part.get_object().empty(); })) {
    return make_error(ErrorCode::kInvalidArgument, "filter must have at least one condition, got {}",
                      abbreviate_json(members["filter"]));
  }
  wall.set_filter(format_json(members["filter"]));
  // The name does not count, since a load and a restore store copies under longer ones.
  if (wall.ByteSizeLong() > kMaxWallDefinitionBytes) {
    return make_error(ErrorCode::kTooLarge, "the wall has {} bytes, the limit is {}", wall.ByteSizeLong(),
                      kMaxWallDefinitionBytes);
  }
  wall.set_name(std::string(members["name"].get_string()));
  return wall;
}

Status validate_record_name(const json::value& name) {
  const std::string_view text = name.is_string() ? name.get_string().subview() : "";
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("-_.@").find(character) != std::string_view::npos;
  };
  if (text.empty() || text.size() > kMaxWallNameBytes || !std::ranges::all_of(text, is_allowed)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "name must be 1 to {} ASCII letters, digits and -_.@, got {}", kMaxWallNameBytes,
                      abbreviate_json(name));
  }
  return {};
}

Result<proto::WallRecord> parse_wall_definition(const json::value& definition, FilterBinder& binder) {
  Result<proto::WallRecord> wall = parse_wall_members(definition);
  DRIFTLESS_RETURN_IF_ERROR(wall);
  DRIFTLESS_RETURN_IF_ERROR(binder.bind_filter(definition.at("filter")));
  return serialize_field_types(binder.get_field_types()).map([&](std::string types) {
    wall->set_field_types(std::move(types));
    return std::move(*wall);
  });
}

Result<proto::WallRecord> parse_exported_wall(const json::value& definition) {
  Result<proto::WallRecord> wall = parse_wall_members(definition);
  DRIFTLESS_RETURN_IF_ERROR(wall);
  if (const json::value* field_types = definition.get_object().if_contains("field_types")) {
    Result<std::string> types = serialize_field_types(*field_types);
    DRIFTLESS_RETURN_IF_ERROR(types);
    wall->set_field_types(std::move(*types));
  }
  DRIFTLESS_RETURN_IF_ERROR(bind_wall_filter(*wall).and_then(parse_filter));
  return wall;
}

json::object format_wall(const proto::WallRecord& wall) {
  json::object members{{"name", wall.name()}};
  members["filter"] = parse_json(wall.filter()).value_or(nullptr);
  members[wall.is_allow_only() ? "allow_only" : "deny"] =
      json::array(wall.principals().begin(), wall.principals().end());
  if (!wall.field_types().empty()) {
    members["field_types"] = parse_json(wall.field_types()).value_or(nullptr);
  }
  return members;
}

proto::WallRecord rename_wall_variant(proto::WallRecord wall) {
  wall.clear_revision();
  const std::string suffix = fmt::format(".backup-{:016x}", compute_wall_digest(wall));
  wall.set_name(wall.name().substr(0, kMaxWallNameBytes - suffix.size()) + suffix);
  return wall;
}

Result<std::string> serialize_field_types(const json::value& field_types) {
  const auto is_type = [](const json::key_value_pair& member) {
    const json::object* options = member.value().if_object();
    return options != nullptr && options->size() == 1 + options->count(kFormatOption) &&
           parse_condition_type(*options).value_or(FieldType()) != FieldType();
  };
  if (!field_types.is_object() || !std::ranges::all_of(field_types.get_object(), is_type)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "field_types must give each of its fields a type and an optional format, got {}",
                      abbreviate_json(field_types));
  }
  return field_types.get_object().empty() ? "" : format_json(field_types);
}

}  // namespace driftless
