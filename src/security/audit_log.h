// Makes the lines of the audit log durable. A stalled disk blocks no caller, and no event loop for longer
// than a third of a second.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <vector>

#include "common/concurrency/loop_standby.h"
#include "common/concurrency/mutex.h"
#include "security/audit_file.h"
#include "security/audit_record.h"

namespace driftless {

// Appends to one file per UTC day. Thread-safe.
class AuditLog {
 public:
  // While the disk is quick, writing_loops write their own kWritten lines, which saves each two handoffs
  // between threads. They must outlive the log, and stop before it.
  explicit AuditLog(std::filesystem::path directory, std::vector<EventLoop*> writing_loops = {});
  ~AuditLog() { stop(); }

  // fields is a sequence of `,"name":value`. on_done runs once, on any thread. After an error, the line may
  // still reach the file.
  void append_line(std::string_view fields, AuditDurability durability, Duration timeout,
                   Callback<void(Status)> on_done);
  // Like append_line, but succeeds without a line if equal fields were appended a few minutes ago.
  void append_line_unless_repeated(const std::string& fields, AuditDurability durability, Duration timeout,
                                   Callback<void(Status)> on_done);
  // Repeats the line's write until it is synced. Returns the error of the last write or sync, after which the
  // caller must add no more such lines.
  [[nodiscard]] Status append_line_in_background(std::string_view fields);

  // Fails while writes or syncs fail or stall. It recovers without a request.
  [[nodiscard]] Status check_health() const;
  // Syncs the remaining lines. No line may follow.
  void stop();

 private:
  // Only the thread that has taken a line from its queue uses it.
  struct Line {
    uint64_t number = 0;
    std::string date;
    std::string text;
    AuditDurability durability = AuditDurability::kSynced;
    bool is_acknowledged = false;    // Its caller has proceeded, so no failure may drop it.
    uint64_t failed_sync_count = 0;  // failed_sync_count_ before its last write.
  };
  struct Waiter {
    TimePoint start_time;
    Duration timeout{};
    Callback<void(Status)> on_done;  // Null once it has run.
  };
  using Callbacks = std::vector<Callback<void(Status)>>;

  void enqueue_line(std::string_view fields, AuditDurability durability, Waiter waiter)
      EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns the age of the oldest line that awaits its sync.
  Duration get_sync_lag() const EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void finish_lines(std::vector<Line> lines, const Status& status);

  void post_write() EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void write_on_caller(EventLoop& loop);
  // These need write_mutex_.
  void write_lines();
  [[nodiscard]] Status write_text(const std::string& date, std::string_view text);
  // Runs on sync_loop_.
  void sync_files();
  // These run on timer_loop_.
  void expire_waiters();
  void probe_after_failure();

  const std::filesystem::path directory_;
  const std::vector<EventLoop*> writing_loops_;
  std::mutex write_mutex_;  // Precedes mutex_, and guards file_.
  std::shared_ptr<AuditFile> file_;
  std::atomic<bool> is_disk_quick_ = false;  // By the last write.
  LoopStandby standby_;
  mutable Mutex mutex_;
  Status last_status_ GUARDED_BY(mutex_);
  bool is_write_posted_ GUARDED_BY(mutex_) = false;  // To write_loop_.
  uint64_t line_count_ GUARDED_BY(mutex_) = 0;
  uint64_t failed_sync_count_ GUARDED_BY(mutex_) = 0;
  Status last_sync_error_ GUARDED_BY(mutex_);
  // By line number, until the line is synced or has failed.
  std::map<uint64_t, Waiter> waiters_ GUARDED_BY(mutex_);
  std::vector<Line> unwritten_lines_ GUARDED_BY(mutex_);
  // Acknowledged lines that the next write repeats, because the kernel may drop the data of a failed sync.
  std::vector<Line> failed_lines_ GUARDED_BY(mutex_);
  // What the next sync covers.
  std::vector<Line> unsynced_lines_ GUARDED_BY(mutex_);
  std::set<std::shared_ptr<AuditFile>> unsynced_files_ GUARDED_BY(mutex_);
  // The fields that append_line_unless_repeated has appended in the current period.
  std::set<std::string> recent_fields_ GUARDED_BY(mutex_);
  TimePoint recent_fields_expiry_ GUARDED_BY(mutex_);
  EventLoop write_loop_{"audit-write"};
  EventLoop sync_loop_{"audit-sync"};
  EventLoop timer_loop_{"audit-timer"};
};

}  // namespace driftless
