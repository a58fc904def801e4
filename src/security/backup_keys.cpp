#include "security/backup_keys.h"

#include <set>

#include "access/wall_definition.h"
#include "common/json.h"
#include "schema/line_reader.h"
#include "security/api_key.h"
#include "security/key_export.h"
#include "security/key_table.h"

namespace driftless {

Result<std::string> format_key_table(const KeyTable& table) {
  std::string text;
  for (const auto& [name, key] : table.get_keys()) {
    if (lacks_value_rules(key)) {
      return tl::unexpected(make_pending_rules_error(name));
    }
    text += format_key_line(key);
  }
  for (const proto::WallRecord* wall : table.get_wall_table().get_index()->list_active_records()) {
    text += format_wall_line(*wall);
  }
  return text;
}

std::vector<std::string> add_lacking_walls(proto::KeyList& list, const proto::KeyList& other) {
  std::map<std::string, const proto::WallRecord*> walls_by_name;
  for (const proto::WallRecord& wall : list.walls()) {
    walls_by_name[wall.name()] = &wall;
  }
  std::vector<std::string> warnings;
  for (const proto::WallRecord& other_wall : other.walls()) {
    proto::WallRecord wall = other_wall;
    while (walls_by_name.contains(wall.name()) &&
           !have_same_definition(*walls_by_name.at(wall.name()), wall)) {
      wall = rename_wall_variant(std::move(wall));
    }
    if (const auto [entry, is_new] = walls_by_name.try_emplace(wall.name()); is_new) {
      entry->second = &(*list.add_walls() = wall);
      if (wall.name() != other_wall.name()) {
        warnings.push_back(fmt::format("the wall {} has changed, so its earlier form holds too, as {}",
                                       other_wall.name(), wall.name()));
      }
    }
  }
  return warnings;
}

Result<BackupKeys> select_backup_keys(std::string_view start_lines, std::string_view end_lines) {
  std::set<std::string> start_names;
  DRIFTLESS_RETURN_IF_ERROR(visit_buffer_lines(start_lines, [&](const InputLine& line) {
    return parse_json(line.text).map([&](const boost::json::value& key) {
      boost::json::error_code error;
      if (const boost::json::value* name = key.find_pointer("/name", error);
          name != nullptr && name->is_string()) {
        start_names.emplace(name->get_string());
      }
    });
  }));
  BackupKeys selected;
  bool has_key = false;
  bool has_admin_key = false;
  DRIFTLESS_RETURN_IF_ERROR(visit_buffer_lines(end_lines, [&](const InputLine& line) {
    return parse_json(line.text).map([&](const boost::json::value& key) {
      if (key.as_object().contains("wall")) {
        return;
      }
      has_key = true;
      if (const std::string name(key.at("name").as_string()); !start_names.contains(name)) {
        selected.warnings.push_back(
            fmt::format("API key {} is not saved: it was created during the backup", name));
        return;
      }
      has_admin_key |= key.at("role") == "admin" && !key.at("revoked").as_bool();
      selected.lines.append(line.text).push_back('\n');
    });
  }));
  if (has_key && !has_admin_key) {
    return make_error(ErrorCode::kConflict,
                      "all valid admin keys were created during the backup: take another");
  }
  ParsedKeys end = parse_key_lines(end_lines);
  const ParsedKeys start = parse_key_lines(start_lines);
  if (start.has_invalid_wall || end.has_invalid_wall) {
    return tl::unexpected((start.has_invalid_wall ? start : end).errors.back());
  }
  std::ranges::move(add_lacking_walls(end.list, start.list), std::back_inserter(selected.warnings));
  for (const proto::WallRecord& wall : end.list.walls()) {
    selected.lines += format_wall_line(wall);
  }
  if (const std::vector<Error> errors = parse_key_lines(selected.lines).errors; !errors.empty()) {
    return make_error(ErrorCode::kConflict, "a restore would refuse an API key, so revoke it: {}",
                      errors.front().message);
  }
  return selected;
}

Status check_backup_keys(const ParsedKeys& keys, bool skips_invalid_keys) {
  if (keys.has_invalid_wall) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a wall cannot be restored, and leaving it out would lift it");
  }
  if (!keys.errors.empty() && !skips_invalid_keys) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} API keys cannot be restored: add --skip-invalid to leave them out",
                      keys.errors.size());
  }
  return {};
}

}  // namespace driftless
