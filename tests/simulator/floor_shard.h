// The floor shard, and a gateway whose searches skip their fences.
//
// The simulated shard already covers replication, so the floor shard is a register with the production
// functions of replication/epoch_floors.h. It can be down, and can recover with an earlier table. A second
// gateway treats the simulated shard as the floor shard, which covers the read of a majority.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "replication/epoch_floors.h"
#include "search/floor_check.h"
#include "simulator/node.h"

namespace driftless::simulator {

inline constexpr const char* kFloorShardName = "floor-shard";
inline constexpr const char* kSearchGatewayName = "search-gateway";

class FloorShard {
 public:
  Epoch get_history() const { return history_; }
  bool is_down() const { return is_down_; }
  void set_down(bool is_down) { is_down_ = is_down; }
  // Begins a new history without the last lost_update_count updates.
  void recover(size_t lost_update_count);

  // Logs a controller's request, however old. Returns the report of the primary.
  proto::EpochFloors store_floors(const proto::EpochFloors& request);
  const proto::EpochFloorTable& get_table() const { return tables_.back(); }
  proto::ReadFloorsResponse answer_read(const proto::ReadFloorsRequest& request) const;
  // Of the simulated shard, in any history.
  Epoch get_max_stored_floor() const { return max_stored_floor_; }

 private:
  std::vector<proto::EpochFloorTable> tables_{1};  // After each update.
  Epoch history_{1};
  Epoch max_stored_floor_{};
  bool is_down_ = false;
};

enum class SearchOutcome : uint8_t {
  kUnfenced,  // The checker has seen the answer.
  kFencedByGateway,
  kFencedByReplica,
  kDiscarded,  // The shard's floor has risen, or was not confirmed. The checker sees the repeated scan too.
};

enum class FloorSource : uint8_t { kFloorShard, kSimulatedShard };

// Drives the production FloorCheck. A search reads one passage from one node, whatever the routes say.
class SearchGateway {
 public:
  SearchGateway(Cluster& cluster, FloorSource source) : cluster_(cluster), source_(source) {}

  // on_finished is not called if a message is lost.
  void submit_search(const std::string& node, size_t key, std::function<void(SearchOutcome)> on_finished);

 private:
  struct Search {
    std::string node;
    size_t key = 0;
    LogPosition required_position{};
    EpochFloorsPointer floors;
    std::function<void(SearchOutcome)> on_finished;
    std::optional<UnfencedReply> reply;
    bool is_confirmed = false;
  };

  void send_scan(SearchId id);
  void apply_verdict(SearchId id, FloorVerdict verdict, const EpochFloorsPointer& confirmed_floors);
  void poll_floor_check(bool has_sent_scans);
  RouteTablePointer create_routes() const;
  void send_read(const SendFloorRead& read, const std::string& address);
  // A majority in one activated epoch has logged what was published before the read was sent.
  void check_floor_response(FloorReadId read, const std::string& node,
                            const proto::ReadFloorsResponse& response, LogPosition published_position);
  void receive_reply(SearchId id, const std::optional<UnfencedReply>& reply);
  void finish_if_ready(SearchId id);
  TimePoint get_time_point() const;

  Cluster& cluster_;
  const FloorSource source_;
  FloorCheck floor_check_{LatencyObjective()};
  std::map<SearchId, Search> searches_;
  // For each read and activated epoch of the simulated shard: the last log position of each responder.
  std::map<std::pair<FloorReadId, uint64_t>, std::map<std::string, LogPosition>> floor_responses_;
  uint64_t search_count_ = 0;
  TimePoint timer_time_ = TimePoint::max();
};

}  // namespace driftless::simulator
