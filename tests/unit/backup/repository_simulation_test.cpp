// Runs backups and prunes concurrently. A seed decides which one makes the next call to the store, and which
// call is the last of its process.
#include <gmock/gmock.h>

#include <list>
#include <semaphore>
#include <set>
#include <thread>

#include "backup/prune.h"
#include "unit/backup/memory_repository.h"

namespace driftless {
namespace {

constexpr uint32_t kShardCount = 2;
constexpr std::string_view kModel = "model";

// Its thread runs only within run_step().
class SimulatedProcess final : public ObjectStore {
 public:
  SimulatedProcess(MemoryStore& store, std::function<void(ObjectStore&)> run)
      : store_(store), thread_([this, run = std::move(run)] {
          may_run_.acquire();
          run(*this);
          has_ended = true;
          has_paused_.release();
        }) {}

  void run_step() {
    may_run_.release();
    has_paused_.acquire();
  }

  Status create_object(const std::string& name, std::string_view content) override {
    return wait_for_turn().and_then([&] { return store_.create_object(name, content); });
  }
  Result<std::string> read_object(const std::string& name, uint64_t offset) override {
    return wait_for_turn().and_then([&] { return store_.read_object(name, offset); });
  }
  Result<uint64_t> read_stamp(const std::string& name) override {
    return wait_for_turn().and_then([&] { return store_.read_stamp(name); });
  }
  Result<std::vector<std::string>> list_objects(const std::string& prefix) override {
    return wait_for_turn().and_then([&] { return store_.list_objects(prefix); });
  }
  Status delete_object(const std::string& name) override {
    return wait_for_turn().and_then([&] { return store_.delete_object(name); });
  }

  bool is_killed = false;
  bool has_ended = false;
  int resume_step = 0;

 private:
  Status wait_for_turn() {
    has_paused_.release();
    may_run_.acquire();
    return is_killed ? make_error(ErrorCode::kUnavailable, "killed") : Status();
  }

  MemoryStore& store_;
  std::binary_semaphore may_run_{0};
  std::binary_semaphore has_paused_{0};
  std::jthread thread_;
};

class RepositorySimulation {
 public:
  explicit RepositorySimulation(uint64_t seed) : random_(seed), policy_{seed % 2 == 0 ? 1U : 2U} {}

  void run_steps(int step_count) {
    for (int step = 0; step < step_count || !processes_.empty(); ++step) {
      if (step < step_count && processes_.size() < 5 && (processes_.size() < 2 || random_() % 20 == 0)) {
        start_process();
      }
      const auto process =
          std::next(processes_.begin(), static_cast<ptrdiff_t>(random_() % processes_.size()));
      if (step < process->resume_step) {
        continue;
      }
      // A long pause lets whole backups and prunes pass between two calls.
      process->resume_step = random_() % 25 == 0 ? step + static_cast<int>(random_() % 500) : 0;
      process->is_killed |= random_() % 400 == 0;
      const size_t object_count = store_.objects.size();
      process->run_step();
      if (process->has_ended) {
        processes_.erase(process);
      }
      if (store_.objects.size() != object_count && !testing::Test::HasFailure()) {
        check_complete_backups();
      }
    }
  }

  void check_that_a_quiet_prune_leaves_only_the_last_backup() {
    const std::string id = begin_backup(store_, {}).value();
    ASSERT_TRUE(continue_backup(store_, id));
    policy_ = {};
    ASSERT_EQ(prune_repository(store_, policy_, [] { return false; }).value().blocking_id, "");
    const proto::BackupManifestObject manifest = find_complete_backup(store_, id).value().manifest;
    std::set<std::string> expected{kStartPrefix + id, kManifestPrefix + id, manifest.model_name(),
                                   std::string(kManifestPrefix) + kTemplateFileName};
    for (const auto& shard : manifest.shards()) {
      expected.insert(shard.index_name());
      const proto::BackupShardIndex index = read_shard_index(store_, shard.index_name()).value();
      for (const proto::PackReference& pack : index.packs()) {
        expected.insert(pack.name());
      }
    }
    EXPECT_THAT(store_.list_objects("").value(), testing::ElementsAreArray(expected));
    check_complete_backups();
  }

  size_t get_acknowledged_count() const { return acknowledged_ids_.size(); }

 private:
  void start_process() {
    const uint64_t kind = random_() % 8;
    processes_.emplace_back(store_, [this, kind](ObjectStore& store) {
      Status status;
      if (kind < 4) {
        RetentionPolicy policy = policy_;
        policy.aborts_unfinished_backups = random_() % 16 == 0;
        status = prune_repository(store, policy, [] { return false; }).map([](const PruneResult&) {});
      } else {
        // A retry runs beside the request that it repeats.
        const Result<std::string> id =
            kind == 4 && !last_id_.empty() ? last_id_ : start_backup(store, /*has_base_id=*/kind > 5);
        status =
            id.and_then([&](const std::string& begun) { return continue_backup(store, last_id_ = begun); });
      }
      // A backup ends with kNotFound if a prune has removed it.
      EXPECT_TRUE(status || status.error().message == "killed" ||
                  (kind >= 4 && status.error().code == ErrorCode::kNotFound))
          << status.error().message;
    });
  }

  // A backup of cluster version 1 records no base.
  static Result<std::string> start_backup(ObjectStore& store, bool has_base_id) {
    proto::BackupStart start;
    if (has_base_id) {
      DRIFTLESS_RETURN_IF_ERROR(
          find_base_backup(store, "").map([&](const BackupEntry& base) { start.set_base_id(base.id); }));
    }
    return begin_backup(store, start);
  }

  Status continue_backup(ObjectStore& store, std::string id) {  // NOLINT(performance-unnecessary-value-param)
    Result<BackupProgress> progress = read_backup_progress(store, id);
    DRIFTLESS_RETURN_IF_ERROR(progress);
    for (uint32_t shard = 0; !progress->manifest && shard < kShardCount; ++shard) {
      if (progress->index_names.contains(ShardId{shard})) {
        continue;
      }
      for (uint64_t count = random_() % 12; count > 0; --count) {
        shards_[shard].apply_random_change(random_, 12);
      }
      const ModelShard snapshot = shards_[shard];
      const auto& base = progress->base.shards();
      const auto index =
          snapshot.upload_packs(store, id, base.empty() ? "" : base[static_cast<int>(shard)].index_name());
      DRIFTLESS_RETURN_IF_ERROR(index);
      const Result<std::string> name = write_shard_index(store, id, ShardId{shard}, *index);
      DRIFTLESS_RETURN_IF_ERROR(name);
      expected_contents_[*name] = snapshot.get_contents();
      progress->index_names[ShardId{shard}] = *name;
    }
    if (!progress->manifest) {
      DRIFTLESS_RETURN_IF_ERROR(commit_backup(store, id, *progress, {}, kModel));
    }
    acknowledged_ids_.insert(id);
    return {};
  }

  void check_complete_backups() {
    const std::vector<BackupEntry> entries = list_backups(store_).value();
    for (const BackupEntry& entry : entries) {
      if (entry.stage != BackupStage::kComplete) {
        EXPECT_FALSE(acknowledged_ids_.contains(entry.id));
        continue;
      }
      completed_ids_.insert(entry.id);
      EXPECT_EQ(read_backup_model(store_, entry.manifest).value_or(""), kModel);
      EXPECT_EQ(entry.manifest.shards_size(), kShardCount);
      for (const auto& shard : entry.manifest.shards()) {
        const Result<Contents> contents = read_index_contents(store_, shard.index_name());
        ASSERT_TRUE(contents) << entry.id << ": " << contents.error().message;
        EXPECT_EQ(*contents, expected_contents_.at(shard.index_name()));
      }
    }
    for (const std::string& id : acknowledged_ids_) {
      EXPECT_TRUE(store_.objects.contains(kStartPrefix + id) ||
                  std::distance(completed_ids_.upper_bound(id), completed_ids_.end()) >=
                      policy_.keep_last_count)
          << id << " is removed too early";
    }
  }

  std::mt19937_64 random_;
  RetentionPolicy policy_;
  MemoryStore store_;
  std::array<ModelShard, kShardCount> shards_;
  std::map<std::string, Contents> expected_contents_;  // By the name of an index.
  std::set<std::string> acknowledged_ids_;
  std::set<std::string> completed_ids_;
  std::string last_id_;
  std::list<SimulatedProcess> processes_;
};

TEST(RepositorySimulation, every_complete_backup_restores_after_every_step) {
  const char* variable = std::getenv("DRIFTLESS_SEED_COUNT");
  const uint64_t seed_count = variable == nullptr ? 40 : std::stoull(variable);
  size_t acknowledged_count = 0;
  for (uint64_t seed = 0; seed < seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RepositorySimulation simulation(seed);
    simulation.run_steps(4000);
    simulation.check_that_a_quiet_prune_leaves_only_the_last_backup();
    acknowledged_count += simulation.get_acknowledged_count();
  }
  EXPECT_GT(acknowledged_count, 5 * seed_count);
}

std::string list_expired_positions(std::string_view stages, const RetentionPolicy& policy) {
  std::vector<BackupEntry> entries;
  for (const char stage : stages) {
    entries.push_back(
        {std::to_string(entries.size()), static_cast<BackupStage>(std::string_view("ucad").find(stage))});
    entries.back().manifest.set_start_time_s(static_cast<int64_t>(entries.size() - 1));
  }
  std::string positions;
  for (const BackupEntry* entry : select_expired_backups(entries, policy)) {
    positions += entry->id;
  }
  return positions;
}

// The letters stand for unfinished, complete, aborted and damaged.
TEST(Retention, keeps_what_either_rule_keeps_and_what_may_still_finish) {
  EXPECT_EQ(list_expired_positions("cccc", {2}), "01");
  EXPECT_EQ(list_expired_positions("cccc", {1, 1}), "0");
  EXPECT_EQ(list_expired_positions("cccc", {1, 100}), "012");
  EXPECT_EQ(list_expired_positions("cucua", {2}), "14");
  EXPECT_EQ(list_expired_positions("dcdcd", {2}), "0");
  EXPECT_EQ(list_expired_positions("ud", {1}), "");
}

}  // namespace
}  // namespace driftless
