// Reports of replicas that follow every configuration at once, for tests of the control plane alone.
#pragma once

#include "membership/cluster_view.h"
#include "replication/configuration.h"

namespace driftless {

inline void add_verified_spaces(const proto::SpaceSettings& settings,
                                google::protobuf::RepeatedPtrField<proto::SpaceReport>& reports) {
  for (const proto::ModelReference& model : {settings.active(), settings.target(), settings.previous()}) {
    if (model.space() != 0) {
      proto::SpaceReport& report = *reports.Add();
      report.set_space(model.space());
      report.set_measured_space(model.space());
      report.set_state(proto::REPLICA_VERIFIED);
    }
  }
}

// Every replica is verified, has caught up, holds 10 passages, and is being written to.
inline proto::MemberReport make_ideal_report(const ClusterView& view, const std::string& name,
                                             Incarnation incarnation) {
  proto::MemberReport report;
  add_verified_spaces(view.settings.spaces(), *report.mutable_embedder()->mutable_spaces());
  for (const auto& [shard, assignment] : view.assignments) {
    const proto::ShardConfiguration& configuration = assignment.configuration();
    if (std::ranges::count(list_hosting_nodes(configuration), name) == 0) {
      continue;
    }
    proto::ReplicaStatus& status = *report.add_replicas();
    status.set_passage_count(10);
    status.mutable_vectors()->set_has_intact_texts(true);
    add_verified_spaces(view.settings.spaces(), *status.mutable_vectors()->mutable_spaces());
    proto::ReplicaReport& log = *status.mutable_log();
    log.set_shard(to_underlying(shard));
    log.set_incarnation(incarnation);
    log.set_epoch(configuration.epoch());
    log.set_activated_epoch(configuration.activated().epoch());
    log.set_last_epoch(configuration.activated().epoch());
    log.set_last_position(configuration.activated().position());
    log.set_is_activation_published(true);
    if (configuration.primary() == name) {
      if (assignment.has_requested_floors()) {
        *status.mutable_floors() = assignment.requested_floors();
      }
      if (view.shard_map.is_in_unfinished_split(shard)) {
        const bool is_child = to_underlying(shard) >= view.shard_map.get_split_counts().started;
        status.mutable_split()->set_stage(
            std::max(assignment.requested_split_stage(), is_child ? proto::SPLIT_COPIED : proto::SPLIT_NONE));
      }
      log.set_has_waiting_write(!is_activated(configuration));
      log.set_prepared_position(configuration.epoch());
      for (const proto::ShardMember& member : configuration.members()) {
        if (!member.is_in_sync()) {
          log.add_caught_up_nodes(member.node());
        }
      }
    }
  }
  return report;
}

}  // namespace driftless
