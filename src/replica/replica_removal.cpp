// The parts of ReplicaDriver that delete or overwrite its copy of the shard. Each first hands over the texts.
#include <spdlog/spdlog.h>

#include "replica/replica_driver.h"
#include "replication/configuration.h"

namespace driftless {
namespace {

constexpr Duration kHandoverRetryDelay = std::chrono::milliseconds(500);
constexpr Duration kRetentionRetryDelay = std::chrono::seconds(10);

}  // namespace

void ReplicaDriver::close_data(Callback<void()> on_closed) {
  data_->is_discarded = true;
  on_storage_idle_ = [this, data = std::move(data_), on_closed = std::move(on_closed)]() mutable {
    environment_.maintenance_pool.submit(
        [self = shared_from_this(), data = std::move(data), on_closed = std::move(on_closed)]() mutable {
          data->vectors->close();
          data->wait_for_accesses();
          on_closed();
        });
  };
  // The empty write comes after any trim, which is not counted as a storage action.
  ++storage_action_count_;
  environment_.storage->log_writer.submit(
      [] { return Status(); }, [this, self = shared_from_this()] { finish_storage_action([] {}); });
  environment_.on_report_changed(*this);
}

void ReplicaDriver::reopen_replica() {
  stop();
  environment_.on_report_changed(*this);
  environment_.on_reopen_needed(shard_);
}

void ReplicaDriver::reopen_for_text_digests() {
  // The next incarnation serves only in a new epoch.
  if (environment_.is_controller_connected && !is_handing_over_ &&
      environment_.reopened_shards.insert(shard_).second) {
    spdlog::info("shard {}: reopening the replica to add the digests of its repaired texts",
                 to_underlying(shard_));
    stop();
    close_data([this] { environment_.loop.post([self = shared_from_this()] { self->reopen_replica(); }); });
  }
}

HandoverPeers ReplicaDriver::choose_handover_peers(const proto::ShardConfiguration& configuration) const {
  HandoverPeers peers{.required_count = compute_majority(configuration.activated().members())};
  for (const std::string& node : list_serving_nodes(configuration)) {
    if (const proto::Member* peer = environment_.view->find_member(node)) {
      peers.addresses.push_back(get_peer_address(*peer));
    }
  }
  return peers;
}

void ReplicaDriver::hand_over_texts(std::shared_ptr<const ShardStore> store, HandoverPeers peers,
                                    Callback<void(bool)> on_finished) {
  is_handing_over_ = true;
  ++storage_action_count_;
  environment_.storage->handover.send_texts(
      {std::move(store), log_}, std::move(peers),
      [this, self = shared_from_this(), on_finished = std::move(on_finished)](const Status& status) mutable {
        finish_storage_action([] {});
        environment_.loop.post_after(
            status ? Duration::zero() : kHandoverRetryDelay,
            [this, self, status, on_finished = std::move(on_finished)]() mutable {
              is_handing_over_ = false;
              if (!status &&
                  std::exchange(logged_handover_error_, status.error().message) != status.error().message) {
                spdlog::warn("shard {}: keeping the replica until other nodes hold all its texts: {}",
                             to_underlying(shard_), status.error().message);
              }
              if (!is_stopped_) {
                on_finished(status.has_value());
              }
            });
      });
}

bool ReplicaDriver::retain_if_unproven(const ShardStore& store) {
  const Status status = retain_unproven_replica(environment_.options.data_directory,
                                                *environment_.storage->database, store, is_stopped_);
  if (!status) {
    spdlog::error("shard {}: keeping the replica of release 0.1.0 until it can be copied: {}",
                  to_underlying(shard_), status.error().message);
    environment_.loop.post_after(kRetentionRetryDelay,
                                 [self = shared_from_this()] { self->reopen_replica(); });
  }
  return status.has_value();
}

void ReplicaDriver::install_snapshot(const std::string& source_node) {
  close_data([this, store = data_->store, source_node] {
    if (!retain_if_unproven(*store)) {
      return;
    }
    environment_.loop.post(
        [this, self = shared_from_this(), store, source_node] { prepare_snapshot(store, source_node); });
  });
}

void ReplicaDriver::prepare_snapshot(const std::shared_ptr<ShardStore>& store,
                                     const std::string& source_node) {
  const proto::Member* source = environment_.view->find_member(source_node);
  const std::string address = source == nullptr ? std::string() : get_peer_address(*source);
  hand_over_texts(store, {.addresses = {address}}, [this, store, source_node, address](bool has_succeeded) {
    const proto::ShardConfiguration& configuration = replica_->get_configuration();
    if (has_succeeded) {
      set_unconfirmed_copy(true, [this, self = shared_from_this(), address] {
        environment_.loop.post([self, address] { self->receive_snapshot(address); });
      });
    } else if (configuration.primary() == source_node && !environment_.view->shard_map.is_removed(shard_) &&
               find_member(configuration.members(), environment_.options.name) != nullptr) {
      prepare_snapshot(store, source_node);
    } else {
      reopen_replica();  // replica_ has dropped its log, which is still stored.
    }
  });
}

void ReplicaDriver::receive_snapshot(const std::string& source_address) {
  environment_.storage->snapshots.install(
      shard_, source_address, [this, self = shared_from_this()](Status status) {
        if (!status) {
          spdlog::warn("shard {}: the snapshot failed: {}", to_underlying(shard_), status.error().message);
        }
        load_state([this](const StoredReplicaState& stored) {
          spdlog::info("shard {}: the snapshot ended at position {}", to_underlying(shard_),
                       stored.trimmed.position);
          replica_->on_snapshot_finished(stored.trimmed);
          schedule_actions();
          environment_.on_report_changed(*this);
        });
      });
}

void ReplicaDriver::prepare_removal() {
  hand_over_texts(
      data_->store, choose_handover_peers(replica_->get_configuration()),
      [this, data = data_, last_version = data_->store->get_state().last_version()](bool has_succeeded) {
        // The shard may have moved back meanwhile.
        if (has_succeeded && data_ == data && data_->store->get_state().last_version() == last_version &&
            replica_->get_status().is_removed) {
          remove_replica();
        }
      });
}

void ReplicaDriver::remove_replica() {
  spdlog::info("shard {}: deleting the replica, {}", to_underlying(shard_),
               environment_.view->shard_map.is_removed(shard_) ? "because the shard has been split"
                                                               : "which has moved to another node");
  stop();
  // Without its log, this configuration is the node's only evidence that the shard has had later epochs.
  environment_.view_store.record_configuration(replica_->get_configuration());
  close_data([this, store = data_->store] {
    if (retain_if_unproven(*store)) {
      delete_shard([this] { environment_.on_removed(*this); });
    }
  });
}

void ReplicaDriver::prepare_rebuild() {
  const auto assignment = environment_.view->assignments.find(shard_);
  if (assignment == environment_.view->assignments.end() ||
      !is_newer(assignment->second.configuration(), replica_->get_configuration()) ||
      !is_replica_redundant(assignment->second, environment_.options.name)) {
    return;
  }
  const proto::ShardConfiguration& configuration = assignment->second.configuration();
  // The majority has restarted from old disks since the comparison. The controller has to learn of that.
  if (is_forked(configuration, decode_log_point(replica_->get_report().applied()))) {
    close_data([this] { environment_.loop.post([self = shared_from_this()] { self->reopen_replica(); }); });
    return;
  }
  hand_over_texts(data_->store, choose_handover_peers(configuration), [this](bool has_succeeded) {
    if (!has_succeeded) {
      return;
    }
    close_data([this, store = data_->store] {
      quarantine_shard(environment_.options.data_directory, *store, is_stopped_);
      if (!is_stopped_) {
        delete_shard([this] { reopen_replica(); });
      }
    });
  });
}

void ReplicaDriver::delete_shard(Callback<void()> on_deleted) {
  if (const Status status = environment_.view_store.sync(); !status) {
    environment_.on_failure(status.error());
  } else if (Database& database = *environment_.storage->database;
             database.remove_shard(shard_) && database.set_unconfirmed_copy(shard_, false)) {
    environment_.loop.post(
        [self = shared_from_this(), on_deleted = std::move(on_deleted)]() mutable { on_deleted(); });
  }
}

}  // namespace driftless
