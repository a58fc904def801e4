// Group commit of concurrent small writes. See journal/write-batching.md.
#pragma once

#include <vector>

#include "common/concurrency/event_loop.h"
#include "common/concurrency/thread_pool.h"
#include "replication/pending_writes.h"

namespace driftless {

// Queues new writes while earlier ones await their replies, and then starts them together. They are proposed
// in one iteration of the loop, and so share their messages, log syncs and database writes on every replica.
// Used on the loop's thread. It must outlive the tasks of the loop and of the pool.
class WriteBatcher {
 public:
  // Runs on the pool, and returns a task for the loop.
  using WriteCheck = Callback<Callback<void()>()>;

  // A write starts without delay while the current batch has fewer unfinished writes than this.
  static constexpr size_t kMaxUnbatchedWriteCount = 2;

  struct Options {
    // Bounds how long a write is queued, for example behind a shard that does not reply.
    Duration max_delay = std::chrono::milliseconds(20);
    // The next batch also waits until no write has arrived for this long. That enlarges the batches of a high
    // arrival rate, and hardly delays clients that wait for their replies.
    Duration min_arrival_gap = std::chrono::milliseconds(2);
  };

  WriteBatcher(EventLoop& loop, ThreadPool& check_pool, Options options)
      : loop_(loop), check_pool_(check_pool), options_(options) {}

  void submit_write(WriteCheck check);
  // Call it when a write is proposed, which is then unfinished until the returned callback has run. A write
  // that waits for an earlier ticket does not count, because that ticket's write may be queued.
  [[nodiscard]] WriteCallback track_proposal(WriteCallback on_applied);

 private:
  void finish_writes(uint64_t batch_number, size_t write_count);
  void start_next_batch_after_gap();
  void start_next_batch();
  void start_queued_writes();

  EventLoop& loop_;
  ThreadPool& check_pool_;
  const Options options_;
  uint64_t batch_number_ = 0;
  size_t unfinished_count_ = 0;  // The checks and the proposals of the current batch.
  std::vector<WriteCheck> queued_checks_;
  TimePoint last_arrival_time_;
};

}  // namespace driftless
