#include "security/audit_log.h"

#include <absl/time/clock.h>
#include <absl/time/time.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "common/files/file.h"
#include "common/json.h"

namespace driftless {
namespace {

// Bounds the rate of the syncs that no caller waits for.
constexpr Duration kSyncDelay = std::chrono::milliseconds(20);
// A file that the operator has moved away is created again after this long.
constexpr Duration kReopenInterval = std::chrono::seconds(1);

// A repeated status read gets one line in each period. The count bounds the memory.
constexpr Duration kStatusReadPeriod = std::chrono::minutes(10);
constexpr size_t kMaxRecentLineCount = 16384;

// Dashboards and monitoring poll these, and none returns a passage.
bool is_status_read(const HttpRequest& request) {
  constexpr size_t kMaxTargetBytes = 64;
  const std::string_view path = std::string_view(request.target).substr(0, request.target.find('?'));
  return request.method == "GET" && request.target.size() <= kMaxTargetBytes &&
         (path == "/v1/cluster" || path == "/v1/incidents" || path == "/metrics");
}

tl::unexpected<Error> make_file_error(std::string_view operation) {
  return make_error(ErrorCode::kUnavailable, "the gateway cannot {} its audit log: {}", operation,
                    std::strerror(errno));
}

// A full disk or a power loss can leave a part of a line, which would corrupt the next one.
bool remove_incomplete_line(int descriptor) {
  std::array<char, 4096> block;
  const off_t size_bytes = lseek(descriptor, 0, SEEK_END);
  off_t end = size_bytes;
  for (size_t newline = std::string_view::npos; end > 0 && newline == std::string_view::npos;) {
    const off_t begin = end - std::min<off_t>(end, block.size());
    if (pread(descriptor, block.data(), end - begin, begin) != end - begin) {
      return false;
    }
    newline = std::string_view(block.data(), end - begin).rfind('\n');
    end = newline == std::string_view::npos ? begin : begin + static_cast<off_t>(newline) + 1;
  }
  return end == size_bytes || ftruncate(descriptor, end) == 0;
}

}  // namespace

void AuditLog::stop() {
  sync_loop_.stop();
  sync_files();
}

void AuditLog::append_line(std::string_view fields, AuditDurability durability,
                           Callback<void(Status)> on_done) {
  const std::string time = absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::Now(), absl::UTCTimeZone());
  const std::string line = fmt::format("{{\"format_version\":1,\"time\":\"{}\"{}}}\n", time, fields);

  MutexLock lock(mutex_);
  const Status status = write_line(time.substr(0, time.find('T')), line);
  if (!status || durability == AuditDurability::kWritten) {
    lock.unlock();
    on_done(status);
    return;
  }
  if (sync_callbacks_.empty()) {
    sync_loop_.post([this] { sync_files(); });
  }
  sync_callbacks_.push_back(std::move(on_done));
}

void AuditLog::append_line_unless_repeated(const std::string& fields, AuditDurability durability,
                                           Callback<void(Status)> on_done) {
  MutexLock lock(mutex_);
  if (const TimePoint now = Clock::now();
      now >= recent_fields_expiry_ || recent_fields_.size() >= kMaxRecentLineCount) {
    recent_fields_.clear();
    recent_fields_expiry_ = now + kStatusReadPeriod;
  }
  const bool is_repeated = recent_fields_.contains(fields);
  lock.unlock();
  if (is_repeated) {
    on_done(Status());
    return;
  }
  append_line(fields, durability, [this, fields, on_done = std::move(on_done)](Status status) mutable {
    if (status) {
      const MutexLock recent_lock(mutex_);
      recent_fields_.insert(fields);
    }
    on_done(std::move(status));
  });
}

Status AuditLog::open_file(const std::string& date) {
  namespace fs = std::filesystem;
  std::error_code ignored;  // fopen reports a missing directory.
  fs::create_directories(directory_, ignored);
  fs::permissions(directory_, fs::perms::owner_all, ignored);
  FILE* file = std::fopen((directory_ / (date + ".jsonl")).c_str(), "a+be");
  if (file == nullptr) {
    return make_file_error("open");
  }
  file_.reset(file, std::fclose);
  if (!remove_incomplete_line(fileno(file))) {
    return make_file_error("repair");
  }
  file_date_ = date;
  reopen_time_ = Clock::now() + kReopenInterval;
  is_directory_unsynced_ = true;
  return {};
}

Status AuditLog::write_line(const std::string& date, std::string_view line) {
  if (date != file_date_ || Clock::now() >= reopen_time_) {
    DRIFTLESS_RETURN_IF_ERROR(open_file(date));
  }
  const int descriptor = fileno(file_.get());
  if (const ssize_t written_bytes = write(descriptor, line.data(), line.size());
      written_bytes != std::ssize(line)) {
    if (written_bytes > 0 && remove_incomplete_line(descriptor)) {
      errno = ENOSPC;
    }
    return make_file_error("write");
  }
  if (unsynced_files_.insert(file_).second) {
    sync_loop_.post_after(kSyncDelay, [this] { sync_files(); });
  }
  return {};
}

void AuditLog::sync_files() {
  MutexLock lock(mutex_);
  const auto files = std::exchange(unsynced_files_, {});
  const bool is_directory_unsynced = std::exchange(is_directory_unsynced_, false);
  auto callbacks = std::exchange(sync_callbacks_, {});
  lock.unlock();
  Status status;
  if (std::ranges::any_of(files, [](const auto& file) { return fdatasync(fileno(file.get())) != 0; }) ||
      (is_directory_unsynced && (!sync_directory(directory_) || !sync_directory(directory_.parent_path())))) {
    status = make_file_error("sync");
    spdlog::error("{}", status.error().message);
  }
  for (Callback<void(Status)>& callback : callbacks) {
    callback(status);
  }
}

AuditRecord::AuditRecord(AuditLog& log, std::string_view key_name, const HttpRequest& request)
    : log_(log), is_status_read_(is_status_read(request)) {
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

void AuditRecord::finish(int http_status, AuditDurability durability, Callback<void(Status)> on_done) {
  add_json("status", std::to_string(http_status));
  if (is_status_read_) {
    log_.append_line_unless_repeated(fields_, durability, std::move(on_done));
  } else {
    log_.append_line(fields_, durability, std::move(on_done));
  }
}

}  // namespace driftless
