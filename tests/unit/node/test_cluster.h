// Real nodes in this process, with a controller that plans in memory instead of in etcd.
#pragma once

#include <map>
#include <mutex>

#include "drift/drift_service.h"
#include "node/node.h"
#include "proto/control.pb.h"
#include "proto/search.pb.h"
#include "replication/planner.h"
#include "rpc/client.h"
#include "support/temporary_directory.h"

namespace driftless {

// Polls condition for up to 60 seconds.
[[nodiscard]] bool wait_until(Callback<bool()> condition);

class TestCluster {
 public:
  // Starts node_count nodes, and places every shard on the first three, with node 0 as its primary.
  TestCluster(uint32_t shard_count, int node_count, const ReplicaOptions& replication = {});
  ~TestCluster();

  void start_node(int node);
  void stop_node(int node);
  std::filesystem::path get_database_path(int node) const;

  void set_placement(uint32_t shard, const std::vector<int>& nodes);
  // Whether every shard is on its nodes, all in sync and verified.
  bool is_settled() const;
  bool is_reporting(int node, uint32_t shard) const;

  // The text "" stands for a delete.
  proto::WriteRequest make_write(uint32_t shard, const std::map<std::string, std::string>& texts);
  // The ticket is revoked as soon as a later write waits for it.
  [[nodiscard]] Result<proto::WriteRequest> add_ticket(int node, proto::WriteRequest request);
  [[nodiscard]] Result<proto::WriteResponse> attempt_write(int node, const proto::WriteRequest& request);
  // Retries with the same request ID until some primary acknowledges it.
  [[nodiscard]] Result<proto::WriteResponse> write(const proto::WriteRequest& request);
  proto::ScanRequest make_scan(std::string_view query, const std::vector<uint32_t>& shards);
  // Returns "" for an unknown ID.
  [[nodiscard]] Result<std::string> get_text(int node, uint32_t shard, const std::string& id);

  template <typename Response, typename Request>
  [[nodiscard]] Result<Response> call(int node, const Request& request) {
    return client_.call_blocking<Response>(addresses_[node], request, std::chrono::seconds(20));
  }

  // Does not wait for a reply. A later call arrives after it.
  void send(int node, const proto::WriteRequest& request) {
    client_.send(addresses_[node], add_ticket(node, request).value());
  }

 private:
  struct ShardRecord {
    std::vector<std::string> desired_nodes;
    proto::ShardConfiguration configuration;
  };
  proto::HeartbeatResponse handle_heartbeat(const proto::HeartbeatRequest& request);
  SpaceId get_space() const { return SpaceId{settings_.spaces().active().space()}; }
  EncodedVector embed_text(std::string_view text, TextRole role = TextRole::kPassage) {
    return drift_.embed_verified(get_space(), {&text, 1}, role).value()[0];
  }

  const ReplicaOptions replication_;
  TemporaryDirectory directory_;
  EventLoop loop_{"test-controller"};
  RpcCredentials credentials_;
  RpcServer server_{loop_, credentials_};
  RpcClient client_{loop_, credentials_};
  DriftService drift_;
  std::string controller_address_;
  proto::ClusterSettings settings_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::vector<std::string> addresses_;

  mutable std::mutex mutex_;
  std::map<std::string, proto::Member> members_;  // A stopped node stays, as not alive.
  std::map<std::string, std::map<uint32_t, proto::ReplicaStatus>> statuses_;  // By node name and shard.
  std::map<std::string, uint64_t> stopped_incarnations_;  // Their late heartbeats are ignored.
  std::map<std::string, uint64_t> incarnations_;
  std::vector<ShardRecord> shards_;
};

}  // namespace driftless
