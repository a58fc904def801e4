#include "node/split_service.h"

#include <spdlog/spdlog.h>

#include "common/text.h"
#include "membership/node_resources.h"
#include "placement/floor_shard.h"
#include "replication/split_state.h"

namespace driftless {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(50);

}  // namespace

SplitService::SplitService(ReplicaHost& host, EventLoop& loop, Callback<void()> request_heartbeat)
    : host_(host), loop_(loop), request_heartbeat_(std::move(request_heartbeat)) {}

void SplitService::refresh_splits() {
  const ShardMap map = host_.get_shard_map();
  if (map.get_split_counts().started == 0) {
    return;
  }
  if (!std::exchange(has_timer_, true)) {
    loop_.post_periodically(kReplicaTimerInterval, [this] { refresh_splits(); });
  }
  const auto is_leading = [](const ReplicaDriver* driver) {
    return driver != nullptr && driver->is_primary() && driver->is_serving() && driver->get_data();
  };
  std::erase_if(shards_, [&](const auto& entry) {
    return !entry.second.is_busy && !is_leading(host_.find_replica(entry.first));
  });
  std::map<ShardId, std::string> reports;
  for (ReplicaDriver* driver : host_.list_replicas()) {
    if (!is_leading(driver)) {
      continue;
    }
    Progress& progress = shards_[driver->get_shard()];
    if (!progress.is_busy && Clock::now() >= progress.retry_time) {
      advance_shard(*driver, map, progress);
    }
    if (map.is_in_unfinished_split(driver->get_shard())) {
      proto::SplitReport report = make_split_report(*driver->get_data()->store->share_state(),
                                                    driver->get_replica()->get_status().stable_position);
      report.set_is_caught_up(report.stage() == proto::SPLIT_COPYING && progress.is_caught_up);
      report.set_error(progress.error);
      reports[driver->get_shard()] = report.SerializeAsString();
    }
  }
  MutexLock lock(mutex_);
  if (reports != reports_) {
    reports_ = std::move(reports);
    lock.unlock();
    request_heartbeat_();
  }
}

void SplitService::advance_shard(ReplicaDriver& driver, const ShardMap& map, Progress& progress) {
  const ShardId shard = driver.get_shard();
  const std::shared_ptr<const proto::ShardState> state = driver.get_data()->store->share_state();
  const proto::SplitStage stage = state->split().stage();
  const proto::SplitStage requested_stage = find_requested_stage(host_.get_view(), shard);
  const std::optional<ShardId> parent = map.find_parent(shard);
  const bool has_parent = parent && to_underlying(*parent) >= map.get_split_counts().finished;
  const bool is_copying = has_parent && accepts_imports(*state);
  if (progress.job->data != driver.get_data() || (progress.job->parent && !is_copying)) {
    progress = {};
    progress.job->data = driver.get_data();
  }
  if (should_log_split_stage(*state, requested_stage)) {
    log_stage(driver, requested_stage);
  } else if (map.is_in_unfinished_split(shard) && LogPosition{state->split().stage_position()} >
                                                      driver.get_replica()->get_status().stable_position) {
    // After a failover, the stage becomes stable only in the new epoch, whose activation waits for a write.
    log_stage(driver, proto::SPLIT_NONE);
  } else if (is_copying) {
    copy_from_parent(shard, map, progress);
  } else if (stage == proto::SPLIT_COPYING || stage == proto::SPLIT_COPIED) {
    // An operator has given up the shard's later entries, and the parent no longer exists.
    log_stage(driver, proto::SPLIT_OPEN);
  } else if (shard == kFloorShard && map.get_split_counts().finished != 0 && state->passage_count() != 0) {
    log_import(shard, [](Job& job) {
      return job.data->access_store(
          [&](const ShardStore& store) -> Result<std::optional<proto::ShardImport>> {
            return plan_clearing_import(store, job.first_uncleared_version);
          });
    });
  }
}

void SplitService::log_stage(ReplicaDriver& driver, proto::SplitStage stage) {
  const ShardId shard = driver.get_shard();
  shards_[shard].is_busy = true;
  // A rejected entry would make the shard's scans fence, too.
  proto::ShardState state = driver.get_data()->store->get_state();
  if (const Status status = apply_split_stage(stage, {}, state); !status) {
    finish_step(shard, status);
    return;
  }
  proto::LogRecord record;
  record.set_split_stage(stage);
  propose_record(shard, record.SerializeAsString());
}

void SplitService::copy_from_parent(ShardId shard, const ShardMap& map, Progress& progress) {
  const ShardId parent = map.find_parent(shard).value();
  const ReplicaDriver* source = host_.find_replica(parent);
  if (source == nullptr || !source->is_serving() || source->is_disputed() || !source->get_data()) {
    finish_step(shard,
                make_error(ErrorCode::kUnavailable, "its primary has no serving replica of the parent"));
    return;
  }
  Job& job = *progress.job;
  if (job.parent != source->get_data()) {
    job.copier.reset();
    job.copied_position.reset();
    job.parent = source->get_data();
    progress.is_caught_up = false;
  }
  const std::shared_ptr<const proto::ShardState> parent_state = job.parent->store->share_state();
  if (has_final_copy(*job.data->store->share_state(), *parent_state)) {
    progress.error.clear();
    return;
  }
  if (job.copied_position == parent_state->applied_position()) {
    return;
  }
  // A copy that has caught up continues, because the end of the split frees its parent.
  if (!progress.is_caught_up && parent_state->split().stage() < proto::SPLIT_SEALED &&
      (host_.is_disk_full(shard) || is_disk_full(host_.get_resources()))) {
    finish_step(shard, make_error(ErrorCode::kOverloaded, "it waits for disk space on its nodes"));
    return;
  }
  ShardCopyOptions options{.covers_hash = std::bind_front(&ShardMap::covers_hash, map, shard),
                           .inherits_counts = shard == map.get_children(parent).front()};
  log_import(shard, [options = std::move(options), position = parent_state->applied_position()](Job& copy) {
    return copy.parent->access_store([&](ShardStore& parent_store) {
      return copy.data->access_store([&](const ShardStore& store) {
        if (!copy.copier) {
          copy.copier = parent_store.create_copier(store, options);
        }
        auto import = copy.copier->plan_import();
        copy.copied_position = copy.copier->is_caught_up() ? std::optional(position) : std::nullopt;
        return import;
      });
    });
  });
}

void SplitService::log_import(ShardId shard, ImportPlanner plan_import) {
  shards_[shard].is_busy = true;
  workers_.submit([this, shard, job = shards_[shard].job, plan_import = std::move(plan_import)]() mutable {
    Result<std::string> payload = plan_import(*job).map([](const std::optional<proto::ShardImport>& import) {
      proto::LogRecord record;
      if (import) {
        record.set_shard_import(import->SerializeAsString());
      }
      return record.SerializeAsString();
    });
    // The last import holds up the shard's writes.
    if (!job->copied_position) {
      host_.wait_for_apply_capacity();
    }
    loop_.post([this, shard, job = std::move(job), payload = std::move(payload)]() mutable {
      if (payload && !payload->empty()) {
        propose_record(shard, std::move(*payload));
      } else {
        finish_step(shard, payload.map([](const std::string& /*payload*/) {}));
      }
    });
  });
}

void SplitService::propose_record(ShardId shard, std::string payload) {
  ReplicaDriver* driver = host_.find_replica(shard);
  if (driver == nullptr) {
    finish_step(shard, make_error(ErrorCode::kNotPrimary, "the replica has been removed"));
    return;
  }
  driver->propose(
      std::move(payload), TimePoint::max(),
      [this, shard](const WriteOutcome& outcome) {
        finish_step(shard, outcome.map([](const AppliedWrite& /*write*/) {}));
      },
      EntryScope::kCluster);
}

void SplitService::finish_step(ShardId shard, const Status& status) {
  Progress& progress = shards_.at(shard);
  progress.is_busy = false;
  progress.is_caught_up = status && progress.job->copied_position;
  if (status) {
    progress.error.clear();
    loop_.post([this] { refresh_splits(); });
    return;
  }
  progress.job->copier.reset();
  progress.job->copied_position.reset();
  progress.retry_time = Clock::now() + kRetryDelay;
  if (const std::string error = make_printable(status.error().message);
      std::exchange(progress.error, error) != error) {
    spdlog::info("shard {}: retrying a step of its split: {}", to_underlying(shard), error);
  }
}

void SplitService::add_to_report(proto::MemberReport& report) const {
  const MutexLock lock(mutex_);
  for (proto::ReplicaStatus& status : *report.mutable_replicas()) {
    if (const auto found = reports_.find(ShardId{status.log().shard()}); found != reports_.end()) {
      status.mutable_split()->ParseFromString(found->second);
    }
  }
}

proto::SplitStage find_requested_stage(const ClusterView& view, ShardId shard) {
  if (shard == kFloorShard && view.shard_map.get_split_counts().finished != 0) {
    return proto::SPLIT_RETIRED;
  }
  const auto assignment = view.assignments.find(shard);
  return assignment == view.assignments.end() ? proto::SPLIT_NONE
                                              : assignment->second.requested_split_stage();
}

bool delays_erasure(const ReplicaDriver& driver, const ShardMap& map) {
  const std::shared_ptr<const proto::ShardState> state = driver.get_data()->store->share_state();
  const ShardId shard = driver.get_shard();
  // The view may be older than the log.
  return map.is_in_unfinished_split(shard) || map.is_removed(shard) ||
         (!check_split_permits_writes(*state) && (shard != kFloorShard || state->passage_count() != 0));
}

}  // namespace driftless
