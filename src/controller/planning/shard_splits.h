// Starts the splits of shards, and applies placement/split_planning.h to the cluster.
#pragma once

#include <map>

#include "controller/planning/cluster_model.h"
#include "controller/planning/decision.h"

namespace driftless {

inline constexpr uint32_t kMaxShardCount = 4096;

// Whether a split is unfinished, or has yet to start.
bool is_splitting(const ClusterModel& model);

// The operator's command. A lower target than the last one starts fewer splits, and stops none.
[[nodiscard]] Result<Decision> plan_split_target(const ClusterModel& model, uint32_t target_shard_count);

struct SplitStep {
  // For the shards of the splits whose turn has come.
  std::map<ShardId, proto::SplitStage> requested_stages;
  Decision decision;
  // Of the split that is furthest ahead. Empty if none waits.
  std::string waiting_for;
  // Why the next split does not fit on its nodes, or empty.
  std::string shortage;
};

SplitStep plan_split_step(const ClusterModel& model);

}  // namespace driftless
