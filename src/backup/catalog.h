// The backups of a repository, and the steps that add one. docs/internals/backup.md has the protocol.
//
// The functions keep no state, use no clock, and reach the repository only through the ObjectStore. Any
// number of processes may run them at once, and may be killed at any point.
#pragma once

#include <map>
#include <optional>

#include "backup/store/object_store.h"
#include "common/types.h"
#include "proto/backup_repository.pb.h"

namespace driftless {

inline constexpr const char* kStartPrefix = "started/";
inline constexpr const char* kManifestPrefix = "manifests/";
inline constexpr const char* kIndexPrefix = "indexes/";
inline constexpr const char* kDataPrefix = "data/";

enum class BackupStage { kUnfinished, kComplete, kAborted, kDamaged };

struct BackupEntry {
  // A sequence number and a random part. A backup that begins after another has begun has the greater ID.
  std::string id;
  BackupStage stage = BackupStage::kUnfinished;
  proto::BackupManifestObject manifest;  // Of a complete backup.
};

// Returns the backup that has written an object, or nothing if the name has another form.
std::optional<std::string> parse_object_owner(std::string_view name);
std::string generate_data_name(std::string_view backup_id);

// Ascending.
[[nodiscard]] Result<std::vector<std::string>> list_backup_ids(ObjectStore& store);
[[nodiscard]] Result<std::vector<BackupEntry>> list_backups(ObjectStore& store);
// Reads only the manifest, so the backup may have no start object.
[[nodiscard]] Result<BackupEntry> read_backup_entry(ObjectStore& store, const std::string& backup_id);
// Returns the backups that have an object below one of the prefixes, but no start object, in ascending order.
// Fails with kConflict if one of them follows all start objects, which no prune leaves behind.
[[nodiscard]] Result<std::vector<std::string>> list_unstarted_ids(
    ObjectStore& store, std::initializer_list<const char*> prefixes);
// Returns that backup, or the latest complete one if backup_id is empty. Fails unless it is complete.
[[nodiscard]] Result<BackupEntry> find_complete_backup(ObjectStore& store, const std::string& backup_id);
[[nodiscard]] Result<std::string> read_backup_model(ObjectStore& store,
                                                    const proto::BackupManifestObject& manifest);

// Returns the cluster's latest complete backup, or an entry without an ID.
[[nodiscard]] Result<BackupEntry> find_base_backup(ObjectStore& store, const std::string& cluster_id);
// Returns the ID of a new, unfinished backup.
[[nodiscard]] Result<std::string> begin_backup(ObjectStore& store, const proto::BackupStart& start);
// Fails with kNotFound for an unknown backup.
[[nodiscard]] Result<proto::BackupStart> read_backup_start(ObjectStore& store, const std::string& backup_id);
uint32_t get_backup_sequence_number(std::string_view backup_id);

struct BackupProgress {
  proto::BackupStart start;
  // Set once the backup is complete. The fields below are then empty.
  std::optional<proto::BackupManifestObject> manifest;
  // Of the backup whose objects it may reuse, or empty.
  proto::BackupManifestObject base;
  std::map<ShardId, std::string> index_names;  // Of the uploaded shards.
};

// Fails with kNotFound for an unknown backup, and for one that a prune has removed.
[[nodiscard]] Result<BackupProgress> read_backup_progress(ObjectStore& store, const std::string& backup_id);

// Call it once the index's packs are stored. Returns the name of the index.
[[nodiscard]] Result<std::string> write_shard_index(ObjectStore& store, const std::string& backup_id,
                                                    ShardId shard, const proto::BackupShardIndex& index);

// Completes the backup with progress.index_names, which must cover the cluster's keys exactly once. manifest
// has the settings and the space. Returns the stored manifest, which is that of a concurrent call if that was
// first.
[[nodiscard]] Result<proto::BackupManifestObject> commit_backup(ObjectStore& store,
                                                                const std::string& backup_id,
                                                                const BackupProgress& progress,
                                                                proto::BackupManifestObject manifest,
                                                                std::string_view model_bytes);

proto::BackupManifestObject make_aborting_manifest();

// Stores a manifest unless the backup has one, and returns the backup as it is afterwards.
[[nodiscard]] Result<BackupEntry> decide_backup(ObjectStore& store, const std::string& backup_id,
                                                const proto::BackupManifestObject& manifest);

}  // namespace driftless
