#include "node/write_window.h"

#include <algorithm>

namespace driftless {
namespace {

constexpr Duration kWindowDuration = std::chrono::seconds(1);
// A node stores the writes of about three primaries, each up to four times until its flushes end.
constexpr uint64_t kFreeBytesDivisor = 32;
// A split or a replica catches up about as fast as one write at a time, and so gains two thirds of that on a
// load.
constexpr int kPauseFactor = 2;
// The gateway's timeout, less kMinRemainingTime. A shard with an older write is unavailable, and not busy.
constexpr Duration kUnavailableAge = std::chrono::seconds(8);

Status make_window_refusal(ShardId shard, Duration max_age, size_t waiting_bytes) {
  if (max_age >= kUnavailableAge) {
    return make_error(ErrorCode::kUnavailable, "an earlier write to shard {} has not finished after {} s",
                      to_underlying(shard), max_age / std::chrono::seconds(1));
  }
  return make_error(ErrorCode::kOverloaded, "too many large writes wait for the primary: waiting_bytes={}",
                    waiting_bytes);
}

}  // namespace

void WriteWindow::add_request(Request request) {
  waiting_bytes_ += request.size_bytes;
  requests_.push_back(std::move(request));
}

void WriteWindow::decide_requests(TimePoint now) {
  remove_expired_entries(now);
  if (requests_.empty()) {
    return;
  }
  size_t used_bytes = 0;
  std::map<ShardId, ShardUsage> usages;
  for (const auto& [key, write] : writes_) {
    ShardUsage& usage = usages[key.first];
    usage.size_bytes += write.size_bytes;
    usage.max_age = std::max(usage.max_age, now - write.start_time);
    used_bytes += now - write.start_time < kOverdueAge ? write.size_bytes : 0;
  }
  for (auto request = requests_.begin(); request != requests_.end();) {
    ShardUsage& usage = usages[request->shard];
    const bool is_admitted = has_node_capacity(used_bytes) && has_shard_capacity(*request, usage);
    if (!is_admitted && now + kMinRemainingTime < request->deadline) {
      usage.has_waiting_request = true;
      ++request;
      continue;
    }
    if (const std::optional<TicketNumber> ticket = request->on_decided(
            is_admitted ? Status() : make_window_refusal(request->shard, usage.max_age, waiting_bytes_))) {
      writes_[{request->shard, *ticket}] = {request->size_bytes, now, now + request->hold_duration,
                                            request->is_throttled};
      usage.size_bytes += request->size_bytes;
      used_bytes += request->size_bytes;
    }
    waiting_bytes_ -= request->size_bytes;
    request = requests_.erase(request);
  }
}

void WriteWindow::remove_expired_entries(TimePoint now) {
  for (; !applied_writes_.empty() && applied_writes_.front().first + kWindowDuration <= now;
       applied_writes_.pop_front()) {
    applied_bytes_ -= applied_writes_.front().second;
  }
  std::erase_if(writes_, [now](const auto& entry) {
    return entry.second.expiry_time.value_or(TimePoint::max()) <= now;
  });
  std::erase_if(pause_end_times_, [now](const auto& entry) { return entry.second <= now; });
}

bool WriteWindow::has_node_capacity(size_t used_bytes) const {
  return used_bytes < std::min(kMinWindowBytes + applied_bytes_, kMaxWindowBytes) &&
         used_bytes + applied_bytes_ <= max_bytes_per_s_;
}

bool WriteWindow::has_shard_capacity(const Request& request, const ShardUsage& usage) const {
  if (request.is_throttled) {
    return usage.size_bytes == 0 && !pause_end_times_.contains(request.shard);
  }
  return (usage.size_bytes == 0 || usage.size_bytes + request.size_bytes <= kMaxShardBytes) &&
         usage.max_age < kOverdueAge && !usage.has_waiting_request;
}

void WriteWindow::start_write(ShardId shard, TicketNumber ticket, size_t size_bytes, TimePoint now) {
  Write& write = writes_[{shard, ticket}];
  write = {size_bytes, now, std::nullopt, write.is_throttled};
}

void WriteWindow::finish_write(ShardId shard, TicketNumber ticket, bool is_applied, TimePoint now) {
  const auto entry = writes_.extract({shard, ticket});
  if (entry.empty() || !is_applied) {
    return;
  }
  const Write& write = entry.mapped();
  applied_writes_.emplace_back(now, write.size_bytes);
  applied_bytes_ += write.size_bytes;
  if (write.is_throttled) {
    pause_end_times_[shard] = now + std::min(kPauseFactor * (now - write.start_time), kOverdueAge);
  }
}

void WriteWindow::set_free_bytes(uint64_t free_bytes) {
  max_bytes_per_s_ = free_bytes / kFreeBytesDivisor;
}

}  // namespace driftless
