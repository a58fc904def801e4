#include "node/floor_service.h"

#include <algorithm>

#include "common/cluster_version.h"
#include "placement/floor_shard.h"
#include "replication/epoch_floors.h"

namespace driftless {
namespace {

// Returns the floors that no later read can miss, or nothing while those are unknown.
std::optional<proto::EpochFloors> find_readable_floors(const ReplicaDriver& primary, Epoch history) {
  const Replica& replica = *primary.get_replica();
  const auto state = primary.get_data()->store->share_state();
  if (!has_cluster_version(ClusterVersion::kRelease040)) {
    // A replica of 0.3.0 may answer without an update that is not stable.
    return LogPosition{state->epoch_floors().position()} <= replica.get_status().stable_position
               ? std::optional(select_known_floors(state->epoch_floors(), history))
               : std::nullopt;
  }
  const auto table = add_logged_updates(
      state->epoch_floors(), replica.list_published_records().value_or(std::vector<LogEntryPointer>()),
      replica.get_status().last_position);
  return select_known_floors(table ? *table : state->epoch_floors(), history);
}

bool covers_request(const std::optional<proto::EpochFloors>& floors, const proto::EpochFloors& request) {
  return floors && floors->history() == request.history() && covers_floors(*floors, request);
}

}  // namespace

void FloorService::register_methods(RpcServer& server) {
  server.register_method<proto::ReadFloorsRequest, proto::ReadFloorsResponse>(
      std::bind_front(&FloorService::read_floors, this));
  loop_.post_periodically(kReplicaTimerInterval, [this] { refresh_floors(); });
}

void FloorService::read_floors(const proto::ReadFloorsRequest& request,
                               Responder<proto::ReadFloorsResponse> respond) {
  ReplicaDriver* driver = host_.find_replica(kFloorShard);
  if (driver == nullptr) {
    respond(make_error(ErrorCode::kUnavailable, "this node has no replica of shard {}",
                       to_underlying(kFloorShard)));
    return;
  }
  const auto answer_request = [driver, request](const proto::EpochFloorTable& table) {
    return answer_floor_read(request, table, driver->get_replica()->get_configuration(),
                             driver->get_replica()->get_incarnation());
  };
  if (const auto suffix = driver->get_unstable_suffix(Epoch{}, host_.find_unconfirmed_pause())) {
    const auto state = driver->get_data()->store->share_state();
    if (std::ranges::none_of(suffix->entries, is_floor_update)) {
      respond(answer_request(state->epoch_floors()));
      return;
    }
    // An unstable floor needs neither a commit nor a write-back, because it can only cause fences.
    if (const auto table = add_logged_updates(state->epoch_floors(), suffix->entries,
                                              driver->get_replica()->get_status().last_position)) {
      respond(answer_request(*table));
      return;
    }
  }
  // The fence of a scan would not wait for an update that is published but not stable.
  driver->fence(
      [answer_request, respond = std::move(respond)](const Result<ReplicaDataPointer>& fenced) mutable {
        respond(fenced.map([&](const ReplicaDataPointer& data) {
          proto::ReadFloorsResponse response = answer_request(data->store->share_state()->epoch_floors());
          response.set_required_count(1);
          return response;
        }));
      },
      ReadScope::kAnyShard);
}

void FloorService::refresh_floors() {
  ReplicaDriver* driver = host_.find_replica(kFloorShard);
  if (driver == nullptr || !driver->is_primary() || !driver->is_serving() || !driver->get_data()) {
    publish_floors(std::nullopt);
    return;
  }
  const Epoch history = get_history(driver->get_replica()->get_configuration());
  const std::optional<proto::EpochFloors> floors = find_readable_floors(*driver, history);
  if (floors) {
    publish_floors(floors);
  }
  const auto assignment = host_.get_view().assignments.find(kFloorShard);
  if (assignment == host_.get_view().assignments.end()) {
    return;
  }
  const proto::EpochFloors& request = assignment->second.requested_floors();
  if (Epoch{request.history()} != history || covers_floors(floors.value_or(proto::EpochFloors()), request) ||
      covers_request(proposed_floors_, request)) {
    return;
  }
  update_budget_.refill(Clock::now(), kMaxFloorUpdatesPerS);
  if (!update_budget_.try_spend_tokens(1)) {
    return;
  }
  proto::LogRecord record;
  *record.mutable_epoch_floors() = request;
  proposed_floors_ = request;
  driver->propose(
      record.SerializeAsString(), TimePoint::max(),
      [this, number = ++proposal_count_](const WriteOutcome& outcome) {
        if (number == proposal_count_) {
          proposed_floors_.reset();
        }
        if (outcome) {
          loop_.post([this] { refresh_floors(); });
        }
      },
      EntryScope::kCluster);
}

void FloorService::publish_floors(const std::optional<proto::EpochFloors>& floors) {
  MutexLock lock(mutex_);
  const auto previous = std::exchange(published_floors_, floors);
  lock.unlock();
  if (floors && !covers_request(previous, *floors)) {
    request_heartbeat_();
  }
}

void FloorService::add_to_report(proto::MemberReport& report) const {
  const MutexLock lock(mutex_);
  for (proto::ReplicaStatus& status : *report.mutable_replicas()) {
    if (published_floors_ && ShardId{status.log().shard()} == kFloorShard) {
      *status.mutable_floors() = *published_floors_;
    }
  }
}

}  // namespace driftless
