// Keeps a database's text packs, and then its tables, in the page cache if the memory allows it.
//
// A start, a load and a large merge each evict them, and searches would bring them back one page at a time,
// waiting for the disk at each. See journal/node-processor-time.md.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <set>
#include <thread>

namespace driftless {

struct MemoryState {
  size_t process_bytes = 0;         // Without its files.
  size_t cache_capacity_bytes = 0;  // What the page cache can hold, less a reserve.
  size_t free_bytes = 0;            // The part of that which holds nothing.
};

MemoryState read_memory_state();

// Not thread-safe. It ignores errors, because the reads of searches and of the scrub report them.
class PageCacheWarmer {
 public:
  // Searches soon read a database of less than min_size_bytes by themselves.
  explicit PageCacheWarmer(std::filesystem::path database_directory,
                           size_t min_size_bytes = size_t{256} << 20,
                           std::function<MemoryState()> read_memory = read_memory_state);

  // Reads the files that are new or have left the cache, and returns their size. Files that do not all fit
  // take only free memory. Returns nothing if it has stopped because the memory of the process is changing.
  std::optional<size_t> warm_files(const std::stop_token& stop_token = {});

 private:
  // Compares the process's memory with that at the start of the last call of warm_files().
  bool is_memory_changing(const MemoryState& memory) const;

  const std::filesystem::path database_directory_;
  const size_t min_size_bytes_;
  const std::function<MemoryState()> read_memory_;
  size_t process_bytes_ = 0;
  std::set<std::filesystem::path> warmed_paths_;
};

// Returns a background thread that runs a PageCacheWarmer every few seconds.
[[nodiscard]] std::jthread start_page_cache_warmer(std::filesystem::path database_directory);

}  // namespace driftless
