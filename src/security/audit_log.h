// The audit log: one JSON line per authenticated request. docs/security.md specifies it.
#pragma once

#include <cstdio>
#include <filesystem>
#include <map>
#include <memory>
#include <string>

#include "common/concurrency/event_loop.h"
#include "common/concurrency/mutex.h"
#include "http/message.h"

namespace driftless {

// Appends to one file per UTC day. Thread-safe.
class AuditLog {
 public:
  explicit AuditLog(std::filesystem::path directory);
  ~AuditLog();

  // fields is a sequence of `,"name":value`. On success, the line has reached the operating system, and
  // is synced within a second.
  [[nodiscard]] Status append_line(std::string_view fields);

 private:
  // Also closes them, so that a file which the operator has moved away is created again.
  void sync_files();

  const std::filesystem::path directory_;
  Mutex mutex_;
  std::map<std::string, std::shared_ptr<FILE>> files_by_date_ GUARDED_BY(mutex_);
  EventLoop sync_loop_{"audit-sync"};
};

// The line of one request in progress. Used by one thread at a time.
class AuditRecord {
 public:
  AuditRecord(AuditLog& log, std::string_view key_name, const HttpRequest& request);

  void add_string(std::string_view name, std::string_view value);
  void add_json(std::string_view name, std::string_view json);

  // Writes the line, and returns response. If that fails, it returns an error response instead, so that
  // nothing is disclosed without a record.
  HttpResponse finish(HttpResponse response);

 private:
  AuditLog& log_;
  std::string fields_;
};

}  // namespace driftless
