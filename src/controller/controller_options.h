// The settings of a controller process.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "controller/coordinator/coordinator.h"
#include "controller/planning/shard_splits.h"
#include "membership/etcd_client.h"
#include "rpc/credentials.h"

namespace driftless {

inline constexpr uint32_t kMaxReplicaCount = 7;

struct ControllerOptions {
  std::string name;
  std::string zone;  // May be empty.
  std::string listen_address;
  // Empty means the bound address.
  std::string advertised_address;
  std::filesystem::path data_directory;
  std::vector<std::string> etcd_urls;
  std::vector<std::string> etcd_zones;  // Empty, or one for each URL.
  EtcdUser etcd_user;
  RpcCredentials credentials;

  // These apply only when this controller creates the cluster. An empty path means the default model.
  std::filesystem::path model_path;
  uint32_t shard_count = 4;
  uint32_t replica_count = 3;

  // See DriftServiceOptions.
  std::filesystem::path active_model_copy_path;
  CoordinatorOptions coordinator;
  // etcd keeps between one and two intervals of history.
  Duration compaction_interval = std::chrono::minutes(5);
};

}  // namespace driftless
