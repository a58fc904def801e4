// Queries on a shard configuration.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "replication/types.h"

namespace driftless {

using MemberList = google::protobuf::RepeatedPtrField<proto::ShardMember>;

// Returns null if node is not a member.
const proto::ShardMember* find_member(const MemberList& members, std::string_view node);

bool is_in_sync(const MemberList& members, std::string_view node, Incarnation incarnation);

// Any this many voters are a quorum. Fewer can be one during a move.
size_t compute_majority(const MemberList& members);

// In half votes.
inline size_t get_vote_weight(const proto::ShardMember& member) {
  return member.is_voter() ? 2 - size_t{member.has_half_vote()} : 0;
}

// Returns the least weight of a quorum, which is more than half of the total.
size_t compute_quorum_weight(const MemberList& members);

// Whether the members for which is_counted returns true are a quorum.
template <typename Predicate>
bool has_quorum(const MemberList& members, Predicate is_counted) {
  size_t weight = 0;
  for (const proto::ShardMember& member : members) {
    weight += std::invoke(is_counted, member) ? get_vote_weight(member) : 0;
  }
  return weight >= compute_quorum_weight(members);
}

// Fails with kUnavailable unless the in-sync members are a majority of the cluster's replica_count. A quorum
// of the voters can be fewer after nodes were declared lost, and must then acknowledge no client's write.
[[nodiscard]] Status check_write_majority(const MemberList& members, size_t replica_count);

// Whether next has the same votes as previous, and only in-sync incarnations that previous has too.
bool admits_no_member(const MemberList& previous, const MemberList& next);

// Whether the current epoch is activated, so that writes commit.
bool is_activated(const proto::ShardConfiguration& configuration);

// Returns the no-op of the last activated epoch.
LogPoint get_activated_point(const proto::ShardConfiguration& configuration);

// Whether the current epoch's activation would only take members out of the in-sync set. Reads do not need
// such an activation, and a recovery has more disks to choose from without it, so it waits for a write.
bool is_eviction_pending(const proto::ShardConfiguration& configuration);

// Whether a log with the entry `start` lacks the entry `point` of an earlier epoch.
bool is_dropped_by(LogPoint point, const proto::EpochStart& start);

// Whether a replica that has applied the log up to `applied` holds entries that a recovery dropped.
bool is_forked(const proto::ShardConfiguration& configuration, LogPoint applied);

// Whether the incarnation serves reads.
bool is_serving_member(const proto::ShardConfiguration& configuration, std::string_view node,
                       Incarnation incarnation);

// Whether left supersedes right.
bool is_newer(const proto::ShardConfiguration& left, const proto::ShardConfiguration& right);

// Returns the nodes that must run a Replica: the members of the current and of the last activated epoch.
std::vector<std::string> list_hosting_nodes(const proto::ShardConfiguration& configuration);

// Returns the nodes to which reads are routed: the in-sync members of the last activated epoch.
std::vector<std::string> list_serving_nodes(const proto::ShardConfiguration& configuration);

}  // namespace driftless
