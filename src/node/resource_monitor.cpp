#include "node/resource_monitor.h"

#include <sys/stat.h>

#include <algorithm>

#include "common/concurrency/core_quota.h"
#include "membership/node_resources.h"
#include "node/dirty_pages.h"

namespace driftless {
namespace {

constexpr Duration kMeasurementInterval = std::chrono::milliseconds(200);
// Listing the files takes at most one part in this many of the thread's time.
constexpr int kListingIntervalFactor = 200;
constexpr Duration kMinListingInterval = std::chrono::seconds(1);
constexpr Duration kMaxListingInterval = std::chrono::seconds(30);
// Longer than the wait of a snapshot for disk space.
constexpr Duration kSnapshotFailureRetention = std::chrono::seconds(30);

// Leaves resources unchanged if the listing fails, as it may when a replica is being deleted.
void measure_database_files(const std::filesystem::path& directory, proto::NodeResources& resources) {
  constexpr uint64_t kBlockBytes = 512;
  uint64_t replica_bytes = 0;
  uint64_t vector_bytes = 0;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(
           directory, std::filesystem::directory_options::follow_directory_symlink, error);
       !error && entry != end(entry); entry.increment(error)) {
    const std::string extension = entry->path().extension();
    const bool has_vectors = extension.starts_with(".vectors");
    const bool has_replica_data = has_vectors || extension == ".sst" || extension == ".pack" ||
                                  extension == ".words" || extension.starts_with(".slots");
    // Vector files are sparse.
    if (struct stat status{}; has_replica_data && stat(entry->path().c_str(), &status) == 0) {
      replica_bytes += kBlockBytes * status.st_blocks;
      vector_bytes += has_vectors ? kBlockBytes * status.st_blocks : 0;
    }
  }
  if (!error) {
    resources.set_replica_file_bytes(replica_bytes);
    resources.set_vector_file_bytes(vector_bytes);
  }
}

}  // namespace

ResourceMonitor::ResourceMonitor(std::filesystem::path database_directory)
    : database_directory_(std::move(database_directory)) {
  loop_.post([this] { measure_resources(); });
  loop_.post_periodically(kMeasurementInterval, [this] { measure_resources(); });
}

proto::NodeResources ResourceMonitor::get_resources() const {
  const MutexLock lock(mutex_);
  return resources_;
}

void ResourceMonitor::record_waiting_snapshot(ShardId shard) {
  const MutexLock lock(mutex_);
  snapshot_failure_times_[shard] = Clock::now();
}

void ResourceMonitor::measure_resources() {
  proto::NodeResources resources = get_resources();
  if (const TimePoint start_time = Clock::now(); start_time >= next_listing_time_) {
    measure_database_files(database_directory_, resources);
    next_listing_time_ = start_time + std::clamp(kListingIntervalFactor * (Clock::now() - start_time),
                                                 kMinListingInterval, kMaxListingInterval);
  }
  std::error_code error;
  // A new node has no database before its first view, in which it may already get replicas.
  const std::filesystem::path directory =
      exists(database_directory_, error) ? database_directory_ : database_directory_.parent_path();
  if (const std::filesystem::space_info disk = space(directory, error); !error) {
    resources.set_disk_size_bytes(disk.capacity);
    resources.set_disk_free_bytes(disk.available);
  }
  limit_dirty_pages(resources.memory_used_bytes());
  resources.set_memory_used_bytes(read_kernel_counter("/proc/self/status", "RssAnon:") << 10);
  resources.set_memory_free_bytes(read_available_memory_bytes());
  has_room_for_upgrade_ =
      get_upgrade_disk_shortage_bytes(resources) == 0 && get_upgrade_memory_shortage_bytes(resources) == 0;
  has_room_for_bulk_changes_ = has_room_for_upgrade_ && !is_disk_low(resources);

  const MutexLock lock(mutex_);
  std::erase_if(snapshot_failure_times_,
                [](const auto& entry) { return Clock::now() - entry.second > kSnapshotFailureRetention; });
  resources.clear_waiting_snapshot_shards();
  for (const auto& [shard, time] : snapshot_failure_times_) {
    resources.add_waiting_snapshot_shards(to_underlying(shard));
  }
  resources_ = std::move(resources);
}

}  // namespace driftless
