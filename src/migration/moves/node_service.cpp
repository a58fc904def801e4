#include "migration/moves/node_service.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <random>

#include "migration/moves/migration_batches.h"
#include "migration/moves/orphaned_copies.h"
#include "migration/moves/shard_pages.h"
#include "migration/moves/stored_state.h"
#include "migration/moves/whole_documents.h"
#include "replica/replica_host.h"
#include "replication/batch_compression.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

// A shard without a majority delays the node's other shards by this much in each round.
constexpr Duration kFenceTimeout = 2s;
constexpr Duration kWriteTimeout = 60s;
constexpr Duration kRetryDelay = 200ms;
// What a node has in flight. The reads of a destination wait for the copies that it is applying.
constexpr size_t kWindowBytes = size_t{2} << 20;
constexpr Duration kLogInterval = 10s;
constexpr Duration kStopCheckInterval = 50ms;

using StatusCallback = Callback<void(Status)>;

// Waits for operations that end on other threads, which may outlive it.
class StatusCollector {
 public:
  StatusCallback add_operation() {
    const MutexLock lock(shared_->mutex);
    shared_->statuses.emplace_back(make_error(ErrorCode::kTimeout, "no reply before the deadline"));
    return [shared = shared_, index = shared_->statuses.size() - 1](Status status) {
      const MutexLock reply_lock(shared->mutex);
      shared->statuses[index] = std::move(status);
      if (++shared->finished_count == shared->statuses.size()) {
        shared->all_finished.notify_one();
      }
    };
  }

  // Returns the operations' statuses, in their order.
  std::vector<Status> wait_for_all(Duration timeout, const std::atomic<bool>& is_stopped) {
    const TimePoint deadline = Clock::now() + timeout;
    MutexLock lock(shared_->mutex);
    while (shared_->finished_count < shared_->statuses.size() && !is_stopped && Clock::now() < deadline) {
      shared_->all_finished.wait_for(lock, kStopCheckInterval);
    }
    return shared_->statuses;
  }

 private:
  struct Shared {
    Mutex mutex;
    std::condition_variable all_finished;
    std::vector<Status> statuses GUARDED_BY(mutex);
    size_t finished_count GUARDED_BY(mutex) = 0;
  };

  const std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
};

// A shard whose primary is on this node.
struct PrimaryShard {
  ReplicaDataPointer data;
  proto::ShardMigrationReport report;

  ShardId get_shard() const { return ShardId{report.shard()}; }
  // Has at least the entries of the report.
  Result<std::shared_ptr<const ShardView>> create_view() const {
    return data->access_store([](const ShardStore& store) -> Result<std::shared_ptr<const ShardView>> {
      return store.create_view();
    });
  }
};

using ShardSteps = std::vector<std::pair<ShardId, proto::MigrationStep>>;

// The copies that no primary has acknowledged yet, and the progress to log once all have been.
struct CopyRound {
  std::vector<proto::MigrationCopyRequest> requests;
  ShardSteps progress_steps;
};

}  // namespace

class MigrationService::Worker {
 public:
  Worker(ReplicaHost& host, EventLoop& loop, RpcCredentials credentials)
      : host_(host), loop_(loop), rpc_(loop, std::move(credentials)) {}

  // Replies at once with the reports of the last round, and starts the next one.
  proto::MigrationReports handle_command(proto::MigrationCommand command) {
    const MutexLock lock(mutex_);
    command_ = std::make_shared<const proto::MigrationCommand>(std::move(command));
    if (!std::exchange(is_running_, true)) {
      thread_.submit([this] { run_rounds(); });
    }
    return reports_;
  }

  // Call it on the loop's thread.
  void store_copies(proto::MigrationCopyRequest request, StatusCallback on_applied) {
    propose_unless_closed(host_, ShardId{request.shard()}, std::move(*request.mutable_payload()),
                          kWriteTimeout, std::move(on_applied));
  }

  void stop() {
    is_stopped_ = true;
    thread_.stop();
  }

 private:
  std::shared_ptr<const proto::MigrationCommand> get_command() const {
    const MutexLock lock(mutex_);
    return command_;
  }

  // Continues while there is progress, and otherwise leaves the retry to the next command.
  void run_rounds() {
    do {
      has_progressed_ = false;
      error_.clear();
      std::vector<PrimaryShard> shards = read_primary_shards();
      publish_reports(shards);
      run_tasks(*get_command(), shards);
      publish_reports(shards);
      if (!error_.empty()) {
        std::this_thread::sleep_for(kRetryDelay);
      }
    } while (has_progressed_ && !is_stopped_);
    const MutexLock lock(mutex_);
    reports_.set_error(error_);
    is_running_ = false;
  }

  // A fence and a wait for stability make each state one that every later read sees.
  std::vector<PrimaryShard> read_primary_shards() {
    const auto fenced = std::make_shared<std::vector<PrimaryShard>>();  // Used on the loop's thread.
    StatusCollector fences;
    run_on_loop(loop_, [&] {
      for (ReplicaDriver* driver : host_.list_replicas()) {
        if (!driver->is_primary() || !driver->is_serving()) {
          continue;
        }
        Responder<PrimaryShard> on_stable = driver->withhold_until_stable<PrimaryShard>(
            [fenced, on_done = fences.add_operation()](Result<PrimaryShard> shard) mutable {
              on_done(shard.map([&](PrimaryShard& primary) { fenced->push_back(std::move(primary)); }));
            });
        driver->fence([on_stable = std::move(on_stable)](const Result<ReplicaDataPointer>& data) mutable {
          on_stable(data.map(describe_shard));
        });
      }
    });
    std::ignore = fences.wait_for_all(kFenceTimeout, is_stopped_);
    std::vector<PrimaryShard> shards;
    run_on_loop(loop_, [&] { shards = std::exchange(*fenced, {}); });
    // Without them, a sweep would mark whole documents for good.
    std::erase_if(shards, [this](PrimaryShard& shard) { return !add_whole_document_hashes(shard); });
    for (PrimaryShard& shard : shards) {
      if (shard.report.state().stage() >= proto::MIGRATION_SWEEPING) {
        censuses_.erase(shard.get_shard());  // It has a sum for each shard, and would be in every report.
      }
      // A census describes one copy of the shard, which a snapshot may have replaced.
      if (const auto census = censuses_.find(shard.get_shard());
          census != censuses_.end() && census->second.first.lock() == shard.data) {
        *shard.report.mutable_census() = census->second.second;
      }
    }
    return shards;
  }

  // Returns false after a failed read.
  bool add_whole_document_hashes(PrimaryShard& shard) {
    auto& hashes = *shard.report.mutable_state()->mutable_unfinished_document_hashes();
    if (hashes.empty()) {
      return true;
    }
    const auto whole_hashes =
        shard.create_view().and_then([](const auto& view) { return list_whole_document_hashes(*view); });
    if (whole_hashes) {
      hashes.Add(whole_hashes->begin(), whole_hashes->end());
    } else {
      record_status(tl::unexpected(whole_hashes.error()));
    }
    return whole_hashes.has_value();
  }

  static PrimaryShard describe_shard(const ReplicaDataPointer& data) {
    const proto::ShardState state = data->store->get_state();
    PrimaryShard shard{.data = data};
    shard.report.set_shard(to_underlying(data->store->get_shard()));
    shard.report.set_last_version(state.last_version());
    *shard.report.mutable_state() = parse_migration_state(state);
    return shard;
  }

  void publish_reports(std::span<const PrimaryShard> shards) {
    const MutexLock lock(mutex_);
    reports_.clear_shards();
    for (const PrimaryShard& shard : shards) {
      *reports_.add_shards() = shard.report;
    }
  }

  void record_status(const Status& status) {
    if (status) {
      has_progressed_ = true;
      return;
    }
    error_ = status.error().message;
    if (Clock::now() >= next_log_time_) {
      next_log_time_ = Clock::now() + kLogInterval;
      spdlog::warn("the migration retries a step: {}", error_);
    }
  }

  void run_tasks(const proto::MigrationCommand& command, std::span<PrimaryShard> shards) {
    const absl::flat_hash_set<uint64_t> unfinished_hashes(command.unfinished_document_hashes().begin(),
                                                          command.unfinished_document_hashes().end());
    std::vector<std::pair<const PrimaryShard*, proto::MigrationStep>> copy_tasks;
    ShardSteps steps;
    for (PrimaryShard& shard : shards) {
      ShardTask task = plan_shard_task(command, shard.report);
      if (task.kind == ShardTask::Kind::kCopy) {
        copy_tasks.emplace_back(&shard, std::move(task.step));
      } else if (task.kind == ShardTask::Kind::kCount) {
        record_status(count_passages(shard, task.census_attempt));
      } else if (task.kind == ShardTask::Kind::kLogStep) {
        steps.emplace_back(shard.get_shard(), std::move(task.step));
      } else if (task.kind != ShardTask::Kind::kWait) {
        const Status status = shard.create_view().and_then([&](const auto& view) {
          return task.kind == ShardTask::Kind::kRemoveCopies
                     ? remove_orphaned_copies(shard.get_shard(), *view, command)
                     : plan_sweep(shard, *view, unfinished_hashes, *task.step.mutable_sweep());
        });
        if (status) {
          steps.emplace_back(shard.get_shard(), std::move(task.step));
        } else {
          record_status(status);
        }
      }
    }
    log_steps(steps);
    if (copy_tasks.empty()) {
      copy_round_.reset();
      return;
    }
    if (!copy_round_) {
      copy_round_ = read_copy_round(command, copy_tasks);
    }
    send_copies();
  }

  Status remove_orphaned_copies(ShardId shard, const ShardView& view,
                                const proto::MigrationCommand& command) {
    return visit_orphaned_copies(
        shard, view, command, rpc_, is_stopped_, [&](std::span<const PassageRecord> copies) {
          for (const PassageRecord& copy : copies) {
            spdlog::warn("the migration removes the copy of the passage {:?}, which its shard no longer has",
                         copy.id);
          }
          StatusCollector proposal;
          post_proposal(shard, encode_migration_deletes(copies), proposal.add_operation());
          return proposal.wait_for_all(kWriteTimeout, is_stopped_).front();
        });
  }

  Status plan_sweep(const PrimaryShard& shard, const ShardView& view,
                    const absl::flat_hash_set<uint64_t>& reported_hashes,
                    proto::MigrationStep::Sweep& sweep) {
    if (!incomplete_hashes_.contains(shard.get_shard())) {
      auto hashes = find_incomplete_documents(shard.get_shard(), view, reported_hashes, is_stopped_);
      DRIFTLESS_RETURN_IF_ERROR(hashes);
      incomplete_hashes_[shard.get_shard()] = std::move(*hashes);
    }
    return read_sweep(shard.get_shard(), view, shard.report.state(), incomplete_hashes_[shard.get_shard()],
                      sweep);
  }

  Status count_passages(PrimaryShard& shard, uint32_t attempt) {
    return shard.create_view()
        .and_then([&](const auto& view) {
          return take_census(shard.get_shard(), *view, shard.report.state(), is_stopped_);
        })
        .map([&](proto::ShardCensus census) {
          census.set_attempt(attempt);
          *shard.report.mutable_census() = census;
          censuses_[shard.get_shard()] = {shard.data, std::move(census)};
        });
  }

  CopyRound read_copy_round(const proto::MigrationCommand& command,
                            std::span<std::pair<const PrimaryShard*, proto::MigrationStep>> tasks) {
    CopyRound round;
    CopyBatches batches(command.version_floor());
    for (auto task = tasks.begin(); task != tasks.end() && !batches.is_full(); ++task) {
      const PrimaryShard& shard = *task->first;
      std::vector<std::string> damaged_ids;
      const Result<Version> copied_version = shard.create_view().and_then([&](const auto& view) {
        return read_copies(shard.get_shard(), *view, shard.report.state(), batches, damaged_ids);
      });
      for (const std::string& id : damaged_ids) {
        if (logged_damaged_ids_.insert(id).second) {
          spdlog::warn("the migration waits for the passage {:?}, whose text is damaged", id);
        }
      }
      if (!copied_version) {
        record_status(tl::unexpected(copied_version.error()));
        continue;
      }
      task->second.mutable_copy_progress()->set_copied_version(*copied_version);
      round.progress_steps.emplace_back(shard.get_shard(), std::move(task->second));
    }
    // Otherwise each retry of an unreadable page would log the passages before it again.
    if (!round.progress_steps.empty()) {
      round.requests = batches.take_requests();
    }
    return round;
  }

  // Returns the statuses of a non-empty prefix of the requests.
  std::vector<Status> send_window(std::span<const proto::MigrationCopyRequest> requests) {
    const auto command = get_command();
    StatusCollector replies;
    size_t size_bytes = 0;
    for (auto request = requests.begin(); request != requests.end() && size_bytes < kWindowBytes; ++request) {
      size_bytes += get_expanded_payload_size(request->payload());
      const auto shard = static_cast<int>(request->shard());
      StatusCallback on_done = replies.add_operation();
      if (shard >= command->primary_addresses_size() || command->primary_addresses(shard).empty()) {
        on_done(make_error(ErrorCode::kUnavailable, "it has no primary"));
        continue;
      }
      rpc_.call<proto::MigrationCopyResponse>(
          command->primary_addresses(shard), *request, kWriteTimeout,
          [on_done = std::move(on_done)](const Result<proto::MigrationCopyResponse>& response) mutable {
            on_done(response.map([](const auto& /*response*/) {}));
          });
    }
    return replies.wait_for_all(kWriteTimeout, is_stopped_);
  }

  // Keeps the requests that fail for the next round, so that an unavailable shard adds nothing to the logs of
  // the others.
  void send_copies() {
    CopyRound round = *std::exchange(copy_round_, std::nullopt);
    // In their order, all nodes would write to the same few shards at a time.
    std::ranges::shuffle(round.requests, std::minstd_rand(std::random_device{}()));
    std::vector<Status> statuses;
    while (statuses.size() < round.requests.size()) {
      if (is_stopped_) {
        return;
      }
      std::ranges::move(send_window(std::span(round.requests).subspan(statuses.size())),
                        std::back_inserter(statuses));
    }
    std::vector<proto::MigrationCopyRequest> failed_requests;
    bool needs_other_digests = false;
    for (size_t index = 0; const Status& status : statuses) {
      proto::MigrationCopyRequest& request = round.requests[index++];
      if (!status) {
        record_status(make_error(status.error().code, "cannot copy passages to shard {}: {}", request.shard(),
                                 status.error().message));
        needs_other_digests |= status.error().code == ErrorCode::kSpaceMismatch;
        failed_requests.push_back(std::move(request));
      }
    }
    if (failed_requests.empty()) {
      log_steps(round.progress_steps);
    } else if (!needs_other_digests) {
      copy_round_ = {std::move(failed_requests), std::move(round.progress_steps)};
    }
  }

  void post_proposal(ShardId shard, std::string payload, StatusCallback on_applied) {
    loop_.post([this, shard, payload = std::move(payload), on_applied = std::move(on_applied)]() mutable {
      ReplicaDriver* driver = host_.find_replica(shard);
      if (driver == nullptr) {
        on_applied(
            make_error(ErrorCode::kNotPrimary, "this node has no replica of shard {}", to_underlying(shard)));
        return;
      }
      driver->propose(std::move(payload), Clock::now() + kWriteTimeout,
                      [on_applied = std::move(on_applied)](const Result<AppliedWrite>& outcome) mutable {
                        on_applied(outcome.map([](const AppliedWrite& /*write*/) {}));
                      });
    });
  }

  void log_steps(const ShardSteps& steps) {
    StatusCollector proposals;
    for (const auto& [shard, step] : steps) {
      proto::LogRecord record;
      record.set_migration_step(step.SerializeAsString());
      post_proposal(shard, record.SerializeAsString(), proposals.add_operation());
    }
    std::ranges::for_each(proposals.wait_for_all(kWriteTimeout, is_stopped_),
                          std::bind_front(&Worker::record_status, this));
  }

  ReplicaHost& host_;
  EventLoop& loop_;
  RpcClient rpc_;
  std::atomic<bool> is_stopped_ = false;

  mutable Mutex mutex_;
  std::shared_ptr<const proto::MigrationCommand> command_ GUARDED_BY(mutex_);
  proto::MigrationReports reports_ GUARDED_BY(mutex_);
  bool is_running_ GUARDED_BY(mutex_) = false;

  // These are used on the worker thread only.
  std::map<ShardId, std::pair<std::weak_ptr<ReplicaData>, proto::ShardCensus>> censuses_;
  std::map<ShardId, absl::flat_hash_set<uint64_t>> incomplete_hashes_;  // No sweep changes them.
  std::optional<CopyRound> copy_round_;
  absl::flat_hash_set<std::string> logged_damaged_ids_;
  bool has_progressed_ = false;
  std::string error_;
  TimePoint next_log_time_;

  ThreadPool thread_{"migration", 1};
};

MigrationService::MigrationService(ReplicaHost& host, EventLoop& loop, RpcCredentials credentials)
    : worker_(std::make_unique<Worker>(host, loop, std::move(credentials))) {}

MigrationService::~MigrationService() = default;

void MigrationService::register_methods(RpcServer& server) {
  server.register_method<proto::MigrationCommand, proto::MigrationReports>(
      [this](proto::MigrationCommand command, Responder<proto::MigrationReports> respond) {
        respond(worker_->handle_command(std::move(command)));
      });
  server.register_method<proto::MigrationCopyRequest, proto::MigrationCopyResponse>(
      [this](proto::MigrationCopyRequest request, Responder<proto::MigrationCopyResponse> respond) {
        worker_->store_copies(std::move(request),
                              [respond = std::move(respond)](const Status& status) mutable {
                                respond(status.map([] { return proto::MigrationCopyResponse(); }));
                              });
      });
}

void MigrationService::stop() {
  worker_->stop();
}

}  // namespace driftless
