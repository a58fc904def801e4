#include "storage/database.h"

#include <spdlog/spdlog.h>

#include "common/files/file.h"
#include "replication/closed_log.h"
#include "storage/database_files.h"
#include "storage/shard/snapshot.h"
#include "storage/shard/store_rows.h"
#include "storage/shard/table_shard_store.h"
#include "storage/storage_migration.h"
#include "storage/tables/bulk_mode.h"
#include "storage/tables/compaction_pacer.h"
#include "storage/tables/row_cursor.h"
#include "storage/tables/synced_prefix.h"
#include "storage/tables/table_erasure.h"
#include "storage/words/word_store.h"

namespace driftless {
namespace {

constexpr std::string_view kBirthFileName = "birth";

Key make_dispute_key(ShardId shard) {
  return std::move(Key().append(kDisputePrefix).append(to_underlying(shard)));
}

Key make_unconfirmed_copy_key(ShardId shard) {
  return std::move(Key().append(kUnconfirmedCopyPrefix).append(to_underlying(shard)));
}

Key make_owner_key(ShardId shard) {
  return std::move(Key().append(kOwnerPrefix).append(to_underlying(shard)));
}

Status write_flag_row(const Tables& tables, const Key& key, bool is_set) {
  RowBatch batch(tables);
  if (is_set) {
    batch.put(Table::kNode, key, "");
  } else {
    batch.remove(Table::kNode, key);
  }
  return batch.write(WriteKind::kLogAppend);
}

Status write_node_row(const Tables& tables, const Key& key, std::string_view value) {
  RowBatch batch(tables);
  batch.put(Table::kNode, key, value);
  return batch.write();
}

Result<std::optional<proto::DatabaseIdentity>> read_identity(const Tables& tables) {
  return tables.read_message<proto::DatabaseIdentity>(Table::kNode, Key().append(kIdentityKey));
}

Status write_identity(const Tables& tables, proto::DatabaseIdentity identity) {
  identity.set_format_version(kDatabaseFormatVersion);
  DRIFTLESS_RETURN_IF_ERROR(write_node_row(tables, Key().append(kIdentityKey), identity.SerializeAsString()));
  return tables.sync();
}

Result<bool> is_shard_removed(const Tables& tables, ShardId shard) {
  rocksdb::PinnableSlice value;
  return tables.read_row(Table::kNode, make_shard_list_key(shard), value)
      .and_then([&](bool is_listed) {
        return is_listed ? true : tables.read_row(Table::kState, Key(shard, StateRow::kShardState), value);
      })
      .map(std::logical_not<>());
}

// Returns the shards that have a row in table. It stops at damage, which the shard's own reads report.
std::set<ShardId> list_shards_with_rows(const Tables& tables, Table table) {
  std::set<ShardId> shards;
  rocksdb::ReadOptions options;
  options.total_order_seek = true;
  const std::unique_ptr<rocksdb::Iterator> rows = tables.create_iterator(options, table);
  for (rows->SeekToFirst(); rows->Valid();) {
    const ShardId shard{static_cast<uint32_t>(
        decode_trailing_number(rows->key().ToStringView().substr(0, sizeof(uint64_t))))};
    if (!shards.insert(shard).second) {
      break;
    }
    rows->Seek(Key(shard).get_prefix_end());
  }
  return shards;
}

}  // namespace

Database::Database(std::shared_ptr<Tables> tables)
    : tables_(std::move(tables)),
      bulk_mode_switch_(std::make_unique<BulkModeSwitch>(*tables_)),
      compaction_monitor_(std::make_unique<CompactionMonitor>(*tables_)) {}

// A view may keep the tables open for longer than the hooks are valid.
Database::~Database() {
  bulk_mode_switch_.reset();
  compaction_monitor_.reset();
  tables_->stop_background_work();
}

Result<std::unique_ptr<Database>> Database::open(const std::filesystem::path& directory,
                                                 DatabaseHooks hooks) {
  // A restore into the directory may skip this unchanged file, and RocksDB deletes the logs that reveal it.
  const std::filesystem::path birth_path = directory / kBirthFileName;
  std::error_code error;
  if (has_copied_logs(directory)) {
    if (remove(birth_path, error); error) {
      return make_error(ErrorCode::kIoError, "cannot delete {}: {}", birth_path.string(), error.message());
    }
  }
  Result<std::shared_ptr<Tables>> tables = Tables::open(directory, std::move(hooks));
  DRIFTLESS_RETURN_IF_ERROR(tables);
  std::unique_ptr<Database> database(new Database(std::move(*tables)));
  // Writing the file after a failed lookup would make the database look like a copy.
  if (!exists(birth_path, error) && !error) {
    DRIFTLESS_RETURN_IF_ERROR(write_file_atomically(birth_path, ""));
  }
  database->birth_time_ns_ = read_birth_time_ns(birth_path);
  DRIFTLESS_RETURN_IF_ERROR(database->check_format());
  DRIFTLESS_RETURN_IF_ERROR(database->remove_incomplete_shards());
  return database;
}

bool Database::has_birth_time(const std::filesystem::path& directory, int64_t birth_time_ns) {
  return birth_time_ns != 0 && read_birth_time_ns(directory / kBirthFileName) == birth_time_ns &&
         !has_copied_logs(directory);
}

Status Database::verify_tables() const {
  if (const rocksdb::Status status = tables_->get_database().VerifyChecksum(); !status.ok()) {
    return make_error(ErrorCode::kCorruption, "a table is damaged: {}", status.ToString());
  }
  return tables_->resume_intact_compactions();
}

Status Database::remove_incomplete_shards() {
  const Result<std::vector<ShardId>> incomplete_shards = list_shards(kShardInstalling);
  DRIFTLESS_RETURN_IF_ERROR(incomplete_shards);
  for (const ShardId shard : *incomplete_shards) {
    DRIFTLESS_RETURN_IF_ERROR(remove_shard(shard));
  }
  // Earlier releases could write texts after their shard's removal, where no erasure reaches them.
  for (const ShardId shard : list_shards_with_rows(*tables_, Table::kTexts)) {
    const Result<bool> is_removed = is_shard_removed(*tables_, shard);
    DRIFTLESS_RETURN_IF_ERROR(is_removed);
    DRIFTLESS_RETURN_IF_ERROR(*is_removed ? remove_shard(shard) : Status());
  }
  return list_shards().and_then([this](const std::vector<ShardId>& shards) -> Status {
    std::set<std::filesystem::path> directories;
    for (const ShardId shard : shards) {
      directories.insert({get_pack_directory(*tables_, shard), get_vector_directory(*tables_, shard),
                          get_word_directory(*tables_, shard)});
    }
    DRIFTLESS_RETURN_IF_ERROR(remove_other_files(*tables_, get_vector_root(*tables_), directories));
    DRIFTLESS_RETURN_IF_ERROR(remove_other_files(*tables_, get_word_root(*tables_), directories));
    return remove_other_files(*tables_, get_pack_root(*tables_), directories);
  });
}

Status Database::check_format() {
  const auto identity = read_identity(*tables_);
  DRIFTLESS_RETURN_IF_ERROR(identity);
  if (!*identity) {
    if (std::error_code ignored; exists(get_pack_root(*tables_), ignored)) {
      return tables_->report_corruption("the database has packs but no rows");
    }
    return write_identity(*tables_, {});
  }
  proto::DatabaseIdentity stored = **identity;
  if (stored.format_version() == 0 || stored.format_version() > kDatabaseFormatVersion) {
    return make_error(ErrorCode::kInvalidArgument, "database format version mismatch: expected={}, actual={}",
                      kDatabaseFormatVersion, stored.format_version());
  }
  DRIFTLESS_RETURN_IF_ERROR(stored.format_version() < kDatabaseFormatVersion ? migrate_format(stored)
                                                                             : Status());
  previous_value_rules_ = stored.previous_value_rules();
  return {};
}

// The identity is written last, so a migration that a crash interrupts is repeated.
Status Database::migrate_format(proto::DatabaseIdentity& identity) {
  const uint32_t version = identity.format_version();
  spdlog::info("migrating the database from format version {} to {}", version, kDatabaseFormatVersion);
  DRIFTLESS_RETURN_IF_ERROR(tables_->get_migration().and_then([&](const StorageMigration* migration) {
    return migration->upgrade_database(*this, *tables_, identity);
  }));
  return write_identity(*tables_, identity);
}

Status Database::claim_identity(const std::string& cluster_id, const std::string& node_name) {
  const auto stored = read_identity(*tables_);
  DRIFTLESS_RETURN_IF_ERROR(stored);
  proto::DatabaseIdentity identity = stored->value_or(proto::DatabaseIdentity());
  if (identity.cluster_id().empty()) {
    identity.set_cluster_id(cluster_id);
    identity.set_node_name(node_name);
    return write_identity(*tables_, identity);
  }
  // Another node's copy of the same cluster is no different from an old copy of this node's.
  if (identity.cluster_id() != cluster_id) {
    return make_error(ErrorCode::kConflict,
                      "the data belongs to {} of cluster {}, but this is {} of cluster {}",
                      identity.node_name(), identity.cluster_id(), node_name, cluster_id);
  }
  return {};
}

Result<std::vector<ShardId>> Database::list_shards() const {
  return list_shards(kShardComplete);
}

Result<std::vector<ShardId>> Database::list_shards(std::string_view condition) const {
  std::vector<ShardId> shards;
  DRIFTLESS_RETURN_IF_ERROR(visit_rows({*tables_, Table::kNode, Key().append(kShardListPrefix)},
                                       [&](std::string_view key, std::string_view value) {
                                         if (value == condition) {
                                           shards.push_back(
                                               ShardId{static_cast<uint32_t>(decode_trailing_number(key))});
                                         }
                                         return Status();
                                       }));
  return shards;
}

Result<std::shared_ptr<ShardStore>> Database::open_shard(ShardId shard) {
  // RocksDB refuses writes once a compaction has met damage, which must not keep a stored shard from opening.
  rocksdb::PinnableSlice condition;
  DRIFTLESS_RETURN_IF_ERROR(tables_->read_row(Table::kNode, make_shard_list_key(shard), condition));
  if (condition.ToStringView() != kShardComplete) {
    DRIFTLESS_RETURN_IF_ERROR(write_node_row(*tables_, make_shard_list_key(shard), kShardComplete));
  }
  ++shard_change_count_;
  return open_table_shard_store(*tables_, shard);
}

std::unique_ptr<ShardLog> Database::open_log(ShardId shard) const {
  return std::make_unique<ShardLog>(*tables_, shard);
}

Status Database::remove_shard(ShardId shard) {
  ++shard_change_count_;
  RowBatch batch(*tables_);
  batch.remove(Table::kNode, make_shard_list_key(shard));
  batch.remove(Table::kNode, make_dispute_key(shard));
  batch.remove(Table::kNode, make_owner_key(shard));
  for (uint32_t table = to_underlying(Table::kLog); table < to_underlying(Table::kSummaries); ++table) {
    batch.remove_prefix(Table{table}, Key(shard));
  }
  DRIFTLESS_RETURN_IF_ERROR(batch.write());
  // No row that names a pack may come back after its file is gone.
  DRIFTLESS_RETURN_IF_ERROR(sync());
  DRIFTLESS_RETURN_IF_ERROR(remove_other_files(*tables_, get_pack_directory(*tables_, shard), {}));
  DRIFTLESS_RETURN_IF_ERROR(remove_other_files(*tables_, get_vector_directory(*tables_, shard), {}));
  DRIFTLESS_RETURN_IF_ERROR(remove_other_files(*tables_, get_word_directory(*tables_, shard), {}));
  ++shard_change_count_;
  return {};
}

Result<bool> Database::is_shard_disputed(ShardId shard) const {
  rocksdb::PinnableSlice value;
  return tables_->read_row(Table::kNode, make_dispute_key(shard), value);
}

Status Database::set_shard_disputed(ShardId shard, bool is_disputed) {
  return write_flag_row(*tables_, make_dispute_key(shard), is_disputed);
}

Result<bool> Database::is_unconfirmed_copy(ShardId shard) const {
  rocksdb::PinnableSlice value;
  return tables_->read_row(Table::kNode, make_unconfirmed_copy_key(shard), value);
}

Status Database::set_unconfirmed_copy(ShardId shard, bool is_unconfirmed) {
  return write_flag_row(*tables_, make_unconfirmed_copy_key(shard), is_unconfirmed);
}

Result<std::optional<proto::ReplicaOwner>> Database::read_owner(ShardId shard) const {
  return tables_->read_message<proto::ReplicaOwner>(Table::kNode, make_owner_key(shard));
}

Status Database::write_owner(ShardId shard, const proto::ReplicaOwner& owner) {
  RowBatch batch(*tables_);
  batch.put(Table::kNode, make_owner_key(shard), owner.SerializeAsString());
  return batch.write(WriteKind::kLogAppend);
}

Status Database::sync_logs() {
  return tables_->sync_log();
}

Status Database::sync() {
  return tables_->sync();
}

Status Database::erase_deleted_rows(std::atomic<bool>& is_cancelled) {
  return driftless::erase_deleted_rows(*tables_, is_cancelled);
}

Result<proto::ErasureSchedule> Database::read_erasure_schedule() const {
  return tables_->read_message<proto::ErasureSchedule>(Table::kNode, Key().append(kErasureKey))
      .map([](const auto& schedule) { return schedule.value_or(proto::ErasureSchedule()); });
}

Status Database::write_erasure_schedule(const proto::ErasureSchedule& schedule) {
  return write_node_row(*tables_, Key().append(kErasureKey), schedule.SerializeAsString());
}

Status Database::install_snapshot(ShardId shard, Callback<Result<proto::SnapshotChunk>()> fetch_chunk) {
  DRIFTLESS_RETURN_IF_ERROR(remove_shard(shard));
  DRIFTLESS_RETURN_IF_ERROR(write_node_row(*tables_, make_shard_list_key(shard), kShardInstalling));
  Status copied = copy_chunks(shard, fetch_chunk);
  if (!copied) {
    DRIFTLESS_RETURN_IF_ERROR(remove_shard(shard));
  }
  DRIFTLESS_RETURN_IF_ERROR(sync());
  return copied;
}

void Database::share_shard_files(ShardId shard, const Database& copy) const {
  // A failure only leaves the space in use.
  if (!remove_database_entry(tables_->get_database().GetName(), get_vector_directory(*tables_, shard))) {
    link_pack_files(*tables_, shard, get_pack_directory(*copy.tables_, shard));
  }
}

Status Database::copy_chunks(ShardId shard, Callback<Result<proto::SnapshotChunk>()>& fetch_chunk) {
  DRIFTLESS_RETURN_IF_ERROR(write_snapshot_chunks(*tables_, shard, fetch_chunk));
  const Result<proto::ShardState> state = StoreReader(*tables_, shard).read_state();
  DRIFTLESS_RETURN_IF_ERROR(state);
  const LogPoint applied{Epoch{state->applied_epoch()}, LogPosition{state->applied_position()}};
  RowBatch batch(*tables_);
  put_log_start(batch, shard, applied);
  batch.put(Table::kNode, make_shard_list_key(shard), kShardComplete);
  return batch.write();
}

}  // namespace driftless
