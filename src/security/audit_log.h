// The audit log: one JSON line per authenticated request, except for repeated reads of the cluster's status.
// docs/security.md specifies it.
#pragma once

#include <cstdio>
#include <filesystem>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "common/concurrency/event_loop.h"
#include "common/concurrency/mutex.h"
#include "http/message.h"

namespace driftless {

// When a line counts as appended.
enum class AuditDurability : uint8_t {
  kWritten,  // It survives a crash of the process. Its sync starts within 20 ms.
  kSynced,   // It survives a power loss too. Concurrent lines share one sync.
};

// Appends to one file per UTC day. Thread-safe.
class AuditLog {
 public:
  explicit AuditLog(std::filesystem::path directory) : directory_(std::move(directory)) {}
  ~AuditLog() { stop(); }

  // fields is a sequence of `,"name":value`. on_done runs once: with kWritten in this call, and otherwise on
  // any thread.
  void append_line(std::string_view fields, AuditDurability durability, Callback<void(Status)> on_done);
  // Like append_line, but succeeds without a line if equal fields were appended a few minutes ago.
  void append_line_unless_repeated(const std::string& fields, AuditDurability durability,
                                   Callback<void(Status)> on_done);
  // Syncs the remaining lines. No line may follow.
  void stop();

 private:
  [[nodiscard]] Status open_file(const std::string& date) EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] Status write_line(const std::string& date, std::string_view line)
      EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void sync_files();

  const std::filesystem::path directory_;
  Mutex mutex_;
  std::shared_ptr<FILE> file_ GUARDED_BY(mutex_);
  std::string file_date_ GUARDED_BY(mutex_);
  TimePoint reopen_time_ GUARDED_BY(mutex_);
  // The fields that append_line_unless_repeated has appended in the current period.
  std::set<std::string> recent_fields_ GUARDED_BY(mutex_);
  TimePoint recent_fields_expiry_ GUARDED_BY(mutex_);
  // What the next sync covers.
  std::set<std::shared_ptr<FILE>> unsynced_files_ GUARDED_BY(mutex_);
  bool is_directory_unsynced_ GUARDED_BY(mutex_) = false;
  std::vector<Callback<void(Status)>> sync_callbacks_ GUARDED_BY(mutex_);
  EventLoop sync_loop_{"audit-sync"};
};

// The line of one request in progress. Used by one thread at a time.
class AuditRecord {
 public:
  AuditRecord(AuditLog& log, std::string_view key_name, const HttpRequest& request);

  void add_string(std::string_view name, std::string_view value);
  void add_json(std::string_view name, std::string_view json);

  // Writes the line. After an error, withhold the response, so that nothing is disclosed without a record.
  void finish(int http_status, AuditDurability durability, Callback<void(Status)> on_done);

 private:
  AuditLog& log_;
  std::string fields_;
  bool is_status_read_;
};

}  // namespace driftless
