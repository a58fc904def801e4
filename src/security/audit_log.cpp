#include "security/audit_log.h"

#include <absl/time/clock.h>
#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include "common/json.h"
#include "common/metrics.h"

namespace driftless {
namespace {

// Bounds the rate of the syncs that no caller waits for.
constexpr Duration kSyncDelay = std::chrono::milliseconds(20);
constexpr Duration kExpiryInterval = std::chrono::milliseconds(250);
constexpr Duration kProbeInterval = std::chrono::seconds(1);
constexpr Duration kMaxQuickWriteTime = std::chrono::milliseconds(1);
constexpr Duration kMaxLoopBlockTime = std::chrono::milliseconds(50);

// Beyond these sync lags, every line waits for its sync, the log is unhealthy, and new lines are refused.
constexpr Duration kMaxAcknowledgedLag = std::chrono::seconds(1);
constexpr Duration kMaxHealthyLag = std::chrono::seconds(3);
constexpr Duration kMaxQueuedLag = std::chrono::seconds(10);

// A repeated status read gets one line in each period. The count bounds the memory.
constexpr Duration kStatusReadPeriod = std::chrono::minutes(10);
constexpr size_t kMaxRecentLineCount = 16384;

Status make_stall_error() {
  return make_error(ErrorCode::kUnavailable,
                    "the gateway cannot sync its audit log: the disk does not respond");
}

}  // namespace

AuditLog::AuditLog(std::filesystem::path directory, std::vector<EventLoop*> writing_loops)
    : directory_(std::move(directory)), writing_loops_(std::move(writing_loops)) {
  prometheus::Gauge& failing_gauge =
      get_gauge("gateway_audit_log_failing", "1 while the audit log cannot be written or synced");
  timer_loop_.post_periodically(kExpiryInterval, [this, &failing_gauge] {
    standby_.replace_blocked_thread(kMaxLoopBlockTime);
    expire_waiters();
    failing_gauge.Set(check_health() ? 0 : 1);
  });
  timer_loop_.post_periodically(kProbeInterval, [this] { probe_after_failure(); });
}

void AuditLog::stop() {
  timer_loop_.stop();
  write_loop_.stop();
  sync_loop_.stop();
  sync_files();  // Finds the lines that need another write.
  write_lines();
  sync_files();
}

void AuditLog::append_line(std::string_view fields, AuditDurability durability, Duration timeout,
                           Callback<void(Status)> on_done) {
  MutexLock lock(mutex_);
  if (get_sync_lag() >= kMaxQueuedLag) {
    lock.unlock();
    on_done(make_stall_error());
    return;
  }
  enqueue_line(fields, durability, {Clock::now(), timeout, std::move(on_done)});
}

void AuditLog::append_line_unless_repeated(const std::string& fields, AuditDurability durability,
                                           Duration timeout, Callback<void(Status)> on_done) {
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
  append_line(fields, durability, timeout,
              [this, fields, on_done = std::move(on_done)](Status status) mutable {
                if (status) {
                  const MutexLock recent_lock(mutex_);
                  recent_fields_.insert(fields);
                }
                on_done(std::move(status));
              });
}

Status AuditLog::append_line_in_background(std::string_view fields) {
  const MutexLock lock(mutex_);
  enqueue_line(fields, AuditDurability::kWritten, {Clock::now()});
  unwritten_lines_.back().is_acknowledged = true;
  return last_status_;
}

Status AuditLog::check_health() const {
  const MutexLock lock(mutex_);
  return get_sync_lag() >= kMaxHealthyLag ? make_stall_error() : last_status_;
}

void AuditLog::enqueue_line(std::string_view fields, AuditDurability durability, Waiter waiter) {
  const std::string time = absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::Now(), absl::UTCTimeZone());
  const auto loop = std::ranges::find_if(writing_loops_, &EventLoop::is_current_thread);
  if (loop != writing_loops_.end() && durability == AuditDurability::kWritten && is_disk_quick_) {
    (*loop)->post([this, loop = *loop] { write_on_caller(*loop); });
  } else {
    post_write();
  }
  waiters_.emplace(++line_count_, std::move(waiter));
  unwritten_lines_.push_back({line_count_, time.substr(0, time.find('T')),
                              fmt::format("{{\"format_version\":2,\"time\":\"{}\"{}}}\n", time, fields),
                              durability});
}

void AuditLog::post_write() {
  if (!std::exchange(is_write_posted_, true)) {
    write_loop_.post([this] {
      const std::scoped_lock write_lock(write_mutex_);
      MutexLock lock(mutex_);
      is_write_posted_ = false;
      lock.unlock();
      write_lines();
    });
  }
}

void AuditLog::write_on_caller(EventLoop& loop) {
  if (const std::unique_lock write_lock(write_mutex_, std::try_to_lock); write_lock && is_disk_quick_) {
    standby_.run_blocking_call(loop, [this] { write_lines(); });
  } else if (const MutexLock lock(mutex_); !unwritten_lines_.empty()) {
    post_write();
  }
}

Duration AuditLog::get_sync_lag() const {
  return waiters_.empty() ? Duration::zero() : Clock::now() - waiters_.begin()->second.start_time;
}

void AuditLog::finish_lines(std::vector<Line> lines, const Status& status) {
  Callbacks callbacks;
  MutexLock lock(mutex_);
  const bool was_healthy = std::exchange(last_status_, status).has_value();
  for (Line& line : lines) {
    if (auto waiter = waiters_.extract(line.number); waiter && waiter.mapped().on_done) {
      callbacks.push_back(std::move(waiter.mapped().on_done));
    }
    if (!status && line.is_acknowledged) {
      failed_lines_.push_back(std::move(line));
    }
  }
  lock.unlock();
  for (Callback<void(Status)>& callback : callbacks) {
    callback(status);
  }
  if (was_healthy && !status) {
    spdlog::error("{}", status.error().message);
  }
}

void AuditLog::write_lines() {
  MutexLock lock(mutex_);
  std::vector<Line> lines = std::exchange(failed_lines_, {});
  std::ranges::move(std::exchange(unwritten_lines_, {}), std::back_inserter(lines));
  for (Line& line : lines) {
    line.failed_sync_count = failed_sync_count_;
  }
  lock.unlock();
  if (lines.empty()) {
    return;
  }
  const TimePoint start_time = Clock::now();
  std::map<std::string, std::string> texts_by_date;
  for (const Line& line : lines) {
    texts_by_date[line.date] += line.text;
  }
  std::set<std::shared_ptr<AuditFile>> files;
  for (const auto& [date, text] : texts_by_date) {
    if (const Status status = write_text(date, text); !status) {
      is_disk_quick_ = false;
      file_.reset();  // Opening it again removes an incomplete line.
      finish_lines(std::move(lines), status);
      return;
    }
    files.insert(file_);
  }
  is_disk_quick_ = Clock::now() - start_time <= kMaxQuickWriteTime;

  Callbacks callbacks;
  lock.lock();
  const bool is_sync_current = last_status_ && get_sync_lag() < kMaxAcknowledgedLag;
  const bool is_sync_scheduled = !unsynced_lines_.empty();
  bool is_sync_awaited = false;
  for (Line& line : lines) {
    if (line.durability == AuditDurability::kSynced || !is_sync_current) {
      is_sync_awaited = true;
    } else if (const auto waiter = waiters_.find(line.number);
               waiter != waiters_.end() && waiter->second.on_done) {
      callbacks.push_back(std::exchange(waiter->second.on_done, nullptr));
      line.is_acknowledged = true;
    }
    unsynced_lines_.push_back(std::move(line));
  }
  unsynced_files_.merge(files);
  lock.unlock();
  if (is_sync_awaited || !is_sync_scheduled) {
    sync_loop_.post_after(is_sync_awaited ? Duration::zero() : kSyncDelay, [this] { sync_files(); });
  }
  for (Callback<void(Status)>& callback : callbacks) {
    callback(Status());
  }
}

Status AuditLog::write_text(const std::string& date, std::string_view text) {
  const std::filesystem::path path = directory_ / (date + ".jsonl");
  // Whoever has moved or removed the file during the write may have read it before the write.
  do {
    if (!file_ || !file_->has_path(path)) {
      Result<std::shared_ptr<AuditFile>> file = AuditFile::open(path);
      DRIFTLESS_RETURN_IF_ERROR(file);
      file_ = std::move(*file);
    }
    DRIFTLESS_RETURN_IF_ERROR(file_->append_lines(text));
  } while (!file_->has_path(path));
  return {};
}

void AuditLog::sync_files() {
  MutexLock lock(mutex_);
  const auto files = std::exchange(unsynced_files_, {});
  // A failed sync may also have dropped the lines that were written while it ran, and the kernel reports
  // that only once.
  std::vector<Line> lines;
  std::vector<Line> dropped_lines;
  for (Line& line : std::exchange(unsynced_lines_, {})) {
    (line.failed_sync_count == failed_sync_count_ ? lines : dropped_lines).push_back(std::move(line));
  }
  const Status sync_error = last_sync_error_;
  lock.unlock();
  if (!dropped_lines.empty()) {
    finish_lines(std::move(dropped_lines), sync_error);
  }
  if (lines.empty()) {
    return;
  }
  Status status;
  for (const std::shared_ptr<AuditFile>& file : files) {
    status = status.and_then([&] { return file->sync_lines(); });
  }
  if (!status) {
    lock.lock();
    ++failed_sync_count_;
    last_sync_error_ = status;
    lock.unlock();
  }
  finish_lines(std::move(lines), status);
}

void AuditLog::expire_waiters() {
  Callbacks callbacks;
  MutexLock lock(mutex_);
  const TimePoint now = Clock::now();
  for (auto& [number, waiter] : waiters_) {
    if (waiter.on_done && now - waiter.start_time >= waiter.timeout) {
      callbacks.push_back(std::exchange(waiter.on_done, nullptr));
    }
  }
  lock.unlock();
  for (Callback<void(Status)>& callback : callbacks) {
    callback(make_stall_error());
  }
}

// A load balancer sends no request to a gateway that is not ready, so only this line can end the failure.
void AuditLog::probe_after_failure() {
  const MutexLock lock(mutex_);
  if (!waiters_.empty()) {
    return;
  }
  if (!last_status_) {
    std::string fields = R"json(,"key":"(gateway)","method":"","path":"","error":)json";
    append_json_string(fields, last_status_.error().message);
    enqueue_line(fields + R"(,"status":503)", AuditDurability::kSynced, {Clock::now()});
  } else if (!failed_lines_.empty()) {
    post_write();
  }
}

}  // namespace driftless
