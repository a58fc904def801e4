// The small files in which a member keeps what it has learned from the controllers.
#pragma once

#include <atomic>
#include <filesystem>
#include <optional>
#include <string>

#include "common/concurrency/mutex.h"
#include "common/concurrency/thread_pool.h"
#include "common/result.h"

namespace driftless {

// Appends a line with the XXH3-64 of content, and replaces the file atomically and durably.
[[nodiscard]] Status write_checksummed_file(const std::filesystem::path& path, std::string_view content);

// Returns an empty string if the file is missing, and nothing if it does not match its checksum.
[[nodiscard]] Result<std::optional<std::string>> read_checksummed_file(const std::filesystem::path& path);

// A checksummed file that follows a value in memory. Thread-safe.
class StateFile {
 public:
  // serialize returns the current value, and may run on any thread until this object is destroyed.
  StateFile(std::filesystem::path path, Callback<std::string() const> serialize);
  // Writes a pending change.
  ~StateFile();

  // Call it first. Returns an empty string if the file is missing, and nothing if it is damaged, or of
  // another cluster or an unknown version. Fails if the file cannot be read, and must then not be used
  // further.
  [[nodiscard]] Result<std::optional<std::string>> load(std::string_view cluster_id);

  // Call it after the value has changed. Changes that arrive during one write share the next.
  void schedule_write();
  // The same for a file that only sync() writes.
  void mark_changed() { is_dirty_ = true; }
  // Schedules a write if the last one has failed.
  void retry_write();
  // Blocks until the current value is durable.
  [[nodiscard]] Status sync();
  // The same without blocking. on_done runs on the writer's thread.
  void schedule_sync(Callback<void(Status)> on_done);

 private:
  const std::filesystem::path path_;
  const Callback<std::string() const> serialize_;
  std::atomic<bool> is_dirty_ = false;
  std::atomic<bool> has_failed_ = false;
  Mutex write_mutex_;
  std::string header_ GUARDED_BY(write_mutex_);
  ThreadPool writer_{"state-file", 1};
};

}  // namespace driftless
