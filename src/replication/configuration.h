// Queries on a shard configuration.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "replication/types.h"

namespace driftless {

using MemberList = google::protobuf::RepeatedPtrField<proto::ShardMember>;

// Returns null if node is not a member.
const proto::ShardMember* find_member(const MemberList& members, std::string_view node);

bool is_in_sync(const MemberList& members, std::string_view node, Incarnation incarnation);

// Returns the size of a majority of the voters.
size_t compute_majority(const MemberList& members);

// Whether the current epoch is activated, so that writes commit.
bool is_activated(const proto::ShardConfiguration& configuration);

// Whether left supersedes right.
bool is_newer(const proto::ShardConfiguration& left, const proto::ShardConfiguration& right);

// Returns the nodes that must run a Replica: the members of the current and of the last activated epoch.
std::vector<std::string> list_hosting_nodes(const proto::ShardConfiguration& configuration);

// Returns the nodes to which reads are routed: the in-sync members of the last activated epoch.
std::vector<std::string> list_serving_nodes(const proto::ShardConfiguration& configuration);

}  // namespace driftless
