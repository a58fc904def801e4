#include "simulator/node.h"

#include "replication/configuration.h"
#include "simulator/cluster.h"

namespace driftless::simulator {
namespace {

constexpr uint64_t kTimerIntervalsPerHeartbeat = 4;
constexpr std::chrono::milliseconds kScanWriteBackDelay{10};

// Returns a function whose second call passes on whether both calls reported success.
CompletionCallback join_results(CompletionCallback callback) {
  return [first = std::make_shared<std::optional<bool>>(), callback = std::move(callback)](bool is_success) {
    if (const std::optional<bool> other = std::exchange(*first, is_success)) {
      callback(*other && is_success);
    }
  };
}

}  // namespace

Node::Node(Cluster& cluster, std::string name) : cluster_(cluster), name_(std::move(name)) {}

void Node::start_process() {
  if (process_) {
    return;
  }
  cluster_.get_scheduler().write_trace("start {}", name_);
  process_ = std::make_unique<Process>();
  disk_.sync_changes();
  if (!has_damaged_store() && disk_.get_current_image().get_last_position() > LogPosition{}) {
    create_replica();
  }
  schedule_timer(++start_count_, 0);
}

void Node::kill_process() {
  cluster_.get_scheduler().write_trace("kill {}", name_);
  process_.reset();
}

void Node::cut_power() {
  kill_process();
  disk_.lose_unsynced_changes(cluster_.get_random());
}

void Node::damage_store() {
  kill_process();
  disk_.write_change([](DiskImage& image) { image.has_damaged_store = true; });
  disk_.sync_changes();
}

void Node::run_under_other_name() {
  kill_process();
  disk_.sync_changes();
  Replica replica(ShardId{0}, name_ + "-renamed", cluster_.allocate_incarnation(),
                  disk_.get_current_image().describe_state());
  replica.set_configuration(cluster_.get_configuration());
  if (replica.get_status().is_removed) {
    cluster_.get_scheduler().write_trace("{} deletes its replica under another name", name_);
    cluster_.get_control_plane().store_configuration(name_, replica.get_configuration(), true);
    disk_.replace_image({});
  }
}

void Node::pause_process() {
  if (process_) {
    cluster_.get_scheduler().write_trace("pause {}", name_);
    process_->is_paused = true;
  }
}

void Node::resume_process() {
  if (process_ && process_->is_paused) {
    cluster_.get_scheduler().write_trace("resume {}", name_);
    process_->is_paused = false;
    for (auto& task : std::exchange(process_->paused_tasks, {})) {
      run_task(std::move(task));
    }
  }
}

void Node::run_task(std::function<void()> task) {
  if (!process_) {
    return;
  }
  if (process_->is_paused) {
    process_->paused_tasks.push_back(std::move(task));
    return;
  }
  task();
  if (process_->vectors) {
    process_->vectors->check_index(name_);
  }
  schedule_flush();
}

void Node::schedule_replica_task(SimulatedTime delay, std::function<void()> task) {
  cluster_.get_scheduler().schedule_task(
      delay, [this, incarnation = process_->incarnation, task = std::move(task)]() mutable {
        run_task([this, incarnation, task = std::move(task)] {
          if (process_->incarnation == incarnation) {
            task();
          }
        });
      });
}

void Node::schedule_timer(uint64_t start_count, uint64_t timer_interval_count) {
  const SimulatedTime jitter = cluster_.get_random().draw_duration(std::chrono::milliseconds(1));
  cluster_.get_scheduler().schedule_task(kReplicaTimerInterval + jitter, [=, this] {
    if (start_count != start_count_) {
      return;
    }
    run_task([=, this] {
      process_->pauses.find_unconfirmed_pause(get_time_point());
      if (process_->replica) {
        if (const ReplicaStatus status = process_->replica->get_status();
            is_apply_queue_shared_ && status.applying_position > status.applied_position) {
          process_->replica->on_apply_queue_advanced();
        }
        process_->replica->on_timer();
        run_repair_step();
      }
      if (timer_interval_count % kTimerIntervalsPerHeartbeat == 0) {
        send_report();
      }
      schedule_timer(start_count, timer_interval_count + 1);
    });
  });
}

void Node::schedule_flush() {
  if (!process_->replica || process_->is_flush_scheduled) {
    return;
  }
  if (cluster_.get_random().draw_percent(80)) {
    perform_actions();
    return;
  }
  // A later flush batches the inputs that arrive meanwhile.
  process_->is_flush_scheduled = true;
  schedule_replica_task(cluster_.get_random().draw_duration(std::chrono::microseconds(500)),
                        [this] { process_->is_flush_scheduled = false; });
}

void Node::schedule_sync(SimulatedTime delay, void (Replica::*on_synced)()) {
  schedule_replica_task(delay, [this, on_synced] {
    if (is_sync_blocked_) {
      schedule_sync(kReplicaTimerInterval, on_synced);
      return;
    }
    disk_.sync_changes();
    std::invoke(on_synced, process_->replica);
  });
}

SimulatedTime Node::draw_disk_delay() {
  return cluster_.get_random().draw_duration(max_disk_delay_);
}

void Node::create_replica() {
  process_->incarnation = cluster_.allocate_incarnation();
  cluster_.get_scheduler().write_trace("{} is incarnation {}, with a log up to {}", name_,
                                       process_->incarnation, disk_.get_current_image().get_last_position());
  process_->replica =
      std::make_unique<Replica>(ShardId{0}, name_, process_->incarnation,
                                disk_.get_current_image().describe_state(), cluster_.get_options().replica);
  process_->vectors = std::make_shared<Vectors>(disk_.get_current_image().applied);
}

TimePoint Node::get_time_point() const {
  return TimePoint(cluster_.get_scheduler().get_time());
}

void Node::inject_drift(bool are_vectors_rewritten) {
  if (process_ && process_->vectors) {
    cluster_.get_scheduler().write_trace("drift {}", name_);
    process_->vectors->inject_drift(are_vectors_rewritten, get_time_point());
  }
}

// The claim, the read of the store and the completion interleave freely with applies.
void Node::run_repair_step() {
  const std::shared_ptr<Vectors> vectors = process_->vectors;
  if (!vectors || is_repair_suspended_) {
    return;
  }
  const auto claimed_task = vectors->claim_task(get_time_point());
  if (!claimed_task) {
    return;
  }
  schedule_replica_task(draw_disk_delay(), [this, vectors, task = *claimed_task]() mutable {
    task.live_versions = disk_.get_current_image().applied.live_versions;
    task.position = disk_.get_current_image().applied.point.position;
    schedule_replica_task(draw_disk_delay() / 4, [this, vectors, task] {
      vectors->finish_task(task, get_time_point());
      cluster_.get_statistics().restore_count += vectors->is_verified() ? 1 : 0;
    });
  });
}

void Node::delete_replica() {
  cluster_.get_scheduler().write_trace("{} deletes its replica", name_);
  process_->writes.fail_writes("was deleted");
  process_->reads.fail_reads({ErrorCode::kUnavailable, "the replica was deleted"});
  process_->has_stored_batch = process_->is_indexing = false;
  process_->replica.reset();
  process_->vectors.reset();
  process_->incarnation = 0;
  disk_.replace_image({});
}

void Node::receive_configuration(const proto::ShardConfiguration& configuration) {
  run_task([this, configuration] {
    if (has_damaged_store()) {
      if (std::ranges::count(list_serving_nodes(configuration), name_) != 0) {
        return;
      }
      disk_.replace_image({});
    }
    const auto nodes = list_hosting_nodes(configuration);
    if (!process_->replica && std::count(nodes.begin(), nodes.end(), name_) > 0) {
      create_replica();
    }
    if (process_->replica) {
      process_->replica->set_configuration(configuration);
    }
  });
}

void Node::send_report() {
  cluster_.get_control_plane().send_heartbeat(
      name_, process_->replica ? std::optional(process_->replica->get_report()) : std::nullopt);
}

void Node::record_current_view(SimulatedTime heartbeat_time) {
  process_->pauses.record_current_view(TimePoint(heartbeat_time));
}

void Node::send_message(OutgoingMessage outgoing) {
  if (cluster_.get_options().is_tracing_messages) {
    cluster_.get_scheduler().write_trace("{} -> {}: {}", name_, outgoing.node,
                                         outgoing.message.ShortDebugString());
  }
  ++cluster_.get_statistics().message_count;
  Node& receiver = cluster_.get_node(outgoing.node);
  auto message = std::make_shared<const proto::ReplicationMessage>(std::move(outgoing.message));
  cluster_.get_network().send_packet(name_, outgoing.node, [this, &receiver, message] {
    receiver.run_task([this, &receiver, message] {
      if (receiver.process_->replica) {
        receiver.process_->replica->receive_message(name_, *message);
      }
    });
  });
}

void Node::submit_write(const std::string& request_id, CompletionCallback callback, bool is_cluster_entry) {
  run_task([this, request_id, is_cluster_entry, callback = std::move(callback)] {
    if (!process_->replica) {
      callback(false);
      return;
    }
    Replica& replica = *process_->replica;
    const LogPoint point{Epoch{replica.get_configuration().epoch()}, replica.get_status().last_position + 1};
    process_->writes.propose_write(
        replica, request_id, is_cluster_entry ? 1 : cluster_.get_options().replica_count,
        [this, callback, point, is_cluster_entry](const WriteOutcome& outcome) {
          if (outcome && !is_cluster_entry) {
            cluster_.check_acknowledgement(process_->replica->get_configuration(), point);
          }
          if (outcome) {
            cluster_.get_checker().record_acknowledgement(point.position);
          }
          callback(outcome.has_value());
        });
  });
}

void Node::submit_read(CompletionCallback callback, ReadKind kind) {
  run_task([this, kind, callback = std::move(callback)] {
    if (!process_->vectors) {
      callback(false);
      return;
    }
    const Checker& checker = cluster_.get_checker();
    const bool is_scan = kind == ReadKind::kScan;
    const LogPosition required_position =
        is_scan ? checker.get_revealed_position() : checker.get_applied_position();
    const Epoch history = get_history(process_->replica->get_configuration());
    const LogPosition published_position = Checker::get_position(checker.get_published_positions(), history);
    const LogPosition initial_position = get_scanned_position();
    const CompletionCallback finish_initial =
        join_results(std::bind_front(&Node::reply_to_read, this, initial_position, callback));
    process_->reads.add_read(
        *process_->replica, kind, get_time_point(), [=, this](const Result<ValidState>& state) {
          if (!state) {
            callback(false);
            return;
          }
          const bool is_initial = *state == ValidState::kInitial;
          const AppliedState& applied = disk_.get_current_image().applied;
          const LogPosition current_position =
              is_scan ? get_scanned_position() : process_->vectors->get_position();
          cluster_.get_checker().check_read(name_, applied, is_initial ? initial_position : current_position,
                                            required_position);
          require(is_scan || current_position >= published_position ||
                      history != get_history(process_->replica->get_configuration()),
                  "a fence of {} has completed before the published position {}", name_, published_position);
          if (is_initial) {
            finish_initial(true);
            return;
          }
          cluster_.get_statistics().repeated_scan_count += is_scan ? 1 : 0;
          const LogPosition position = is_scan ? current_position : applied.point.position;
          wait_until_stable(kind, position, std::bind_front(&Node::reply_to_read, this, position, callback));
        });
    if (is_scan) {
      wait_until_stable(kind, initial_position, finish_initial);
    }
    if (const auto& delay = cluster_.get_options().fence_broadcast_delay; delay && is_scan) {
      schedule_replica_task(*delay, [this] { process_->replica->broadcast_fences(); });
    }
  });
}

void Node::submit_unfenced_scan(Epoch floor, size_t key,
                                std::function<void(const std::optional<UnfencedReply>&)> callback) {
  run_task([=, this] {
    if (!process_->vectors) {
      callback(std::nullopt);
      return;
    }
    process_->replica->set_unconfirmed_pause(process_->pauses.find_unconfirmed_pause(get_time_point()));
    const auto suffix = process_->replica->get_unstable_suffix(floor);
    const auto has_conflict = [key](const LogEntryPointer& entry) {
      return compute_passage_key(entry->payload()) == key;
    };
    const LogPosition position =
        suffix ? process_->vectors->get_snapshot_position(suffix->base_position) : LogPosition{};
    if (!suffix || !suffix->permits_snapshot(position, position) ||
        std::ranges::any_of(suffix->entries, has_conflict)) {
      callback(std::nullopt);
      return;
    }
    callback(UnfencedReply{position, suffix->entries.size()});
  });
}

void Node::submit_floor_read(const proto::ReadFloorsRequest& request,
                             std::function<void(const proto::ReadFloorsResponse&)> callback) {
  run_task([=, this] {
    if (!process_->replica) {
      return;
    }
    process_->replica->set_unconfirmed_pause(process_->pauses.find_unconfirmed_pause(get_time_point()));
    if (process_->replica->get_unstable_suffix(Epoch{})) {
      callback(answer_floor_read(request, {}, process_->replica->get_configuration(), process_->incarnation));
    }
  });
}

LogPosition Node::get_scanned_position() const {
  return process_->vectors->get_snapshot_position(process_->replica->get_status().visible_position);
}

void Node::wait_until_stable(ReadKind kind, LogPosition position, CompletionCallback callback) {
  if (process_->reads.wait_until_stable(
          *process_->replica, position,
          [callback = std::move(callback)](const Status& status) { callback(status.has_value()); })) {
    schedule_replica_task(
        kind == ReadKind::kScan ? kScanWriteBackDelay : cluster_.get_options().write_back_delay,
        [this, position] { process_->replica->write_back(position); });
  }
}

void Node::reply_to_read(LogPosition position, const CompletionCallback& callback, bool is_success) {
  if (is_success) {
    cluster_.get_checker().record_read(position);
    ++cluster_.get_statistics().read_count;
  }
  callback(is_success);
}

void Node::perform_actions() {
  process_->replica->set_unconfirmed_pause(process_->pauses.find_unconfirmed_pause(get_time_point()));
  ReplicaActions actions = process_->replica->take_actions();
  if (const auto records = process_->replica->list_published_records(); records && !records->empty()) {
    cluster_.get_checker().record_publication(
        get_history(process_->replica->get_configuration()),
        process_->replica->get_status().applied_position + records->size());
  }
  for (auto& outgoing : actions.messages) {
    send_message(std::move(outgoing));
  }
  perform_storage_actions(actions);
  process_->reads.finish_reads(actions, get_time_point());
  process_->writes.finish_writes(*process_->replica, actions);
  const bool is_removed = process_->replica->get_status().is_removed;
  if (actions.has_report_changed || is_removed) {
    cluster_.get_control_plane().store_configuration(name_, process_->replica->get_configuration(),
                                                     is_removed);
  }
  if (is_removed) {
    delete_replica();
  }
  if (actions.has_report_changed) {
    send_report();
  }
}

void Node::perform_storage_actions(ReplicaActions& actions) {
  if (actions.log_trim) {
    disk_.write_change([point = *actions.log_trim](DiskImage& image) { image.trim_log(point); });
  }
  if (actions.log_write) {
    if (const Epoch epoch{actions.log_write->entries.back()->epoch()};
        std::exchange(process_->logged_epoch, epoch) != epoch) {
      cluster_.get_control_plane().store_configuration(name_, process_->replica->get_configuration(), true);
    }
    if (actions.is_log_truncated) {
      ++cluster_.get_statistics().truncation_count;
      divergent_image_ = disk_.get_durable_image();
    }
    const bool is_owner =
        actions.log_write->entries.back()->epoch() == process_->replica->get_configuration().epoch();
    const Disk::Change change = [slice = *actions.log_write, is_truncated = actions.is_log_truncated,
                                 is_owner, incarnation = process_->incarnation,
                                 predecessor =
                                     process_->replica->get_report().predecessor()](DiskImage& image) {
      image.write_log(slice, is_truncated);
      if (is_owner) {
        image.owner.Clear();
        image.owner.set_incarnation(incarnation);
        image.inherited_predecessor = predecessor;
      }
    };
    schedule_replica_task(draw_disk_delay() / 4, [this, change] {
      disk_.write_change(change);
      schedule_sync(min_sync_delay_ + draw_disk_delay(), &Replica::on_log_written);
    });
  }
  if (actions.published_position) {
    disk_.write_change([point = *actions.published_position](DiskImage& image) {
      require(image.contains_point(point),
              "invalid action: the log lacks the published position {} of epoch {}", point.position,
              point.epoch);
      image.published = point;
    });
    schedule_sync(min_sync_delay_ + draw_disk_delay(), &Replica::on_published_position_synced);
  }
  if (actions.log_read) {
    schedule_replica_task(draw_disk_delay() / 4, [this, range = *actions.log_read] {
      LogSlice slice{.first_position = range.first_position};
      for (LogPosition position = range.first_position; position <= range.last_position; ++position) {
        slice.entries.push_back(disk_.get_current_image().get_entry(position));
      }
      process_->replica->on_log_read(std::move(slice));
    });
  }
  if (actions.apply) {
    schedule_replica_task(min_apply_delay_ + draw_disk_delay() / 4,
                          [this, slice = *actions.apply] { apply_entries(slice); });
  }
  if (actions.snapshot_source) {
    install_snapshot(*actions.snapshot_source);
  }
}

void Node::apply_entries(const LogSlice& slice) {
  const AppliedState& state = disk_.get_current_image().applied;
  require(slice.first_position == state.point.position + 1, "{} applies position {} after {}", name_,
          slice.first_position, state.point.position);
  for (const auto& entry : slice.entries) {
    auto version = std::make_shared<Version>();
    disk_.write_change([entry, version](DiskImage& image) { *version = image.applied.apply_entry(*entry); });
    if (state.point.position > cluster_.get_checker().get_applied_position()) {
      cluster_.check_durability(state.point);
    }
    cluster_.get_checker().check_applied_entry(name_, state, entry->payload(), *version);
    process_->writes.record_outcome(state.point, AppliedWrite{{*version}});
  }
  process_->has_stored_batch = true;
  index_stored_batch();
}

// The index follows the store after a delay, in which a repair may read the store.
void Node::index_stored_batch() {
  if (process_->is_indexing || !std::exchange(process_->has_stored_batch, false)) {
    return;
  }
  process_->is_indexing = true;
  process_->replica->on_entries_applied();
  const AppliedState& state = disk_.get_current_image().applied;
  schedule_replica_task(draw_disk_delay() / 4,
                        [this, versions = state.live_versions, position = state.point.position] {
                          process_->vectors->apply_changes(versions, position, get_time_point());
                          process_->is_indexing = false;
                          process_->replica->on_entries_indexed();
                          index_stored_batch();
                        });
}

void Node::install_snapshot(const std::string& source) {
  cluster_.get_scheduler().write_trace("{} fetches a snapshot from {}", name_, source);
  ++cluster_.get_statistics().snapshot_count;
  disk_.write_change([](DiskImage& image) { image = {}; });
  process_->vectors.reset();
  schedule_replica_task(draw_disk_delay(), [this, source] {
    Node& peer = cluster_.get_node(source);
    DiskImage image;
    if (peer.is_running() && !cluster_.get_network().is_link_cut(source, name_)) {
      image.applied = peer.disk_.get_current_image().applied;
      image.trimmed = image.applied.point;
    }
    schedule_replica_task(min_snapshot_duration_ + cluster_.get_random().draw_duration(
                                                       cluster_.get_options().max_snapshot_duration),
                          [this, image] {
                            disk_.replace_image(image);
                            process_->vectors = std::make_shared<Vectors>(image.applied);
                            process_->replica->on_snapshot_finished(image.trimmed);
                          });
  });
}

}  // namespace driftless::simulator
