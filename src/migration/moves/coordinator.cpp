#include "migration/moves/coordinator.h"

#include <algorithm>
#include <utility>

#include "migration/moves/protocol.h"
#include "proto/shard_map.pb.h"

namespace driftless {
namespace {

using Command = proto::MigrationCommand;
using Report = proto::ShardMigrationReport;

// A repeated copy restores what a shard has lost with all its replicas, and removes the copies of deleted
// passages. It removes no other mismatch.
constexpr uint32_t kMaxRepeatedCopyCount = 3;

auto has_reached(proto::MigrationStage stage) {
  return [stage](const Report& report) { return report.state().stage() >= stage; };
}

// Below 1 unless is_complete.
double compute_share(Version version, Version last_version, bool is_complete) {
  return is_complete
             ? 1
             : static_cast<double>(std::min(version, last_version)) / static_cast<double>(last_version + 1);
}

ShardMap create_switched_map(uint32_t shard_count, bool is_finished) {
  proto::ShardMap map;
  map.set_version(is_finished ? 2 : 1);
  map.set_bucket_count(shard_count);
  map.set_is_migrating(!is_finished);
  return ShardMap::decode(map).value();
}

}  // namespace

void MigrationCoordinator::record_report(Report report) {
  attempt_ = std::max(attempt_, report.state().attempt());
  reports_.at(report.shard()) = std::move(report);
}

template <typename GetShare>
bool MigrationCoordinator::check_completion(std::string_view stage, MigrationProgress& progress,
                                            GetShare get_share) const {
  progress = {.stage = stage};
  for (uint32_t shard = 0; shard < reports_.size(); ++shard) {
    const double share = get_share(reports_[shard]);
    progress.progress += share / static_cast<double>(reports_.size());
    if (share < 1 && !progress.awaited_shard) {
      progress.awaited_shard = ShardId{shard};
    }
  }
  return !progress.awaited_shard;
}

std::string MigrationCoordinator::compare_censuses() const {
  std::vector<proto::PassageSum> copies(reports_.size());  // By their source.
  for (const Report& report : reports_) {
    for (const auto& [source, sum] : report.census().incoming()) {
      copies.at(source).set_count(copies.at(source).count() + sum.count());
      copies.at(source).set_digest(copies.at(source).digest() + sum.digest());
    }
  }
  for (size_t shard = 0; shard < reports_.size(); ++shard) {
    const proto::PassageSum& outgoing = reports_[shard].census().outgoing();
    if ((outgoing.count() != 0 || !was_empty_at_freeze(reports_[shard].state())) &&
        (outgoing.count() != copies[shard].count() || outgoing.digest() != copies[shard].digest())) {
      return fmt::format(
          "the copies of the passages of shard {} differ: expected count={} digest={:016x}, actual count={} "
          "digest={:016x}",
          shard, outgoing.count(), outgoing.digest(), copies[shard].count(), copies[shard].digest());
    }
  }
  return {};
}

std::optional<Command::Goal> MigrationCoordinator::plan_copy(MigrationProgress& progress) {
  const auto get_copied_share = [this](const Report& report) {
    const proto::MigrationState& state = report.state();
    return state.attempt() != attempt_ ? 0
                                       : compute_share(state.copied_version(), state.frozen_version(),
                                                       state.copied_version() >= state.frozen_version());
  };
  if (!check_completion("copying", progress, get_copied_share)) {
    // A shard has lost its progress, and a closed one would refuse its copies.
    if (std::ranges::any_of(reports_, [this](const Report& report) {
          return report.state().attempt() == attempt_ && is_closed(report.state());
        })) {
      ++attempt_;
    }
    return Command::COPY;
  }
  if (!check_completion("verifying", progress,
                        [this](const Report& report) { return report.census().attempt() == attempt_; })) {
    return Command::COUNT;
  }
  std::string mismatch = compare_censuses();
  if (mismatch.empty()) {
    return std::nullopt;
  }
  if (std::exchange(last_mismatch_, mismatch) != mismatch) {
    mismatch_count_ = 0;
  }
  if (mismatch_count_ == kMaxRepeatedCopyCount) {
    progress.blocked_reason = std::move(mismatch);
    return Command::COUNT;
  }
  ++mismatch_count_;
  ++attempt_;
  progress = {.stage = "copying"};
  return Command::COPY;
}

MigrationPlan MigrationCoordinator::plan_migration() {
  const auto shard_count = static_cast<uint32_t>(reports_.size());
  MigrationPlan plan{.shard_map = ShardMap::create_legacy(shard_count)};
  Command& command = plan.command;
  const auto finish_plan = [&](Command::Goal goal) {
    command.set_goal(goal);
    command.set_attempt(attempt_);
    return std::move(plan);
  };
  command.set_shard_count(shard_count);
  if (!check_completion("starting", plan.progress, has_reached(proto::MIGRATION_FROZEN))) {
    return finish_plan(Command::FREEZE);
  }
  for (const Report& report : reports_) {
    command.set_version_floor(std::max(command.version_floor(), report.state().frozen_version()));
  }
  // A sweep proves that the copies were complete, and makes the sums differ.
  if (std::ranges::none_of(reports_, has_reached(proto::MIGRATION_SWEEPING))) {
    if (const std::optional<Command::Goal> goal = plan_copy(plan.progress)) {
      return finish_plan(*goal);
    }
  }
  if (!check_completion("switching", plan.progress, has_reached(proto::MIGRATION_SEALED))) {
    return finish_plan(Command::SEAL);
  }
  if (!check_completion("switching", plan.progress, has_reached(proto::MIGRATION_SWITCHED))) {
    return finish_plan(Command::SWITCH);
  }
  plan.shard_map = create_switched_map(shard_count, /*is_finished=*/false);
  const auto get_swept_share = [](const Report& report) {
    return compute_share(report.state().swept_version(), report.last_version(),
                         has_reached(proto::MIGRATION_SWEPT)(report));
  };
  if (!check_completion("deleting", plan.progress, get_swept_share)) {
    for (const Report& report : reports_) {
      command.mutable_unfinished_document_hashes()->MergeFrom(report.state().unfinished_document_hashes());
    }
    return finish_plan(Command::SWEEP);
  }
  if (check_completion("finishing", plan.progress, has_reached(proto::MIGRATION_FINISHED))) {
    plan.shard_map = create_switched_map(shard_count, /*is_finished=*/true);
  }
  return finish_plan(Command::FINISH);
}

}  // namespace driftless
