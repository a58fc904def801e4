#include "search/floor_check.h"

#include <algorithm>
#include <tuple>

#include "placement/floor_shard.h"

namespace driftless {
namespace {

// A search waits for the floors for its remaining time divided by this, which leaves the rest to its fences.
constexpr int kDeadlineDivisor = 4;

// In one history, floors only rise.
bool is_superseded(const proto::EpochFloorVersion& known, const proto::EpochFloorVersion& current) {
  return known.history() != current.history() || known.position() < current.position();
}

}  // namespace

Duration FloorCheck::get_timeout(TimePoint now, const SearchJob& job) const {
  return std::min(2 * objective_.get_stall_timeout(), (job.deadline - now) / kDeadlineDivisor);
}

EpochFloorsPointer FloorCheck::select_floors(TimePoint now, const SearchJob& job) {
  routes_ = job.routes;
  if (floors_ && !floors_->epochs().empty() && read_latency_ && 2 * *read_latency_ < get_timeout(now, job)) {
    return floors_;
  }
  needs_probe_ = routes_->get_route(kFloorShard).replica_nodes.size() >= kMinReplicaCountForFloors;
  return nullptr;
}

void FloorCheck::add_search(TimePoint now, SearchId search, const SearchJob& job) {
  const TimePoint deadline = now + get_timeout(now, job);
  searches_.emplace(search, Search{job.epoch_floors, FloorReadId{read_count_ + 1}, deadline});
  expiry_time_ = std::min(expiry_time_, deadline);
  hedge_time_ = std::min(hedge_time_, now + std::min(objective_.get_silence_timeout(), (deadline - now) / 2));
}

void FloorCheck::receive_floors(TimePoint now, FloorReadId read_id,
                                Result<proto::ReadFloorsResponse> response) {
  const Read read = std::move(reads_.extract(read_id).mapped());
  ReplicaState& replica = replicas_[read.node];
  --replica.open_read_count;
  if (!response) {
    replica.retry_time = now + objective_.get_failure_timeout();
    if (!searches_.empty() && to_underlying(read_id) == read_count_) {
      hedge_time_ = now;
    }
    return;
  }
  const proto::EpochFloorVersion& version = response->version();
  while (!searches_.empty() && searches_.begin()->second.first_read <= read_id) {
    const auto search = searches_.extract(searches_.begin());
    verdicts_.emplace_back(search.key(), is_superseded(search.mapped().floors->version(), version)
                                             ? FloorVerdict::kChanged
                                             : FloorVerdict::kValid);
  }
  if (searches_.empty()) {
    hedge_time_ = expiry_time_ = TimePoint::max();
  }
  // A late reply of a stalled replica says nothing about the others.
  if (read_id > std::exchange(last_answered_read_, std::max(last_answered_read_, read_id))) {
    read_latency_ = now - read.send_time;
    // Otherwise the response omits the epochs.
    const bool has_epochs = !read.known_floors || is_superseded(read.known_floors->version(), version);
    if (has_epochs && (!floors_ || is_superseded(floors_->version(), version))) {
      floors_ = std::make_shared<const proto::ReadFloorsResponse>(std::move(*response));
    }
  }
}

FloorActions FloorCheck::poll(TimePoint now, bool has_sent_scans) {
  FloorActions actions;
  if (now >= expiry_time_) {
    expire_searches(now);
  }
  const bool has_new_search =
      !searches_.empty() && to_underlying(searches_.rbegin()->second.first_read) > read_count_;
  const bool is_probe_due = needs_probe_ && now - last_send_time_ >= objective_.get_stall_timeout();
  if ((has_sent_scans && (has_new_search || is_probe_due)) || now >= hedge_time_) {
    send_read(now, actions);
  }
  actions.verdicts = std::exchange(verdicts_, {});
  return actions;
}

TimePoint FloorCheck::get_wakeup_time() const {
  return std::min(hedge_time_, expiry_time_);
}

// The reply to any later read also confirms the earlier searches, so rotating among the replicas hedges.
const NodeRoute* FloorCheck::select_replica(TimePoint now) {
  const ShardRoute& route = routes_->get_route(kFloorShard);
  const NodeRoute* best_node = nullptr;
  std::tuple<size_t, bool, FloorReadId> best_rank;
  for (const uint32_t index : route.replica_nodes) {
    const NodeRoute& node = routes_->nodes[index];
    const ReplicaState& replica = replicas_[node.name];
    const std::tuple rank(replica.open_read_count,
                          (route.verified_replicas & route.get_replica_bit(index)) == 0, replica.last_read);
    if (now >= replica.retry_time && (best_node == nullptr || rank < best_rank)) {
      best_node = &node;
      best_rank = rank;
    }
  }
  return best_node;
}

void FloorCheck::send_read(TimePoint now, FloorActions& actions) {
  needs_probe_ = false;
  last_send_time_ = now;
  const NodeRoute* node = select_replica(now);
  if (node == nullptr) {
    expire_searches(TimePoint::max());
    return;
  }
  hedge_time_ = searches_.empty() ? TimePoint::max()
                                  : now + std::max(objective_.get_silence_timeout(),
                                                   2 * read_latency_.value_or(Duration::zero()));
  const FloorReadId read{++read_count_};
  ReplicaState& replica = replicas_[node->name];
  ++replica.open_read_count;
  replica.last_read = read;
  reads_.emplace(read, Read{node->name, now, floors_});
  actions.read = {.read = read, .address = node->address, .timeout = objective_.get_failure_timeout()};
  if (floors_) {
    *actions.read->request.mutable_known_version() = floors_->version();
  }
}

void FloorCheck::expire_searches(TimePoint deadline) {
  expiry_time_ = TimePoint::max();
  for (auto entry = searches_.begin(); entry != searches_.end();) {
    if (entry->second.deadline <= deadline) {
      verdicts_.emplace_back(entry->first, FloorVerdict::kUnconfirmed);
      read_latency_.reset();
      entry = searches_.erase(entry);
    } else {
      expiry_time_ = std::min(expiry_time_, (entry++)->second.deadline);
    }
  }
  if (searches_.empty()) {
    hedge_time_ = TimePoint::max();
  }
}

}  // namespace driftless
