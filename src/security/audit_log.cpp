#include "security/audit_log.h"

#include <absl/time/clock.h>
#include <absl/time/time.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstring>

#include "common/files/file.h"
#include "common/json.h"

namespace driftless {

AuditLog::AuditLog(std::filesystem::path directory) : directory_(std::move(directory)) {
  sync_loop_.post_periodically(std::chrono::seconds(1), [this] { sync_files(); });
}

AuditLog::~AuditLog() {
  sync_loop_.stop();
  sync_files();
}

void AuditLog::sync_files() {
  MutexLock lock(mutex_);
  const auto files = std::exchange(files_by_date_, {});
  lock.unlock();
  for (const auto& [date, file] : files) {
    if (file && (fdatasync(fileno(file.get())) != 0 || !sync_directory(directory_))) {
      spdlog::error("cannot sync the audit log of {}: {}", date, std::strerror(errno));
    }
  }
}

Status AuditLog::append_line(std::string_view fields) {
  const std::string time = absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::Now(), absl::UTCTimeZone());
  const std::string line = fmt::format("{{\"format_version\":1,\"time\":\"{}\"{}}}\n", time, fields);
  const std::string date = time.substr(0, time.find('T'));

  const MutexLock lock(mutex_);
  std::shared_ptr<FILE>& file = files_by_date_[date];
  if (!file) {
    namespace fs = std::filesystem;
    std::error_code ignored;  // fopen reports a missing directory.
    fs::create_directories(directory_, ignored);
    fs::permissions(directory_, fs::perms::owner_all, ignored);
    if (FILE* opened = std::fopen((directory_ / (date + ".jsonl")).c_str(), "abe")) {
      file.reset(opened, std::fclose);
    }
  }
  const int descriptor = file ? fileno(file.get()) : -1;
  const ssize_t written_bytes = file ? write(descriptor, line.data(), line.size()) : -1;
  if (written_bytes == static_cast<ssize_t>(line.size())) {
    return {};
  }
  // A full disk takes a part of the line, which would corrupt the next one.
  if (written_bytes > 0 && ftruncate(descriptor, lseek(descriptor, 0, SEEK_CUR) - written_bytes) == 0) {
    errno = ENOSPC;
  }
  return make_error(ErrorCode::kUnavailable, "the gateway cannot write its audit log: {}",
                    std::strerror(errno));
}

AuditRecord::AuditRecord(AuditLog& log, std::string_view key_name, const HttpRequest& request) : log_(log) {
  add_string("key", key_name);
  add_string("method", request.method);
  add_string("path", make_printable(request.target));
}

void AuditRecord::add_string(std::string_view name, std::string_view value) {
  add_json(name, "");
  append_json_string(fields_, value);
}

void AuditRecord::add_json(std::string_view name, std::string_view json) {
  fields_.append(",\"").append(name).append("\":").append(json);
}

HttpResponse AuditRecord::finish(HttpResponse response) {
  add_json("status", std::to_string(response.status));
  const Status status = log_.append_line(fields_);
  return status ? std::move(response) : make_error_response(status.error());
}

}  // namespace driftless
