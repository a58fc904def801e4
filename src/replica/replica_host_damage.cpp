// The parts of ReplicaHost that give up a damaged database or replica. No pack is deleted before its
// handover.
#include <spdlog/spdlog.h>

#include "replica/io/damaged_databases.h"
#include "replica/replica_host.h"

namespace driftless {
namespace {

constexpr auto kDiscardRetryDelay = std::chrono::seconds(1);

}  // namespace

// If the other replicas are damaged too, this copy may be the best one, and is never given up.
void ReplicaHost::quarantine_when_redundant(TimePoint deadline) {
  if (!is_node_redundant(*environment_.view, environment_.options.name)) {
    postpone_quarantine(deadline, "some of its shards have no majority without this node");
    return;
  }
  // The move ends the handover of an earlier database.corrupt.
  const std::set<ShardId> shards =
      list_pending_handovers(environment_.options.data_directory, get_shard_map().get_shard_id_limit());
  {
    const MutexLock lock(published_mutex_);
    quarantined_shards_ = shards;
  }
  hand_over_packs(get_quarantine_path(environment_.options.data_directory), shards,
                  [this, deadline](const Status& status) {
                    if (status) {
                      quarantine_database();
                    } else {
                      postpone_quarantine(deadline,
                                          "an earlier database.corrupt may have the last copy of a text: " +
                                              status.error().message);
                    }
                  });
}

// A handover now keeps the snapshots from copying damage. Its failure must not delay the move, because a peer
// may need this node's replica before it can serve the handover.
void ReplicaHost::quarantine_database() {
  const std::filesystem::path directory = get_database_path(environment_.options.data_directory);
  hand_over_packs(directory, list_shards_with_packs(directory, get_shard_map().get_shard_id_limit()),
                  [this](const Status& status) { open_storage(true, status.has_value()); });
}

void ReplicaHost::postpone_quarantine(TimePoint deadline, std::string_view reason) {
  if (Clock::now() < deadline) {
    environment_.loop.post_after(kReplicaTimerInterval,
                                 [this, deadline] { quarantine_when_redundant(deadline); });
  } else {
    spdlog::error("keeping the corrupt database, because {}", reason);
    open_storage(false);
  }
}

void ReplicaHost::hand_over_packs(const std::filesystem::path& database_directory,
                                  const std::set<ShardId>& shards,
                                  Callback<void(const Status&)> on_finished) {
  TextHandover& handover = pack_handover_ ? *pack_handover_ : environment_.storage->handover;
  handover.send_packs(plan_pack_handover(database_directory, *environment_.view, shards),
                      [this, on_finished = std::move(on_finished)](Status status) mutable {
                        environment_.loop.post([this, status = std::move(status),
                                                on_finished = std::move(on_finished)]() mutable {
                          if (!is_stopped_) {
                            on_finished(status);
                          }
                        });
                      });
}

std::set<ShardId> ReplicaHost::list_quarantined_shards() const {
  const MutexLock lock(published_mutex_);
  return quarantined_shards_;
}

void ReplicaHost::hand_over_quarantined_packs(ShardId first_shard) {
  const std::set<ShardId> shards = list_quarantined_shards();
  if (shards.empty() || is_stopped_) {
    return;
  }
  const auto next = shards.lower_bound(first_shard);
  if (next == shards.end()) {
    environment_.loop.post_after(kDiscardRetryDelay, [this] { hand_over_quarantined_packs(ShardId{0}); });
    return;
  }
  const auto finish_attempt = [this, shard = *next, is_last = shards.size() == 1](bool has_succeeded) {
    if (has_succeeded) {
      if (is_last) {  // Before an erasure tells the operator to delete the directory.
        record_quarantine_handover(environment_.options.data_directory);
      }
      const MutexLock lock(published_mutex_);
      quarantined_shards_.erase(shard);
    }
    environment_.loop.post([this, shard] { hand_over_quarantined_packs(ShardId{to_underlying(shard) + 1}); });
  };
  hand_over_packs(get_quarantine_path(environment_.options.data_directory), {*next},
                  [this, finish_attempt](const Status& status) {
                    environment_.maintenance_pool.submit(std::bind_front(finish_attempt, status.has_value()));
                  });
}

void ReplicaHost::handle_rebuild_grant() {
  if (table_damage_) {
    environment_.on_failure(*table_damage_);
  } else if (environment_.storage && !is_stopped_ && !std::exchange(has_table_check_started_, true)) {
    environment_.maintenance_pool.submit([this] {
      if (const Status status = environment_.storage->database->verify_tables(); !status) {
        environment_.loop.post([this, error = status.error()] { table_damage_ = error; });
        return;
      }
      set_suspect_marker(environment_.options.data_directory, false);
      const MutexLock lock(published_mutex_);
      has_suspect_tables_ = false;
    });
  }
}

void ReplicaHost::discard_damaged_replica(ShardId shard) {
  const auto assignment = environment_.view->assignments.find(shard);
  const bool is_redundant = assignment == environment_.view->assignments.end()
                                ? environment_.view->shard_map.is_removed(shard)
                                : is_replica_redundant(assignment->second, environment_.options.name);
  if (!is_redundant || checkpoint_state_ == CheckpointState::kAbsent ||
      !discarding_shards_.insert(shard).second) {
    return;
  }
  hand_over_packs(
      get_database_path(environment_.options.data_directory), {shard}, [this, shard](const Status& status) {
        if (status) {
          delete_damaged_replica(shard);
          return;
        }
        spdlog::warn("shard {}: keeping the damaged replica until another node holds all its texts: {}",
                     to_underlying(shard), status.error().message);
        environment_.loop.post_after(kDiscardRetryDelay, [this, shard] {
          discarding_shards_.erase(shard);
          discard_damaged_replica(shard);
        });
      });
}

void ReplicaHost::delete_damaged_replica(ShardId shard) {
  if (checkpoint_state_ == CheckpointState::kTemporary) {
    if (const Status status = retain_checkpoint(environment_.options.data_directory); !status) {
      environment_.on_failure(status.error());
      return;
    }
    checkpoint_state_ = CheckpointState::kRetained;
  }
  spdlog::error("shard {}: deleting the damaged replica, which is rebuilt from other nodes",
                to_underlying(shard));
  environment_.maintenance_pool.submit([this, shard] {
    if (environment_.storage->database->remove_shard(shard)) {
      environment_.loop.post([this, shard] {
        damaged_shards_.erase(shard);
        {
          const MutexLock lock(published_mutex_);
          closed_logs_.erase(shard);
        }
        apply_assignment(shard);
      });
    }
  });
}

}  // namespace driftless
