#include "cli/local_cluster/manifest.h"

#include <boost/describe/class.hpp>

#include "common/files/file.h"
#include "common/json.h"

namespace driftless {

BOOST_DESCRIBE_STRUCT(LocalClusterOptions, (),
                      (directory, shard_count, replica_count, node_count, gateway_count, controller_count,
                       etcd_member_count, zone_count, base_port, node_thread_count,
                       is_fault_injection_enabled, uses_tls, is_insecure, node_arguments, gateway_arguments,
                       controller_arguments))
BOOST_DESCRIBE_STRUCT(ProcessEntry, (),
                      (name, role, pid, start_token, argv, address, ports, data_directory, log_file))

namespace {

namespace json = boost::json;

// In version 1, a cluster without uses_tls has no TLS at all.
void migrate_manifest(json::object& manifest) {
  json::object& options = manifest.at("options").as_object();
  json::array plain_peers;
  for (const json::value& process : manifest.at("processes").as_array()) {
    if (process.at("role") == "etcd" && !options.at("uses_tls").as_bool()) {
      plain_peers.push_back(process.at("name"));
    }
  }
  options["is_insecure"] = false;
  manifest["plain_etcd_peers"] = std::move(plain_peers);
}

Result<Manifest> convert_manifest(json::value value) {
  try {
    const int format_version = json::value_to<int>(value.at("format_version"));
    if (format_version < 1 || format_version > kManifestVersion) {
      return make_error(ErrorCode::kCorruption, "format_version is {}, but this program reads 1 to {}",
                        format_version, kManifestVersion);
    }
    if (format_version == 1) {
      migrate_manifest(value.as_object());
    }
    value.at("options").as_object().emplace("zone_count", 0);  // Releases before 0.3.0 have no zones.
    return Manifest{json::value_to<LocalClusterOptions>(value.at("options")),
                    json::value_to<std::vector<ProcessEntry>>(value.at("processes")),
                    json::value_to<std::set<std::string>>(value.at("plain_etcd_peers")), format_version};
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kCorruption, "a field is missing or invalid: {}", exception.what());
  }
}

}  // namespace

std::vector<std::string> Manifest::list_addresses(std::string_view role, std::string_view prefix) const {
  std::vector<std::string> addresses;
  for (const ProcessEntry& process : processes) {
    if (process.role == role) {
      addresses.push_back(std::string(prefix) + process.address);
    }
  }
  return addresses;
}

Result<std::optional<Manifest>> read_manifest(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kManifestFileName;
  std::error_code error;
  if (!std::filesystem::exists(path, error) && !error) {
    return std::nullopt;
  }
  auto manifest = read_file(path)
                      .and_then([](const std::string& text) { return parse_json(text); })
                      .and_then(convert_manifest);
  if (!manifest) {
    return make_error(manifest.error().code, "cannot read {}: {}", path.string(), manifest.error().message);
  }
  return std::move(*manifest);
}

Status write_manifest(const Manifest& manifest) {
  const json::object value{
      {"format_version", manifest.format_version},
      {"gateways", json::value_from(manifest.list_addresses("gateway", manifest.options.get_url_prefix()))},
      {"processes", json::value_from(manifest.processes)},
      {"plain_etcd_peers", json::value_from(manifest.plain_etcd_peers)},
      {"options", json::value_from(manifest.options)}};
  return write_file_atomically(std::filesystem::path(manifest.options.directory) / kManifestFileName,
                               json::serialize(value) + "\n");
}

}  // namespace driftless
