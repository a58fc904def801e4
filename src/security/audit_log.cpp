#include "security/audit_log.h"

#include <absl/time/clock.h>
#include <absl/time/time.h>
#include <unistd.h>

#include <cstring>

#include "common/json.h"

namespace driftless {

Status AuditLog::append_line(std::string_view fields) {
  const std::string time = absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::Now(), absl::UTCTimeZone());
  const std::string line = fmt::format("{{\"format_version\":1,\"time\":\"{}\"{}}}\n", time, fields);
  const std::string_view date = std::string_view(time).substr(0, time.find('T'));

  const MutexLock lock(mutex_);
  if (!file_ || date != open_date_) {
    namespace fs = std::filesystem;
    std::error_code ignored;  // fopen reports a missing directory.
    fs::create_directories(directory_, ignored);
    fs::permissions(directory_, fs::perms::owner_all, ignored);
    open_date_ = date;
    file_.reset(std::fopen((directory_ / (open_date_ + ".jsonl")).c_str(), "abe"));
  }
  const int descriptor = file_ ? fileno(file_.get()) : -1;
  const ssize_t written_bytes = file_ ? write(descriptor, line.data(), line.size()) : -1;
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
