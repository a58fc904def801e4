#include "storage/page_cache_warmer.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <vector>

#include "common/concurrency/core_quota.h"
#include "common/concurrency/thread_pool.h"
#include "common/metrics.h"

namespace driftless {
namespace {

constexpr Duration kPassInterval = std::chrono::seconds(5);
// After a pass that has read little. A pass takes processor time for every page, even if it reads none.
constexpr Duration kIdlePassInterval = std::chrono::seconds(20);
constexpr size_t kMaxIdleReadBytes = size_t{256} << 20;
// A larger change within one pass and its interval indicates a start, a load or a large merge.
constexpr size_t kMaxMemoryChangeBytes = size_t{64} << 20;
constexpr size_t kReserveDivisor = 32;
constexpr size_t kReadBytes = size_t{1} << 20;

struct DatabaseFile {
  std::filesystem::path path;
  size_t size_bytes;
  size_t group_end_bytes = 0;  // The size of all files of its kind, and of the kinds before it.
};

// Returns the packs, and then the tables.
std::vector<DatabaseFile> list_files(const std::filesystem::path& directory) {
  std::vector<DatabaseFile> packs;
  std::vector<DatabaseFile> tables;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(
           directory, std::filesystem::directory_options::follow_directory_symlink, error);
       !error && entry != end(entry); entry.increment(error)) {
    const std::filesystem::path extension = entry->path().extension();
    if (extension != ".pack" && extension != ".sst") {
      continue;
    }
    std::error_code size_error;
    if (const size_t size_bytes = entry->file_size(size_error); !size_error) {
      (extension == ".pack" ? packs : tables).push_back({entry->path(), size_bytes});
    }
  }
  size_t end_bytes = 0;
  for (std::vector<DatabaseFile>* group : {&packs, &tables}) {
    for (const DatabaseFile& file : *group) {
      end_bytes += file.size_bytes;
    }
    for (DatabaseFile& file : *group) {
      file.group_end_bytes = end_bytes;
    }
  }
  packs.insert(packs.end(), tables.begin(), tables.end());
  return packs;
}

size_t count_uncached_bytes(int descriptor, size_t size_bytes) {
  const auto page_bytes = static_cast<size_t>(sysconf(_SC_PAGESIZE));
  void* const mapping = mmap(nullptr, size_bytes, PROT_READ, MAP_SHARED, descriptor, 0);
  if (mapping == MAP_FAILED) {
    return 0;
  }
  std::vector<unsigned char> pages((size_bytes + page_bytes - 1) / page_bytes, 1);
  mincore(mapping, size_bytes, pages.data());
  munmap(mapping, size_bytes);
  return page_bytes * std::ranges::count_if(pages, [](unsigned char page) { return (page & 1) == 0; });
}

// Linux evicts the pages that were read only once first, such as those that the scrub has passed.
void read_twice(int descriptor, size_t size_bytes, const std::stop_token& stop_token) {
  thread_local std::vector<char> buffer(kReadBytes);
  for (size_t offset = 0; offset < size_bytes && !stop_token.stop_requested(); offset += kReadBytes) {
    for (int count = 0; count < 2; ++count) {
      if (pread(descriptor, buffer.data(), buffer.size(), static_cast<off_t>(offset)) <= 0) {
        return;
      }
    }
  }
}

size_t subtract_saturating(size_t left, size_t right) {
  return left - std::min(left, right);
}

}  // namespace

MemoryState read_memory_state() {
  static const size_t limit_bytes = get_memory_limit_bytes();
  const size_t process_bytes = read_kernel_counter("/proc/self/status", "RssAnon:") << 10;
  const auto get_usable_bytes = [&](std::string_view name) {
    return subtract_saturating(std::min(read_kernel_counter("/proc/meminfo", name) << 10,
                                        subtract_saturating(limit_bytes, process_bytes)),
                               limit_bytes / kReserveDivisor);
  };
  return {process_bytes, get_usable_bytes("MemAvailable:"), get_usable_bytes("MemFree:")};
}

PageCacheWarmer::PageCacheWarmer(std::filesystem::path database_directory, size_t min_size_bytes,
                                 std::function<MemoryState()> read_memory)
    : database_directory_(std::move(database_directory)),
      min_size_bytes_(min_size_bytes),
      read_memory_(std::move(read_memory)) {}

bool PageCacheWarmer::is_memory_changing(const MemoryState& memory) const {
  return std::max(memory.process_bytes, process_bytes_) - std::min(memory.process_bytes, process_bytes_) >
         kMaxMemoryChangeBytes;
}

std::optional<size_t> PageCacheWarmer::warm_files(const std::stop_token& stop_token) {
  static prometheus::Gauge& uncached_gauge =
      get_gauge("node_uncached_bytes", "Text packs and tables that the page cache lacked at its last check");
  const MemoryState memory = read_memory_();
  const bool is_changing = is_memory_changing(memory);
  process_bytes_ = memory.process_bytes;
  if (is_changing) {
    return std::nullopt;
  }
  const std::vector<DatabaseFile> files = list_files(database_directory_);
  if (files.empty() || files.back().group_end_bytes < min_size_bytes_) {
    return 0;
  }
  std::set<std::filesystem::path> warmed_paths;
  size_t listed_bytes = 0;
  size_t read_bytes = 0;
  size_t total_uncached_bytes = 0;
  size_t free_bytes = memory.free_bytes;
  for (const DatabaseFile& file : files) {
    listed_bytes += file.size_bytes;
    const int descriptor = open(file.path.c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) {
      continue;
    }
    const absl::Cleanup close_file = [descriptor] { close(descriptor); };
    const size_t uncached_bytes = count_uncached_bytes(descriptor, file.size_bytes);
    if (file.group_end_bytes > memory.cache_capacity_bytes &&
        (uncached_bytes == 0 || uncached_bytes > free_bytes || listed_bytes > memory.cache_capacity_bytes)) {
      total_uncached_bytes += uncached_bytes;
      continue;
    }
    if (uncached_bytes > 0 || !warmed_paths_.contains(file.path)) {
      if (stop_token.stop_requested() || is_memory_changing(read_memory_())) {
        warmed_paths_.merge(warmed_paths);
        return std::nullopt;
      }
      read_twice(descriptor, file.size_bytes, stop_token);
      read_bytes += file.size_bytes;
      total_uncached_bytes += uncached_bytes;
      free_bytes = subtract_saturating(free_bytes, uncached_bytes);
    }
    warmed_paths.insert(file.path);
  }
  warmed_paths_ = std::move(warmed_paths);
  uncached_gauge.Set(static_cast<double>(total_uncached_bytes));
  return read_bytes;
}

std::jthread start_page_cache_warmer(std::filesystem::path database_directory) {
  return std::jthread([directory = std::move(database_directory)](const std::stop_token& stop_token) {
    set_thread_name("page-cache");
    set_background_priority();
    PageCacheWarmer warmer(directory);
    std::mutex mutex;
    std::condition_variable_any stop_condition;
    std::unique_lock lock(mutex);
    for (Duration interval = kPassInterval;
         !stop_condition.wait_for(lock, stop_token, interval, [&] { return stop_token.stop_requested(); });) {
      const std::optional<size_t> read_bytes = warmer.warm_files(stop_token);
      interval = read_bytes && *read_bytes < kMaxIdleReadBytes ? kIdlePassInterval : kPassInterval;
    }
  });
}

}  // namespace driftless
