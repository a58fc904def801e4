#include "search/floor_check.h"

#include <algorithm>
#include <utility>

#include "placement/floor_shard.h"

namespace driftless {
namespace {

// A search waits for the floors for its remaining time divided by this, which leaves the rest to its fences.
constexpr int kDeadlineDivisor = 4;
// At this interval, a node of the floor shard gets about as many reads as any node gets scans.
constexpr Duration kReadIntervalPerNode = std::chrono::microseconds(100);

// In one epoch of the floor shard, floors only rise.
bool is_superseded(const proto::EpochFloorVersion& known, const proto::EpochFloorVersion& current) {
  return known.activated_epoch() != current.activated_epoch() || known.position() < current.position();
}

}  // namespace

std::vector<ShardId> list_raised_shards(const proto::ReadFloorsResponse& used,
                                        const proto::ReadFloorsResponse* confirmed) {
  std::vector<ShardId> shards;
  for (int index = 0; &used != confirmed && index < used.epochs_size(); ++index) {
    const uint64_t floor =
        confirmed != nullptr && index < confirmed->epochs_size() ? confirmed->epochs(index) : 0;
    if (used.epochs(index) != 0 && (floor == 0 || floor > used.epochs(index))) {
      shards.push_back(ShardId{static_cast<uint32_t>(index)});
    }
  }
  return shards;
}

Duration FloorCheck::get_timeout(TimePoint now, const SearchJob& job) const {
  return std::min(2 * objective_.get_stall_timeout(), (job.deadline - now) / kDeadlineDivisor);
}

// Every gateway asks the same few nodes. A read waits for a majority of them, and a scan for the slowest of
// all groups, so in a wide cluster a read that leaves one round trip later still returns first.
Duration FloorCheck::get_min_read_interval() const {
  return std::min<Duration>({read_latency_.value_or(Duration::zero()), objective_.get_step_timeout(),
                             kReadIntervalPerNode * routes_->nodes.size()});
}

EpochFloorsPointer FloorCheck::select_floors(TimePoint now, const SearchJob& job) {
  routes_ = job.routes;
  if (floors_ && read_latency_ && 2 * *read_latency_ < get_timeout(now, job)) {
    return floors_;
  }
  needs_probe_ = routes_->get_route(kFloorShard).replica_nodes.size() >= kMinReplicaCountForFloors;
  return nullptr;
}

void FloorCheck::add_search(TimePoint now, SearchId search, const SearchJob& job) {
  const TimePoint deadline = now + get_timeout(now, job);
  searches_.emplace(search, Search{job.epoch_floors, FloorReadId{read_count_ + 1}, deadline});
  expiry_time_ = std::min(expiry_time_, deadline);
  retry_time_ = std::min(retry_time_, now + std::min(objective_.get_silence_timeout(), (deadline - now) / 2));
}

void FloorCheck::receive_floors(TimePoint now, FloorReadId read_id,
                                Result<proto::ReadFloorsResponse> response) {
  const auto entry = reads_.find(read_id);
  if (entry == reads_.end()) {
    return;
  }
  Read& read = entry->second;
  if (response) {
    const uint64_t epoch = response->version().activated_epoch();
    read.responders.emplace(epoch, response->incarnation());
    const auto responder_count =
        std::ranges::count(read.responders, epoch, &std::pair<uint64_t, uint64_t>::first);
    if (std::cmp_greater_equal(responder_count, response->required_count())) {
      finish_read(now, read_id, read, std::move(*response));
      reads_.erase(reads_.begin(), std::next(entry));
      return;
    }
  }
  if (--read.open_count == 0) {
    reads_.erase(entry);
  }
}

void FloorCheck::finish_read(TimePoint now, FloorReadId read_id, const Read& read,
                             proto::ReadFloorsResponse response) {
  const proto::EpochFloorVersion& version = response.version();
  while (!searches_.empty() && searches_.begin()->second.first_read <= read_id) {
    const auto search = searches_.extract(searches_.begin());
    verdicts_.emplace_back(search.key(), is_superseded(search.mapped().floors->version(), version)
                                             ? FloorVerdict::kChanged
                                             : FloorVerdict::kValid);
  }
  if (searches_.empty()) {
    retry_time_ = expiry_time_ = TimePoint::max();
  }
  read_latency_ = now - read.send_time;
  if (response.epochs().empty()) {
    confirmed_floors_ = read.known_floors;
    return;
  }
  confirmed_floors_ = std::make_shared<const proto::ReadFloorsResponse>(std::move(response));
  if (!floors_ || is_superseded(floors_->version(), confirmed_floors_->version())) {
    floors_ = confirmed_floors_;
  }
}

FloorActions FloorCheck::poll(TimePoint now, bool has_sent_scans) {
  FloorActions actions;
  if (now >= expiry_time_) {
    expire_searches(now);
  }
  const bool has_new_search =
      !searches_.empty() && to_underlying(searches_.rbegin()->second.first_read) > read_count_;
  if (has_sent_scans && has_new_search) {
    retry_time_ = std::min(retry_time_, last_send_time_ + get_min_read_interval());
  }
  const bool is_probe_due = needs_probe_ && now - last_send_time_ >= objective_.get_stall_timeout();
  if ((has_sent_scans && is_probe_due) || now >= retry_time_) {
    send_read(now, actions);
  }
  actions.verdicts = std::exchange(verdicts_, {});
  actions.confirmed_floors = confirmed_floors_;
  return actions;
}

TimePoint FloorCheck::get_wakeup_time() const {
  return std::min(retry_time_, expiry_time_);
}

void FloorCheck::send_read(TimePoint now, FloorActions& actions) {
  needs_probe_ = false;
  last_send_time_ = now;
  // The replicas may have answered in different epochs.
  retry_time_ = searches_.empty() ? TimePoint::max()
                                  : now + std::max(objective_.get_silence_timeout(),
                                                   2 * read_latency_.value_or(Duration::zero()));
  actions.read = {.read = FloorReadId{++read_count_}, .timeout = objective_.get_failure_timeout()};
  for (const uint32_t node : routes_->get_route(kFloorShard).replica_nodes) {
    actions.read->addresses.push_back(routes_->nodes[node].address);
  }
  if (floors_) {
    *actions.read->request.mutable_known_version() = floors_->version();
  }
  if (!actions.read->addresses.empty()) {
    reads_.emplace(
        actions.read->read,
        Read{.send_time = now, .open_count = actions.read->addresses.size(), .known_floors = floors_});
  }
}

void FloorCheck::expire_searches(TimePoint now) {
  expiry_time_ = TimePoint::max();
  for (auto entry = searches_.begin(); entry != searches_.end();) {
    if (entry->second.deadline <= now) {
      verdicts_.emplace_back(entry->first, FloorVerdict::kUnconfirmed);
      read_latency_.reset();
      entry = searches_.erase(entry);
    } else {
      expiry_time_ = std::min(expiry_time_, (entry++)->second.deadline);
    }
  }
  if (searches_.empty()) {
    retry_time_ = TimePoint::max();
  }
}

}  // namespace driftless
