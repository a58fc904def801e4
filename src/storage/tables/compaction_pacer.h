// Paces RocksDB's compactions and flushes. Private to this module.
#pragma once

#include <rocksdb/rate_limiter.h>

#include <atomic>
#include <future>
#include <thread>

#include "storage/tables/tables.h"

namespace driftless {

// RocksDB calls a rate limiter before each write to a table file, without its mutex.
class CompactionPacer final : public rocksdb::RateLimiter {
 public:
  static std::shared_ptr<CompactionPacer> get_pacer(const Tables& tables);

  // These are thread-safe. Overdue work does not wait, nor does a flush while any thread awaits one.
  void set_overdue(bool is_overdue) { is_overdue_ = is_overdue; }
  void set_flush_overdue(bool is_overdue) { is_flush_overdue_ = is_overdue; }
  void add_flush_waiters(int count) { flush_waiter_count_ += count; }
  bool is_paced(rocksdb::Env::IOPriority priority) const;

  using RateLimiter::Request;
  void Request(int64_t bytes, rocksdb::Env::IOPriority priority) override;
  int64_t GetSingleBurstBytes() const override { return INT32_MAX; }

  // It limits processor time, and counts no bytes.
  void SetBytesPerSecond(int64_t /*bytes_per_second*/) override {}
  int64_t GetBytesPerSecond() const override { return INT32_MAX; }
  int64_t GetTotalBytesThrough(rocksdb::Env::IOPriority /*priority*/) const override { return 0; }
  int64_t GetTotalRequests(rocksdb::Env::IOPriority /*priority*/) const override { return 0; }

 private:
  std::atomic<bool> is_overdue_ = false;
  std::atomic<bool> is_flush_overdue_ = true;  // For the flush of the recovery.
  std::atomic<int> flush_waiter_count_ = 0;
};

// Exempts the compactions and flushes of tables from pacing before their backlog delays writes, or fills the
// disk or the memory.
class CompactionMonitor {
 public:
  explicit CompactionMonitor(const Tables& tables) : tables_(tables) {}
  ~CompactionMonitor() { stop_signal_.set_value(); }

 private:
  void follow_backlog();

  const Tables& tables_;
  std::promise<void> stop_signal_;
  std::jthread thread_{[this] { follow_backlog(); }};
};

}  // namespace driftless
