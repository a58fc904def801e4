#include "controller/migration_driver.h"

#include <spdlog/spdlog.h>

#include "common/json.h"
#include "membership/cluster_view.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

// Reads wait during the switch, and each of its stages takes two polls.
constexpr Duration kSwitchPollInterval = 20ms;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kPollTimeout = 5s;
// Several times what a node of the largest size takes. Writes must not wait for a replica that never loads.
constexpr Duration kMaxLoadingWait = 5min;

bool is_migrating(const proto::ClusterRecord& cluster) {
  return cluster.shard_map().version() == 0 || cluster.shard_map().is_migrating();
}

// Returns a shard of which a running replica is still loading its vectors or building its index.
std::optional<ShardId> find_loading_shard(const ClusterModel& model) {
  const auto is_loading = [](const proto::ReplicaRoute& replica) {
    return replica.is_reachable() && (replica.state() == proto::REPLICA_UNVERIFIED || replica.is_indexing());
  };
  const auto shard = std::ranges::find_if(model.shards, [&](const ShardState& state) {
    return std::ranges::any_of(state.route.replicas(), is_loading);
  });
  return shard == model.shards.end() ? std::nullopt : std::optional(shard->get_id());
}

}  // namespace

void MigrationDriver::poll_nodes(const ClusterModel& model) {
  const MutexLock lock(mutex_);
  if (!is_migrating(model.cluster) || Clock::now() < next_poll_time_) {
    return;
  }
  if (!coordinator_) {
    coordinator_.emplace(model.cluster.shard_count());
  }
  const MigrationPlan previous = std::exchange(plan_, coordinator_->plan_migration());
  proto::MigrationCommand command = plan_.command;
  // A replica loads at a low priority, so the copies and deletes would keep its searches out until they end.
  const std::optional<ShardId> loading_shard = find_loading_shard(model);
  loading_start_time_ =
      loading_shard ? loading_start_time_.value_or(Clock::now()) : std::optional<TimePoint>();
  if (loading_shard && Clock::now() - *loading_start_time_ < kMaxLoadingWait &&
      (command.goal() == proto::MigrationCommand::COPY || command.goal() == proto::MigrationCommand::SWEEP)) {
    command.set_goal(proto::MigrationCommand::FREEZE);
    plan_.progress.awaited_shard = loading_shard;
    plan_.progress.stage = previous.progress.stage == "starting" ? "starting" : plan_.progress.stage;
  }
  if (previous.progress.stage != plan_.progress.stage) {
    spdlog::info("the migration to routing by document is {}", plan_.progress.stage);
  }
  if (previous.progress.blocked_reason != plan_.progress.blocked_reason &&
      previous.progress.blocked_reason.empty()) {
    spdlog::error("the migration cannot continue: {}", plan_.progress.blocked_reason);
  }
  const bool is_switching =
      command.goal() == proto::MigrationCommand::SEAL || command.goal() == proto::MigrationCommand::SWITCH;
  next_poll_time_ = Clock::now() + (is_switching ? kSwitchPollInterval : kPollInterval);

  primaries_.clear();
  std::map<std::string, std::string> addresses;
  for (const ShardState& shard : model.shards) {
    const std::string& node = primaries_.emplace_back(shard.route.primary());
    const auto member = model.members.find(node);
    const std::string address = member == model.members.end() ? "" : get_peer_address(member->second.member);
    if (command.goal() == proto::MigrationCommand::COPY) {
      command.add_primary_addresses(address);
    }
    if (!address.empty()) {
      addresses[node] = address;
    }
  }
  std::erase_if(nodes_, [&](const auto& node) { return !addresses.contains(node.first); });
  for (const auto& [node, address] : addresses) {
    if (!std::exchange(nodes_[node].is_awaited, true)) {
      rpc_.call<proto::MigrationReports>(
          address, command, kPollTimeout,
          std::bind_front(&MigrationDriver::handle_reports, shared_from_this(), node));
    }
  }
}

void MigrationDriver::handle_reports(const std::string& node, Result<proto::MigrationReports> reports) {
  const MutexLock lock(mutex_);
  nodes_[node] = {.error = reports ? reports->error() : reports.error().message};
  if (!reports) {
    return;
  }
  for (proto::ShardMigrationReport& report : *reports->mutable_shards()) {
    if (report.shard() < primaries_.size() && primaries_[report.shard()] == node) {
      coordinator_->record_report(std::move(report));
    }
  }
}

Decision MigrationDriver::plan_decision(const ClusterModel& model) const {
  const MutexLock lock(mutex_);
  Decision decision;
  if (coordinator_ && plan_.shard_map.get_version() > model.cluster.shard_map().version()) {
    proto::ClusterRecord& cluster = *decision.written.emplace_back().mutable_cluster() = model.cluster;
    *cluster.mutable_shard_map() = plan_.shard_map.encode();
    decision.log_lines.emplace_back(plan_.shard_map.is_migrating()
                                        ? "reads are routed by document"
                                        : "the migration has finished, and writes are accepted");
  }
  return decision;
}

void MigrationDriver::add_to_state(const ClusterModel& model, proto::ClusterStateResponse& response) const {
  if (!is_migrating(model.cluster)) {
    return;
  }
  const MutexLock lock(mutex_);
  const MigrationProgress& progress = plan_.progress;
  std::string waiting_for =
      progress.awaited_shard ? fmt::format("shard {}", to_underlying(*progress.awaited_shard)) : "";
  for (const auto& [name, node] : nodes_) {
    if (!node.error.empty()) {
      waiting_for = fmt::format("{}: {}", name, node.error);
    }
  }
  boost::json::object migration{
      {"stage", progress.stage}, {"progress", progress.progress}, {"waiting_for", waiting_for}};
  if (!progress.blocked_reason.empty()) {
    migration["blocked_reason"] = waiting_for = progress.blocked_reason;
  }
  boost::json::value state = parse_json(response.json()).value();
  state.as_object()["migration"] = std::move(migration);
  response.set_json(boost::json::serialize(state));
  if (response.pending_condition().empty() || progress.stage != "starting") {
    response.set_pending_condition(fmt::format("the migration is {} ({:.0f}%){}{}", progress.stage,
                                               100 * progress.progress, waiting_for.empty() ? "" : ": ",
                                               waiting_for));
  }
}

}  // namespace driftless
