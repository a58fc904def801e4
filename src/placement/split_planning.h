// The controller's decisions for one split, as a pure function. See docs/internals/splits.md.
//
// Stages and counts only rise, so reports may be stale, and several controllers may plan at once.
#pragma once

#include <array>
#include <string>

#include "placement/shard_map.h"
#include "proto/shard_split.pb.h"

namespace driftless {

struct SplitShardEvidence {
  proto::SplitReport report;  // Empty without one.
  // All its replicas are where they should be, in sync, and searchable.
  bool is_healthy = false;
  bool can_answer_searches = false;
};

struct SplitEvidence {
  SplitShardEvidence parent;
  std::array<SplitShardEvidence, 2> children;
  // The gateways know of the switch, or have had enough time to learn of it.
  bool is_switch_known = false;
};

struct SplitPlan {
  // The stages that the primaries should log. SPLIT_NONE asks for nothing.
  proto::SplitStage parent_stage = proto::SPLIT_NONE;
  proto::SplitStage child_stage = proto::SPLIT_NONE;
  // Whether the map may replace the parent by its children.
  bool may_switch = false;
  // Whether the children accept writes, so that the parent may be deleted.
  bool may_finish = false;
  // For operators. Empty if one of the two is set.
  std::string waiting_for;
};

// The split of parent must have started in map, which etcd must have committed.
SplitPlan plan_split(const ShardMap& map, ShardId parent, const SplitEvidence& evidence);

}  // namespace driftless
