#include "simulator/floor_shard.h"

#include <algorithm>

#include "simulator/cluster.h"

namespace driftless::simulator {

void FloorShard::recover(size_t lost_update_count) {
  tables_.resize(tables_.size() - std::min(lost_update_count, tables_.size() - 1));
  history_ = get_next_epoch(history_);
}

proto::EpochFloors FloorShard::store_floors(const proto::EpochFloors& request) {
  if (!covers_floors(select_known_floors(get_table(), history_), request)) {
    proto::EpochFloorTable table = get_table();
    apply_floor_update(request, LogPosition{tables_.size()}, table);
    tables_.push_back(std::move(table));
    max_stored_floor_ = std::max(max_stored_floor_, get_floor(request, ShardId{0}));
  }
  return select_known_floors(get_table(), history_);
}

proto::ReadFloorsResponse FloorShard::answer_read(const proto::ReadFloorsRequest& request) const {
  proto::ShardConfiguration configuration;
  configuration.set_shard(1);
  configuration.mutable_activated()->set_epoch(to_underlying(history_));
  configuration.add_recoveries()->set_epoch(to_underlying(history_));
  return answer_floor_read(request, get_table(), configuration, 1);
}

RouteTablePointer SearchGateway::create_routes() const {
  RouteTable routes{.shards = {{}}};
  for (const std::string& name : source_ == FloorSource::kFloorShard
                                     ? std::vector<std::string>(3, kFloorShardName)
                                     : cluster_.get_node_names()) {
    routes.shards[0].replica_nodes.push_back(routes.nodes.size());
    routes.nodes.push_back({name, name});
  }
  return std::make_shared<const RouteTable>(std::move(routes));
}

TimePoint SearchGateway::get_time_point() const {
  return TimePoint(cluster_.get_scheduler().get_time());
}

void SearchGateway::submit_search(const std::string& node, size_t key,
                                  std::function<void(SearchOutcome)> on_finished) {
  SearchJob job{.deadline = get_time_point() + std::chrono::seconds(1), .routes = create_routes()};
  job.epoch_floors = floor_check_.select_floors(get_time_point(), job);
  if (!job.epoch_floors || job.epoch_floors->epochs(0) == 0) {
    // In a cluster, the other shards' floors would keep the gateway reading.
    if (job.epoch_floors) {
      floor_check_.add_search(get_time_point(), SearchId{++search_count_}, job);
    }
    poll_floor_check(true);
    on_finished(SearchOutcome::kFencedByGateway);
    return;
  }
  const SearchId id{++search_count_};
  searches_[id] = {node, key, cluster_.get_checker().get_revealed_position(), job.epoch_floors,
                   std::move(on_finished)};
  floor_check_.add_search(get_time_point(), id, job);
  send_scan(id);
  poll_floor_check(true);
}

void SearchGateway::send_scan(SearchId id) {
  const Search& search = searches_.at(id);
  cluster_.get_network().send_packet(
      kSearchGatewayName, search.node,
      [this, id, node = search.node, key = search.key, floor = Epoch{search.floors->epochs(0)}] {
        cluster_.get_node(node).submit_unfenced_scan(
            floor, key, [=, this](const std::optional<UnfencedReply>& reply) {
              cluster_.get_network().send_packet(node, kSearchGatewayName,
                                                 [=, this] { receive_reply(id, reply); });
            });
      });
}

void SearchGateway::apply_verdict(SearchId id, FloorVerdict verdict,
                                  const EpochFloorsPointer& confirmed_floors) {
  const auto entry = searches_.find(id);
  if (entry == searches_.end()) {
    return;
  }
  const EpochFloorsPointer floors = verdict == FloorVerdict::kChanged ? confirmed_floors : nullptr;
  if (verdict == FloorVerdict::kValid ||
      std::ranges::count(list_raised_shards(*entry->second.floors, floors.get()), ShardId{0}) == 0) {
    entry->second.is_confirmed = true;
    finish_if_ready(id);
    return;
  }
  const Search search = std::move(searches_.extract(entry).mapped());
  if (floors && floors->epochs(0) != 0) {
    const SearchId next_id{++search_count_};
    searches_[next_id] = {search.node, search.key, search.required_position, floors, [](SearchOutcome) {},
                          {},          true};
    send_scan(next_id);
  }
  search.on_finished(SearchOutcome::kDiscarded);
}

void SearchGateway::poll_floor_check(bool has_sent_scans) {
  const FloorActions actions = floor_check_.poll(get_time_point(), has_sent_scans);
  for (const std::string& address : actions.read ? actions.read->addresses : std::vector<std::string>()) {
    send_read(*actions.read, address);
  }
  for (const auto& [id, verdict] : actions.verdicts) {
    apply_verdict(id, verdict, actions.confirmed_floors);
  }
  if (const TimePoint time = floor_check_.get_wakeup_time(); time < timer_time_) {
    timer_time_ = time;
    cluster_.get_scheduler().schedule_task(std::chrono::ceil<SimulatedTime>(time - get_time_point()), [this] {
      timer_time_ = TimePoint::max();
      poll_floor_check(false);
    });
  }
}

void SearchGateway::send_read(const SendFloorRead& read, const std::string& address) {
  const auto finish = [this, id = read.read,
                       is_finished = std::make_shared<bool>()](Result<proto::ReadFloorsResponse> response) {
    if (!std::exchange(*is_finished, true)) {
      floor_check_.receive_floors(get_time_point(), id, std::move(response));
      poll_floor_check(false);
    }
  };
  cluster_.get_scheduler().schedule_task(std::chrono::ceil<SimulatedTime>(read.timeout),
                                         [finish] { finish(make_error(ErrorCode::kTimeout, "no reply")); });
  const auto respond = [this, address, finish](const proto::ReadFloorsResponse& response) {
    cluster_.get_network().send_packet(address, kSearchGatewayName, [finish, response] { finish(response); });
  };
  const Checker::PublishedPositions published_positions = cluster_.get_checker().get_published_positions();
  cluster_.get_network().send_packet(
      kSearchGatewayName, address, [=, this, id = read.read, request = read.request] {
        if (source_ == FloorSource::kSimulatedShard) {
          cluster_.get_node(address).submit_floor_read(
              request, [=, this](const proto::ReadFloorsResponse& response) {
                const Epoch history =
                    get_history(cluster_.get_node(address).get_replica()->get_configuration());
                check_floor_response(id, address, response,
                                     Checker::get_position(published_positions, history));
                respond(response);
              });
        } else if (!cluster_.get_floor_shard().is_down()) {
          respond(cluster_.get_floor_shard().answer_read(request));
        }
      });
}

void SearchGateway::check_floor_response(FloorReadId read, const std::string& node,
                                         const proto::ReadFloorsResponse& response,
                                         LogPosition published_position) {
  auto& responders = floor_responses_[{read, response.version().activated_epoch()}];
  responders[node] = cluster_.get_node(node).get_replica()->get_status().last_position;
  for (const auto& [name, last_position] : responders) {
    require(responders.size() < response.required_count() || last_position >= published_position,
            "{} has confirmed the floors without the published position {}", name, published_position);
  }
}

void SearchGateway::receive_reply(SearchId id, const std::optional<UnfencedReply>& reply) {
  const auto search = searches_.find(id);
  if (search == searches_.end()) {
    return;
  }
  if (!reply) {
    searches_.extract(search).mapped().on_finished(SearchOutcome::kFencedByReplica);
    return;
  }
  search->second.reply = reply;
  finish_if_ready(id);
}

void SearchGateway::finish_if_ready(SearchId id) {
  if (const Search& search = searches_.at(id); !search.reply || !search.is_confirmed) {
    return;
  }
  const Search search = std::move(searches_.extract(id).mapped());
  cluster_.get_checker().check_unfenced_read(search.node, search.key, search.reply->position,
                                             search.required_position);
  cluster_.get_checker().record_read(search.reply->position);
  ++cluster_.get_statistics().unfenced_read_count;
  cluster_.get_statistics().unstable_read_count += search.reply->unstable_entry_count > 0 ? 1 : 0;
  search.on_finished(SearchOutcome::kUnfenced);
}

}  // namespace driftless::simulator
