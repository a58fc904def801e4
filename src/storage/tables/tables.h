// The open RocksDB database, and the layout of its keys. Private to this module.
#pragma once

#include <rocksdb/db.h>

#include <array>
#include <atomic>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/concurrency/mutex.h"
#include "common/result.h"
#include "common/types.h"
#include "replication/log_position.h"
#include "storage/database_hooks.h"
#include "storage/tables/database_directory.h"
#include "storage/tables/table_id.h"

namespace driftless {

class FailStopFileSystem;

// The byte after the shard in keys of Table::kState.
enum class StateRow : char {
  kShardState = 's',
  kLogStart = 'l',
  kRequestRecord = 'r',    // By request ID.
  kRequestId = 'o',        // By log position.
  kSuperseded = 'g',       // By log position.
  kPack = 'p',             // By pack index.
  kTextBlock = 'b',        // By log position.
  kDocument = 'd',         // By the digest of its ID.
  kDeletedMetadata = 'm',  // See storage/shard/deleted_metadata.h.
  kRecordRun = 'e',        // By its first version.
  kSchema = 'f',
  kFilterChange = 'j',  // By change ID.
  kDocumentLocks = 'k',
  kUnfinishedDocument = 'u',  // By the digest of its ID.
  kChangedDocuments = 'c',    // By a prefix of that digest.
  kPackStamp = 't',           // By pack index. See TextPack::get_stamp.
  kWordDigests = 'w',         // The content digests of the word files that this replica has built.
};
// All but kLogStart, kPackStamp and kWordDigests, which are local to a replica.
inline constexpr std::array kSnapshotStateRows = {StateRow::kShardState,
                                                  StateRow::kRequestRecord,
                                                  StateRow::kRequestId,
                                                  StateRow::kSuperseded,
                                                  StateRow::kPack,
                                                  StateRow::kTextBlock,
                                                  StateRow::kDocument,
                                                  StateRow::kRecordRun,
                                                  StateRow::kDocumentLocks,
                                                  StateRow::kUnfinishedDocument,
                                                  StateRow::kChangedDocuments,
                                                  StateRow::kSchema,
                                                  StateRow::kFilterChange,
                                                  StateRow::kDeletedMetadata};

// Builds a key. Numbers are big-endian, so that keys sort as the numbers do.
class Key {
 public:
  Key() = default;
  explicit Key(ShardId shard) { append(to_underlying(shard)); }
  Key(ShardId shard, StateRow row) : Key(shard) { bytes_.push_back(to_underlying(row)); }

  Key& append(uint64_t number);
  Key& append(LogPosition position) { return append(to_underlying(position)); }
  Key& append(std::string_view bytes);
  // Returns the least key that is greater than all keys starting with this one.
  Key get_prefix_end() const;

  std::string_view view() const { return bytes_; }
  operator rocksdb::Slice() const { return bytes_; }

 private:
  std::string bytes_;
};

// Returns the big-endian number in the last eight bytes, or 0 if there are fewer.
uint64_t decode_trailing_number(std::string_view bytes);

inline Key make_version_key(ShardId shard, Version version) {
  return std::move(Key(shard).append(version));
}

// The rows of Table::kNode: the identity, the erasure schedule, and for each shard one of two values. A
// disputed shard and an unconfirmed copy each have a further, empty row, and a shard may have a ReplicaOwner.
inline constexpr std::string_view kIdentityKey = "identity";
inline constexpr std::string_view kErasureKey = "erasure";
inline constexpr std::string_view kShardListPrefix = "shard";
inline constexpr std::string_view kDisputePrefix = "disputed";
inline constexpr std::string_view kUnconfirmedCopyPrefix = "unconfirmed";
inline constexpr std::string_view kOwnerPrefix = "owner";
inline constexpr std::string_view kShardComplete = "complete";
inline constexpr std::string_view kShardInstalling = "installing";

inline Key make_shard_list_key(ShardId shard) {
  return std::move(Key().append(kShardListPrefix).append(to_underlying(shard)));
}

inline constexpr size_t kStripeCount = 128;
// A shard's log is in one stripe, and all its other rows are in another.
size_t get_stripe(Table table, std::string_view key);

enum class WriteKind { kLogAppend, kOther };

// The open database. Thread-safe. A null snapshot reads the latest state.
class Tables : public std::enable_shared_from_this<Tables> {
 public:
  [[nodiscard]] static Result<std::shared_ptr<Tables>> open(const std::filesystem::path& directory,
                                                            DatabaseHooks hooks);
  // Waits for the flushes and compactions in progress, and starts no more.
  void stop_background_work();
  // See DatabaseHooks::may_skip_damaged_tables.
  bool are_compactions_suspended(Table table) const;
  // Verifies the files of each Table whose compactions are suspended, and resumes those if all are intact.
  [[nodiscard]] Status resume_intact_compactions() const;

  // Fails without DatabaseHooks::migration.
  [[nodiscard]] Result<const StorageMigration*> get_migration() const;

  rocksdb::DB& get_database() const { return *opened_.database; }
  rocksdb::ColumnFamilyHandle* get_family(Table table) const {
    return opened_.families[to_underlying(table)].get();
  }

  // Use it for every iterator that does not ignore range deletions.
  std::unique_ptr<rocksdb::Iterator> create_iterator(const rocksdb::ReadOptions& options, Table table) const;

  // A batch becomes visible row by row. So it is written, and a snapshot is taken, under the mutexes of the
  // stripes concerned. A read without a snapshot may see part of a concurrent batch.
  Mutex& get_stripe_mutex(size_t stripe) const { return stripe_mutexes_[stripe]; }

  // Converts a RocksDB status, and reports an error to the failure handler. After any failed write to the
  // disk, every status is an error.
  [[nodiscard]] Status check_status(const rocksdb::Status& status) const;
  // Reports a row whose checksum holds, but whose content is invalid.
  [[nodiscard]] tl::unexpected<Error> report_corruption(std::string_view description) const;

  // Returns false if the row does not exist.
  [[nodiscard]] Result<bool> read_row(Table table, const Key& key, rocksdb::PinnableSlice& value,
                                      const rocksdb::Snapshot* snapshot = nullptr) const;

  template <typename Message>
  [[nodiscard]] Result<Message> parse_row(std::string_view value) const {
    Message message;
    if (!message.ParseFromArray(value.data(), static_cast<int>(value.size()))) {
      return report_corruption(
          fmt::format("a row of {} bytes is no {}", value.size(), message.GetTypeName()));
    }
    return message;
  }

  template <typename Message>
  [[nodiscard]] Result<std::optional<Message>> read_message(
      Table table, const Key& key, const rocksdb::Snapshot* snapshot = nullptr) const {
    rocksdb::PinnableSlice value;
    const Result<bool> exists = read_row(table, key, value, snapshot);
    DRIFTLESS_RETURN_IF_ERROR(exists);
    if (!*exists) {
      return std::nullopt;
    }
    return parse_row<Message>(value.ToStringView());
  }

  // Writes are atomic. A crash or a power loss leaves a prefix of the log appends, and a prefix of the other
  // writes that is not ahead of it. Outside bulk mode, a crash of the process loses nothing.
  [[nodiscard]] Status write(rocksdb::WriteBatch& batch, WriteKind kind) const;
  // Makes the earlier log appends durable, without blocking other writers.
  [[nodiscard]] Status sync_log() const;
  // Makes all earlier writes durable.
  [[nodiscard]] Status sync() const;
  // Moves the rows of all memtables into table files, atomically.
  [[nodiscard]] Status flush_memtables() const;
  // In bulk mode only log appends go to the write-ahead log, and the other writes become durable by flushes.
  void start_bulk_mode() { is_in_bulk_mode_ = true; }
  [[nodiscard]] Status end_bulk_mode();

  // Makes the creations, renames and deletions in directory durable.
  [[nodiscard]] Status sync_directory(const std::filesystem::path& directory) const;
  // Returns the free disk space if it is less than logs and memtables may need, and otherwise nothing.
  std::optional<uint64_t> find_scarce_free_bytes() const;
  // The size of the batches and new packs since the database was opened.
  void count_written_bytes(uint64_t size_bytes) const { written_bytes_ += size_bytes; }
  uint64_t get_written_bytes() const { return written_bytes_; }

 private:
  explicit Tables(FailureHandler on_failure);

  FailureHandler on_failure_;
  const StorageMigration* migration_ = nullptr;
  std::shared_ptr<FailStopFileSystem> file_system_;
  std::unique_ptr<rocksdb::Env> environment_;
  OpenedDatabase opened_;
  bool has_skipped_files_ = false;  // See DatabaseHooks::may_skip_damaged_tables.
  mutable std::array<Mutex, kStripeCount> stripe_mutexes_;
  mutable SharedMutex mode_mutex_;             // Shared during a write of WriteKind::kOther.
  std::atomic<bool> is_in_bulk_mode_ = false;  // Cleared under mode_mutex_.
  mutable std::atomic<uint64_t> written_bytes_ = 0;
};

// A snapshot of one stripe, which keeps the database open until it is released.
class PinnedSnapshot {
 public:
  PinnedSnapshot(const Tables& tables, size_t stripe) : tables_(tables.shared_from_this()) {
    const MutexLock lock(tables.get_stripe_mutex(stripe));
    snapshot_ = tables.get_database().GetSnapshot();
  }
  PinnedSnapshot(const PinnedSnapshot&) = delete;
  PinnedSnapshot& operator=(const PinnedSnapshot&) = delete;
  ~PinnedSnapshot() { tables_->get_database().ReleaseSnapshot(snapshot_); }

  const rocksdb::Snapshot* get() const { return snapshot_; }

 private:
  std::shared_ptr<const Tables> tables_;
  const rocksdb::Snapshot* snapshot_;
};

}  // namespace driftless
