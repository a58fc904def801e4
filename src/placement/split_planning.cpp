#include "placement/split_planning.h"

#include <algorithm>
#include <functional>

namespace driftless {
namespace {

std::string describe_wait(ShardId shard, const SplitShardEvidence& evidence, std::string_view activity) {
  const std::string& error = evidence.report.error();
  return fmt::format("shard {} {}{}{}", to_underlying(shard), activity, error.empty() ? "" : ": ", error);
}

// Returns the wait for the first child that is not ready, or an empty string.
template <typename Predicate>
std::string find_unready_child(const ShardMap& map, ShardId parent, const SplitEvidence& evidence,
                               std::string_view activity, Predicate is_ready) {
  const auto child = std::ranges::find_if_not(evidence.children, is_ready);
  return child == evidence.children.end()
             ? std::string()
             : describe_wait(map.get_children(parent)[child - evidence.children.begin()], *child, activity);
}

bool has_opened(const SplitShardEvidence& child) {
  return child.report.stage() >= proto::SPLIT_OPEN;
}

SplitPlan plan_seal(const ShardMap& map, ShardId parent, const SplitEvidence& evidence) {
  std::string wait =
      find_unready_child(map, parent, evidence, "is copying", [](const SplitShardEvidence& child) {
        return child.report.is_caught_up() || child.report.stage() == proto::SPLIT_COPIED;
      });
  if (wait.empty()) {
    wait = find_unready_child(map, parent, evidence, "has a replica that is not ready",
                              std::mem_fn(&SplitShardEvidence::is_healthy));
  }
  if (wait.empty() && !evidence.parent.is_healthy) {
    wait = describe_wait(parent, {}, "has a replica that is not ready");
  }
  if (!wait.empty()) {
    return {.waiting_for = std::move(wait)};
  }
  return {.parent_stage = proto::SPLIT_SEALED,
          .waiting_for = describe_wait(parent, evidence.parent, "is being sealed")};
}

SplitPlan plan_switch(const ShardMap& map, ShardId parent, const SplitEvidence& evidence) {
  const proto::SplitReport& sealed = evidence.parent.report;
  const auto has_final_copy = [&](const SplitShardEvidence& child) {
    return child.report.stage() >= proto::SPLIT_COPIED &&
           child.report.seal().SerializeAsString() == sealed.seal().SerializeAsString();
  };
  std::string wait = find_unready_child(map, parent, evidence, "is copying the last writes", has_final_copy);
  if (wait.empty()) {
    wait = find_unready_child(map, parent, evidence, "cannot answer searches",
                              std::mem_fn(&SplitShardEvidence::can_answer_searches));
  }
  if (const uint64_t copied_count =
          evidence.children[0].report.passage_count() + evidence.children[1].report.passage_count();
      wait.empty() && copied_count != sealed.passage_count()) {
    wait = fmt::format("the children of shard {} have another passage count: expected={}, actual={}",
                       to_underlying(parent), sealed.passage_count(), copied_count);
  }
  return {.may_switch = wait.empty() && to_underlying(parent) == map.get_split_counts().switched,
          .waiting_for = std::move(wait)};
}

}  // namespace

SplitPlan plan_split(const ShardMap& map, ShardId parent, const SplitEvidence& evidence) {
  // A child opens only after its parent has retired, whose replicas may have been deleted since.
  const proto::SplitStage stage = std::ranges::any_of(evidence.children, has_opened)
                                      ? proto::SPLIT_RETIRED
                                      : evidence.parent.report.stage();
  // A parent retires only after the switch, so a restore of etcd has lost that.
  if (!map.is_split(parent) && stage == proto::SPLIT_RETIRED) {
    const bool has_turn = to_underlying(parent) == map.get_split_counts().switched;
    return {.may_switch = has_turn,
            .waiting_for = has_turn ? "" : describe_wait(parent, {}, "follows an earlier split")};
  }
  if (!map.is_split(parent)) {
    return stage < proto::SPLIT_SEALED ? plan_seal(map, parent, evidence)
                                       : plan_switch(map, parent, evidence);
  }
  // The parent would miss a child's first write, so it stops answering before that.
  if (stage != proto::SPLIT_RETIRED) {
    return {.parent_stage = evidence.is_switch_known ? proto::SPLIT_RETIRED : proto::SPLIT_NONE,
            .waiting_for = describe_wait(parent, evidence.parent, "is being retired")};
  }
  std::string wait = find_unready_child(map, parent, evidence, "is opening", has_opened);
  return {.child_stage = proto::SPLIT_OPEN, .may_finish = wait.empty(), .waiting_for = std::move(wait)};
}

}  // namespace driftless
