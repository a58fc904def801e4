#include "replica/replica_host.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <ranges>

#include "common/metrics.h"
#include "membership/node_resources.h"
#include "replica/io/damaged_databases.h"
#include "replica/io/replica_owner.h"
#include "replication/configuration.h"

namespace driftless {
namespace {

// A superseded text stays readable for one to two intervals, for the searches that scanned it.
constexpr auto kPurgeInterval = std::chrono::seconds(10);
// A slow node can take seconds from one large entry to the next.
constexpr auto kMaxLoadGap = std::chrono::seconds(10);
constexpr auto kQuarantineTimeout = std::chrono::seconds(5);

}  // namespace

ReplicaHost::ReplicaHost(const ReplicaHostOptions& options, EventLoop& loop, ViewStore& view_store,
                         bool is_database_corrupt, ReplicaHostCallbacks callbacks)
    : is_database_corrupt_(is_database_corrupt),
      request_heartbeat_(std::move(callbacks.request_heartbeat)),
      on_migrated_database_(std::move(callbacks.on_migrated_database)),
      environment_{.options = options,
                   .loop = loop,
                   .view_store = view_store,
                   .on_failure = std::move(callbacks.on_failure),
                   .on_actions_pending = [this](auto driver) { schedule_actions(std::move(driver)); },
                   .on_report_changed =
                       [this](const ReplicaDriver& driver) {
                         publish_report(driver);
                         if (const Replica* replica = driver.get_replica()) {
                           environment_.view_store.record_configuration(replica->get_configuration());
                         }
                         request_heartbeat_();
                       },
                   .on_removed = [this](const ReplicaDriver& driver) { erase_replica(driver); },
                   .on_reopen_needed =
                       [this](ShardId shard) {
                         drivers_.erase(shard);
                         open_replica(shard);
                       }},
      pack_handover_(is_database_corrupt ? std::make_unique<TextHandover>(loop, options.credentials)
                                         : nullptr) {}

void ReplicaHost::register_methods(RpcServer& server) {
  server.register_notification<proto::ReplicationBatch>([this](proto::ReplicationBatch batch) {
    for (proto::ReplicationMessage& message : *batch.mutable_messages()) {
      if (ReplicaDriver* driver = find_replica(ShardId{message.shard()})) {
        driver->receive_message(batch.sender_node(), std::move(message));
      }
    }
  });
  server.register_method<proto::SnapshotRequest, proto::SnapshotChunk>(
      [this](proto::SnapshotRequest request, Responder<proto::SnapshotChunk> respond) {
        const ReplicaDriver* driver = find_replica(ShardId{request.shard()});
        if (driver != nullptr && driver->get_data() && !driver->has_differing_peer()) {
          environment_.storage->snapshots.serve_chunk(driver->get_data(), std::move(request),
                                                      std::move(respond));
        } else {
          respond(make_error(ErrorCode::kUnavailable, "this node has no usable copy of shard {}",
                             request.shard()));
        }
      });
  server.register_method<proto::TextHandoverRequest, proto::TextHandoverResponse>(
      [this](proto::TextHandoverRequest request, Responder<proto::TextHandoverResponse> respond) {
        // Any other replica may lack passages, and then has no damage to report for them.
        const ReplicaDriver* driver = find_replica(ShardId{request.shard()});
        if (driver != nullptr && driver->get_data() && !driver->has_differing_peer() &&
            (driver->is_serving() || driver->is_primary())) {
          environment_.storage->handover.serve_request(driver->get_data(), std::move(request),
                                                       std::move(respond));
        } else {
          respond(make_error(ErrorCode::kUnavailable, "the peer's replica of shard {} is not in sync",
                             request.shard()));
        }
      });
}

void ReplicaHost::set_view(ClusterViewPointer view, std::span<const ShardId> changed_shards) {
  if (std::exchange(environment_.view, std::move(view)) == nullptr) {
    if (is_database_corrupt_) {
      quarantine_when_redundant(Clock::now() + kQuarantineTimeout);
    } else {
      open_storage(false);
    }
  } else if (environment_.storage) {
    for (const ShardId shard : changed_shards) {
      apply_assignment(shard);
    }
  }
}

void ReplicaHost::open_storage(bool should_quarantine, bool are_packs_handed_over) {
  environment_.maintenance_pool.submit([this, should_quarantine, are_packs_handed_over,
                                        shard_count = get_shard_map().get_shard_id_limit(),
                                        cluster_id = environment_.view->settings.cluster_id()] {
    // While it is set, corruption concerns one shard, and does not take the node out of service.
    const auto is_checking_shards = std::make_shared<std::atomic<bool>>(false);
    const auto on_failure = [is_checking_shards, report = environment_.on_failure](const Error& error) {
      if (!*is_checking_shards || error.code != ErrorCode::kCorruption) {
        report(error);
      }
    };
    const std::filesystem::path& data_directory = environment_.options.data_directory;
    const bool is_damage_kept = is_database_corrupt_ && !should_quarantine;
    if (const Status status = remove_checkpoint(data_directory); !status) {
      environment_.on_failure(status.error());
      return;
    }
    const Status checkpoint =
        is_damage_kept ? create_checkpoint(get_database_path(data_directory)) : Status();
    if (!checkpoint) {
      spdlog::error("damaged replicas stay closed until the database is replaced: {}",
                    checkpoint.error().message);
    }
    auto database =
        open_node_database(environment_.options, cluster_id, should_quarantine,
                           {.on_failure = on_failure, .may_skip_damaged_tables = is_database_corrupt_});
    if (database && are_packs_handed_over) {
      record_quarantine_handover(data_directory);
    }
    // Deleting a damaged replica leaves the damaged table, which would fail a later compaction.
    if (database && is_damage_kept) {
      set_suspect_marker(data_directory, true);
    }
    if (database && should_quarantine) {
      copy_intact_shards(environment_.options, cluster_id, **database, is_stopped_);
    }
    auto stored_shards = database.and_then([](const auto& opened) { return opened->list_shards(); });
    if (const Status status = stored_shards.and_then([&](const std::vector<ShardId>& shards) {
          return prepare_shutdown_record(data_directory, **database, shards);
        });
        !status) {
      environment_.on_failure(status.error());
      return;
    }
    *is_checking_shards = is_database_corrupt_;
    auto damaged_shards =
        is_database_corrupt_ ? find_damaged_shards(**database, *stored_shards) : std::set<ShardId>();
    auto closed_logs = read_closed_logs(data_directory, **database, damaged_shards);
    *is_checking_shards = false;
    const bool has_checkpoint = is_damage_kept && checkpoint && !damaged_shards.empty();
    if (const Status status = has_checkpoint ? Status() : remove_checkpoint(data_directory); !status) {
      environment_.on_failure(status.error());
      return;
    }
    std::set<ShardId> quarantined_shards = list_pending_handovers(data_directory, shard_count);
    const bool has_suspect_tables = is_damage_kept || has_suspect_marker(data_directory);
    {
      const MutexLock lock(published_mutex_);
      closed_logs_ = std::move(closed_logs);
      quarantined_shards_ = std::move(quarantined_shards);
      has_suspect_tables_ = has_suspect_tables;
    }
    environment_.loop.post([this, has_checkpoint, database = std::move(*database),
                            shards = std::move(*stored_shards),
                            damaged_shards = std::move(damaged_shards)]() mutable {
      damaged_shards_ = std::move(damaged_shards);
      checkpoint_state_ = has_checkpoint ? CheckpointState::kTemporary : CheckpointState::kAbsent;
      environment_.storage =
          std::make_unique<NodeStorage>(std::move(database), environment_.view->settings.cluster_id(),
                                        environment_.loop, environment_.options);
      // A shard that has moved meanwhile is reported too, and learns from the reply that it may be
      // deleted.
      for (const ShardId shard : shards) {
        open_replica(shard);
      }
      for (const auto& [shard, assignment] : environment_.view->assignments) {
        apply_assignment(shard);
      }
      hand_over_quarantined_packs(ShardId{0});
      environment_.loop.post_periodically(kReplicaTimerInterval, [this] { run_replica_timers(); });
      environment_.loop.post_periodically(kPurgeInterval, [this] { purge_replicas(); });
    });
  });
}

void ReplicaHost::open_replica(ShardId shard) {
  if (!is_stopped_ && !damaged_shards_.contains(shard)) {
    drivers_.emplace(shard, std::make_shared<ReplicaDriver>(environment_, shard)).first->second->open();
  }
}

void ReplicaHost::apply_assignment(ShardId shard) {
  if (damaged_shards_.contains(shard)) {
    discard_damaged_replica(shard);
    return;
  }
  if (ReplicaDriver* driver = find_replica(shard)) {
    driver->refresh_assignment();
    return;
  }
  const auto assignment = environment_.view->assignments.find(shard);
  if (assignment != environment_.view->assignments.end() &&
      std::ranges::count(list_hosting_nodes(assignment->second.configuration()), environment_.options.name) !=
          0) {
    open_replica(shard);
  }
}

ReplicaDriver* ReplicaHost::find_replica(ShardId shard) const {
  const auto found = drivers_.find(shard);
  return found == drivers_.end() ? nullptr : found->second.get();
}

Status ReplicaHost::check_shard_of_id(std::string_view passage_id, ShardId shard) const {
  const ShardMap shard_map = get_shard_map();
  const ShardId expected_shard = shard_map.find_passage_shard(passage_id);
  // The sender may have the successor of a legacy map already, and may know of more or fewer splits.
  if (shard != expected_shard && !shard_map.is_legacy() && !shard_map.covers_passage(shard, passage_id)) {
    return make_error(ErrorCode::kClusterMismatch,
                      "an ID was sent to the wrong shard: expected={}, actual={}",
                      to_underlying(expected_shard), to_underlying(shard));
  }
  return {};
}

std::vector<ReplicaDriver*> ReplicaHost::list_replicas() const {
  std::vector<ReplicaDriver*> replicas;
  replicas.reserve(drivers_.size());
  for (const auto& [shard, driver] : drivers_) {
    replicas.push_back(driver.get());
  }
  return replicas;
}

// Waits for the rest of this loop iteration, so that its requests share fences, messages and log writes.
void ReplicaHost::schedule_actions(std::shared_ptr<ReplicaDriver> driver) {
  drivers_with_actions_.push_back(std::move(driver));
  if (drivers_with_actions_.size() > 1) {
    return;
  }
  environment_.loop.post([this] {
    for (const std::shared_ptr<ReplicaDriver>& pending_driver : std::exchange(drivers_with_actions_, {})) {
      pending_driver->perform_actions();
    }
    environment_.peers.flush(*environment_.view);
  });
}

void ReplicaHost::run_replica_timers() {
  static constexpr const char* kHelp = "Replicas on this node, by their role in replication";
  static prometheus::Gauge& primary_gauge = get_gauge("node_replicas", kHelp, {{"role", "primary"}});
  static prometheus::Gauge& secondary_gauge = get_gauge("node_replicas", kHelp, {{"role", "backup"}});
  static prometheus::Gauge& recovering_gauge = get_gauge("node_replicas", kHelp, {{"role", "recovering"}});
  static prometheus::Gauge& lag_gauge =
      get_gauge("node_unapplied_entries", "Log entries that this node's replicas have not applied yet");
  double primary_count = 0;
  double secondary_count = 0;
  double unapplied_count = 0;
  write_pressure_meter_.record_sample(
      {.log_write_duration = environment_.storage->log_writer.get_recent_group_duration(),
       .apply_tasks_per_thread = environment_.apply_queue.get_tasks_per_thread(),
       .is_loading = Clock::now() < environment_.bulk_store_end_time.load() + kMaxLoadGap});
  write_pressure_ = write_pressure_meter_.get_pressure();
  environment_.is_disk_low = is_disk_low(get_resources());
  environment_.computing_apply_tasks = environment_.apply_queue.poll_computing_tasks();
  for (const auto& [shard, driver] : drivers_) {
    driver->on_timer();
    publish_report(*driver);
    if (driver->is_running()) {
      const ReplicaStatus status = driver->get_replica()->get_status();
      primary_count += status.is_primary ? 1 : 0;
      secondary_count += status.is_serving && !status.is_primary ? 1 : 0;
      unapplied_count += static_cast<double>(status.last_position - status.applied_position);
    }
  }
  for (const ShardId shard : damaged_shards_) {
    if (environment_.view->shard_map.is_removed(shard)) {
      discard_damaged_replica(shard);
    }
  }
  primary_gauge.Set(primary_count);
  secondary_gauge.Set(secondary_count);
  recovering_gauge.Set(static_cast<double>(drivers_.size()) - primary_count - secondary_count);
  lag_gauge.Set(unapplied_count);
  const MutexLock lock(published_mutex_);
  // A drain also waits for the packs that have no running replica to hand them over.
  stored_replica_count_ = drivers_.size() + damaged_shards_.size() +
                          std::ranges::count_if(quarantined_shards_, [this](ShardId shard) {
                            return !drivers_.contains(shard) && !damaged_shards_.contains(shard);
                          });
}

void ReplicaHost::purge_replicas() {
  environment_.storage->snapshots.expire_transfers();
  for (const auto& [shard, driver] : drivers_) {
    driver->purge_superseded_versions();
  }
}

void ReplicaHost::publish_report(const ReplicaDriver& driver) {
  // The primary takes any running installation for progress. The controller replaces an unreported replica.
  const bool is_reported = driver.is_running() &&
                           (driver.get_data() || !environment_.storage->snapshots.is_installation_blocked());
  // A node that was stopped during the last release has an older database, but does not become a primary
  // first.
  if (const uint32_t value_rules = find_database()->get_previous_value_rules();
      value_rules != 0 && on_migrated_database_ && is_reported &&
      driver.get_replica()->get_report().prepared_position() != 0) {
    std::exchange(on_migrated_database_, nullptr)(value_rules);
  }
  const MutexLock lock(published_mutex_);
  if (is_reported) {
    published_[driver.get_shard()] = {driver.get_replica()->get_report(),
                                      driver.is_disputed() ? nullptr : driver.get_data(),
                                      driver.is_disputed()};
  } else {
    published_.erase(driver.get_shard());
  }
  if (driver.is_outvoted()) {
    outvoted_shards_.insert(driver.get_shard());
  } else {
    outvoted_shards_.erase(driver.get_shard());
  }
}

ReplicaDataPointer ReplicaHost::find_data(ShardId shard) const {
  const MutexLock lock(published_mutex_);
  const auto found = published_.find(shard);
  return found == published_.end() ? nullptr : found->second.data;
}

void ReplicaHost::collect_statuses(proto::MemberReport& report) const {
  MutexLock lock(published_mutex_);
  const std::map<ShardId, PublishedReplica> replicas = published_;
  // The controller then evicts the unreported replicas without waiting for a write.
  report.set_has_corrupt_database(is_database_corrupt_ || !outvoted_shards_.empty());
  report.set_stored_replica_count(stored_replica_count_.value_or(0));
  report.set_is_opening_database(!stored_replica_count_);
  for (const auto& [shard, log] : closed_logs_) {
    (*report.mutable_closed_logs())[to_underlying(shard)] = encode_closed_log(log);
  }
  for (const ShardId shard : quarantined_shards_) {
    report.add_quarantined_shards(to_underlying(shard));
  }
  // Until their handover, the database could not be replaced.
  report.set_has_suspect_tables(has_suspect_tables_ && quarantined_shards_.empty());
  lock.unlock();
  for (const auto& [shard, replica] : replicas) {
    proto::ReplicaStatus& status = *report.add_replicas();
    *status.mutable_log() = replica.report;
    status.set_is_disputed(replica.is_disputed);
    if (replica.data) {
      *status.mutable_vectors() = replica.data->vectors->get_report();
      status.set_passage_count(replica.data->store->share_state()->passage_count());
    }
  }
}

void ReplicaHost::erase_replica(const ReplicaDriver& driver) {
  const ShardId shard = driver.get_shard();
  const auto assignment = environment_.view->assignments.find(shard);
  // The view may be older than the configuration that removed the replica, or may have added it again.
  const bool has_newer_assignment =
      assignment != environment_.view->assignments.end() &&
      is_newer(assignment->second.configuration(), driver.get_replica()->get_configuration());
  drivers_.erase(shard);
  if (has_newer_assignment) {
    apply_assignment(shard);
  }
}

void ReplicaHost::stop() {
  run_on_loop(environment_.loop, [this] {
    is_stopped_ = true;
    for (const auto& [shard, driver] : drivers_) {
      driver->stop();
    }
  });
  if (pack_handover_) {
    pack_handover_->stop();
  }
  environment_.maintenance_pool.stop();
  environment_.apply_queue.stop();
  environment_.text_pool.stop();
  environment_.word_pool.stop();
  // The loop may have been handed the database until now.
  NodeStorage* storage = nullptr;
  run_on_loop(environment_.loop, [&] { storage = environment_.storage.get(); });
  if (storage != nullptr) {
    storage->handover.stop();
    storage->snapshots.stop();
    storage->log_writer.stop();
  }
}

}  // namespace driftless
