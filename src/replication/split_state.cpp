#include "replication/split_state.h"

#include "common/cluster_version.h"
#include "replication/restore_state.h"

namespace driftless {
namespace {

// The children inherit only the records of finished changes and restores.
Status check_seal(const proto::ShardState& state) {
  if (!state.filter_changes().empty()) {
    return make_error(ErrorCode::kConflict, "an update or delete by filter is running");
  }
  if (has_unfinished_restore(state)) {
    return make_error(ErrorCode::kConflict, "a restore is unfinished");
  }
  return {};
}

}  // namespace

Status check_split_permits_writes(const proto::ShardState& state) {
  const proto::SplitStage stage = state.split().stage();
  if (stage == proto::SPLIT_NONE || stage == proto::SPLIT_OPEN) {
    return {};
  }
  return make_error(ErrorCode::kNotPrimary, "the shard accepts no writes in the split stage {}",
                    proto::SplitStage_Name(stage));
}

Status check_split_permits_reads(const proto::ShardState& state) {
  if (state.split().stage() == proto::SPLIT_RETIRED) {
    return make_error(ErrorCode::kUnavailable, "the shard has been split");
  }
  if (state.split().stage() == proto::SPLIT_COPYING) {
    return make_error(ErrorCode::kUnavailable, "the shard is being copied from its parent");
  }
  return {};
}

bool accepts_imports(const proto::ShardState& state) {
  const proto::SplitStage stage = state.split().stage();
  return stage == proto::SPLIT_NONE ? state.last_version() == 0 : stage < proto::SPLIT_OPEN;
}

bool has_final_copy(const proto::ShardState& state, const proto::ShardState& parent) {
  return state.split().stage() == proto::SPLIT_COPIED && parent.split().stage() >= proto::SPLIT_SEALED &&
         decode_log_point(state.split().seal()) == decode_log_point(parent.split().seal());
}

bool should_log_split_stage(const proto::ShardState& state, proto::SplitStage requested_stage) {
  const proto::SplitStage stage = state.split().stage();
  // A child that has restarted from outdated disks completes its copy again.
  const bool is_incomplete = accepts_imports(state) && stage != proto::SPLIT_COPIED;
  return stage < requested_stage && (requested_stage != proto::SPLIT_OPEN || !is_incomplete);
}

Status check_split_permits_change(const proto::FilterChangeRecord& record,
                                  proto::SplitStage requested_stage) {
  if (requested_stage == proto::SPLIT_SEALED && record.has_start() &&
      record.start().definition().document_id().empty() &&
      (!record.start().shard_versions().empty() || !has_cluster_version(ClusterVersion::kRelease040))) {
    return make_error(ErrorCode::kNotPrimary,
                      "the shard starts no update or delete by filter until its split has ended");
  }
  return {};
}

Status apply_split_stage(proto::SplitStage stage, LogPoint point, proto::ShardState& state) {
  if (stage <= state.split().stage()) {
    return {};
  }
  if (stage == proto::SPLIT_SEALED) {
    DRIFTLESS_RETURN_IF_ERROR(check_seal(state));
  }
  proto::SplitState& split = *state.mutable_split();
  if (stage == proto::SPLIT_OPEN) {
    split.set_request_position_offset(split.source_request_position() - to_underlying(point.position));
  } else if (split.stage() < proto::SPLIT_SEALED) {
    *split.mutable_seal() = encode_log_point(point);
  }
  split.set_stage(stage);
  split.set_stage_position(to_underlying(point.position));
  return {};
}

proto::SplitReport make_split_report(const proto::ShardState& state, LogPosition stable_position) {
  const proto::SplitState& split = state.split();
  proto::SplitReport report;
  if (LogPosition{split.stage_position()} > stable_position) {
    return report;
  }
  report.set_stage(split.stage());
  if (split.stage() == proto::SPLIT_COPIED || split.stage() >= proto::SPLIT_SEALED) {
    *report.mutable_seal() = split.seal();
    report.set_passage_count(state.passage_count());
  }
  return report;
}

}  // namespace driftless
