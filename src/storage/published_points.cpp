#include "storage/published_points.h"

#include <boost/endian/buffers.hpp>
#include <cstring>

#include "common/files/file.h"
#include "common/hash.h"
#include "storage/tables/tables.h"

namespace driftless {
namespace {

constexpr uint32_t kFormatVersion = 1;

// The file is an array of these, indexed by shard. None spans two sectors, so a power loss tears none.
struct Record {
  boost::endian::big_uint32_buf_t format_version;
  boost::endian::big_uint32_buf_t shard;
  boost::endian::big_uint64_buf_t epoch;
  boost::endian::big_uint64_buf_t position;
  boost::endian::big_uint64_buf_t checksum;

  std::string_view get_bytes() const { return {reinterpret_cast<const char*>(this), sizeof(Record)}; }
  uint64_t compute_checksum() const { return hash_bytes(get_bytes().substr(0, offsetof(Record, checksum))); }
};
static_assert(512 % sizeof(Record) == 0);

}  // namespace

std::map<ShardId, LogPoint> read_published_points(const std::filesystem::path& database_directory) {
  const std::string bytes = read_file(database_directory / kPublishedFileName).value_or("");
  std::map<ShardId, LogPoint> points;
  for (size_t index = 0; index < bytes.size() / sizeof(Record); ++index) {
    Record record{};
    std::memcpy(&record, bytes.data() + index * sizeof(Record), sizeof(Record));
    if (record.checksum.value() == record.compute_checksum() &&
        record.format_version.value() == kFormatVersion && record.shard.value() == index) {
      points[ShardId{record.shard.value()}] = {Epoch{record.epoch.value()},
                                               LogPosition{record.position.value()}};
    }
  }
  return points;
}

PublishedPointFile::PublishedPointFile(const Tables& tables) : tables_(tables) {}
PublishedPointFile::~PublishedPointFile() = default;

Result<std::unique_ptr<PublishedPointFile>> PublishedPointFile::open(const Tables& tables) {
  const std::filesystem::path path =
      std::filesystem::path(tables.get_database().GetName()) / kPublishedFileName;
  // A write into an unreadable block would fail too.
  if (!read_file(path)) {
    remove_temporary_files(path);
    DRIFTLESS_RETURN_IF_ERROR(write_file_atomically(path, ""));
  }
  std::unique_ptr<PublishedPointFile> points(new PublishedPointFile(tables));
  DRIFTLESS_RETURN_IF_ERROR(
      tables.check_status(rocksdb::Env::Default()->NewRandomRWFile(path, &points->file_, {})));
  return points;
}

Status PublishedPointFile::write_point(ShardId shard, LogPoint point) {
  Record record{};
  record.format_version = kFormatVersion;
  record.shard = to_underlying(shard);
  record.epoch = to_underlying(point.epoch);
  record.position = to_underlying(point.position);
  record.checksum = record.compute_checksum();
  const rocksdb::Status status = file_->Write(to_underlying(shard) * sizeof(Record), record.get_bytes());
  has_unsynced_writes_ = true;
  return tables_.check_status(status);
}

std::future<Status> PublishedPointFile::start_sync() {
  if (!has_unsynced_writes_.exchange(false)) {
    return std::async(std::launch::deferred, [] { return Status(); });
  }
  // At the limit on threads, the sync runs in the caller's get().
  return std::async(std::launch::async | std::launch::deferred,
                    [this] { return tables_.check_status(file_->Sync()); });
}

}  // namespace driftless
