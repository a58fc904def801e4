#include "simulator/cluster.h"

#include <fmt/format.h>

#include "placement/floor_shard.h"
#include "replication/configuration.h"
#include "replication/readers.h"

namespace driftless::simulator {
namespace {

size_t count_voters_missing_from(const MemberList& members, const MemberList& others) {
  return std::count_if(members.begin(), members.end(), [&](const auto& member) {
    const auto* other = find_member(others, member.node());
    return member.is_voter() && (other == nullptr || !other->is_voter());
  });
}

bool do_all_quorums_intersect(const MemberList& previous, const MemberList& next) {
  for (uint32_t subset = 0; subset < 1U << next.size(); ++subset) {
    const auto is_in_subset = [&](const proto::ShardMember& member) {
      const auto index = std::ranges::find(next, member.node(), &proto::ShardMember::node) - next.begin();
      return (subset >> index & 1U) != 0;
    };
    if (has_quorum(next, is_in_subset) && has_quorum(previous, std::not_fn(is_in_subset))) {
      return false;
    }
  }
  return true;
}

std::string describe_configuration(const proto::ShardConfiguration& configuration) {
  std::string text = fmt::format("epoch={} activated={} primary={}", configuration.epoch(),
                                 configuration.activated().epoch(), configuration.primary());
  for (const auto& member : configuration.members()) {
    const char* role = member.is_voter() ? "voter" : "non-voter";
    text +=
        fmt::format(" {}/{}:{}", member.node(), member.incarnation(), member.is_in_sync() ? "in-sync" : role);
  }
  return text;
}

}  // namespace

Statistics& Statistics::operator+=(const Statistics& other) {
  write_count += other.write_count;
  read_count += other.read_count;
  repeated_scan_count += other.repeated_scan_count;
  unfenced_read_count += other.unfenced_read_count;
  unstable_read_count += other.unstable_read_count;
  message_count += other.message_count;
  epoch_count += other.epoch_count;
  truncation_count += other.truncation_count;
  snapshot_count += other.snapshot_count;
  lost_disk_count += other.lost_disk_count;
  membership_change_count += other.membership_change_count;
  restore_count += other.restore_count;
  return *this;
}

Cluster::Cluster(const ClusterOptions& options)
    : options_(options),
      scheduler_(options.is_tracing),
      random_(options.seed),
      network_(scheduler_, random_) {
  for (size_t index = 0; index < options.node_count; ++index) {
    const std::string& name = node_names_.emplace_back(1, static_cast<char>('a' + index));
    nodes_.try_emplace(name, *this, name).first->second.start_process();
  }
  configuration_ = create_initial_configuration(
      ShardId{0}, {node_names_.begin(), node_names_.begin() + static_cast<ptrdiff_t>(options.replica_count)});
  for (size_t index = 0; index < options.controller_count; ++index) {
    controller_names_.push_back(fmt::format("controller-{}", index));
  }
  control_plane_ =
      options.has_coordinator ? create_coordinator_control_plane(*this) : create_planner_control_plane(*this);
}

void Cluster::set_desired_nodes(std::vector<std::string> nodes) {
  scheduler_.write_trace("desired nodes: {}", fmt::format("{}", fmt::join(nodes, ", ")));
  control_plane_->set_desired_nodes(std::move(nodes));
}

bool Cluster::is_settled() {
  const auto& members = configuration_.members();
  return is_converged(configuration_, get_desired_nodes()) &&
         std::all_of(members.begin(), members.end(), [&](const auto& member) {
           const Replica* replica = get_node(member.node()).get_replica();
           return replica != nullptr && replica->get_report().incarnation() == member.incarnation() &&
                  !is_newer(configuration_, replica->get_configuration());
         });
}

void Cluster::run_for(SimulatedTime duration) {
  const SimulatedTime end_time = scheduler_.get_time() + duration;
  while (scheduler_.run_next_task(end_time)) {
  }
}

bool Cluster::run_until(const std::function<bool()>& condition, SimulatedTime timeout) {
  const SimulatedTime end_time = scheduler_.get_time() + timeout;
  while (!condition()) {
    if (!scheduler_.run_next_task(end_time)) {
      return false;
    }
  }
  return true;
}

size_t Cluster::count_replicas() const {
  const size_t voter_count =
      std::ranges::count_if(configuration_.activated().members(), &proto::ShardMember::is_voter);
  return has_declared_loss_ ? std::min(voter_count, options_.replica_count) : options_.replica_count;
}

bool Cluster::can_lose_disk(const std::string& node) const {
  if (options_.has_etcd_restores) {
    return replaced_nodes_.contains(node) || replaced_nodes_.size() < (options_.replica_count - 1) / 2;
  }
  // Unlike an empty replica, a closed one cannot join the majority of the next epoch.
  const size_t max_lost_count =
      (options_.replica_count - (options_.optional_faults.has_damaged_databases ? 1 : 0)) / 2;
  return count_replicas() == options_.replica_count &&
         (lost_disks_.contains(node) || lost_disks_.size() < max_lost_count);
}

bool Cluster::is_outdated_copy(const DiskImage& image) const {
  const Epoch last_epoch = image.entries.empty() ? image.trimmed.epoch : Epoch{image.entries.back()->epoch()};
  return LogPoint{last_epoch, image.get_last_position()} <
         std::max(recorded_commit_, get_activated_point(configuration_));
}

void Cluster::replace_disk(const std::string& node, const DiskImage& image) {
  if (const Replica* replica = get_node(node).get_replica()) {
    replaced_incarnations_[node].insert(replica->get_report().incarnation());
    informed_incarnations_.emplace(replica->get_report().incarnation(), replica->get_report().epoch());
  }
  get_node(node).kill_process();
  cloned_incarnations_.erase(node);
  if (image.get_last_position() == LogPosition{}) {
    control_plane_->erase_stored_view(node);
  } else if (!is_outdated_copy(image) && !image.owner.is_copy()) {
    // A current clone of the block device looks like a restart.
    if (image.owner.state() == proto::Predecessor::STATE_UNKNOWN) {
      cloned_incarnations_[node] = replaced_incarnations_[node];
    }
    replaced_incarnations_.erase(node);
  } else if (image.owner.state() != proto::Predecessor::STATE_UNKNOWN) {
    replaced_incarnations_[node].erase(image.owner.incarnation());
  }
  scheduler_.write_trace("{} gets a disk whose log ends at {}", node, image.get_last_position());
  DiskImage intact_image = image;
  intact_image.has_damaged_store = false;
  get_node(node).get_disk().replace_image(intact_image);
  record_lost_disk(node);
}

void Cluster::damage_store(const std::string& node) {
  scheduler_.write_trace("the store of {} is damaged", node);
  get_node(node).damage_store();
  record_lost_disk(node);
}

void Cluster::record_lost_disk(const std::string& node) {
  replaced_nodes_.insert(node);
  lost_disks_[node] = last_incarnation_;
  ++statistics_.lost_disk_count;
}

void Cluster::declare_lost(const std::string& node) {
  scheduler_.write_trace("the operator declares {} lost", node);
  lost_disks_.emplace(node, last_incarnation_);
  declared_nodes_.push_back(node);
  has_declared_loss_ = true;
  control_plane_->declare_lost(node);
}

void Cluster::cut_controller_links(const std::string& node) {
  for (const auto& controller : controller_names_) {
    network_.cut_link(node, controller);
    network_.cut_link(controller, node);
  }
}

void Cluster::isolate_nodes(const std::vector<std::string>& nodes) {
  for (const auto& node : nodes) {
    cut_controller_links(node);
    for (const auto& other : node_names_) {
      if (std::count(nodes.begin(), nodes.end(), other) == 0) {
        network_.cut_link(node, other);
        network_.cut_link(other, node);
      }
    }
  }
}

void Cluster::record_configuration(const proto::ShardConfiguration& configuration) {
  if (scheduler_.is_tracing()) {
    scheduler_.write_trace("etcd: {}", describe_configuration(configuration));
  }
  check_transition(configuration);
  statistics_.epoch_count += is_activated(configuration) ? 0 : 1;
  configuration_ = configuration;
  if (!is_activated(configuration_)) {
    return;
  }
  std::erase_if(lost_disks_, [&](const auto& entry) {
    const auto* member = find_member(configuration_.members(), entry.first);
    return member == nullptr || (member->is_in_sync() && member->incarnation() > entry.second);
  });
  std::erase_if(declared_nodes_, [&](const auto& node) { return !lost_disks_.contains(node); });
  // The new in-sync members hold everything that was ever applied.
  for (const auto& node : list_serving_nodes(configuration_)) {
    require(lost_disks_.contains(node) ||
                get_node(node).get_disk().get_durable_image().contains_point(checker_.get_applied_point()),
            "lost write: epoch {} is activated, but {} lacks the applied position {}", configuration_.epoch(),
            node, checker_.get_applied_position());
  }
}

void Cluster::restore_configuration(const proto::ShardConfiguration& configuration) {
  if (scheduler_.is_tracing()) {
    scheduler_.write_trace("etcd, restored: {}", describe_configuration(configuration));
  }
  configuration_ = configuration;
}

void Cluster::check_transition(const proto::ShardConfiguration& next) {
  require(is_newer(next, configuration_), "epoch {} does not supersede epoch {}", next.epoch(),
          configuration_.epoch());
  if (!is_activated(next)) {
    return;
  }
  require(has_quorum(next.members(), &proto::ShardMember::is_in_sync),
          "the in-sync set of epoch {} is not a majority", next.epoch());
  if (configuration_.activated().epoch() != 0) {
    const auto& previous = configuration_.activated().members();
    const size_t change_count = count_voters_missing_from(previous, next.members()) +
                                count_voters_missing_from(next.members(), previous);
    const size_t declared_count = std::ranges::count_if(previous, [&](const auto& member) {
      const auto* next_member = find_member(next.members(), member.node());
      return member.is_voter() && (next_member == nullptr || !next_member->is_voter()) &&
             std::ranges::count(declared_nodes_, member.node()) != 0;
    });
    require(change_count <= 1 || change_count == declared_count, "epoch {} changes {} voters", next.epoch(),
            change_count);
    require(declared_count != 0 || do_all_quorums_intersect(previous, next.members()),
            "a quorum of epoch {} has no member of one of its predecessor", next.epoch());
    statistics_.membership_change_count += change_count;
    check_old_read_quorum(next);
    check_replaced_readers(next);
    max_owed_floor_ = std::max(max_owed_floor_, get_owed_floor(next));
  }
}

void Cluster::check_old_read_quorum(const proto::ShardConfiguration& next) {
  const MemberList& previous = configuration_.activated().members();
  const auto is_uninformed = [&](const proto::ShardMember& member) {
    const Replica* replica = get_node(member.node()).get_replica();
    const bool may_be_running =
        replaced_incarnations_[member.node()].contains(member.incarnation()) ||
        (replica != nullptr && replica->get_report().incarnation() == member.incarnation());
    return member.is_in_sync() && may_be_running &&
           !is_in_sync(next.members(), member.node(), member.incarnation()) &&
           std::ranges::count(declared_nodes_, member.node()) == 0;
  };
  require(!has_quorum(previous, is_uninformed),
          "stale read: {} members of epoch {} may serve without knowing of epoch {}",
          std::ranges::count_if(previous, is_uninformed), configuration_.activated().epoch(), next.epoch());
}

// No search reaches such an incarnation here, so the checker would not notice its stale answers.
void Cluster::check_replaced_readers(const proto::ShardConfiguration& next) {
  if (!options_.optional_faults.has_unfenced_scans || options_.replica_count < kMinReplicaCountForFloors ||
      floor_shard_.get_max_stored_floor() >= Epoch{next.epoch()}) {
    return;
  }
  const bool has_serving_majority =
      has_quorum(configuration_.activated().members(), [&](const proto::ShardMember& member) {
        return member.is_in_sync() && is_in_sync(next.members(), member.node(), member.incarnation());
      });
  for (const proto::ShardMember& member : configuration_.activated().members()) {
    const bool may_be_running =
        replaced_incarnations_[member.node()].contains(member.incarnation()) ||
        (has_serving_majority && cloned_incarnations_[member.node()].contains(member.incarnation()));
    require(!member.is_in_sync() || !may_be_running ||
                is_in_sync(next.members(), member.node(), member.incarnation()) ||
                std::ranges::count(declared_nodes_, member.node()) != 0 ||
                informed_incarnations_.contains({member.incarnation(), next.epoch()}),
            "stale unfenced read: the replaced process of {} may serve epoch {} after epoch {}",
            member.node(), configuration_.activated().epoch(), next.epoch());
  }
}

void Cluster::check_durability(LogPoint point) {
  const size_t copy_count = std::count_if(node_names_.begin(), node_names_.end(), [&](const auto& node) {
    return lost_disks_.contains(node) || get_node(node).get_disk().get_durable_image().contains_point(point);
  });
  require(copy_count > count_replicas() / 2,
          "write not durable: position {} is applied while it is durable on {} of {} replicas",
          point.position, copy_count, count_replicas());
}

// A lost disk counts only if it was in sync until just before.
void Cluster::check_acknowledgement(const proto::ShardConfiguration& configuration, LogPoint point) {
  const size_t copy_count =
      std::ranges::count_if(configuration.members(), [&](const proto::ShardMember& member) {
        return (member.is_in_sync() && lost_disks_.contains(member.node())) ||
               get_node(member.node()).get_disk().get_durable_image().contains_point(point);
      });
  require(copy_count > options_.replica_count / 2,
          "write not durable: position {} is acknowledged while it is durable on {} of {} replicas",
          point.position, copy_count, options_.replica_count);
}

}  // namespace driftless::simulator
