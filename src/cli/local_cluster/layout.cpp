#include "cli/local_cluster/layout.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "common/concurrency/thread_pool.h"
#include "common/hash.h"
#include "rpc/transport_security.h"

namespace driftless {
namespace {

using Arguments = std::vector<std::string>;

std::string make_address(uint32_t port) {
  return fmt::format("127.0.0.1:{}", port);
}

std::string join_list(const std::vector<std::string>& items) {
  return fmt::format("{}", fmt::join(items, ","));
}

void append_arguments(Arguments& argv, const Arguments& arguments) {
  argv.insert(argv.end(), arguments.begin(), arguments.end());
}

// Returns the zone of the process with this index among those of its role. options must have zones.
std::string make_zone_name(const LocalClusterOptions& options, size_t index) {
  return fmt::format("zone-{}", index % options.zone_count);
}

Arguments make_zone_arguments(const Manifest& manifest, const ProcessEntry& process) {
  const LocalClusterOptions& options = manifest.options;
  if (options.zone_count == 0) {
    return {};
  }
  if (process.role == "etcd") {
    // Writes can resume only after etcd has replaced a leader in the lost zone.
    return {"--heartbeat-interval=50", "--election-timeout=500"};
  }
  const std::vector<std::string> addresses = manifest.list_addresses(process.role);
  Arguments argv{"--zone",
                 make_zone_name(options, std::ranges::find(addresses, process.address) - addresses.begin())};
  if (process.role == "controller") {
    std::vector<std::string> etcd_zones;
    while (etcd_zones.size() < options.etcd_member_count) {
      etcd_zones.push_back(make_zone_name(options, etcd_zones.size()));
    }
    append_arguments(argv, {"--etcd-zones", join_list(etcd_zones)});
  }
  return argv;
}

Status check_options(const LocalClusterOptions& options, const std::optional<Manifest>& previous) {
  if (options.replica_count > options.node_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--replicas is {}, but may not exceed --nodes, which is {}", options.replica_count,
                      options.node_count);
  }
  if (options.uses_tls && options.is_insecure) {
    return make_error(ErrorCode::kInvalidArgument, "--tls excludes --insecure");
  }
  for (const Arguments* arguments :
       {&options.node_arguments, &options.gateway_arguments, &options.controller_arguments}) {
    if (!options.is_insecure && std::ranges::count(*arguments, "--insecure") != 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "a process's extra arguments have --insecure, but the others would use TLS: replace "
                        "those arguments, or pass --insecure to `cluster up`");
    }
  }
  if (!previous) {
    return {};
  }
  if (options.is_insecure && previous->plain_etcd_peers.size() != previous->options.etcd_member_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--insecure cannot be turned on for the cluster in {}: restore a backup into a new one",
                      options.directory);
  }
  if (options.uses_tls != previous->options.uses_tls) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--tls cannot change for the cluster in {}: restore a backup into a new one",
                      options.directory);
  }
  struct Constraint {
    std::string_view flag;
    uint32_t LocalClusterOptions::*field;
    bool may_increase;
  };
  constexpr Constraint kConstraints[] = {{"--shards", &LocalClusterOptions::shard_count, false},
                                         {"--replicas", &LocalClusterOptions::replica_count, false},
                                         {"--etcd-members", &LocalClusterOptions::etcd_member_count, false},
                                         {"--controllers", &LocalClusterOptions::controller_count, false},
                                         {"--base-port", &LocalClusterOptions::base_port, false},
                                         {"--nodes", &LocalClusterOptions::node_count, true},
                                         {"--gateways", &LocalClusterOptions::gateway_count, true}};
  for (const auto& [flag, field, may_increase] : kConstraints) {
    const uint32_t stored = previous->options.*field;
    if (options.*field < stored || (options.*field > stored && !may_increase)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is {}, but the cluster in {} has {}, which cannot {}", flag, options.*field,
                        options.directory, stored, may_increase ? "decrease" : "change");
    }
  }
  return {};
}

std::string make_peer_url(const Manifest& manifest, const ProcessEntry& member) {
  return (manifest.plain_etcd_peers.contains(member.name) ? "http://" : "https://") +
         make_address(member.ports[1]);
}

Arguments make_tls_arguments(const LocalClusterOptions& options, const ProcessEntry& process) {
  if (options.is_insecure) {
    return {};
  }
  Arguments argv;
  if (process.role == "etcd") {
    const TlsOptions tls = make_member_tls_options(options.get_tls_directory());
    for (const std::string prefix : {"--", "--peer-"}) {
      append_arguments(
          argv, {prefix + "client-cert-auth", prefix + "trusted-ca-file=" + tls.authority_file.string(),
                 prefix + "cert-file=" + tls.certificate_file.string(),
                 prefix + "key-file=" + tls.key_file.string()});
    }
  } else {
    append_arguments(argv, {"--tls-directory", options.get_tls_directory()});
    append_arguments(argv, options.uses_tls ? Arguments() : Arguments{"--plain-http"});
  }
  return argv;
}

// Changes only what TLS needs, so that an edit of cluster.json lasts. Repeating it changes nothing.
void migrate_arguments_to_tls(const Manifest& manifest, ProcessEntry& process) {
  std::vector<std::pair<std::string, std::string>> url_replacements;
  for (const ProcessEntry& member : manifest.processes) {
    if (member.role == "etcd") {
      url_replacements.emplace_back("http://" + member.address, "https://" + member.address);
      url_replacements.emplace_back("http://" + make_address(member.ports[1]),
                                    make_peer_url(manifest, member));
    }
  }
  for (std::string& argument : process.argv) {
    absl::StrReplaceAll(url_replacements, &argument);
  }
  if (const Arguments tls_arguments = make_tls_arguments(manifest.options, process);
      std::ranges::count(process.argv, tls_arguments.front()) == 0) {
    append_arguments(process.argv, tls_arguments);
  }
}

// An earlier release had no --insecure, and ran as with it. So that flag keeps the processes' arguments.
bool have_options_changed(const Manifest& previous, LocalClusterOptions options) {
  options.is_insecure &= previous.format_version > 1;
  return options != previous.options;
}

Arguments make_etcd_arguments(const Manifest& manifest, const ProcessEntry& process) {
  std::vector<std::string> peers;
  for (const ProcessEntry& peer : manifest.processes) {
    if (peer.role == "etcd") {
      peers.push_back(fmt::format("{}={}", peer.name, make_peer_url(manifest, peer)));
    }
  }
  const std::string client_url = manifest.options.get_etcd_url_prefix() + process.address;
  const std::string peer_url = make_peer_url(manifest, process);
  Arguments argv{"--name=" + process.name,
                 "--data-dir=" + process.data_directory,
                 "--listen-client-urls=" + client_url,
                 "--advertise-client-urls=" + client_url,
                 "--listen-peer-urls=" + peer_url,
                 "--initial-advertise-peer-urls=" + peer_url,
                 "--initial-cluster=" + join_list(peers),
                 fmt::format("--initial-cluster-token={:x}", hash_bytes(manifest.options.directory)),
                 "--pre-vote",
                 "--snapshot-count=1000",  // etcd keeps this many log entries in memory.
                 "--logger=zap"};
  append_arguments(argv, make_tls_arguments(manifest.options, process));
  append_arguments(argv, make_zone_arguments(manifest, process));
  return argv;
}

Arguments make_role_arguments(const Manifest& manifest, const ProcessEntry& process) {
  const LocalClusterOptions& options = manifest.options;
  const std::string second_address = make_address(process.ports[1]);
  const std::string controllers = join_list(manifest.list_addresses("controller"));
  Arguments argv{process.role, "--name", process.name, "--listen", process.address};
  append_arguments(argv, {"--data-directory", process.data_directory, "--model", get_model_path(options)});
  append_arguments(argv, make_tls_arguments(options, process));
  append_arguments(argv, make_zone_arguments(manifest, process));
  if (process.role == "gateway") {
    append_arguments(argv, {"--rpc-listen", second_address, "--controllers", controllers});
    append_arguments(argv, options.gateway_arguments);
  } else if (process.role == "node") {
    const size_t thread_count = options.node_thread_count > 0
                                    ? options.node_thread_count
                                    : std::max<size_t>(1, get_core_count() / options.node_count);
    append_arguments(argv, {"--metrics-listen", second_address, "--controllers", controllers});
    append_arguments(argv, {"--node-threads", std::to_string(thread_count)});
    append_arguments(argv, options.node_arguments);
  } else {
    append_arguments(argv, {"--metrics-listen", second_address});
    append_arguments(argv,
                     {"--etcd", join_list(manifest.list_addresses("etcd", options.get_etcd_url_prefix()))});
    append_arguments(argv, {"--shards", std::to_string(options.shard_count)});
    append_arguments(argv, {"--replicas", std::to_string(options.replica_count)});
    append_arguments(argv, {"--initial-nodes", std::to_string(options.node_count)});
    if (options.is_fault_injection_enabled) {
      argv.emplace_back("--enable-fault-injection");
    }
    append_arguments(argv, options.controller_arguments);
  }
  return argv;
}

// Appends the processes that the options call for and the manifest lacks. The gateways' HTTP ports come
// first.
Status add_missing_processes(Manifest& manifest) {
  const LocalClusterOptions& options = manifest.options;
  uint32_t next_port = options.base_port + 2 * manifest.processes.size();
  const std::pair<std::string, uint32_t> role_counts[] = {{"gateway", options.gateway_count},
                                                          {"node", options.node_count},
                                                          {"controller", options.controller_count},
                                                          {"etcd", options.etcd_member_count}};
  for (const auto& [role, count] : role_counts) {
    const auto first_index = static_cast<uint32_t>(manifest.list_addresses(role).size());
    const uint32_t added_count = count - std::min(count, first_index);
    for (uint32_t offset = 0; offset < added_count; ++offset) {
      const uint32_t port = next_port + offset;
      manifest.processes.push_back(
          {.name = fmt::format("{}-{}", role, first_index + offset),
           .role = role,
           .address = make_address(port),
           .ports = {static_cast<uint16_t>(port), static_cast<uint16_t>(port + added_count)}});
    }
    next_port += 2 * added_count;
  }
  if (next_port - 1 > std::numeric_limits<uint16_t>::max()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--base-port {} needs ports up to {}, but the limit is 65535", options.base_port,
                      next_port - 1);
  }
  return {};
}

}  // namespace

std::filesystem::path get_model_path(const LocalClusterOptions& options) {
  return std::filesystem::path(options.directory) / "initial.model";
}

void secure_etcd_peer(Manifest& manifest, ProcessEntry& member) {
  manifest.plain_etcd_peers.erase(member.name);
  migrate_arguments_to_tls(manifest, member);
}

Result<Manifest> plan_layout(const LocalClusterOptions& options, const std::optional<Manifest>& previous,
                             const Executables& executables) {
  DRIFTLESS_RETURN_IF_ERROR(check_options(options, previous));
  Manifest manifest = previous.value_or(Manifest());
  manifest.options = options;
  manifest.format_version = kManifestVersion;
  DRIFTLESS_RETURN_IF_ERROR(add_missing_processes(manifest));
  for (const ProcessEntry& process : manifest.processes) {
    if (options.is_insecure && process.role == "etcd") {
      manifest.plain_etcd_peers.insert(process.name);
    }
  }
  for (ProcessEntry& process : manifest.processes) {
    const bool is_etcd = process.role == "etcd";
    if (process.argv.empty() || have_options_changed(*previous, options)) {
      process.data_directory = fmt::format("{}/{}", options.directory, process.name);
      process.log_file = fmt::format("{}/logs/{}.log", options.directory, process.name);
      process.argv = {""};
      append_arguments(process.argv, is_etcd ? make_etcd_arguments(manifest, process)
                                             : make_role_arguments(manifest, process));
    } else if (manifest.needs_tls_migration()) {
      if (std::ranges::count(process.argv, "--insecure") != 0) {
        return make_error(
            ErrorCode::kInvalidArgument,
            "the argv of {} in {} has --insecure, but the other processes would use TLS: remove "
            "that argument, or pass --insecure to `cluster up`",
            process.name, kManifestFileName);
      }
      migrate_arguments_to_tls(manifest, process);
    }
    // Outside the condition, so that the manifests of earlier releases get it too.
    if (process.role == "controller" && std::ranges::count(process.argv, "--active-model-copy") == 0) {
      append_arguments(process.argv, {"--active-model-copy", get_model_path(options)});
    }
    process.argv.front() = is_etcd ? executables.etcd : executables.driftless;
  }
  return manifest;
}

}  // namespace driftless
