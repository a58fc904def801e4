#include "controller/controller_metrics.h"

#include <algorithm>
#include <mutex>

#include "common/metrics.h"
#include "controller/coordinator/state_report.h"
#include "controller/planning/replica_moves.h"
#include "membership/cluster_state.h"
#include "replication/configuration.h"

namespace driftless {
namespace {

template <typename Number>
void set_gauge(const std::string& name, const std::string& help, Number value,
               const MetricLabels& labels = {}) {
  get_gauge("cluster_" + name, help, labels).Set(static_cast<double>(value));
}

void publish_shard_metrics(const ClusterModel& model) {
  std::map<std::string_view, size_t> state_counts{{"recovering", 0}, {"unverified", 0}, {"indexing", 0},
                                                  {"verified", 0},   {"drifted", 0},    {"repairing", 0},
                                                  {"unreachable", 0}};
  std::map<std::string_view, size_t> condition_counts;
  size_t grant_count = 0;
  for (const ShardState& shard : model.list_shards()) {
    if (model.shard_map.is_pending_child(shard.get_id())) {
      continue;
    }
    for (const proto::ReplicaRoute& replica : shard.route.replicas()) {
      ++state_counts[get_state_name(replica)];
    }
    const auto searchable_count = std::ranges::count_if(shard.route.replicas(), is_searchable);
    condition_counts["excluded"] += shard.can_answer_searches() ? 0 : 1;
    condition_counts["degraded"] += searchable_count < model.cluster.replica_count() ? 1 : 0;
    condition_counts["unwritable"] += shard.has_serving_majority() &&
                                              shard.check_copy_count(model.cluster.replica_count()) &&
                                              (is_activated(shard.record->configuration()) ||
                                               is_eviction_pending(shard.record->configuration()))
                                          ? 0
                                          : 1;
    condition_counts["moving"] += shard.record && !list_incoming_nodes(*shard.record).empty() ? 1 : 0;
    condition_counts["restoring"] += has_unfinished_restore(model, shard) ? 1 : 0;
    condition_counts["damaged"] += list_nodes_with_unrepaired_texts(model, shard).empty() ? 0 : 1;
    grant_count += shard.repair_grants.size();
  }
  for (const auto& [state, count] : state_counts) {
    set_gauge("replicas", "Replicas by state", count, {{"state", std::string(state)}});
  }
  for (const char* condition : {"excluded", "degraded", "unwritable", "moving", "restoring", "damaged"}) {
    set_gauge("shards", "Shards by condition", condition_counts[condition], {{"condition", condition}});
  }
  set_gauge("repair_grants", "Replicas that may repair now", grant_count);
}

void publish_zone_metrics(const ClusterModel& model, std::span<const EtcdMemberState> etcd_members) {
  // A zone that is no longer declared keeps its gauge, at zero. Tests run several controllers in one process.
  static std::mutex mutex;
  static std::set<std::string> published_zones;
  const std::scoped_lock lock(mutex);
  const std::map<std::string, ZoneRisk> risks = assess_zone_risks(model, etcd_members);
  for (const auto& [zone, risk] : risks) {
    published_zones.insert(zone);
  }
  for (const std::string& zone : published_zones) {
    set_gauge("zone_loss_unsurvivable", "1 if losing the zone now would stop searches, writes or failovers",
              risks.contains(zone) && !risks.at(zone).list_problems().empty(), {{"lost_zone", zone}});
  }
}

}  // namespace

void publish_cluster_metrics(const ClusterModel* active_model, std::span<const EtcdMemberState> etcd_members,
                             size_t shortage_count, size_t etcd_alarm_count) {
  // It is 1 only while the other gauges describe the cluster.
  prometheus::Gauge& active_gauge = get_gauge("controller_active", "1 on the active controller");
  if (active_model == nullptr) {
    active_gauge.Set(0);
  }
  const ClusterModel empty_model;
  const ClusterModel& model = active_model == nullptr ? empty_model : *active_model;
  publish_shard_metrics(model);
  publish_zone_metrics(model, etcd_members);
  for (const auto& [role, role_name] :
       {std::pair(proto::ROLE_NODE, "node"), std::pair(proto::ROLE_GATEWAY, "gateway"),
        std::pair(proto::ROLE_CONTROLLER, "controller")}) {
    for (const bool is_alive : {true, false}) {
      const auto count = std::ranges::count_if(model.members, [&, role = role](const auto& entry) {
        return entry.second.member.role() == role && entry.second.member.is_alive() == is_alive;
      });
      set_gauge("members", "Processes by role and liveness", count,
                {{"role", role_name}, {"alive", is_alive ? "true" : "false"}});
    }
  }
  const proto::ClusterTotals totals = model.compute_totals();
  set_gauge("passages", "Passages in all shards", totals.passage_count());
  set_gauge("drift_alarms", "Confirmed drifts since the cluster was created", totals.drift_alarm_count());
  set_gauge("shortages", "Kinds of work that wait or are refused for lack of disk space or memory",
            shortage_count);
  set_gauge("upgrading", "1 while a target space is being built", model.cluster.spaces().has_target());
  set_gauge("migrating", "1 while a migration from an earlier release pauses writes",
            model.shard_map.is_migrating());
  const SplitCounts splits = model.shard_map.get_split_counts();
  set_gauge("remaining_splits", "Splits that are running or have yet to start",
            std::max(model.cluster.target_shard_count(), model.cluster.shard_count() + splits.started) -
                model.cluster.shard_count() - splits.switched);
  set_gauge("dead_etcd_members", "Members of etcd that do not answer the active controller",
            std::ranges::count(etcd_members, false, &EtcdMemberState::is_alive));
  set_gauge("etcd_alarms", "Kinds of alarms for which etcd refuses writes", etcd_alarm_count);
  active_gauge.Set(active_model == nullptr ? 0 : 1);
}

}  // namespace driftless
