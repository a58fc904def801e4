#include "storage/tables.h"

#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/table.h>

#include <array>
#include <boost/endian/conversion.hpp>

namespace driftless {
namespace {

constexpr size_t kMebibyte = size_t{1} << 20;
constexpr std::array<const char*, kTableCount> kFamilyNames = {"default", "log",   "state",  "ids",
                                                               "records", "texts", "vectors"};

Error convert_error(const rocksdb::Status& status) {
  const bool is_damaged = status.IsCorruption() || status.IsPathNotFound() || status.IsNotFound();
  return {is_damaged ? ErrorCode::kCorruption : ErrorCode::kIoError, "storage failed: " + status.ToString()};
}

class DatabaseListener : public rocksdb::EventListener {
 public:
  explicit DatabaseListener(const Tables& tables) : tables_(tables) {}

  // RocksDB has just switched to a new write-ahead log file, and writers still wait. Recovery cannot tell
  // that a file has lost whole records at its end, and would replay the next file after that gap. So the old
  // file is made durable before the new one gets a record.
  void OnMemTableSealed(const rocksdb::MemTableInfo& /*info*/) override { std::ignore = tables_.sync(); }

  // Flushes and compactions find full disks and damaged files too.
  void OnBackgroundError(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status* status) override {
    std::ignore = tables_.check_status(*status);
  }

  // After a failed sync, only reopening the database shows what the disk holds.
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status /*status*/,
                            bool* recover_automatically) override {
    *recover_automatically = false;
  }

 private:
  const Tables& tables_;
};

rocksdb::DBOptions make_database_options(const Tables& tables) {
  rocksdb::DBOptions options;
  options.create_if_missing = true;
  options.create_missing_column_families = true;
  // Recovery keeps a prefix of the writes. The stricter modes would refuse the holes that a power loss
  // leaves in the unsynced tail.
  options.wal_recovery_mode = rocksdb::WALRecoveryMode::kPointInTimeRecovery;
  options.db_write_buffer_size = 128 * kMebibyte;
  options.max_total_wal_size = 256 * kMebibyte;
  // Large bursts of dirty pages would delay the log's fsync.
  options.bytes_per_sync = kMebibyte;
  options.allow_fallocate = false;
  options.max_bgerror_resume_count = 0;
  // A closed log file that is missing or too short is then an error, and not a silent gap.
  options.track_and_verify_wals_in_manifest = true;
  options.max_background_jobs = 2;
  options.keep_log_file_num = 2;
  options.max_log_file_size = 4 * kMebibyte;
  options.stats_dump_period_sec = 0;
  options.listeners.push_back(std::make_shared<DatabaseListener>(tables));
  return options;
}

rocksdb::ColumnFamilyOptions make_family_options(Table table, std::shared_ptr<rocksdb::Cache> block_cache) {
  rocksdb::BlockBasedTableOptions table_options;
  table_options.block_cache = std::move(block_cache);
  table_options.checksum = rocksdb::kXXH3;
  rocksdb::ColumnFamilyOptions options;
  options.write_buffer_size = 32 * kMebibyte;
  options.max_write_buffer_number = 3;
  options.level_compaction_dynamic_level_bytes = true;
  options.compression = rocksdb::kNoCompression;
  if (table == Table::kIds || table == Table::kState) {
    // Most lookups are for keys that do not exist yet.
    table_options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
    options.memtable_whole_key_filtering = true;
    options.memtable_prefix_bloom_size_ratio = 0.02;
  } else if (table == Table::kRecords || table == Table::kVectors) {
    // These are read mostly in ranges.
    table_options.block_size = size_t{16} << 10;
  }
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  return options;
}

}  // namespace

Key& Key::append(uint64_t number) {
  boost::endian::native_to_big_inplace(number);
  bytes_.append(reinterpret_cast<const char*>(&number), sizeof(number));
  return *this;
}

Key& Key::append(std::string_view bytes) {
  bytes_.append(bytes);
  return *this;
}

Key Key::get_prefix_end() const {
  Key end = *this;
  end.bytes_.erase(end.bytes_.find_last_not_of('\xff') + 1);
  DRIFTLESS_CHECK(!end.bytes_.empty());
  ++end.bytes_.back();
  return end;
}

uint64_t decode_trailing_number(std::string_view bytes) {
  if (bytes.size() < sizeof(uint64_t)) {
    return 0;
  }
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(bytes.data()) + bytes.size() -
                                     sizeof(uint64_t));
}

RowCursor::RowCursor(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family,
                     const rocksdb::Snapshot* snapshot, const Key& begin, Key end)
    : end_(std::move(end)), end_slice_(end_) {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot;
  options.iterate_upper_bound = &end_slice_;
  options.fill_cache = false;
  iterator_.reset(database.NewIterator(options, family));
  iterator_->Seek(begin);
}

bool RowCursor::advance_to_version(Version version) {
  while (has_row() && decode_trailing_number(get_key()) < version) {
    advance();
  }
  return has_row() && decode_trailing_number(get_key()) == version;
}

Result<std::shared_ptr<Tables>> Tables::open(const std::filesystem::path& directory,
                                             FailureHandler on_failure) {
  const std::shared_ptr<rocksdb::Cache> block_cache = rocksdb::NewLRUCache(16 * kMebibyte, 3);
  std::vector<rocksdb::ColumnFamilyDescriptor> descriptors;
  descriptors.reserve(kTableCount);
  for (uint32_t index = 0; index < kTableCount; ++index) {
    descriptors.emplace_back(kFamilyNames[index], make_family_options(Table{index}, block_cache));
  }
  std::shared_ptr<Tables> tables(new Tables);
  tables->on_failure_ = std::move(on_failure);
  rocksdb::DB* database = nullptr;
  const rocksdb::Status status = rocksdb::DB::Open(make_database_options(*tables), directory.string(),
                                                   descriptors, &tables->families_, &database);
  if (!status.ok()) {
    return tl::unexpected(convert_error(status));
  }
  tables->database_.reset(database);
  return tables;
}

Tables::~Tables() {
  if (database_) {
    for (rocksdb::ColumnFamilyHandle* family : families_) {
      database_->DestroyColumnFamilyHandle(family).PermitUncheckedError();
    }
  }
}

Status Tables::check_status(const rocksdb::Status& status) const {
  if (status.ok()) {
    return {};
  }
  const Error error = convert_error(status);
  on_failure_(error);
  return tl::unexpected(error);
}

tl::unexpected<Error> Tables::report_corruption(std::string_view description) const {
  return tl::unexpected(check_status(rocksdb::Status::Corruption(description)).error());
}

Result<bool> Tables::read_row(Table table, const Key& key, rocksdb::PinnableSlice& value,
                              const rocksdb::Snapshot* snapshot) const {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot;
  const rocksdb::Status status = database_->Get(options, get_family(table), key, &value);
  if (status.IsNotFound()) {
    return false;
  }
  return check_status(status).map([] { return true; });
}

Status Tables::write(rocksdb::WriteBatch& batch) const {
  return check_status(database_->Write(rocksdb::WriteOptions(), &batch));
}

Status Tables::sync() const {
  return check_status(database_->SyncWAL());
}

// A batch without a size limit refuses only keys and values of 4 GiB.
void RowBatch::put(Table table, const Key& key, std::string_view value) {
  DRIFTLESS_CHECK(batch_.Put(tables_.get_family(table), key, value).ok());
}

void RowBatch::remove(Table table, const Key& key) {
  DRIFTLESS_CHECK(batch_.Delete(tables_.get_family(table), key).ok());
}

void RowBatch::remove_range(Table table, const Key& begin, const Key& end) {
  DRIFTLESS_CHECK(batch_.DeleteRange(tables_.get_family(table), begin, end).ok());
}

}  // namespace driftless
