// The settings and services that a node gives to its replicas.
#pragma once

#include <filesystem>
#include <functional>

#include "proto/control.pb.h"
#include "replica/vectors/vector_replica.h"
#include "replication/pause_monitor.h"
#include "replication/replica_options.h"
#include "rpc/credentials.h"
#include "storage/database_hooks.h"
#include "storage/shard_store.h"

namespace driftless {

class RestrictionSource;

struct ReplicaHostOptions {
  std::string name;
  std::filesystem::path data_directory;
  RpcCredentials credentials;
  size_t thread_count = 1;
  ReplicaOptions replication;
  const StorageMigration* migration = nullptr;      // See DatabaseHooks.
  const RestrictionSource* restrictions = nullptr;  // The walls to which requests refer.
  // Creates a replica's vector side, and starts its background work. Thread-safe.
  std::function<std::shared_ptr<VectorReplica>(std::shared_ptr<ShardStore>, VectorReplicaHooks)> open_vectors;
  // See PauseMonitor. Runs on the loop's thread.
  std::function<PauseId()> find_unconfirmed_pause;
  // Whether large changes by filter should slow down for lack of disk space or memory. Thread-safe.
  std::function<bool()> should_throttle_changes = [] { return false; };
  // The disk's sizes are zero while they are unknown. Thread-safe.
  std::function<proto::NodeResources()> get_resources = [] { return proto::NodeResources(); };
  // A snapshot of the shard has not fitted on the disk. Thread-safe.
  std::function<void(ShardId)> on_snapshot_shortage = [](ShardId /*shard*/) {};
};

}  // namespace driftless
