#include "node/erasure_service.h"

#include <spdlog/spdlog.h>

#include <future>

#include "common/metrics.h"
#include "common/random_id.h"
#include "common/text.h"
#include "node/split_service.h"
#include "replica/io/damaged_databases.h"
#include "replica/io/foreign_files.h"

namespace driftless {
namespace {

using std::chrono::seconds;

constexpr Duration kIdlePollInterval = seconds(1);
constexpr Duration kPassPollInterval = std::chrono::milliseconds(50);
// For the running reads that have selected a deleted passage, and not read its text yet. A slower one starts
// over.
constexpr Duration kReadGracePeriod = seconds(1);
// A replica that has not applied its logged entries by then blocks the pass.
constexpr Duration kCommitTimeout = seconds(5);
// After a scheduled pass that some replica blocked.
constexpr seconds kRetryInterval = std::chrono::minutes(30);
constexpr Duration kDiskSpaceRetryDelay = seconds(30);
constexpr size_t kMaxRememberedRequestCount = 1024;
constexpr const char* kUnrepairedTextsNote =
    "; damaged texts have no intact copy: start the other replicas, or rewrite or delete their passages";

proto::ErasureWait make_wait(const std::string& reason, const std::set<ShardId>& shards = {}) {
  proto::ErasureWait wait;
  wait.set_reason(make_printable(reason));  // It may name a file, and a proto3 string must be UTF-8.
  for (const ShardId shard : shards) {
    wait.add_shards(to_underlying(shard));
  }
  return wait;
}

Status make_stopping_error() {
  return make_error(ErrorCode::kUnavailable, "the node is stopping");
}

// Fails if a copy remains that only the operator may delete.
Status remove_copies(const std::filesystem::path& data_directory) {
  DRIFTLESS_RETURN_IF_ERROR(remove_differing_replicas(data_directory));
  DRIFTLESS_RETURN_IF_ERROR(check_no_damaged_database(data_directory));
  return check_no_foreign_copy(get_database_path(data_directory));
}

ReplicaStatus get_replica_status(const ReplicaDriver& driver) {
  return driver.is_running() ? driver.get_replica()->get_status() : ReplicaStatus();
}

int64_t get_unix_time_s() {
  return std::chrono::system_clock::to_time_t(std::chrono::system_clock::now());
}

// The random part keeps the replicas of a shard from compacting at the same time.
int64_t draw_due_time_s(seconds interval) {
  return get_unix_time_s() + interval.count() -
         static_cast<int64_t>(generate_random_id() % (interval.count() / 4 + 1));
}

}  // namespace

ErasureService::ErasureService(const NodeOptions& options, EventLoop& loop, ReplicaHost& host)
    : options_(options), loop_(loop), host_(host) {}

void ErasureService::register_methods(RpcServer& server) {
  server.register_method<proto::ErasureRequest, proto::ErasureResponse>(
      [this](const proto::ErasureRequest& request, Responder<proto::ErasureResponse> respond) {
        respond(handle_request(request.erasure_id()));
      });
}

LogPosition ErasureService::get_erased_position(ShardId shard) {
  const MutexLock lock(mutex_);
  const auto entry = completed_pass_.erased_positions.find(shard);
  return entry == completed_pass_.erased_positions.end() ? LogPosition{} : entry->second;
}

void ErasureService::stop() {
  {
    const MutexLock lock(mutex_);
    is_stopping_ = true;
  }
  wake_condition_.notify_all();
  thread_.join();
}

proto::ErasureResponse ErasureService::handle_request(uint64_t erasure_id) {
  proto::ErasureResponse response;
  const Database* database = host_.find_database();
  if (database == nullptr) {
    *response.add_waits() = make_wait("the database is not open");
    return response;
  }
  for (const auto& [name, member] : host_.get_view().members) {
    if (member.role() == proto::ROLE_NODE) {
      response.add_known_nodes(name);
    }
  }
  const MutexLock lock(mutex_);
  if (requests_.size() > kMaxRememberedRequestCount) {
    requests_.clear();
  }
  auto& [number, erased_positions] = requests_[erasure_id];
  if (number <= completed_pass_.last_request_number) {
    if (number != 0 && completed_pass_.shard_change_count == database->get_shard_change_count()) {
      if (!erased_positions) {
        erased_positions = completed_pass_.erased_positions;
      }
      for (const auto& [shard, position] : *erased_positions) {
        (*response.mutable_erased_positions())[to_underlying(shard)] = to_underlying(position);
      }
      return response;
    }
    number = ++request_count_;
    erased_positions.reset();
    wake_condition_.notify_all();
  }
  response.mutable_waits()->Add(waits_.begin(), waits_.end());
  if (waits_.empty()) {
    *response.add_waits() = make_wait("starting");
  }
  return response;
}

void ErasureService::run_passes() {
  set_thread_name("erasure");
  Database* database = nullptr;
  while (sleep_for(kIdlePollInterval)) {
    if (database == nullptr) {
      run_on_loop(loop_, [&] { database = host_.find_database(); });
      continue;
    }
    const Status status = run_pass_if_needed(*database);
    if (!status && !is_stopping_) {
      spdlog::error("the erasure failed: {}", status.error().message);
      publish_waits({make_wait(status.error().message)});
    }
  }
}

Status ErasureService::run_pass_if_needed(Database& database) {
  static prometheus::Gauge& erased_time_gauge = get_gauge(
      "node_erased_until_timestamp_seconds", "Start of the last complete erasure, or of the schedule");
  Result<proto::ErasureSchedule> schedule = database.read_erasure_schedule();
  DRIFTLESS_RETURN_IF_ERROR(schedule);
  const int64_t start_time_s = get_unix_time_s();
  if (schedule->erased_until_s() == 0) {
    schedule->set_erased_until_s(start_time_s);
  }
  erased_time_gauge.Set(static_cast<double>(schedule->erased_until_s()));
  // The second case is a clock that was set back, or a shorter interval.
  if (schedule->due_time_s() == 0 ||
      schedule->due_time_s() > start_time_s + options_.erasure_interval.count()) {
    schedule->set_due_time_s(draw_due_time_s(options_.erasure_interval));
    DRIFTLESS_RETURN_IF_ERROR(database.write_erasure_schedule(*schedule));
  }
  const bool is_due = start_time_s >= schedule->due_time_s();

  MutexLock lock(mutex_);
  Pass pass{.last_request_number = request_count_,
            .shard_change_count = database.get_shard_change_count(),
            .start_time_s = start_time_s};
  if (!is_due && request_count_ == completed_pass_.last_request_number) {
    return {};
  }
  lock.unlock();
  DRIFTLESS_RETURN_IF_ERROR(fence_replicas(pass));
  // Until every replica is in sync again, the damaged database may be needed.
  const Status removal = pass.blockers.empty() ? remove_copies(options_.data_directory) : Status();
  if (!removal) {
    pass.blockers.push_back(make_wait(removal.error().message));
  }
  // A blocked replica does not keep the others from being erased once.
  if (pass.blockers.empty() || is_due || last_attempted_number_ < pass.last_request_number) {
    last_attempted_number_ = pass.last_request_number;
    if (!removal) {
      spdlog::error("the erasure waits: {}", removal.error().message);
    }
    if (!is_due && purged_pass_.last_request_number == pass.last_request_number &&
        purged_pass_.shard_change_count == pass.shard_change_count) {
      pass.start_time_s = purged_pass_.start_time_s;
      pass.erased_positions = purged_pass_.erased_positions;
    } else {
      DRIFTLESS_RETURN_IF_ERROR(purge_replicas(pass));
    }
    DRIFTLESS_RETURN_IF_ERROR(erase_files(database, pass));
    if (pass.blockers.empty()) {
      schedule->set_erased_until_s(pass.start_time_s);
      schedule->set_due_time_s(draw_due_time_s(options_.erasure_interval));
    } else if (is_due) {
      schedule->set_due_time_s(draw_due_time_s(std::min(options_.erasure_interval, kRetryInterval)));
    }
    DRIFTLESS_RETURN_IF_ERROR(database.write_erasure_schedule(*schedule));
  }
  lock.lock();
  if (pass.blockers.empty()) {
    completed_pass_ = {pass.last_request_number, pass.shard_change_count, pass.start_time_s,
                       pass.erased_positions};
  }
  waits_ = std::move(pass.blockers);
  return {};
}

Status ErasureService::fence_replicas(Pass& pass) {
  std::map<ShardId, std::future<bool>> fences;
  Positions last_positions;
  run_on_loop(loop_, [&] {
    if (!host_.get_damaged_shards().empty()) {
      pass.blockers.push_back(make_wait("damaged, and not rebuilt yet", host_.get_damaged_shards()));
    }
    if (const std::set<ShardId> shards = host_.list_quarantined_shards(); !shards.empty()) {
      pass.blockers.push_back(make_wait("database.corrupt may have the last copy of a text", shards));
    }
    for (ReplicaDriver* driver : host_.list_replicas()) {
      last_positions[driver->get_shard()] = get_replica_status(*driver).last_position;
      std::promise<bool> is_fenced;
      fences[driver->get_shard()] = is_fenced.get_future();
      driver->fence(
          [is_fenced = std::move(is_fenced)](const Result<ReplicaDataPointer>& data) mutable {
            is_fenced.set_value(data.has_value());
          },
          ReadScope::kAnyShard);
    }
  });
  std::set<ShardId> lagging_shards;
  for (auto& [shard, is_fenced] : fences) {
    // After a failed apply, only ReplicaHost::stop ends the fence, and that follows this service's stop.
    while (!is_stopping_ && is_fenced.wait_for(kPassPollInterval) != std::future_status::ready) {
    }
    if (is_stopping_) {
      return make_stopping_error();
    }
    if (!is_fenced.get()) {
      lagging_shards.insert(shard);
      last_positions.erase(shard);
    }
  }
  if (!lagging_shards.empty()) {
    pass.blockers.push_back(make_wait("not in sync with a majority", lagging_shards));
  }
  std::set<ShardId> splitting_shards;
  run_on_loop(loop_, [&] {
    for (const ReplicaDriver* driver : host_.list_replicas()) {
      if (driver->get_data() && delays_erasure(*driver, host_.get_shard_map())) {
        splitting_shards.insert(driver->get_shard());
      }
    }
  });
  if (!splitting_shards.empty()) {
    pass.blockers.push_back(make_wait("being split", splitting_shards));
  }
  return wait_for_logged_entries(pass, std::move(last_positions));
}

// Only applied entries can be trimmed, and an uncommitted repetition of a write may hold a deleted text.
Status ErasureService::wait_for_logged_entries(Pass& pass, Positions last_positions) {
  const TimePoint deadline = Clock::now() + kCommitTimeout;
  do {
    std::set<ShardId> shards;
    run_on_loop(loop_, [&] {
      for (const ReplicaDriver* driver : host_.list_replicas()) {
        // A new primary may have truncated the log.
        const ReplicaStatus status = get_replica_status(*driver);
        if (status.applied_position < std::min(status.last_position, last_positions[driver->get_shard()])) {
          shards.insert(driver->get_shard());
        }
      }
    });
    if (shards.empty()) {
      return {};
    }
    if (Clock::now() >= deadline) {
      pass.blockers.push_back(make_wait("committing logged writes", shards));
      return {};
    }
  } while (sleep_for(kPassPollInterval));
  return make_stopping_error();
}

// A replica that catches up from one of these logs needs another snapshot afterwards.
void ErasureService::trim_logs(Pass& pass) {
  run_on_loop(loop_, [&] {
    for (ReplicaDriver* driver : host_.list_replicas()) {
      if (driver->is_running() && driver->get_data()) {
        pass.targets.push_back({driver->get_data(), driver->trim_applied_entries()});
        pass.erased_positions[driver->get_shard()] = pass.targets.back().position;
      } else if (pass.blockers.empty()) {
        pass.blockers.push_back(make_wait("being deleted or replaced", {driver->get_shard()}));
      }
    }
  });
}

Status ErasureService::purge_replicas(Pass& pass) {
  trim_logs(pass);
  const TimePoint start = Clock::now();
  while (Clock::now() < start + kReadGracePeriod && sleep_for(kPassPollInterval)) {
  }
  DRIFTLESS_RETURN_IF_ERROR(
      wait_for_targets(pass, "purging deleted passages", &ShardStore::schedule_pack_erasure));
  DRIFTLESS_RETURN_IF_ERROR(
      wait_for_targets(pass, "rewriting text packs", [](ShardStore& store, LogPosition /*position*/) {
        return Result<bool>(!store.has_pack_to_rewrite());
      }));
  if (pass.blockers.empty()) {
    purged_pass_ = {pass.last_request_number, pass.shard_change_count, pass.start_time_s,
                    pass.erased_positions};
  }
  return {};
}

Status ErasureService::erase_files(Database& database, Pass& pass) {
  publish_waits({make_wait("compacting tables")});
  const Status status = database.erase_deleted_rows(is_stopping_);
  if (!status && status.error().code == ErrorCode::kOverloaded) {
    spdlog::error("the erasure waits: {}", status.error().message);
    pass.blockers.push_back(make_wait(status.error().message));
    publish_waits(pass.blockers);
    sleep_for(kDiskSpaceRetryDelay);
    return {};
  }
  DRIFTLESS_RETURN_IF_ERROR(status);
  spdlog::info("erased the deleted passages in {} s", get_unix_time_s() - pass.start_time_s);
  return {};
}

Status ErasureService::wait_for_targets(
    Pass& pass, const std::string& reason,
    const std::function<Result<bool>(ShardStore&, LogPosition)>& is_ready) {
  std::vector<Target> targets = pass.targets;
  do {
    std::map<std::string, std::set<ShardId>> shards_by_reason;
    for (Target& target : std::exchange(targets, {})) {
      const Result<bool> is_finished =
          target.data->access_store([&](ShardStore& store) { return is_ready(store, target.position); });
      // Its rows may still exist, so a later pass has to compact them.
      if (target.data->is_discarded) {
        pass.blockers.push_back(make_wait("being deleted or replaced", {target.data->store->get_shard()}));
        std::erase_if(pass.targets, [&](const Target& other) { return other.data == target.data; });
        continue;
      }
      DRIFTLESS_RETURN_IF_ERROR(is_finished);
      if (!*is_finished) {
        const char* note = target.data->vectors->has_unrepaired_texts() ? kUnrepairedTextsNote : "";
        shards_by_reason[reason + note].insert(target.data->store->get_shard());
        targets.push_back(std::move(target));
      }
    }
    if (targets.empty()) {
      return {};
    }
    Waits waits;
    for (const auto& [full_reason, shards] : shards_by_reason) {
      waits.push_back(make_wait(full_reason, shards));
    }
    publish_waits(std::move(waits));
  } while (sleep_for(kPassPollInterval));
  return make_stopping_error();
}

void ErasureService::publish_waits(Waits waits) {
  const MutexLock lock(mutex_);
  waits_ = std::move(waits);
}

bool ErasureService::sleep_for(Duration duration) {
  MutexLock lock(mutex_);
  if (!is_stopping_) {
    wake_condition_.wait_for(lock, duration);
  }
  return !is_stopping_;
}

}  // namespace driftless
