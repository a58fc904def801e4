#include "storage/tables/tables.h"
#include "storage/tables/compaction_pacer.h"

#include <absl/base/dynamic_annotations.h>
#include <rocksdb/convenience.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "storage/tables/fail_stop_file_system.h"
#include "storage/tables/rocksdb_options.h"

namespace driftless {
namespace {

Error convert_error(const rocksdb::Status& status) {
  const bool is_damaged =
      status.IsCorruption() || status.IsPathNotFound() || status.IsNotFound() || status.IsNotSupported();
  return {is_damaged ? ErrorCode::kCorruption : ErrorCode::kIoError, "storage failed: " + status.ToString()};
}

// The leader of a write group copies the other threads' batches through libstdc++. ThreadSanitizer sees that
// copy, but not RocksDB's atomics that order it.
rocksdb::Status write_rocksdb_batch(rocksdb::DB& database, const rocksdb::WriteOptions& options,
                                    rocksdb::WriteBatch& batch) {
  ABSL_ANNOTATE_IGNORE_READS_AND_WRITES_BEGIN();
  rocksdb::Status status = database.Write(options, &batch);
  ABSL_ANNOTATE_IGNORE_READS_AND_WRITES_END();
  return status;
}

bool is_table_damage(const rocksdb::Status& open_status, const std::filesystem::path& directory) {
  const std::string corruption = open_status.IsCorruption() ? open_status.ToString() : "";
  // RocksDB reports a missing table by its LevelDB name. An outdated manifest names missing tables too, and
  // opening it would delete the tables that have replaced them.
  if (corruption.find(".ldb") != std::string::npos) {
    return !may_have_orphan_tables(directory);
  }
  return corruption.find(".sst") != std::string::npos || is_table_read_error(convert_error(open_status));
}

// The compactions of family must be suspended, because they delete files.
bool has_damaged_file(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family) {
  std::vector<rocksdb::LiveFileMetaData> files;
  database.GetLiveFilesMetaData(&files);
  const rocksdb::Options options = database.GetOptions(family);
  return std::ranges::any_of(files, [&](const rocksdb::LiveFileMetaData& file) {
    return file.column_family_name == family->GetName() &&
           !rocksdb::VerifySstFileChecksum(options, {}, file.db_path + file.name).ok();
  });
}

}  // namespace

// RocksDB passes on the system call and its error only as text.
bool is_table_read_error(const Error& error) {
  return error.message.find("While pread") != std::string::npos &&
         error.message.find(".sst: " + std::system_category().message(EIO)) != std::string::npos;
}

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

size_t get_stripe(Table table, std::string_view key) {
  const uint64_t shard = table == Table::kNode ? 0 : decode_trailing_number(key.substr(0, sizeof(uint64_t)));
  return (shard * 2 + (table == Table::kLog ? 1 : 0)) % kStripeCount;
}

Tables::Tables(FailureHandler on_failure)
    : on_failure_(std::move(on_failure)),
      file_system_(std::make_shared<FailStopFileSystem>(
          [this](const rocksdb::Status& status) { on_failure_(convert_error(status)); })),
      environment_(rocksdb::NewCompositeEnv(file_system_)) {}

Result<std::shared_ptr<Tables>> Tables::open(const std::filesystem::path& directory, DatabaseHooks hooks) {
  std::shared_ptr<Tables> tables(new Tables(std::move(hooks.on_failure)));
  tables->migration_ = hooks.migration;
  rocksdb::DBOptions options = make_database_options(
      {.sync_log = [self = tables.get()] { std::ignore = self->sync_log(); },
       .report_error = [self = tables.get()](
                           const rocksdb::Status& status) { std::ignore = self->check_status(status); }});
  options.env = tables->environment_.get();
  const auto open_directory = [&] {
    return open_database_directory(directory, options, hooks.may_skip_damaged_tables, tables->opened_);
  };
  rocksdb::Status open_status = open_directory();
  if (hooks.may_skip_damaged_tables && is_table_damage(open_status, directory)) {
    // The sync markers, the row summaries and FailStopFileSystem still catch what RocksDB then ignores.
    options.paranoid_checks = false;
    tables->has_skipped_files_ = true;
    open_status = open_directory();
  }
  const Status status = tables->check_status(open_status);
  if (!status) {
    tables.reset();
    if (status.error().code == ErrorCode::kIoError) {
      remove_orphan_tables(directory);
    }
    return tl::unexpected(status.error());
  }
  DRIFTLESS_RETURN_IF_ERROR(tables->resume_intact_compactions());
  return tables;
}

// RocksDB 7.8 can abort if a file of level 0 does not open and a newer one has range deletions. Such a file
// fails every seek, and no other file has data that a seek beyond all keys reads.
std::unique_ptr<rocksdb::Iterator> Tables::create_iterator(const rocksdb::ReadOptions& options,
                                                           Table table) const {
  using IteratorPointer = std::unique_ptr<rocksdb::Iterator>;
  if (has_skipped_files_) {
    rocksdb::ReadOptions probe_options;
    probe_options.ignore_range_deletions = true;
    probe_options.total_order_seek = true;
    const IteratorPointer probe(get_database().NewIterator(probe_options, get_family(table)));
    if (probe->Seek(Key().append(UINT64_MAX)); !probe->status().ok()) {
      return IteratorPointer(rocksdb::NewErrorIterator(probe->status()));
    }
  }
  return IteratorPointer(get_database().NewIterator(options, get_family(table)));
}

bool Tables::are_compactions_suspended(Table table) const {
  return get_database().GetOptions(get_family(table)).disable_auto_compactions;
}

Status Tables::resume_intact_compactions() const {
  for (uint32_t index = 0; index < kTableCount; ++index) {
    rocksdb::ColumnFamilyHandle* family = get_family(Table{index});
    if (are_compactions_suspended(Table{index}) && !has_damaged_file(get_database(), family)) {
      DRIFTLESS_RETURN_IF_ERROR(check_status(get_database().EnableAutoCompaction({family})));
    }
  }
  return {};
}

Result<const StorageMigration*> Tables::get_migration() const {
  if (migration_ == nullptr) {
    return make_error(ErrorCode::kInternal,
                      "the database holds data of an earlier release, but has no migration");
  }
  return migration_;
}

void Tables::stop_background_work() {
  rocksdb::CancelAllBackgroundWork(&get_database(), /*wait=*/true);
}

Status Tables::check_status(const rocksdb::Status& status) const {
  const rocksdb::IOStatus failure = file_system_->get_failure();
  if (status.ok() && failure.ok()) {
    return {};
  }
  const Error error = convert_error(failure.ok() ? status : failure);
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
  const rocksdb::Status status = get_database().Get(options, get_family(table), key, &value);
  if (status.IsNotFound()) {
    return false;
  }
  return check_status(status).map([] { return true; });
}

Status Tables::write(rocksdb::WriteBatch& batch, WriteKind kind) const {
  count_written_bytes(batch.GetDataSize());
  rocksdb::WriteOptions options;
  options.memtable_insert_hint_per_batch = true;
  if (kind == WriteKind::kLogAppend) {
    return check_status(write_rocksdb_batch(get_database(), options, batch));
  }
  const ReaderLock lock(mode_mutex_);
  options.disableWAL = is_in_bulk_mode_;
  return check_status(write_rocksdb_batch(get_database(), options, batch));
}

Status Tables::sync() const {
  return is_in_bulk_mode_ ? flush_memtables() : sync_log();
}

Status Tables::flush_memtables() const {
  std::vector<rocksdb::ColumnFamilyHandle*> families(kTableCount);
  std::ranges::transform(opened_.families, families.begin(), [](const auto& family) { return family.get(); });
  rocksdb::FlushOptions options;
  options.allow_write_stall = true;  // Otherwise it may wait for throttled compactions.
  const std::shared_ptr<CompactionPacer> pacer = CompactionPacer::get_pacer(*this);
  pacer->add_flush_waiters(1);
  const rocksdb::Status status = get_database().Flush(options, families);
  pacer->add_flush_waiters(-1);
  return check_status(status);
}

// No logged write may follow an unlogged one that a crash can still lose. The first flush shortens the
// second, which blocks the writers.
Status Tables::end_bulk_mode() {
  DRIFTLESS_RETURN_IF_ERROR(flush_memtables());
  const WriterLock lock(mode_mutex_);
  return flush_memtables().map([this] { is_in_bulk_mode_ = false; });
}

std::optional<uint64_t> Tables::find_scarce_free_bytes() const {
  constexpr uint64_t kMaxTransientBytes = uint64_t{512} << 20;
  std::error_code ignored;  // An error gives the maximum.
  const uint64_t free_bytes = std::filesystem::space(get_database().GetName(), ignored).available;
  return free_bytes < kMaxTransientBytes ? std::optional(free_bytes) : std::nullopt;
}

Status Tables::sync_directory(const std::filesystem::path& directory) const {
  std::unique_ptr<rocksdb::Directory> handle;
  DRIFTLESS_RETURN_IF_ERROR(check_status(rocksdb::Env::Default()->NewDirectory(directory, &handle)));
  return check_status(handle->Fsync());
}

Status Tables::sync_log() const {
  return check_status(get_database().SyncWAL());
}

}  // namespace driftless
