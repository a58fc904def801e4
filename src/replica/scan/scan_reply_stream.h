// Sends the replies to one ScanRequest as its queries end, with the texts that they ask for.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "common/mutex.h"
#include "replica/passage_service.h"
#include "search/search_messages.h"

namespace driftless {

// Thread-safe. Create it with std::make_shared. A reply waits for others to share its message, but only for a
// small fraction of the time that its query has taken.
class ScanReplyStream : public std::enable_shared_from_this<ScanReplyStream> {
 public:
  ScanReplyStream(EventLoop& loop, PassageService& passages, uint32_t shard_count,
                  const proto::ScanRequest& request, ReplyStream stream);

  // Call it once for each query, cancelled ones too. The last call ends the stream.
  void add_reply(QueryReply reply);

  void cancel_query(size_t query_index);
  std::shared_ptr<const std::atomic<bool>> get_cancellation(size_t query_index) const;

 private:
  void flush_replies();
  void send_replies(std::span<const QueryReply> replies);

  EventLoop& loop_;
  PassageService& passages_;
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
