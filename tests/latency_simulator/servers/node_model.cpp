#include "latency_simulator/servers/node_model.h"

#include <numeric>

#include "latency_simulator/fleet.h"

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

std::optional<proto::ExclusionReason> NodeModel::find_exclusion(ShardId shard) const {
  if (fleet_.is_repairing(shard)) {
    return proto::EXCLUSION_REPAIRING;
  }
  if (fence_stall_start_time_ && fleet_.get_simulation().get_time() - *fence_stall_start_time_ >
                                     fleet_.get_scenario().search.objective.get_failure_timeout()) {
    return proto::EXCLUSION_UNREACHABLE;
  }
  return engine_.is_overloaded() ? std::optional(proto::EXCLUSION_OVERLOADED) : std::nullopt;
}

void NodeModel::receive_scan(const ScanCallPointer& call) {
  const auto scan = std::make_shared<Scan>(Scan{call, fleet_.get_simulation().get_time()});
  for (const ShardId shard : call->shards) {
    if (const auto reason = find_exclusion(shard)) {
      scan->excluded.push_back({shard, *reason});
    } else {
      scan->shards.push_back(shard);
      scan->follows_fence |=
          fleet_.get_scenario().design == Design::kReleased && unapplied_counts_[shard] != 0;
    }
  }
  if (scan->shards.empty()) {
    scan->is_confirmed = true;
    scan->unsent_indexes.resize(call->queries->size());
    std::iota(scan->unsent_indexes.begin(), scan->unsent_indexes.end(), 0);
    flush_replies(scan);
    return;
  }
  if (!scan->follows_fence) {
    submit_scan(scan);
  }
  start_fence(scan);
}

std::vector<NodeModel*> NodeModel::list_peers(ShardId shard) {
  std::vector<NodeModel*> peers;
  for (const uint32_t node : fleet_.get_routes().get_route(shard).replica_nodes) {
    if (NodeModel* peer = &fleet_.get_node(node); peer != this) {
      peers.insert(peer == fastest_peer_ ? peers.begin() : peers.end(), peer);
    }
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
  const Seconds broadcast_delay = fleet_.get_scenario().search.objective.get_fence_broadcast_delay();
  get_machine().run_after(scan->follows_fence ? Seconds::zero() : broadcast_delay,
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
      fastest_peer_ = &peer;
      fence_stall_start_time_.reset();
      if (scan->follows_fence) {
        get_machine().run_task(ThreadKind::kWorker, kWriteStageCost, [this, scan] { submit_scan(scan); });
      }
      flush_replies(scan);
    });
  });
}

void NodeModel::submit_scan(const ScanPointer& scan) {
  engine_.submit(scan->call, scan->shards, [this, scan](uint32_t query_index) {
    scan->unsent_indexes.push_back(query_index);
    if (scan->sent_count + scan->unsent_indexes.size() == scan->call->queries->size()) {
      flush_replies(scan);
    }
  });
}

void NodeModel::flush_replies(const ScanPointer& scan) {
  if (!scan->is_confirmed || scan->unsent_indexes.empty()) {
    return;
  }
  std::vector<QueryReply> replies;
  replies.reserve(scan->unsent_indexes.size());
  size_t text_count = 0;
  for (const uint32_t index : std::exchange(scan->unsent_indexes, {})) {
    const ScanQuery& query = (*scan->call->queries)[index];
    QueryReply& reply =
        replies.emplace_back(QueryReply{.query_index = index,
                                        .excluded = scan->excluded,
                                        .shard_row_count = fleet_.get_scenario().scan_costs.row_count});
    if (!scan->call->is_cancelled(index)) {
      reply.hits = fleet_.get_corpus().find_hits(*query.query, scan->shards, query.k,
                                                 query.max_distance.value_or(UINT32_MAX));
    }
    for (size_t rank = 0; rank < std::min<size_t>(query.text_count, reply.hits.size());
         ++rank, ++text_count) {
      reply.hits[rank].text = SharedText("text");
    }
  }
  scan->sent_count += replies.size();
  read_texts(text_count, [this, scan, replies = std::move(replies)]() mutable {
    send_replies(scan->call, std::move(replies), true);
  });
}

void NodeModel::read_texts(size_t text_count, Callback<void()> on_read) {
  auto return_to_loop = [this, on_read = std::move(on_read)]() mutable {
    get_machine().run_task(ThreadKind::kEventLoop, {}, std::move(on_read));
  };
  if (text_count == 0) {
    return_to_loop();
  } else {
    get_machine().run_task(ThreadKind::kWorker, kTextReadCost * text_count, std::move(return_to_loop));
  }
}

void NodeModel::send_fetch(Machine& caller, size_t text_count, Callback<void()> on_fetched) {
  ++fleet_.get_recorder().fetch_count;
  caller.send_message(
      get_machine(), kSmallMessageBytes, {},
      [=, this, &caller, on_fetched = std::move(on_fetched)]() mutable {
        read_texts(text_count, [=, this, &caller, on_fetched = std::move(on_fetched)]() mutable {
          get_machine().send_message(caller, kTextBytes * text_count, kFetchedTextCost * text_count,
                                     std::move(on_fetched));
        });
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
  const auto count_unapplied = [this, shard](int change) {
    for (const uint32_t node : fleet_.get_routes().get_route(shard).replica_nodes) {
      fleet_.get_node(node).unapplied_counts_[shard] += change;
    }
  };
  caller.send_message(get_machine(), kTextBytes, {}, [=, this, &caller] {
    count_unapplied(1);
    replicate_stage(shard, kTextBytes, kSyncDuration, [=, this, &caller] {
      replicate_stage(shard, kSmallMessageBytes, {}, [=, this, &caller] {
        count_unapplied(-1);
        get_machine().send_message(caller, kSmallMessageBytes, {}, [] {});
      });
    });
  });
}

}  // namespace driftless::latency
