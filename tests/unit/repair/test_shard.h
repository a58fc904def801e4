// Replicas of one shard on real stores and sockets. A mutex stands in for the replicated log.
#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "repair/vector_manager.h"
#include "rpc/client.h"
#include "storage/database.h"
#include "unit/drift/test_process.h"

namespace driftless {

struct TestNode {
  TestProcess process;
  std::unique_ptr<Database> database;
  std::shared_ptr<ShardStore> store;
  ScanEngine engine{{}};
  std::unique_ptr<VectorManager> manager;
  std::shared_ptr<VectorReplica> replica;
  std::atomic<bool> is_source_damaged = false;
  std::atomic<ComparisonResult> comparison = ComparisonResult::kInconclusive;
  std::atomic<LogPosition> max_visible_position = kMaxLogPosition;
};

// Node 0 is the primary. The hooks may run concurrently with the test, but its methods need one caller.
class TestShard {
 public:
  explicit TestShard(size_t node_count = 1, Duration scrub_period = std::chrono::hours(1));
  ~TestShard();

  TestNode& get_node(size_t index = 0) { return *nodes_[index]; }
  // Gives every process the model, and makes the settings current.
  void set_spaces(const ModelBundlePointer& active, const ModelBundlePointer& target = nullptr);
  void set_may_repair(bool may_repair);

  // A text of nullopt deletes. Digests are for the active and the target space.
  using Writes = std::vector<std::pair<std::string, std::optional<std::string>>>;
  proto::WriteBatch make_batch(const Writes& writes);
  // Checks the batch on the primary, retrying while a space opens, and logs it.
  void write(const Writes& writes);
  // Logs the batch unchecked.
  void log_batch(const proto::WriteBatch& batch);
  // Applies `divergent` on one node, and `batch` on the others, at the same position.
  void log_divergent_batches(const proto::WriteBatch& batch, size_t index,
                             const proto::WriteBatch& divergent);
  // Writes "passage-0" and so on. Every hundredth text has the word "zanzibar".
  void load_passages(size_t passage_count);

  // Simulates a restart, during which `modify` may change the store.
  void reopen_replica(size_t index, const std::function<void(ShardStore&)>& modify = nullptr);
  Result<proto::FaultResponse> inject_fault(const std::string& fields, size_t index = 0);
  Result<proto::VectorCheckResponse> request_check(Version version, size_t index = 0);

  // Returns how many of the first hundred versions the replica gives to a peer.
  int count_donated_vectors(size_t index);

  // Succeeds if the replica refuses scans, or its index equals a fresh build from the acknowledged writes.
  testing::AssertionResult is_exact_or_excluded(size_t index = 0, ModelBundlePointer model = nullptr);
  // Waits until the replica accepts scans, and then checks the index and the vectors on disk.
  testing::AssertionResult wait_until_exact(size_t index = 0, ModelBundlePointer model = nullptr);
  // Returns the replica's incident number incident_index, once its repair is complete.
  proto::DriftIncident wait_for_repair(size_t incident_index = 0, size_t index = 0);

 private:
  void append(const proto::LogRecord& record);
  void apply_record(TestNode& node, const proto::LogRecord& record) const;
  void open_replica(size_t index);
  void assign_role(size_t index);

  TestProcess gateway_;
  RpcClient client_{gateway_.get_loop()};
  std::vector<std::unique_ptr<TestNode>> nodes_;
  std::vector<ModelBundlePointer> models_;
  std::map<std::string, std::string> expected_texts_;
  bool may_repair_ = true;
  uint64_t request_count_ = 0;
  std::mutex log_mutex_;
  LogPosition position_{};
};

}  // namespace driftless
