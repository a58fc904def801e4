// The parts of ReplicaDriver that run on worker threads. A failed action never completes: the node restarts.
#include <spdlog/spdlog.h>

#include "common/cluster_version.h"
#include "common/elapsed_time.h"
#include "common/metrics.h"
#include "replica/io/replica_owner.h"
#include "replica/replica_driver.h"

namespace driftless {
namespace {

// Entries of this size, at most this far apart on a node, are a load.
constexpr size_t kMinBulkEntryBytes = size_t{4} << 10;
constexpr Duration kMaxBulkStoreGap = std::chrono::milliseconds(300);
// From a shard's last smaller entry to its tail pack.
constexpr Duration kTailPackDelay = std::chrono::seconds(1);
// With this many entries between two purges, each purge would compress the whole tail pack again.
constexpr size_t kMinBurstEntryCount = 2048;

// Nobody reads during a restore, whose next batches would outdate the pack.
Result<bool> update_tail_pack(const ReplicaData& data) {
  return data.check_restore_finished() ? data.store->update_tail_pack() : false;
}

}  // namespace

void ReplicaDriver::load_state(Callback<void(const StoredReplicaState&)> on_loaded) {
  Database& database = *environment_.storage->database;
  std::shared_ptr<ShardLog> log = database.open_log(shard_);
  auto data = std::make_shared<ReplicaData>();
  Result<StoredReplicaState> stored =
      database.open_shard(shard_)
          .and_then([&](std::shared_ptr<ShardStore> store) {
            data->store = std::move(store);
            return database.sync();
          })
          .and_then([&] { return log->load_state(); })
          .and_then([&](StoredReplicaState state) {
            return inspect_predecessor(environment_.options.data_directory, database, shard_)
                .and_then([&](proto::Predecessor predecessor) {
                  state.predecessor = std::move(predecessor);
                  return database.read_owner(shard_);
                })
                .map([&](const std::optional<proto::ReplicaOwner>& owner) {
                  state.inherited_predecessor = owner ? owner->predecessor() : proto::Predecessor();
                  return std::move(state);
                });
          });
  const Result<bool> is_disputed = stored.and_then(
      [&](const StoredReplicaState& /*state*/) { return database.is_shard_disputed(shard_); });
  const Result<bool> is_unconfirmed_copy =
      is_disputed.and_then([&](bool /*is_disputed*/) { return database.is_unconfirmed_copy(shard_); });
  if (!is_unconfirmed_copy) {
    environment_.on_failure(is_unconfirmed_copy.error());
    return;
  }
  data->vectors = environment_.options.open_vectors(data->store, create_vector_hooks());
  environment_.loop.post([this, self = shared_from_this(), log = std::move(log), data = std::move(data),
                          stored = std::move(*stored), is_disputed = *is_disputed,
                          is_unconfirmed_copy = *is_unconfirmed_copy,
                          on_loaded = std::move(on_loaded)]() mutable {
    log_ = std::move(log);
    data_ = std::move(data);
    vector_role_.reset();
    is_owner_recorded_ = false;
    is_disputed_ = is_disputed;
    is_unconfirmed_copy_ = is_unconfirmed_copy;
    comparison_ = is_disputed ? ComparisonResult::kDisputed : ComparisonResult::kInconclusive;
    if (!is_stopped_) {
      on_loaded(stored);
    }
  });
}

VectorReplicaHooks ReplicaDriver::create_vector_hooks() {
  auto propose_record = [&loop = environment_.loop, weak_self = weak_from_this()](
                            const proto::LogRecord& record, Callback<void(Status)> on_done) {
    loop.post([weak_self, payload = record.SerializeAsString(), on_done = std::move(on_done)]() mutable {
      const std::shared_ptr<ReplicaDriver> self = weak_self.lock();
      if (!self) {
        on_done(make_error(ErrorCode::kNotPrimary, "the replica has been removed"));
        return;
      }
      self->propose(
          std::move(payload), TimePoint::max(),
          [on_done = std::move(on_done)](const WriteOutcome& outcome) mutable {
            on_done(outcome.map([](const AppliedWrite& /*write*/) {}));
          },
          EntryScope::kCluster);
    });
  };
  auto on_comparison = [&loop = environment_.loop, weak_self = weak_from_this()](ComparisonResult result) {
    loop.post([weak_self, result] {
      if (const auto self = weak_self.lock(); self && self->is_running() && self->data_) {
        self->apply_comparison(result);
      }
    });
  };
  auto on_missing_digests = [&loop = environment_.loop, weak_self = weak_from_this()] {
    loop.post([weak_self] {
      if (const auto self = weak_self.lock(); self && self->is_running() && self->data_) {
        self->reopen_for_text_digests();
      }
    });
  };
  return {.propose = std::move(propose_record),
          .on_source_damage = environment_.on_failure,
          .on_comparison = std::move(on_comparison),
          .on_missing_digests = std::move(on_missing_digests)};
}

Callback<void()> ReplicaDriver::create_storage_action(Callback<Result<Callback<void()>>()> work) {
  ++storage_action_count_;
  return [this, self = shared_from_this(), work = std::move(work)]() mutable {
    Result<Callback<void()>> on_finished = work();
    if (on_finished) {
      finish_storage_action(std::move(*on_finished));
    } else {
      environment_.on_failure(on_finished.error());
    }
  };
}

void ReplicaDriver::run_storage_action(ThreadPool& pool, Callback<Result<Callback<void()>>()> work) {
  pool.submit(create_storage_action(std::move(work)));
}

void ReplicaDriver::finish_storage_action(Callback<void()> on_finished) {
  environment_.loop.post([this, self = shared_from_this(), on_finished = std::move(on_finished)]() mutable {
    if (is_running()) {
      on_finished();
      schedule_actions();
    }
    if (--storage_action_count_ == 0 && on_storage_idle_) {
      std::exchange(on_storage_idle_, nullptr)();
    }
  });
}

void ReplicaDriver::write_log(LogSlice slice) {
  ++storage_action_count_;
  // After a restore of etcd, only the stored view tells the members of an epoch that the log holds.
  const Epoch epoch{slice.entries.back()->epoch()};
  const bool is_new_epoch = std::exchange(logged_epoch_, epoch) != epoch;
  if (is_new_epoch) {
    environment_.view_store.record_configuration(replica_->get_configuration());
  }
  // From this write on, the log no longer depends on what the directory held at the start.
  const bool is_new_owner =
      epoch == Epoch{replica_->get_configuration().epoch()} && !std::exchange(is_owner_recorded_, true);
  const auto new_owner = is_new_owner ? std::optional(replica_->get_report()) : std::nullopt;
  environment_.storage->log_writer.submit(
      [&environment = environment_, shard = shard_, is_new_epoch, new_owner, log = log_,
       slice = std::move(slice)] {
        const Status status = is_new_epoch ? environment.view_store.sync() : Status();
        if (!status) {
          environment.on_failure(status.error());
        }
        return status.and_then([&] { return log->write_entries(slice); }).and_then([&] {
          return new_owner ? record_owner(*environment.storage->database, shard, *new_owner) : Status();
        });
      },
      [this, self = shared_from_this()] { finish_storage_action([this] { replica_->on_log_written(); }); });
}

void ReplicaDriver::write_published_position(LogPoint point) {
  ++storage_action_count_;
  environment_.storage->log_writer.submit(
      [log = log_, point] { return log->write_published_position(point); },
      [this, self = shared_from_this()] {
        finish_storage_action([this] { replica_->on_published_position_synced(); });
      });
}

void ReplicaDriver::read_log(LogRange range) {
  run_storage_action(environment_.maintenance_pool, [this, log = log_, range] {
    return log->read_entries(range).map([this](LogSlice slice) -> Callback<void()> {
      return [this, slice = std::move(slice)]() mutable { replica_->on_log_read(std::move(slice)); };
    });
  });
}

void ReplicaDriver::store_entries(LogSlice slice) {
  schedule_tail_pack(slice);
  auto store = [this, data = data_, slice = std::move(slice)]() mutable -> Result<Callback<void()>> {
    static prometheus::Histogram& latency =
        get_latency_histogram("node_store_seconds", "Time to apply one batch of log entries to the database");
    const TimePoint start = Clock::now();
    std::vector<CommittedEntry> entries;
    entries.reserve(slice.entries.size());
    for (const LogEntryPointer& entry : slice.entries) {
      entries.push_back({slice.first_position + entries.size(), Epoch{entry->epoch()}, entry->payload()});
    }
    Result<std::vector<AppliedEntry>> applied = data->store->apply(entries);
    DRIFTLESS_RETURN_IF_ERROR(applied);
    latency.Observe(get_elapsed_seconds(start));
    return [this, batch = StoredBatch{std::move(slice), std::move(*applied)}]() mutable {
      stored_batch_ = std::move(batch);
      index_stored_batch();
    };
  };
  store_task_number_ = environment_.apply_queue.submit(create_storage_action(std::move(store)));
}

void ReplicaDriver::index_stored_batch() {
  if (is_indexing_ || !stored_batch_) {
    return;
  }
  is_indexing_ = true;
  replica_->on_entries_applied();
  auto index_batch = [this, data = data_,
                      batch = *std::exchange(stored_batch_, std::nullopt)]() mutable -> Callback<void()> {
    static prometheus::Histogram& latency =
        get_latency_histogram("node_index_seconds", "Time to embed and index one batch of log entries");
    const TimePoint start = Clock::now();
    data->vectors->apply(batch.entries);
    latency.Observe(get_elapsed_seconds(start));
    for (AppliedEntry& entry : batch.entries) {
      entry.changes.clear();  // Frees the texts on this thread, and not on the loop's.
    }
    return [this, batch = std::move(batch)]() mutable {
      is_indexing_ = false;
      for (size_t index = 0; index < batch.entries.size(); ++index) {
        AppliedEntry& entry = batch.entries[index];
        writes_.record_outcome({Epoch{batch.slice.entries[index]->epoch()}, LogPosition{entry.position}},
                               std::move(entry.versions).map([&](std::vector<Version> versions) {
                                 return AppliedWrite{std::move(versions), std::move(entry.refusals)};
                               }));
      }
      replica_->on_entries_indexed();
      index_stored_batch();
    };
  };
  index_task_number_ = environment_.apply_queue.submit(create_storage_action(std::move(index_batch)));
}

void ReplicaDriver::track_apply_queue() {
  const uint64_t started_count = environment_.apply_queue.get_started_count();
  // The replica's last task may have started since the last timer. If that one hangs, no further call
  // follows.
  const uint64_t previous_count = std::exchange(started_apply_task_count_, started_count);
  const uint64_t last_task_number = std::max(store_task_number_, index_task_number_);
  const bool is_computing = std::ranges::any_of(environment_.computing_apply_tasks, [&](uint64_t number) {
    return started_count < last_task_number || number == store_task_number_ || number == index_task_number_;
  });
  if ((is_computing || previous_count < std::min(started_count, last_task_number)) &&
      has_cluster_version(ClusterVersion::kRelease040)) {
    replica_->on_apply_queue_advanced();
  }
}

void ReplicaDriver::purge_superseded_versions() {
  if (!is_running() || !data_ || std::exchange(is_purging_, true)) {
    return;
  }
  const bool is_in_burst = std::exchange(entry_count_since_purge_, 0) >= kMinBurstEntryCount;
  run_storage_action(environment_.text_pool, [this, is_in_burst, data = data_]() -> Result<Callback<void()>> {
    DRIFTLESS_RETURN_IF_ERROR(data->store->purge_superseded_versions());
    if (!is_in_burst && !environment_.apply_queue.has_recent_backlog()) {
      DRIFTLESS_RETURN_IF_ERROR(update_tail_pack(*data));
    }
    return [this] { is_purging_ = false; };
  });
}

void ReplicaDriver::schedule_tail_pack(const LogSlice& slice) {
  entry_count_since_purge_ += slice.entries.size();
  const bool is_bulk = std::ranges::any_of(slice.entries, [](const LogEntryPointer& entry) {
    return entry->payload().size() >= kMinBulkEntryBytes;
  });
  tail_pack_time_ = Clock::now() + (is_bulk ? kMaxBulkStoreGap : kTailPackDelay);
  if (is_bulk) {
    environment_.bulk_store_end_time = tail_pack_time_;
  }
}

void ReplicaDriver::pack_tail_after_last_write() {
  // A load into many shards can leave each of them unchanged for a second, but not the whole node.
  if (!data_ || is_writing_pack_ || Clock::now() < tail_pack_time_ || environment_.is_storing_in_bulk()) {
    return;
  }
  tail_pack_time_ = TimePoint::max();
  is_writing_pack_ = true;
  run_storage_action(environment_.text_pool, [this, data = data_]() -> Result<Callback<void()>> {
    const bool is_postponed = environment_.is_storing_in_bulk();
    DRIFTLESS_RETURN_IF_ERROR(is_postponed ? false : update_tail_pack(*data));
    return [this, is_postponed] {
      is_writing_pack_ = false;
      tail_pack_time_ = is_postponed ? TimePoint() : tail_pack_time_;
    };
  });
}

// Otherwise the first searches after a load into many small shards would read most texts from RocksDB.
void ReplicaDriver::pack_tail_during_load() {
  if (!data_ || is_writing_pack_ || !environment_.is_storing_in_bulk() ||
      !data_->store->is_load_tail_pack_due() || !data_->check_restore_finished()) {
    return;
  }
  is_writing_pack_ = true;
  run_storage_action(environment_.text_pool, [this, data = data_]() -> Result<Callback<void()>> {
    DRIFTLESS_RETURN_IF_ERROR(data->store->update_load_tail_pack());
    return [this] { is_writing_pack_ = false; };
  });
}

LogPosition ReplicaDriver::trim_applied_entries() {
  const LogPosition position{data_->store->get_state().applied_position()};
  replica_->trim_log(position);
  schedule_actions();
  return position;
}

void ReplicaDriver::write_next_pack() {
  if (!data_ || is_writing_pack_ || !data_->store->has_pack_to_write()) {
    return;
  }
  is_writing_pack_ = true;
  run_storage_action(environment_.text_pool, [this, data = data_]() -> Result<Callback<void()>> {
    DRIFTLESS_RETURN_IF_ERROR(data->store->write_next_pack());
    return [this] {
      is_writing_pack_ = false;
      write_next_pack();
    };
  });
}

void ReplicaDriver::poll_word_index() {
  if (data_ && !is_building_word_index_ &&
      data_->store->poll_word_index(environment_.apply_queue.has_recent_backlog() ||
                                    environment_.is_storing_in_bulk() || !data_->check_restore_finished())) {
    build_word_segment();
  }
}

void ReplicaDriver::build_word_segment() {
  is_building_word_index_ = true;
  run_storage_action(environment_.word_pool, [this, data = data_]() -> Result<Callback<void()>> {
    const Result<bool> has_built = data->store->build_word_segment();
    DRIFTLESS_RETURN_IF_ERROR(has_built);
    return [this, has_built = *has_built] {
      is_building_word_index_ = false;
      if (has_built && data_) {
        build_word_segment();
      }
    };
  });
}

}  // namespace driftless
