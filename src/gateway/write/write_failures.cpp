#include "gateway/write/write_failures.h"

#include "common/metrics.h"

namespace driftless {
namespace {

constexpr Duration kFailureLifetime = std::chrono::minutes(5);
// Below the minute after which the alert fires, so that it takes several failed reads.
constexpr Duration kReadFailureLifetime = std::chrono::seconds(40);
constexpr Duration kMinReportedDuration = std::chrono::seconds(3);

}  // namespace

void WriteFailures::record_timeout(EventLoop& loop, ShardId shard, ShardCallKind kind, TimePoint start_time,
                                   std::string message) {
  const TimePoint time = Clock::now();
  if (time - start_time < kMinReportedDuration) {
    return;
  }
  const MutexLock lock(mutex_);
  Failure& entry = failures_[shard];
  if (kind < entry.kind) {
    return;
  }
  entry = {std::move(message), time, kind};
  publish_count(failures_.size());
  loop.post_after(kind == ShardCallKind::kRead ? kReadFailureLifetime : kFailureLifetime,
                  [this, shard, time] {
                    const MutexLock expiry_lock(mutex_);
                    if (const auto failure = failures_.find(shard);
                        failure != failures_.end() && failure->second.time == time) {
                      failures_.erase(failure);
                      publish_count(failures_.size());
                    }
                  });
}

void WriteFailures::record_success(ShardId shard, ShardCallKind kind) {
  const MutexLock lock(mutex_);
  if (const auto failure = failures_.find(shard);
      failure != failures_.end() && failure->second.kind <= kind) {
    failures_.erase(failure);
    publish_count(failures_.size());
  }
}

std::map<ShardId, std::string> WriteFailures::list_messages() const {
  const MutexLock lock(mutex_);
  std::map<ShardId, std::string> messages;
  for (const auto& [shard, failure] : failures_) {
    messages[shard] = failure.message;
  }
  return messages;
}

void WriteFailures::publish_count(size_t shard_count) {
  get_gauge("gateway_unwritable_shards", "Shards that left this gateway's last write or read unanswered")
      .Set(static_cast<double>(shard_count));
}

}  // namespace driftless
