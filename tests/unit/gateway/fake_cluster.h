// A real gateway in front of in-memory nodes and a controller, all on loopback sockets.
#pragma once

#include <boost/json.hpp>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "common/concurrency/thread_pool.h"
#include "embedding/embedder.h"
#include "gateway/gateway.h"
#include "http/client.h"
#include "proto/write.pb.h"
#include "query/filter.h"

namespace driftless {

struct NodeBehavior {
  bool is_paused = false;  // Never replies.
  bool ignores_fetches = false;
  bool loses_write_replies = false;  // Applies a write, and fails with kUnavailable.
  std::optional<ErrorCode> error;    // Fails every request.
  bool pauses_after_error = false;
  bool keeps_primary_role = false;  // Issues tickets although the route names another primary.
  std::map<uint32_t, proto::ExclusionReason> excluded_shards;
  bool refuses_once = false;  // A refusal removes the shard from excluded_shards.
  bool reports_other_space = false;
  bool halves_distances = false;
  size_t max_fetched_count = SIZE_MAX;  // Per reply.
  bool has_endless_ties = false;        // Reports too many ties for each query with collapse.
};

struct ClusterState {
  std::vector<NodeBehavior> behaviors;
  uint32_t primary_offset = 0;  // The primary of a shard is its replica at this index.
  std::set<size_t> dead_nodes;  // As the controller reports them. They keep running, and so do the lost ones.
  std::set<size_t> lost_nodes;
  bool are_shards_moving = false;  // Each shard has one replica more than the settings say.

  // All replicas share one copy of the data.
  std::map<std::string, proto::StoredPassage> passages;
  std::map<Version, proto::StoredPassage> history;
  std::map<std::string, EncodedVector> vectors;                       // By ID.
  std::map<std::pair<std::string, uint32_t>, Version> line_versions;  // By request ID and line index.
  Version last_version = 0;
  std::map<std::string, int> distance_errors;  // By ID. Every replica adds it to the reported distance.

  size_t scan_count = 0;
  size_t vector_check_count = 0;
  std::set<std::pair<size_t, uint32_t>> faulted_replicas;  // Node and shard.
};

struct JsonResponse {
  int status = 0;
  boost::json::value body;
};

// Shard s has its replicas on the nodes s, s + 1 and s + 2, modulo the node count. The request header
// "Test-Filter" becomes the caller's mandatory filter. No node answers a selection.
class FakeCluster {
 public:
  FakeCluster(uint32_t shard_count, size_t node_count);
  ~FakeCluster();

  // Runs action with exclusive access to the state.
  void update(const std::function<void(ClusterState&)>& action);
  ClusterState copy_state();

  JsonResponse send(const std::string& method, const std::string& target, const std::string& body = "",
                    const HttpHeaders& headers = {});
  JsonResponse search(const boost::json::object& request, const HttpHeaders& headers = {});

  // Returns the distance and ID of the exact top k over the passages that accept_id accepts.
  std::vector<std::pair<uint32_t, std::string>> scan_exhaustively(
      std::string_view query, size_t k, const std::function<bool(const std::string&)>& accept_id = nullptr);

 private:
  template <typename Request, typename Response>
  void serve_method(size_t node, Result<Response> (FakeCluster::*handler)(size_t, const Request&));
  Result<proto::ScanResponse> handle_scan(size_t node, const proto::ScanRequest& request);
  Result<proto::FetchResponse> handle_fetch(size_t node, const proto::FetchRequest& request);
  Result<proto::WriteTicket> handle_ticket(size_t node, const proto::WriteTicketRequest& request);
  Result<proto::WriteResponse> handle_write(size_t node, const proto::WriteRequest& request);
  Result<proto::GetResponse> handle_get(size_t node, const proto::GetRequest& request);
  Result<proto::VectorCheckResponse> handle_vector_check(size_t node,
                                                         const proto::VectorCheckRequest& request);
  Result<proto::FaultResponse> handle_fault(size_t node, const proto::FaultRequest& request);
  proto::HeartbeatResponse handle_heartbeat(const proto::HeartbeatRequest& request);
  Version apply_mutation(const proto::Mutation& mutation);
  void start_gateway();

  const uint32_t shard_count_;
  const std::filesystem::path directory_;
  const Embedder embedder_;
  std::mutex mutex_;
  // Held for what the event loop reads: the behaviors and the view. A scan holds only mutex_.
  std::mutex loop_mutex_;
  ClusterState state_;
  uint64_t view_version_ = 0;
  std::map<std::string, proto::Member> gateway_members_;
  proto::SpaceSettings spaces_;
  EventLoop loop_{"fake-cluster"};
  // Like a real node's, the scans run beside the event loop, so that it answers pings meanwhile.
  ThreadPool handler_pool_{"fake-handlers", 1};
  DriftService witness_;
  RpcCredentials credentials_;
  RpcServer controller_server_{loop_, credentials_};
  std::string controller_address_;
  std::vector<std::unique_ptr<RpcServer>> node_servers_;
  std::vector<std::string> node_addresses_;
  std::unique_ptr<Gateway> gateway_;
  std::unique_ptr<HttpClient> http_client_;
};

// Returns the distance and ID of each hit of a search response.
std::vector<std::pair<uint32_t, std::string>> list_hits(const JsonResponse& response);

// Returns JSON Lines of passages "p0", "p1", ..., with varied texts and the metadata field "parity".
std::string generate_passage_lines(size_t passage_count);

}  // namespace driftless
