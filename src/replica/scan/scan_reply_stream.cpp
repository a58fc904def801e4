#include "replica/scan/scan_reply_stream.h"

#include <algorithm>

#include "common/concurrency/search_precedence.h"
#include "common/metrics.h"
#include "search/scan_plan.h"

namespace driftless {
namespace {

// Replies wait for the next one for the request's age divided by kQuietTimeDivisor, but at least
// kMinQuietTime.
constexpr int kQuietTimeDivisor = 4;
constexpr Duration kMinQuietTime = std::chrono::milliseconds(1);

}  // namespace

ScanReplyStream::ScanReplyStream(EventLoop& loop, PassageService& passages, ShardMap shard_map,
                                 const proto::ScanRequest& request, ReplyStream stream,
                                 std::span<const DecodedScanQuery> queries, std::vector<bool> confirmations)
    : loop_(loop),
      passages_(passages),
      shard_map_(std::move(shard_map)),
      space_{request.space()},
      stream_(std::move(stream)),
      confirmations_(std::move(confirmations)),
      cancellations_(queries.size()),
      late_max_distances_(queries.size()) {
  for (const DecodedScanQuery& query : queries) {
    late_max_distances_[limits_.size()].store(UINT32_MAX, std::memory_order_relaxed);
    limits_.push_back(query.limits);
  }
}

void ScanReplyStream::apply_update(const proto::ScanUpdate& update) {
  for (const uint32_t query_index : update.cancelled_indexes()) {
    if (query_index < cancellations_.size()) {
      cancellations_[query_index] = true;
    }
  }
  for (const proto::LateThreshold& threshold : update.thresholds()) {
    if (threshold.query_index() < late_max_distances_.size()) {
      std::atomic<uint32_t>& max_distance = late_max_distances_[threshold.query_index()];
      max_distance = std::min(max_distance.load(), threshold.max_distance());
    }
  }
}

std::shared_ptr<const std::atomic<uint32_t>> ScanReplyStream::get_late_max_distance(
    size_t query_index) const {
  return {shared_from_this(), &late_max_distances_[query_index]};
}

std::shared_ptr<const std::atomic<bool>> ScanReplyStream::get_cancellation(size_t query_index) const {
  return {shared_from_this(), &cancellations_[query_index]};
}

void ScanReplyStream::add_reply(QueryReply reply) {
  reply.is_confirmed = confirmations_[reply.query_index];
  const ScanLimits& limits = limits_[reply.query_index];
  // The index knows only the threshold's distance, which every copy of a boilerplate text has.
  if (const std::optional<HitPosition>& threshold = limits.threshold) {
    std::erase_if(reply.hits, [&](const SearchHit& hit) { return threshold->precedes(hit); });
  }
  std::erase_if(reply.hits, [max_distance = late_max_distances_[reply.query_index].load()](
                                const SearchHit& hit) { return hit.distance > max_distance; });
  limit_reply_documents(reply, limits.max_document_count);
  const uint32_t text_count = count_documents_with_text(reply.hits, limits);
  passages_.add_texts(std::move(reply), text_count, shard_map_,
                      std::bind_front(&ScanReplyStream::queue_reply, shared_from_this()));
}

void ScanReplyStream::queue_reply(QueryReply reply) {
  const TimePoint now = Clock::now();
  const Duration quiet_time = std::max((now - start_time_) / kQuietTimeDivisor, kMinQuietTime);
  MutexLock lock(mutex_);
  waiting_replies_.push_back(std::move(reply));
  flush_time_ = now + quiet_time;
  const bool is_first_waiting = waiting_replies_.size() == 1;
  const bool is_last = ++added_count_ == limits_.size();
  lock.unlock();
  if (is_last) {
    flush_replies();
  } else if (is_first_waiting) {
    loop_.post_after(quiet_time, std::bind_front(&ScanReplyStream::flush_when_quiet, shared_from_this()));
  }
}

void ScanReplyStream::flush_when_quiet() {
  MutexLock lock(mutex_);
  const Duration remaining_time = waiting_replies_.empty() ? Duration::zero() : flush_time_ - Clock::now();
  lock.unlock();
  if (remaining_time > Duration::zero()) {
    loop_.post_after(remaining_time, std::bind_front(&ScanReplyStream::flush_when_quiet, shared_from_this()));
  } else {
    flush_replies();
  }
}

void ScanReplyStream::flush_replies() {
  MutexLock lock(mutex_);
  std::vector<QueryReply> replies = std::exchange(waiting_replies_, {});
  lock.unlock();
  if (!replies.empty()) {
    send_replies(std::move(replies));
  }
}

void ScanReplyStream::send_replies(std::vector<QueryReply> replies) {
  static prometheus::Histogram& latency = get_latency_histogram(
      "node_scan_seconds", "Time from a scan request's arrival to the reply to a query");
  static prometheus::Counter& query_counter = get_counter("node_queries_total", "Queries in scan requests");
  static prometheus::Counter& message_counter =
      get_counter("node_scan_replies_total", "Messages that answer scan requests");
  static prometheus::Counter& exclusion_counter =
      get_counter("node_excluded_shards_total",
                  "Shards that this node left out of the reply to a query that was not cancelled");
  record_answered_search(start_time_);
  const ScanReplies message{std::move(replies), Clock::now() - start_time_};
  std::string payload = encode_scan_response(space_, message);
  message_counter.Increment();
  for (const QueryReply& reply : message.replies) {
    latency.Observe(std::chrono::duration<double>(message.elapsed).count());
    query_counter.Increment();
    // The reply to a cancelled query excludes every shard, and nobody reads it.
    if (!cancellations_[reply.query_index]) {
      exclusion_counter.Increment(static_cast<double>(reply.excluded.size()));
    }
  }
  const MutexLock lock(mutex_);
  sent_count_ += message.replies.size();
  if (sent_count_ < limits_.size()) {
    stream_.send_part(std::move(payload));
  } else {
    stream_.finish(std::move(payload));
  }
}

}  // namespace driftless
