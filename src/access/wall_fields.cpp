#include "access/wall_fields.h"

#include "common/json.h"
#include "common/unicode.h"
#include "schema/passage.h"

namespace driftless {
namespace {

namespace json = boost::json;

// No filter distinguishes null from an absent field.
json::object select_wall_members(const json::object& metadata, const WallFields& fields) {
  json::object values;
  for (const auto& [name, value] : metadata) {
    if (!value.is_null() && (!fields || fields->contains(fold_field_name(name)))) {
      values[name] = value;
    }
  }
  return values;
}

}  // namespace

Result<WallRemoval> parse_wall_removal(std::string_view value) {
  if (value.empty() || value == "refuse") {
    return WallRemoval::kRefuse;
  }
  if (value != "allow" && value != "strict") {
    return make_error(ErrorCode::kInvalidArgument, "{} must be allow, refuse or strict, got \"{}\"",
                      kWallRemovalHeader, make_printable(abbreviate_text(value, 80)));
  }
  return value == "allow" ? WallRemoval::kAllow : WallRemoval::kStrict;
}

std::string fold_field_name(std::string_view name) {
  return remove_punctuation(fold_text(name));
}

std::string select_wall_values(std::string_view metadata, const WallFields& fields) {
  return format_json(select_wall_members(parse_metadata(metadata), fields));
}

std::optional<WallFieldChange> find_wall_field_change(const WallFields& fields, WallRemoval removal,
                                                      std::string_view stored_metadata,
                                                      std::string_view new_metadata) {
  if (removal == WallRemoval::kAllow || (fields && fields->empty()) || stored_metadata == new_metadata) {
    return std::nullopt;
  }
  const json::object written = parse_metadata(new_metadata);
  json::object before = parse_metadata(stored_metadata);
  if (removal == WallRemoval::kRefuseOmission) {
    // Canonically equivalent names are one field.
    std::set<std::string> written_names;
    for (const auto& member : written) {
      written_names.insert(normalize_text(member.key()));
    }
    for (const auto& [name, value] : std::exchange(before, written)) {
      if (!written_names.contains(normalize_text(name))) {
        before[name] = value;
      }
    }
  }
  before = select_wall_members(before, fields);
  const json::object after = select_wall_members(written, fields);
  if (before == after) {
    return std::nullopt;
  }
  return WallFieldChange{format_json(before), format_json(after)};
}

}  // namespace driftless
