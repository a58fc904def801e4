#include "search/batch_queue.h"

#include <algorithm>

namespace driftless {
namespace {

// A slow scan hardly notices a longer wait, and fuller batches leave it more processor time.
constexpr int kMaxBatchesPerLatency = 5;

constexpr size_t kMaxBatchRequestBytes = size_t{1} << 20;

bool can_join(const Batch& batch, const SearchJob& job) {
  const SearchJob& other = *batch.job;
  return batch.searches.size() < kMaxCallQueryCount && batch.request_bytes < kMaxBatchRequestBytes &&
         job.space == other.space && job.avoided_replicas.empty() && other.avoided_replicas.empty() &&
         !job.request->follows_partial_page() && !other.request->follows_partial_page();
}

}  // namespace

void BatchQueue::add_search(TimePoint now, SearchId id, const SearchJobPointer& job) {
  const auto entry =
      std::ranges::find_if(batches_, [&](const Batch& batch) { return can_join(batch, *job); });
  Batch& batch = entry != batches_.end() ? *entry : batches_.emplace_back(Batch{.start_time = now});
  batch.job = job;
  batch.searches.push_back(id);
  batch.request_bytes += job->request->query.size() + job->request->filter.size();
}

TimePoint BatchQueue::get_due_time(bool is_idle) const {
  if (batches_.empty()) {
    return TimePoint::max();
  }
  // The batches that were waiting when one was sent leave with it.
  const TimePoint start_time = batches_.front().start_time;
  return is_idle || start_time <= last_send_time_ ? start_time
                                                  : std::max(start_time, last_send_time_ + interval_);
}

std::optional<Batch> BatchQueue::take_due_batch(TimePoint now, bool is_idle) {
  if (get_due_time(is_idle) > now) {
    return std::nullopt;
  }
  Batch batch = std::move(batches_.front());
  batches_.erase(batches_.begin());
  return batch;
}

void BatchQueue::record_requests(TimePoint now, size_t request_count, size_t unanswered_request_count,
                                 Duration node_latency) {
  last_send_time_ = now;
  interval_ = options_.batch_interval.value_or(
      std::max(options_.compute_backlog_delay(unanswered_request_count, request_count),
               std::min(node_latency / kMaxBatchesPerLatency, options_.objective.get_step_timeout())));
}

}  // namespace driftless
