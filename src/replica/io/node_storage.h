// A node's open database, with the threads that write to it.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <span>

#include "membership/cluster_view.h"
#include "replica/host_options.h"
#include "replica/io/log_writer.h"
#include "replica/io/snapshot_transfer.h"
#include "replica/io/text_handover.h"
#include "replication/closed_log.h"

namespace driftless {

// Whether every shard in the view has an activated epoch without this node in its in-sync set, so that
// other nodes hold all acknowledged writes.
bool is_node_redundant(const ClusterView& view, std::string_view node_name);

// The same for one shard.
bool is_replica_redundant(const proto::ShardAssignment& assignment, std::string_view node_name);

// Returns the shards whose stores cannot be opened because their own files or rows are corrupt.
std::set<ShardId> find_damaged_shards(Database& database, std::span<const ShardId> shards);

// Omits a shard whose log is unreadable too, or whose replica is disputed or a copy.
std::map<ShardId, ClosedLog> read_closed_logs(const std::filesystem::path& data_directory,
                                              const Database& database, const std::set<ShardId>& shards);

std::filesystem::path get_database_path(const std::filesystem::path& data_directory);

std::set<ShardId> list_shards_with_packs(const std::filesystem::path& database_directory,
                                         uint32_t shard_count);

// Returns the shards with packs in database.corrupt, or none after record_quarantine_handover.
std::set<ShardId> list_pending_handovers(const std::filesystem::path& data_directory, uint32_t shard_count);

// See MemberReport.has_suspect_tables. The marker outlasts the process.
bool has_suspect_marker(const std::filesystem::path& data_directory);
void set_suspect_marker(const std::filesystem::path& data_directory, bool is_set);

// Returns the packs of each shard, with the peers of which one must hold their texts before they are deleted.
// A shard without an assignment in the view has no peers. One that a split has removed is omitted.
std::vector<std::pair<PackFiles, HandoverPeers>> plan_pack_handover(
    const std::filesystem::path& database_directory, const ClusterView& view,
    const std::set<ShardId>& shards);

// Opens <data directory>/database for the cluster. If should_quarantine, it first renames that directory to
// database.corrupt, and so starts empty.
[[nodiscard]] Result<std::unique_ptr<Database>> open_node_database(const ReplicaHostOptions& options,
                                                                   const std::string& cluster_id,
                                                                   bool should_quarantine,
                                                                   DatabaseHooks hooks);
// Copies into the empty database each undisputed shard that can still be read from database.corrupt. A copy
// is complete or absent, and catches up like an old disk. A snapshot from a peer could instead meet damage
// there too, and take that node out while this one is empty.
void copy_intact_shards(const ReplicaHostOptions& options, const std::string& cluster_id, Database& database,
                        const std::atomic<bool>& is_stopped);

// Copies store into a database of its own in database.differing, unless disk space is scarce.
void quarantine_shard(const std::filesystem::path& data_directory, const ShardStore& store,
                      const std::atomic<bool>& is_stopped);

// Call it before store is replaced or deleted. If release 0.1.0 wrote the replica last, it copies it into
// a database.corrupt-ID that only the operator deletes.
[[nodiscard]] Status retain_unproven_replica(const std::filesystem::path& data_directory,
                                             const Database& database, const ShardStore& store,
                                             const std::atomic<bool>& is_stopped);

// Deletes database.differing.
[[nodiscard]] Status remove_differing_replicas(const std::filesystem::path& data_directory);

struct NodeStorage {
  NodeStorage(std::unique_ptr<Database> opened_database, const std::string& cluster_id, EventLoop& loop,
              const ReplicaHostOptions& options)
      : database(std::move(opened_database)),
        log_writer(*database),
        snapshots(*database, get_database_path(options.data_directory), cluster_id, loop, options.credentials,
                  options.on_snapshot_shortage),
        handover(loop, options.credentials) {}

  std::unique_ptr<Database> database;
  LogWriter log_writer;
  SnapshotTransfers snapshots;
  TextHandover handover;
};

}  // namespace driftless
