// The settings of a node process.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "index/scan_engine.h"
#include "replication/replica_options.h"
#include "rpc/credentials.h"

namespace driftless {

struct NodeOptions {
  std::string name;
  std::string zone;  // May be empty.
  std::string listen_address;
  std::string advertised_address;  // Empty means the bound address.
  std::vector<std::string> controller_addresses;
  std::filesystem::path data_directory;
  std::filesystem::path model_path;  // Seeds the model store. May be empty.
  RpcCredentials credentials;

  // scan.thread_count is also the size of the pools for writes and for background work.
  ScanEngineOptions scan;
  ReplicaOptions replication;
  // The longest time between two passes of the ErasureService.
  std::chrono::seconds erasure_interval = std::chrono::hours(12);
  // See VectorManagerOptions::is_throttled.
  bool is_repair_throttled = true;
  // See VectorManagerOptions::may_copy_vectors.
  bool may_copy_vectors = true;
};

}  // namespace driftless
