#include "backup/repository_json.h"

#include <absl/time/time.h>

#include "common/json.h"

namespace driftless {

namespace json = boost::json;

// All fields of the message are strings, and the JSON has their names.
json::object format_repository_location(const proto::RepositoryLocation& location) {
  const google::protobuf::Reflection& reflection = *proto::RepositoryLocation::GetReflection();
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  reflection.ListFields(location, &fields);
  json::object members;
  for (const google::protobuf::FieldDescriptor* field : fields) {
    members[field->name()] = reflection.GetString(location, field);
  }
  return members;
}

Result<proto::RepositoryLocation> parse_repository_location(const json::value& value) {
  if (!is_json_object(value) || !value.get_object().contains("url")) {
    return make_error(ErrorCode::kInvalidArgument, "repository must be an object with the field url");
  }
  proto::RepositoryLocation location;
  for (const auto& [name, member] : value.get_object()) {
    const auto* field = proto::RepositoryLocation::GetDescriptor()->FindFieldByName(std::string(name));
    if (field == nullptr || !member.is_string()) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "the field \"{}\" of repository is unknown or no string: expected url, token, endpoint, "
          "region, access_key_id, secret_access_key, session_token or ca_bundle",
          abbreviate_text(name, 80));
    }
    proto::RepositoryLocation::GetReflection()->SetString(&location, field, std::string(member.get_string()));
  }
  return location;
}

json::object format_backup_entry(const BackupEntry& entry) {
  constexpr std::array kStageNames = {"unfinished", "complete", "aborted", "damaged"};
  json::object members{{"backup", entry.id}, {"state", kStageNames.at(to_underlying(entry.stage))}};
  if (entry.stage == BackupStage::kComplete) {
    const proto::BackupManifestObject& manifest = entry.manifest;
    members["start_time"] =
        absl::FormatTime("%FT%TZ", absl::FromUnixSeconds(manifest.start_time_s()), absl::UTCTimeZone());
    members["space"] = format_space_id(SpaceId{manifest.space()});
    members["passage_count"] = manifest.totals().passage_count();
    members["size_bytes"] = manifest.totals().size_bytes();
    members["uploaded_bytes"] = manifest.totals().uploaded_bytes();
  }
  return members;
}

}  // namespace driftless
