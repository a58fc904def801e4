#include "latency_simulator/servers/node_model.h"

#include "latency_simulator/fleet.h"
#include "search/scan_plan.h"

namespace driftless::latency {
namespace {

constexpr Seconds kShardFenceCost = 2us;
constexpr size_t kShardFenceBytes = 40;
constexpr Seconds kTextReadCost = 9us;
constexpr Seconds kFetchedTextCost = 1us;
// A write has two stages on each replica: logging and applying.
constexpr Seconds kWriteStageCost = 280us;
constexpr Seconds kSyncDuration = 4ms;

}  // namespace

NodeModel::NodeModel(Fleet& fleet)
    : ScanServer(
          fleet.create_machine(fleet.get_scenario().node_core_count, fleet.get_scenario().node_core_count)),
      fleet_(fleet),
      engine_(fleet.get_simulation(), get_machine(), fleet.get_scenario().scan_costs) {}

void NodeModel::set_repairing(ShardId shard, bool is_repairing) {
  if (is_repairing) {
    repairing_shards_.insert(shard);
  } else {
    repairing_shards_.erase(shard);
  }
}

std::optional<proto::ExclusionReason> NodeModel::find_exclusion(ShardId shard) const {
  if (repairing_shards_.contains(shard)) {
    return proto::EXCLUSION_REPAIRING;
  }
  if (fence_stall_start_time_ && fleet_.get_simulation().get_time() - *fence_stall_start_time_ >
                                     fleet_.get_scenario().search.objective.get_silence_timeout()) {
    return proto::EXCLUSION_DELAYED;
  }
  return engine_.is_overloaded() ? std::optional(proto::EXCLUSION_OVERLOADED) : std::nullopt;
}

void NodeModel::receive_scan(const ScanCallPointer& call) {
  const auto scan = std::make_shared<Scan>(Scan{call, fleet_.get_simulation().get_time()});
  for (const ShardId shard : *call->request.shards) {
    if (const auto reason = find_exclusion(shard)) {
      scan->excluded.push_back({shard, *reason});
    } else {
      scan->shards.push_back(shard);
    }
  }
  scan->is_scanned = scan->shards.empty();
  const Scenario& scenario = fleet_.get_scenario();
  scan->is_confirmed =
      scan->shards.empty() ||
      !(scenario.has_floors ? fleet_.get_floors().needs_fence(call->request) : scenario.has_fence);
  flush_replies(scan);
  if (!scan->is_scanned) {
    engine_.submit(call, scan->shards, [this, scan] {
      scan->is_scanned = true;
      flush_replies(scan);
    });
  }
  if (!scan->is_confirmed) {
    start_fence(scan);
  }
}

std::vector<NodeModel*> NodeModel::list_peers(ShardId shard) {
  std::vector<NodeModel*> peers;
  for (const uint32_t node : fleet_.get_routes().get_route(shard).replica_nodes) {
    if (NodeModel* peer = &fleet_.get_node(node); peer != this) {
      peers.insert(peer == fastest_peer_ ? peers.begin() : peers.end(), peer);
    }
  }
  // A replica knows of a pending eviction.
  const ShardRoute& route = fleet_.get_routes().get_route(shard);
  if (fleet_.get_scenario().has_floors) {
    std::ranges::stable_partition(peers, [&](const NodeModel* peer) {
      return std::ranges::any_of(route.replica_nodes, [&](uint32_t node) {
        return &fleet_.get_node(node) == peer && (route.verified_replicas & route.get_replica_bit(node)) != 0;
      });
    });
  }
  return peers;
}

void NodeModel::send_to_peer(NodeModel& peer, size_t size_bytes, Seconds handler_cost,
                             Callback<void()> on_received) {
  if (has_peer_links_ && peer.has_peer_links_) {
    get_machine().send_message(peer.get_machine(), size_bytes, handler_cost, std::move(on_received));
  }
}

// The shards of a call nearly always have the same replicas, so one peer confirms them all.
void NodeModel::start_fence(const ScanPointer& scan) {
  fence_stall_start_time_ = fence_stall_start_time_.value_or(scan->start_time);
  const std::vector<NodeModel*> peers = list_peers(scan->shards.front());
  request_confirmation(scan, *peers.front());
  get_machine().run_after(fleet_.get_scenario().search.objective.get_step_timeout(),
                          [this, scan, peer = peers.back()] {
                            if (!scan->is_confirmed) {
                              request_confirmation(scan, *peer);
                            }
                          });
}

void NodeModel::request_confirmation(const ScanPointer& scan, NodeModel& peer) {
  const size_t size_bytes = kShardFenceBytes * scan->shards.size();
  const Seconds cost = kShardFenceCost * scan->shards.size();
  send_to_peer(peer, size_bytes, cost, [=, this, &peer] {
    peer.send_to_peer(*this, size_bytes, 2 * cost, [this, scan, &peer] {
      if (std::exchange(scan->is_confirmed, true)) {
        return;
      }
      fleet_.get_recorder().stage_latencies["fence"].push_back(fleet_.get_simulation().get_time() -
                                                               scan->start_time);
      fastest_peer_ = &peer;
      fence_stall_start_time_.reset();
      flush_replies(scan);
    });
  });
}

void NodeModel::flush_replies(const ScanPointer& scan) {
  if (!scan->is_confirmed || !scan->is_scanned) {
    return;
  }
  std::vector<QueryReply> replies;
  size_t text_count = 0;
  for (uint32_t index = 0; const ScanPlan& plan : *scan->call->request.plans) {
    QueryReply& reply = replies.emplace_back(QueryReply{.query_index = index, .excluded = scan->excluded});
    if (!scan->call->is_cancelled(index)) {
      reply.hits = fleet_.get_corpus().find_hits(*get_query(plan), scan->shards, plan.limits,
                                                 scan->call->get_max_distance(index));
      limit_reply_documents(reply, plan.limits.max_document_count);
    }
    ++index;
    text_count += std::min<size_t>(plan.limits.text_count, reply.hits.size());
  }
  fleet_.get_recorder().text_count += text_count;
  read_texts(kTextReadCost * text_count, [this, scan, replies = std::move(replies)]() mutable {
    std::vector<Seconds>& latencies = fleet_.get_recorder().stage_latencies["node"];
    latencies.insert(latencies.end(), replies.size(), fleet_.get_simulation().get_time() - scan->start_time);
    send_replies(scan->call, std::move(replies));
  });
}

void NodeModel::read_texts(Seconds cost, Callback<void()> on_read) {
  auto return_to_loop = [this, on_read = std::move(on_read)]() mutable {
    get_machine().run_task(ThreadKind::kEventLoop, {}, std::move(on_read));
  };
  if (cost == Seconds::zero()) {
    return_to_loop();
  } else {
    get_machine().run_task(ThreadKind::kWorker, cost, std::move(return_to_loop));
  }
}

void NodeModel::send_fetch(Machine& caller, size_t text_count, Callback<void()> on_fetched) {
  ++fleet_.get_recorder().fetch_count;
  fleet_.get_recorder().text_count += text_count;
  caller.send_message(get_machine(), kSmallMessageBytes, {},
                      [=, this, &caller, on_fetched = std::move(on_fetched)]() mutable {
                        read_texts(kTextReadCost * text_count,
                                   [=, this, &caller, on_fetched = std::move(on_fetched)]() mutable {
                                     get_machine().send_message(caller, kTextBytes * text_count,
                                                                kFetchedTextCost * text_count,
                                                                std::move(on_fetched));
                                   });
                      });
}

void NodeModel::send_floor_read(Machine& caller, std::function<void(proto::ReadFloorsResponse)> on_response) {
  caller.send_message(get_machine(), kSmallMessageBytes, {},
                      [this, &caller, on_response = std::move(on_response)] {
                        proto::ReadFloorsResponse response = fleet_.get_floors().get_floors();
                        response.set_incarnation(reinterpret_cast<uintptr_t>(this));
                        response.set_required_count(2);
                        get_machine().send_message(caller, kSmallMessageBytes, {},
                                                   std::bind_front(on_response, std::move(response)));
                      });
}

void NodeModel::replicate_stage(ShardId shard, size_t size_bytes, Seconds duration,
                                std::function<void()> on_finished) {
  get_machine().run_task(ThreadKind::kWorker, kWriteStageCost, [] {});
  const auto finish_once = [callback = std::make_shared<std::function<void()>>(std::move(on_finished))] {
    std::exchange(*callback, [] {})();
  };
  for (NodeModel* peer : list_peers(shard)) {
    send_to_peer(*peer, size_bytes, {}, [=, this] {
      peer->get_machine().run_task(ThreadKind::kWorker, kWriteStageCost, [=, this] {
        peer->get_machine().run_after(
            duration, [=, this] { peer->send_to_peer(*this, kSmallMessageBytes, {}, finish_once); });
      });
    });
  }
}

void NodeModel::send_write(Machine& caller, ShardId shard) {
  caller.send_message(get_machine(), kTextBytes, {}, [=, this, &caller] {
    replicate_stage(shard, kTextBytes, kSyncDuration, [=, this, &caller] {
      replicate_stage(shard, kSmallMessageBytes, {}, [=, this, &caller] {
        get_machine().send_message(caller, kSmallMessageBytes, {}, [] {});
      });
    });
  });
}

}  // namespace driftless::latency
