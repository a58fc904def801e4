#include "controller/planning/node_capacity.h"

#include <fmt/format.h>

#include <algorithm>

#include "membership/node_resources.h"

namespace driftless {
namespace {

// The factors are measured in journal/bug-202-rebuild-fills-disks.md and
// journal/bug-203-upgrade-without-room.md. The memory of an index, relative to its vector files.
constexpr double kIndexMemoryFactor = 1.45;
constexpr uint64_t kVectorBytesPerPassage = 129;  // With the default model.
// What a node needs to restart and to rebuild a layout, relative to the memory of its indexes.
constexpr double kPeakMemoryFactor = 1.5;
// A load's buffers and small merges, for which that factor leaves too little on a small node.
constexpr int64_t kMaxBufferBytes = int64_t{256} << 20;
// What a model upgrade adds to the disk, relative to the vector files, and to that peak, relative to the
// indexes.
constexpr double kUpgradeDiskFactor = 1.25;
constexpr double kUpgradeMemoryFactor = 1.0;
// The share of a node's files that stays free for RocksDB's compactions.
constexpr double kDiskHeadroomShare = 1.0 / 32;
constexpr double kWordIndexShare = 0.25;  // Of a replica's files.

int64_t scale_bytes(uint64_t size_bytes, double factor) {
  return static_cast<int64_t>(static_cast<double>(size_bytes) * factor);
}

bool has_resources(const MemberState& state) {
  return state.is_reporting() && state.resources.disk_size_bytes() > 0;
}

Footprint compute_room(const proto::NodeResources& resources) {
  const int64_t index_bytes = scale_bytes(resources.vector_file_bytes(), kIndexMemoryFactor);
  // A node that is starting has yet to load its indexes.
  const int64_t unloaded_bytes =
      std::max<int64_t>(0, index_bytes - static_cast<int64_t>(resources.memory_used_bytes()));
  return {static_cast<int64_t>(resources.disk_free_bytes()) -
              static_cast<int64_t>(2 * compute_disk_reserve_bytes(resources.disk_size_bytes())) -
              scale_bytes(resources.replica_file_bytes(), kDiskHeadroomShare),
          static_cast<int64_t>(resources.memory_free_bytes()) -
              static_cast<int64_t>(compute_memory_reserve_bytes(resources)) - unloaded_bytes -
              scale_bytes(index_bytes, kPeakMemoryFactor - 1)};
}

// Returns the most that the node's replica has yet to take.
Footprint estimate_growth(const ShardState& shard, const std::string& node, const Footprint& footprint) {
  const auto replica = std::ranges::find(shard.route.replicas(), node, &proto::ReplicaRoute::node);
  if (replica == shard.route.replicas().end() || !is_searchable(*replica)) {
    return footprint;
  }
  return {replica->is_indexing() ? scale_bytes(footprint.disk_bytes, kWordIndexShare) : 0, 0};
}

uint64_t count_hosted_passages(const MemberState& state) {
  uint64_t passage_count = 0;
  for (const auto& [shard, status] : state.replicas) {
    passage_count += status.passage_count();
  }
  return passage_count;
}

// Returns what the node's splits have yet to copy, relative to its passages, or nothing if none is copying.
std::optional<double> compute_uncopied_share(const ShardMap& map, const MemberState& state) {
  const SplitCounts& counts = map.get_split_counts();
  const auto parents = std::ranges::subrange(state.replicas.lower_bound(ShardId{counts.switched}),
                                             state.replicas.lower_bound(ShardId{counts.started}));
  if (parents.empty()) {
    return std::nullopt;
  }
  uint64_t uncopied_count = 0;
  for (const auto& [parent, status] : parents) {
    uint64_t copied_count = 0;
    for (const ShardId child : map.get_children(parent)) {
      const auto replica = state.replicas.find(child);
      copied_count += replica == state.replicas.end() ? 0 : replica->second.passage_count();
    }
    uncopied_count += status.passage_count() - std::min(status.passage_count(), copied_count);
  }
  return static_cast<double>(uncopied_count) /
         static_cast<double>(std::max<uint64_t>(1, count_hosted_passages(state)));
}

// Returns the disk space that the node lacks to finish the copies of its splits. A started split cannot be
// cancelled, and frees its parent only at its end. It was admitted with twice the reserve left, and its copy
// pauses at the reserve, so the limit lies between those.
int64_t compute_copy_shortage_bytes(const ShardMap& map, const MemberState& state) {
  const std::optional<double> share = compute_uncopied_share(map, state);
  if (!share) {
    return 0;
  }
  const int64_t available_bytes =
      compute_room(state.resources).disk_bytes +
      static_cast<int64_t>(compute_disk_reserve_bytes(state.resources.disk_size_bytes()) / 2);
  return std::max<int64_t>(0, scale_bytes(state.resources.replica_file_bytes(), *share) - available_bytes);
}

// Returns the memory that the node lacks to keep half of its reserve, both now and during a restart.
int64_t compute_memory_shortage_bytes(const ShardMap& map, const MemberState& state) {
  const proto::NodeResources& resources = state.resources;
  if (resources.memory_used_bytes() == 0) {
    return 0;
  }
  // The files alone would overstate it after an update, and during a model upgrade.
  const uint64_t vector_bytes =
      std::min(resources.vector_file_bytes(), kVectorBytesPerPassage * count_hosted_passages(state));
  const int64_t restart_bytes =
      scale_bytes(vector_bytes, (1 + compute_uncopied_share(map, state).value_or(0)) * kIndexMemoryFactor *
                                    kPeakMemoryFactor);
  const int64_t peak_bytes = restart_bytes + std::min(restart_bytes, kMaxBufferBytes);
  const int64_t growth_bytes =
      std::max<int64_t>(0, peak_bytes - static_cast<int64_t>(resources.memory_used_bytes()));
  return std::max<int64_t>(0, growth_bytes +
                                  static_cast<int64_t>(compute_memory_reserve_bytes(resources) / 2) -
                                  static_cast<int64_t>(resources.memory_free_bytes()));
}

// Returns the nodes without room for more writes on which the majority of some shard depends. Any other node
// is evicted when it fails, and the writes continue.
std::set<std::string_view> find_required_full_nodes(const ClusterModel& model) {
  std::set<std::string_view> full_nodes;
  for (const auto& [name, state] : model.members) {
    if (has_resources(state) &&
        (is_disk_full(state.resources) || compute_copy_shortage_bytes(model.shard_map, state) > 0 ||
         compute_memory_shortage_bytes(model.shard_map, state) > 0)) {
      full_nodes.insert(name);
    }
  }
  std::set<std::string_view> required_nodes;
  for (const ShardState& shard : model.shards) {
    if (full_nodes.empty() || model.shard_map.is_pending_child(shard.get_id())) {
      continue;
    }
    std::vector<std::string_view> full_replicas;
    size_t other_count = 0;
    for (const proto::ReplicaRoute& replica : shard.route.replicas()) {
      if (replica.is_serving() && full_nodes.contains(replica.node())) {
        full_replicas.emplace_back(replica.node());
      } else if (replica.is_serving()) {
        ++other_count;
      }
    }
    if (other_count < shard.route.majority()) {
      required_nodes.insert(full_replicas.begin(), full_replicas.end());
    }
  }
  return required_nodes;
}

}  // namespace

NodeCapacity::NodeCapacity(const ClusterModel& model) : model_(model), footprints_(model.shards.size()) {
  // A node's files are divided among its replicas by their passages. The largest estimate counts.
  for (const auto& [name, state] : model.members) {
    if (!has_resources(state)) {
      continue;
    }
    rooms_[name] = compute_room(state.resources);
    const uint64_t passage_count = count_hosted_passages(state);
    for (const auto& [shard, status] : state.replicas) {
      const double share = static_cast<double>(status.passage_count()) /
                           static_cast<double>(std::max<uint64_t>(1, passage_count));
      Footprint& footprint = footprints_[to_underlying(shard)];
      footprint.disk_bytes =
          std::max(footprint.disk_bytes, scale_bytes(state.resources.replica_file_bytes(), share));
      footprint.memory_bytes = std::max(
          footprint.memory_bytes,
          scale_bytes(state.resources.vector_file_bytes(), share * kIndexMemoryFactor * kPeakMemoryFactor));
    }
  }
  for (const ShardState& shard : model.list_shards()) {
    if (!shard.record) {
      continue;
    }
    const ShardId id = shard.get_id();
    const bool is_child = model.shard_map.is_pending_child(id);
    Footprint footprint = get_footprint(id);
    if (is_child) {
      const Footprint parent = get_footprint(model.shard_map.find_parent(id).value());
      footprint = {parent.disk_bytes / 2, parent.memory_bytes / 2};
    }
    for (const std::string& node : shard.record->desired_nodes()) {
      if (const auto room = rooms_.find(node); room != rooms_.end()) {
        room->second -= is_child ? footprint : estimate_growth(shard, node, footprint);
      }
    }
  }
}

Footprint NodeCapacity::get_room(const std::string& node) const {
  const auto room = rooms_.find(node);
  return room == rooms_.end() ? kUnknownRoom : room->second;
}

Status NodeCapacity::check_upgrade() const {
  std::vector<std::string> nodes;
  Footprint max_shortage;
  for (const auto& [name, room] : rooms_) {
    const uint64_t vector_bytes = model_.members.at(name).resources.vector_file_bytes();
    const Footprint shortage = Footprint{scale_bytes(vector_bytes, kUpgradeDiskFactor),
                                         scale_bytes(vector_bytes, kIndexMemoryFactor * kUpgradeMemoryFactor)}
                                   .compute_shortage(room);
    if (shortage != Footprint()) {
      nodes.push_back(name);
      max_shortage = {std::max(max_shortage.disk_bytes, shortage.disk_bytes),
                      std::max(max_shortage.memory_bytes, shortage.memory_bytes)};
    }
  }
  if (nodes.empty()) {
    return {};
  }
  return make_error(
      ErrorCode::kConflict,
      "the upgrade needs a second copy of the vectors and the index, for which {}{}: enlarge "
      "the nodes, or add some",
      nodes.front() +
          (nodes.size() == 1 ? " lacks " : fmt::format(" and {} more lack up to ", nodes.size() - 1)),
      format_footprint(max_shortage));
}

Status NodeCapacity::check_drain(const std::string& node) const {
  Footprint total_footprint;
  for (const ShardState& shard : model_.list_shards()) {
    if (shard.record && std::ranges::count(shard.record->desired_nodes(), node) != 0) {
      total_footprint += get_footprint(shard.get_id());
    }
  }
  Footprint total_room;
  for (const auto& [name, state] : model_.members) {
    // A dead node may return, and then takes its share.
    if (name != node && state.record && !state.record->is_draining()) {
      const Footprint room = get_room(name);
      total_room += {std::max<int64_t>(0, room.disk_bytes), std::max<int64_t>(0, room.memory_bytes)};
    }
  }
  if (total_footprint.fits_in(total_room)) {
    return {};
  }
  return make_error(ErrorCode::kConflict, "the other nodes lack {} for the replicas of {}: add a node first",
                    format_footprint(total_footprint.compute_shortage(total_room)), node);
}

Status NodeCapacity::check_split(ShardId parent) const {
  for (const std::string& node : model_.get_shard(parent).record->desired_nodes()) {
    if (const Footprint shortage = get_footprint(parent).compute_shortage(get_room(node));
        shortage != Footprint()) {
      return make_error(ErrorCode::kConflict, "{} lacks {} for the children of shard {}", node,
                        format_footprint(shortage), to_underlying(parent));
    }
  }
  return {};
}

void NodeCapacity::reserve_split(ShardId parent) {
  for (const std::string& node : model_.get_shard(parent).record->desired_nodes()) {
    if (const auto room = rooms_.find(node); room != rooms_.end()) {
      room->second -= get_footprint(parent);
    }
  }
}

std::string format_footprint(const Footprint& footprint) {
  std::vector<std::string> parts;
  if (footprint.disk_bytes > 0) {
    parts.push_back(format_byte_size(footprint.disk_bytes) + " of disk space");
  }
  if (footprint.memory_bytes > 0) {
    parts.push_back(format_byte_size(footprint.memory_bytes) + " of memory");
  }
  return fmt::format("{}", fmt::join(parts, " and "));
}

std::set<ShardId> track_full_disks(ClusterModel& model) {
  const std::set<std::string_view> required_full_nodes = find_required_full_nodes(model);
  std::set<ShardId> changed_shards;
  for (ShardState& shard : model.shards) {
    const bool is_copy = model.shard_map.is_pending_child(shard.get_id());
    const bool is_full = std::ranges::any_of(shard.route.replicas(), [&](const proto::ReplicaRoute& replica) {
      if (!is_copy) {
        return required_full_nodes.contains(replica.node());
      }
      // No client waits for a copy, so it fills no node.
      const auto member = model.members.find(replica.node());
      return member != model.members.end() && has_resources(member->second) &&
             is_disk_full(member->second.resources);
    });
    if (std::exchange(shard.is_disk_full, is_full) != is_full) {
      changed_shards.insert(shard.get_id());
    }
  }
  return changed_shards;
}

std::vector<std::string> list_node_shortages(const ClusterModel& model) {
  std::vector<std::string> shortages;
  size_t full_shard_count = 0;
  for (const ShardState& shard : model.shards) {
    full_shard_count += shard.is_disk_full && !model.shard_map.is_pending_child(shard.get_id()) ? 1 : 0;
  }
  if (full_shard_count > 0) {
    shortages.push_back(
        fmt::format("{} shards refuse writes other than deletes, because nodes are full", full_shard_count));
  }
  for (const auto& [name, state] : model.members) {
    const proto::NodeResources& resources = state.resources;
    // A node whose disk has filled up may report nothing further, because it cannot open its database.
    if (is_disk_full(resources)) {
      shortages.push_back(
          fmt::format("the disk of {} is full: {} are free, and its reserve is {}", name,
                      format_byte_size(resources.disk_free_bytes()),
                      format_byte_size(compute_disk_reserve_bytes(resources.disk_size_bytes()))));
    }
    if (!has_resources(state)) {
      continue;
    }
    if (const int64_t shortage_bytes = compute_copy_shortage_bytes(model.shard_map, state);
        shortage_bytes > 0) {
      shortages.push_back(fmt::format("{} lacks {} of disk space for writes beside the copy of a split", name,
                                      format_byte_size(shortage_bytes)));
    }
    if (const int64_t shortage_bytes = compute_memory_shortage_bytes(model.shard_map, state);
        shortage_bytes > 0) {
      shortages.push_back(fmt::format("{} lacks {} of memory to take more writes and still restart", name,
                                      format_byte_size(shortage_bytes)));
    }
    if (const Footprint shortage{static_cast<int64_t>(get_upgrade_disk_shortage_bytes(resources)),
                                 static_cast<int64_t>(get_upgrade_memory_shortage_bytes(resources))};
        model.cluster.is_target_published() && shortage != Footprint()) {
      shortages.push_back(fmt::format("the model upgrade waits on {}, which lacks at least {}", name,
                                      format_footprint(shortage)));
    }
    if (!resources.waiting_snapshot_shards().empty()) {
      shortages.push_back(fmt::format("{} lacks the disk space to receive shard {}", name,
                                      fmt::join(resources.waiting_snapshot_shards(), ", ")));
    }
    if (resources.missing_rebuild_memory_bytes() > 0) {
      shortages.push_back(fmt::format("{} lacks {} of memory to drop the deleted rows of its index", name,
                                      format_byte_size(resources.missing_rebuild_memory_bytes())));
    }
  }
  return shortages;
}

}  // namespace driftless
