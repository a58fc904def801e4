// DIR/cluster.json: the processes of a cluster that runs on one machine.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cli/local_cluster/process.h"

namespace driftless {

inline constexpr std::string_view kManifestFileName = "cluster.json";
// Version 3 has the fields of version 2. It keeps an earlier release from starting on the migrated data.
inline constexpr int kManifestVersion = 3;

// What `cluster up` was asked for. It is kept, so that a later `cluster up` needs no flags.
struct LocalClusterOptions {
  std::string directory;  // Absolute.
  uint32_t shard_count = 4;
  uint32_t replica_count = 3;
  uint32_t node_count = 3;
  uint32_t gateway_count = 2;
  uint32_t controller_count = 2;
  uint32_t etcd_member_count = 3;
  uint32_t zone_count = 0;  // Zero declares no zones.
  uint32_t base_port = 7700;
  uint32_t node_thread_count = 0;  // Zero divides the cores among the nodes.
  bool is_fault_injection_enabled = false;
  bool uses_tls = false;     // On the HTTP API and the metrics ports.
  bool is_insecure = false;  // Whether RPC and etcd go without TLS too.
  std::vector<std::string> node_arguments;
  std::vector<std::string> gateway_arguments;
  std::vector<std::string> controller_arguments;

  std::string get_url_prefix() const { return uses_tls ? "https://" : "http://"; }
  std::string get_etcd_url_prefix() const { return is_insecure ? "http://" : "https://"; }
  std::filesystem::path get_tls_directory() const { return std::filesystem::path(directory) / "tls"; }

  bool operator==(const LocalClusterOptions&) const = default;
};

struct ProcessEntry {
  std::string name;
  std::string role;  // "etcd", "controller", "node" or "gateway".
  pid_t pid = 0;     // Of the last start.
  std::string start_token;
  std::vector<std::string> argv;
  // For HTTP on a gateway and on etcd, and otherwise for RPC.
  std::string address;
  // The port of `address`, and then that of a gateway's RPC, of etcd's peers, or of /metrics.
  std::vector<uint16_t> ports;
  std::string data_directory;
  std::string log_file;

  ProcessIdentity get_identity() const { return {pid, start_token}; }
};

struct Manifest {
  LocalClusterOptions options;
  std::vector<ProcessEntry> processes;
  // The etcd members that the others call without TLS. etcd stores their URLs, so no flag can change that.
  std::set<std::string> plain_etcd_peers;
  // Lower if the processes and their arguments are those of an earlier release.
  int format_version = kManifestVersion;

  bool is_of_earlier_release() const { return format_version < kManifestVersion; }
  bool needs_tls_migration() const { return !options.is_insecure && !plain_etcd_peers.empty(); }
  // Returns the addresses of the processes with this role, each after the prefix.
  std::vector<std::string> list_addresses(std::string_view role, std::string_view prefix = "") const;
};

// Returns nothing if the directory has no cluster.json.
[[nodiscard]] Result<std::optional<Manifest>> read_manifest(const std::filesystem::path& directory);

[[nodiscard]] Status write_manifest(const Manifest& manifest);

}  // namespace driftless
