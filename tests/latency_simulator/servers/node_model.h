// A node: read fences, scans, text reads and the replication of writes.
#pragma once

#include <set>

#include "latency_simulator/servers/scan_model.h"
#include "proto/epoch_floor.pb.h"

namespace driftless::latency {

class Fleet;

class NodeModel : public ScanServer {
 public:
  explicit NodeModel(Fleet& fleet);

  // These are called on the caller. Their callbacks run there too.
  void send_floor_read(Machine& caller, std::function<void(proto::ReadFloorsResponse)> on_response);
  void send_fetch(Machine& caller, size_t text_count, Callback<void()> on_fetched);
  void send_write(Machine& caller, ShardId shard);

  // The node then reaches only the gateways.
  void cut_peer_links() { has_peer_links_ = false; }
  void set_repairing(ShardId shard, bool is_repairing);

 private:
  struct Scan {
    ScanCallPointer call;
    Seconds start_time;
    std::vector<ShardId> shards;  // Those that are scanned.
    std::vector<ShardExclusion> excluded;
    bool is_confirmed = false;
    bool is_scanned = false;
  };
  using ScanPointer = std::shared_ptr<Scan>;

  void receive_scan(const ScanCallPointer& call) override;
  std::optional<proto::ExclusionReason> find_exclusion(ShardId shard) const;
  void start_fence(const ScanPointer& scan);
  void request_confirmation(const ScanPointer& scan, NodeModel& peer);
  void flush_replies(const ScanPointer& scan);
  void read_texts(Seconds cost, Callback<void()> on_read);

  std::vector<NodeModel*> list_peers(ShardId shard);
  void send_to_peer(NodeModel& peer, size_t size_bytes, Seconds handler_cost, Callback<void()> on_received);
  // Runs one stage of a write on all replicas, and on_finished after the first peer's response.
  void replicate_stage(ShardId shard, size_t size_bytes, Seconds duration, std::function<void()> on_finished);

  Fleet& fleet_;
  std::set<ShardId> repairing_shards_;
  ScanModel engine_;
  bool has_peer_links_ = true;
  NodeModel* fastest_peer_ = nullptr;
  std::optional<Seconds> fence_stall_start_time_;
};

}  // namespace driftless::latency
