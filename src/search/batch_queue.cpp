#include "search/batch_queue.h"

#include <algorithm>

namespace driftless {
namespace {

// A slow scan hardly notices a longer wait, and fuller batches leave it more processor time.
constexpr int kMaxBatchesPerLatency = 5;

constexpr size_t kMaxBatchRequestBytes = size_t{1} << 20;

bool can_join(TimePoint now, const Batch& batch, const SearchJob& job) {
  const SearchJob& other = *batch.job;
  if (batch.searches.size() >= kMaxCallQueryCount || batch.request_bytes >= kMaxBatchRequestBytes ||
      job.space != other.space || !job.avoided_replicas.empty() || !other.avoided_replicas.empty() ||
      job.request->follows_partial_page() || other.request->follows_partial_page() ||
      job.slice.has_value() != other.slice.has_value()) {
    return false;
  }
  return !job.slice || ((job.slice->time_slot.number <= batch.time_slot || batch.due_time < now) &&
                        *job.slice->shards == *other.slice->shards);
}

}  // namespace

void BatchQueue::add_search(TimePoint now, SearchId id, const SearchJobPointer& job, bool is_forwarded) {
  const auto entry = std::ranges::find_if(batches_, [&](const Batch& batch) {
    return batch.is_forwarded == is_forwarded && can_join(now, batch, *job);
  });
  Batch& batch =
      entry != batches_.end()
          ? *entry
          : batches_.emplace_back(
                Batch{.is_forwarded = is_forwarded,
                      .time_slot = job->slice ? std::optional(job->slice->time_slot.number) : std::nullopt,
                      .due_time = TimePoint::max()});
  batch.job = job;
  batch.searches.push_back(id);
  batch.request_bytes += job->request->query.size() + job->request->filter.size();
  if (!job->slice || job->slice->time_slot.number == batch.time_slot) {
    batch.due_time = std::min(batch.due_time,
                              now + (job->slice ? job->slice->time_slot.remaining_time : Duration::zero()));
  }
}

TimePoint BatchQueue::get_due_time(const Batch& batch, bool is_idle) const {
  if (batch.is_forwarded) {
    return batch.due_time;
  }
  // The batches that were waiting when one was sent leave with it.
  const bool keeps_interval = !is_idle && batch.due_time > last_send_time_;
  return std::max(batch.due_time, keeps_interval ? last_send_time_ + interval_ : TimePoint());
}

TimePoint BatchQueue::get_due_time(bool is_idle) const {
  TimePoint time = TimePoint::max();
  for (const Batch& batch : batches_) {
    time = std::min(time, get_due_time(batch, is_idle));
  }
  return time;
}

std::optional<Batch> BatchQueue::take_due_batch(TimePoint now, bool is_idle) {
  const auto entry =
      std::ranges::find_if(batches_, [&](const Batch& batch) { return get_due_time(batch, is_idle) <= now; });
  if (entry == batches_.end()) {
    return std::nullopt;
  }
  Batch batch = std::move(*entry);
  batches_.erase(entry);
  return batch;
}

void BatchQueue::record_requests(TimePoint now, size_t unanswered_request_count, Duration node_latency) {
  last_send_time_ = now;
  interval_ = options_.batch_interval.value_or(
      std::max(options_.compute_backlog_delay(unanswered_request_count),
               std::min(node_latency / kMaxBatchesPerLatency, options_.objective.get_step_timeout())));
}

}  // namespace driftless
