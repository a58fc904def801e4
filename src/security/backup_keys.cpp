#include "security/backup_keys.h"

#include <set>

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
  return text;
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
  bool has_admin_key = false;
  DRIFTLESS_RETURN_IF_ERROR(visit_buffer_lines(end_lines, [&](const InputLine& line) {
    return parse_json(line.text).map([&](const boost::json::value& key) {
      if (const std::string name(key.at("name").as_string()); !start_names.contains(name)) {
        selected.warnings.push_back(
            fmt::format("API key {} is not saved: it was created during the backup", name));
        return;
      }
      has_admin_key |= key.at("role") == "admin" && !key.at("revoked").as_bool();
      selected.lines.append(line.text).push_back('\n');
    });
  }));
  if (!end_lines.empty() && !has_admin_key) {
    return make_error(ErrorCode::kConflict,
                      "all valid admin keys were created during the backup: take another");
  }
  return selected;
}

}  // namespace driftless
