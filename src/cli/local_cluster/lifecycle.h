// `cluster up`, `cluster start` and `cluster down`.
#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

#include "cli/local_cluster/manifest.h"

namespace driftless {

struct ClusterUpRequest {
  std::filesystem::path directory;
  std::filesystem::path model_path;  // Empty means the default model, or that of the existing cluster.
  Duration timeout{};
  // Applies the flags that were given to the default options, or to those of the existing cluster.
  std::function<void(LocalClusterOptions&, bool is_new)> apply_flags;
};

struct RunningCluster {
  Manifest manifest;
  size_t shard_count = 0;
};

// Creates or resumes the cluster: starts every process that is not running, and waits until all replicas
// are verified. If a new cluster fails to start, its processes are stopped; an existing one keeps running.
[[nodiscard]] Result<RunningCluster> start_cluster(const ClusterUpRequest& request);

// Starts one stopped process with the argv in cluster.json, and waits until it answers.
[[nodiscard]] Result<ProcessEntry> start_named_process(const std::filesystem::path& directory,
                                                       std::string_view name);

// Stops every process, and keeps the data.
[[nodiscard]] Status stop_cluster(const std::filesystem::path& directory);

}  // namespace driftless
