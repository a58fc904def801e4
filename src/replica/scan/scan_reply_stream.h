// Sends the replies to one ScanRequest, with the texts that they ask for.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "common/concurrency/mutex.h"
#include "replica/passage_service.h"
#include "search/scan_codec.h"

namespace driftless {

// Thread-safe. Create it with std::make_shared. The replies usually share one message, which leaves when the
// last query ends. They leave earlier if no query has ended for a while, so that none waits for an expensive
// one, or for another's read of the disk.
class ScanReplyStream : public std::enable_shared_from_this<ScanReplyStream> {
 public:
  // confirmations has the QueryReply::is_confirmed of each query.
  ScanReplyStream(EventLoop& loop, PassageService& passages, ShardMap shard_map,
                  const proto::ScanRequest& request, ReplyStream stream,
                  std::span<const DecodedScanQuery> queries, std::vector<bool> confirmations);

  // Call it once for each query, cancelled ones too. The last call ends the stream.
  void add_reply(QueryReply reply);

  // Call it on the loop's thread.
  void apply_update(const proto::ScanUpdate& update);
  std::shared_ptr<const std::atomic<bool>> get_cancellation(size_t query_index) const;
  std::shared_ptr<const std::atomic<uint32_t>> get_late_max_distance(size_t query_index) const;

 private:
  // The reply has its texts.
  void queue_reply(QueryReply reply);
  void flush_when_quiet();
  void flush_replies();
  void send_replies(std::vector<QueryReply> replies);

  EventLoop& loop_;
  PassageService& passages_;
  const ShardMap shard_map_;
  const SpaceId space_;
  const ReplyStream stream_;
  const TimePoint start_time_ = Clock::now();
  // These four have an element for each query.
  const std::vector<bool> confirmations_;
  std::vector<ScanLimits> limits_;
  std::vector<std::atomic<bool>> cancellations_;
  std::vector<std::atomic<uint32_t>> late_max_distances_;
  Mutex mutex_;
  std::vector<QueryReply> waiting_replies_ GUARDED_BY(mutex_);
  TimePoint flush_time_ GUARDED_BY(mutex_);
  size_t added_count_ GUARDED_BY(mutex_) = 0;
  size_t sent_count_ GUARDED_BY(mutex_) = 0;
};

}  // namespace driftless
