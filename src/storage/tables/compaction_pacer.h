// Paces RocksDB's compactions. Private to this module.
#pragma once

#include <rocksdb/rate_limiter.h>

#include <atomic>
#include <future>
#include <thread>

#include "storage/tables/tables.h"

namespace driftless {

// RocksDB calls a rate limiter before each write to a table file, without its mutex. Flushes never wait,
// because they bound the memory of the memtables, and the log would wait for them.
class CompactionPacer final : public rocksdb::RateLimiter {
 public:
  // While this is set, compactions do not wait either. Thread-safe.
  void set_overdue(bool is_overdue) { is_overdue_ = is_overdue; }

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
};

// Exempts the compactions of tables from pacing before their backlog delays writes or fills the disk.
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
