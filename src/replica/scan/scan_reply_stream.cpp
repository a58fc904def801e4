#include "replica/scan/scan_reply_stream.h"

#include <algorithm>

#include "common/elapsed_time.h"
#include "common/metrics.h"
#include "search/scan_codec.h"
#include "search/search_options.h"

namespace driftless {
namespace {

// The first reply of a message waits for at least its query's duration divided by this.
constexpr int kCoalescingDivisor = 8;
constexpr int kMedianStepDivisor = 64;

}  // namespace

Duration MedianQueryDuration::add_sample(Duration duration) {
  const Duration estimate = estimate_;
  const Duration step = estimate / kMedianStepDivisor;
  return estimate_ = duration > estimate ? estimate + step : estimate - step;
}

ScanReplyStream::ScanReplyStream(EventLoop& loop, PassageService& passages,
                                 MedianQueryDuration& median_duration, uint32_t shard_count,
                                 const proto::ScanRequest& request, ReplyStream stream)
    : loop_(loop),
      passages_(passages),
      median_duration_(median_duration),
      max_wait_(LatencyObjective{std::chrono::microseconds(request.objective_us())}.get_max_batch_interval()),
      shard_count_(shard_count),
      stream_(std::move(stream)),
      space_{request.space()},
      cancellations_(request.queries_size()) {
  for (const proto::ScanQuery& query : request.queries()) {
    text_counts_.push_back(query.text_count());
  }
}

void ScanReplyStream::cancel_query(size_t query_index) {
  if (query_index < cancellations_.size()) {
    cancellations_[query_index] = true;
  }
}

std::shared_ptr<const std::atomic<bool>> ScanReplyStream::get_cancellation(size_t query_index) const {
  return {shared_from_this(), &cancellations_[query_index]};
}

void ScanReplyStream::add_reply(QueryReply reply) {
  const Duration duration = Clock::now() - start_time_;
  const Duration median_duration = median_duration_.add_sample(duration);
  MutexLock lock(mutex_);
  waiting_replies_.push_back(std::move(reply));
  const bool is_first_waiting = waiting_replies_.size() == 1;
  const bool is_last = ++added_count_ == text_counts_.size();
  lock.unlock();
  if (is_last) {
    flush_replies();
  } else if (is_first_waiting) {
    loop_.post_after(std::min(max_wait_, std::max(median_duration - duration, duration / kCoalescingDivisor)),
                     [self = shared_from_this()] { self->flush_replies(); });
  }
}

void ScanReplyStream::flush_replies() {
  MutexLock lock(mutex_);
  std::vector<QueryReply> replies = std::exchange(waiting_replies_, {});
  lock.unlock();
  if (!replies.empty()) {
    passages_.add_texts(std::move(replies), text_counts_, shard_count_,
                        std::bind_front(&ScanReplyStream::send_replies, shared_from_this()));
  }
}

void ScanReplyStream::send_replies(std::span<const QueryReply> replies) {
  static prometheus::Histogram& latency = get_latency_histogram(
      "node_scan_seconds", "Time from a scan request's arrival to the reply to a query");
  static prometheus::Counter& query_counter = get_counter("node_queries_total", "Queries in scan requests");
  static prometheus::Counter& exclusion_counter =
      get_counter("node_excluded_shards_total", "Shards that this node left out of the reply to a query");
  std::string payload = encode_scan_response(space_, replies, start_time_, Clock::now());
  const double elapsed_seconds = get_elapsed_seconds(start_time_);
  for (const QueryReply& reply : replies) {
    latency.Observe(elapsed_seconds);
    query_counter.Increment();
    exclusion_counter.Increment(static_cast<double>(reply.excluded.size()));
  }
  const MutexLock lock(mutex_);
  sent_count_ += replies.size();
  if (sent_count_ < text_counts_.size()) {
    stream_.send_part(std::move(payload));
  } else {
    stream_.finish(std::move(payload));
  }
}

}  // namespace driftless
