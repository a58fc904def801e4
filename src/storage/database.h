// The RocksDB instance that all replicas of a node share.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <vector>

#include "common/result.h"
#include "storage/database_hooks.h"
#include "storage/shard_log.h"
#include "storage/shard_store.h"

namespace driftless {

class BulkModeSwitch;
class CompactionMonitor;

inline constexpr uint32_t kDatabaseFormatVersion = 5;

// Thread-safe. The objects that it returns must not be used after its destruction. A crash leaves a prefix of
// the log appends of all shards, and a prefix of the other writes that is not ahead of it.
class Database {
 public:
  // Creates the directory if it is missing, and migrates an older format. Fails with kInvalidArgument for a
  // newer one.
  [[nodiscard]] static Result<std::unique_ptr<Database>> open(const std::filesystem::path& directory,
                                                              DatabaseHooks hooks = {});
  ~Database();

  // Durably records whom the data belongs to. Fails with kConflict if it belongs to someone else.
  [[nodiscard]] Status claim_identity(const std::string& cluster_id, const std::string& node_name);

  // See DatabaseIdentity.previous_value_rules.
  uint32_t get_previous_value_rules() const { return previous_value_rules_; }

  [[nodiscard]] Result<std::vector<ShardId>> list_shards() const;
  // Returns the shard's store, which is empty if the database has none. Keep one store per shard.
  [[nodiscard]] Result<std::shared_ptr<ShardStore>> open_shard(ShardId shard);
  std::unique_ptr<ShardLog> open_log(ShardId shard) const;
  // Deletes the log and the applied state. The shard's store and log must not be written again.
  [[nodiscard]] Status remove_shard(ShardId shard);

  // Whether the shard's records were found to differ from another replica's. The mark is durable after
  // sync_logs, and ends with the shard's removal or replacement.
  [[nodiscard]] Result<bool> is_shard_disputed(ShardId shard) const;
  [[nodiscard]] Status set_shard_disputed(ShardId shard, bool is_disputed);
  // See ReplicaRole::is_unconfirmed_copy. The mark outlasts a snapshot, and is durable after sync_logs().
  [[nodiscard]] Result<bool> is_unconfirmed_copy(ShardId shard) const;
  [[nodiscard]] Status set_unconfirmed_copy(ShardId shard, bool is_unconfirmed);
  // The row is durable after sync_logs(), and ends with the shard's removal or replacement.
  [[nodiscard]] Result<std::optional<proto::ReplicaOwner>> read_owner(ShardId shard) const;
  [[nodiscard]] Status write_owner(ShardId shard, const proto::ReplicaOwner& owner);
  // Changes when the database's files are copied, or replaced by copies. Zero if the file system stores no
  // birth times.
  int64_t get_birth_time_ns() const { return birth_time_ns_; }
  // Whether opening directory would give this nonzero get_birth_time_ns(). It changes no file.
  static bool has_birth_time(const std::filesystem::path& directory, int64_t birth_time_ns);

  // Reads every block of every table. A failed read is kCorruption, and does not run
  // DatabaseHooks::on_failure. If all are intact, it resumes the compactions that a transient read error had
  // suspended.
  [[nodiscard]] Status verify_tables() const;

  // Makes the earlier calls of ShardLog::write_entries and ShardLog::write_published_position durable.
  [[nodiscard]] Status sync_logs();
  // Makes all earlier writes durable. During a bulk load it can take a second.
  [[nodiscard]] Status sync();

  // Replaces the shard by the chunks of another replica's SnapshotReader, durably. After an error or a
  // crash, the shard is empty. Its earlier store and log must not be written again.
  [[nodiscard]] Status install_snapshot(ShardId shard, Callback<Result<proto::SnapshotChunk>()> fetch_chunk);

  // Frees the disk space of a shard that is closed here, and of which copy has just installed a snapshot with
  // every text: deletes its vectors, and replaces its packs by hard links to those of copy.
  void share_shard_files(ShardId shard, const Database& copy) const;

  // Increases whenever a shard is opened, replaced or removed.
  uint64_t get_shard_change_count() const { return shard_change_count_; }

  // These three need one caller at a time. Setting is_cancelled ends a call with kUnavailable.
  // Blocks until no file holds a row that was deleted before the call. It waits for the views of that time.
  // It fails with kOverloaded instead of filling the disk, and while a damaged table suspends compactions.
  [[nodiscard]] Status erase_deleted_rows(std::atomic<bool>& is_cancelled);
  [[nodiscard]] Result<proto::ErasureSchedule> read_erasure_schedule() const;
  [[nodiscard]] Status write_erasure_schedule(const proto::ErasureSchedule& schedule);

 private:
  explicit Database(std::shared_ptr<Tables> tables);
  [[nodiscard]] Status check_format();
  [[nodiscard]] Status migrate_format(proto::DatabaseIdentity& identity);
  [[nodiscard]] Status remove_incomplete_shards();
  [[nodiscard]] Status copy_chunks(ShardId shard, Callback<Result<proto::SnapshotChunk>()>& fetch_chunk);
  [[nodiscard]] Result<std::vector<ShardId>> list_shards(std::string_view condition) const;

  std::shared_ptr<Tables> tables_;
  uint32_t previous_value_rules_ = 0;
  int64_t birth_time_ns_ = 0;
  std::atomic<uint64_t> shard_change_count_ = 0;
  std::unique_ptr<BulkModeSwitch> bulk_mode_switch_;
  std::unique_ptr<CompactionMonitor> compaction_monitor_;
};

}  // namespace driftless
