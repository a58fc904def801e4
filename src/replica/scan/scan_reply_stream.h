// Sends the replies to one ScanRequest as its queries end, with the texts that they ask for.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "common/concurrency/mutex.h"
#include "replica/passage_service.h"
#include "search/search_messages.h"

namespace driftless {

// The median duration of a node's recent queries, by stochastic approximation. Thread-safe.
class MedianQueryDuration {
 public:
  // Returns the new estimate. A concurrent sample may be lost.
  Duration add_sample(Duration duration);

 private:
  std::atomic<Duration> estimate_{std::chrono::milliseconds(1)};
};

// Thread-safe. Create it with std::make_shared. A reply waits for others to share its message, but only until
// the median query would have ended, or for a small fraction of the time that its own query has taken.
class ScanReplyStream : public std::enable_shared_from_this<ScanReplyStream> {
 public:
  ScanReplyStream(EventLoop& loop, PassageService& passages, MedianQueryDuration& median_duration,
                  uint32_t shard_count, const proto::ScanRequest& request, ReplyStream stream);

  // Call it once for each query, cancelled ones too. The last call ends the stream.
  void add_reply(QueryReply reply);

  void cancel_query(size_t query_index);
  std::shared_ptr<const std::atomic<bool>> get_cancellation(size_t query_index) const;

 private:
  void flush_replies();
  void send_replies(std::span<const QueryReply> replies);

  EventLoop& loop_;
  PassageService& passages_;
  MedianQueryDuration& median_duration_;
  const Duration max_wait_;
  const uint32_t shard_count_;  // Of the cluster.
  const ReplyStream stream_;
  const SpaceId space_;
  const TimePoint start_time_ = Clock::now();
  std::vector<uint32_t> text_counts_;  // Per query.
  std::vector<std::atomic<bool>> cancellations_;
  Mutex mutex_;
  std::vector<QueryReply> waiting_replies_ GUARDED_BY(mutex_);
  size_t added_count_ GUARDED_BY(mutex_) = 0;
  size_t sent_count_ GUARDED_BY(mutex_) = 0;
};

}  // namespace driftless
