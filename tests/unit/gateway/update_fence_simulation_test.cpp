// Adds attachments while updates put their e-mails behind a wall. Starts arrive in any order or never, and
// fences at any time. After an update that reports success, none of its matter's passages is outside the
// wall.
#include <gtest/gtest.h>

#include <random>

#include "gateway/changes/change_attempt.h"
#include "gateway/changes/update_fence.h"
#include "replication/update_history.h"
#include "storage/changes/step_planner.h"
#include "unit/gateway/memory_shard.h"

namespace driftless {
namespace {

constexpr uint32_t kFencedShardCount = 3;

std::string format_matter(uint64_t matter, bool is_walled) {
  return fmt::format(R"({{"matter":{},"wall":{}}})", matter, is_walled ? 1 : 0);
}

struct FenceCoverage {
  size_t success_count = 0;
  size_t fence_count = 0;
  size_t attachment_count = 0;
  size_t rejection_count = 0;
  size_t confirmation_count = 0;
};

class UpdateFenceSimulation {
 public:
  UpdateFenceSimulation(uint64_t seed, FenceCoverage& coverage) : generator_(seed), coverage_(coverage) {}

  void run() {
    for (int step = 0; step < 600; ++step) {
      if (const uint64_t choice = draw(20); updates_.empty() || choice == 0) {
        add_matter();
      } else if (choice < 7) {
        advance_update(draw_recent_matter());
      } else if (choice < 10) {
        apply_step(ShardId{static_cast<uint32_t>(draw(kFencedShardCount))});
      } else {
        advance_attachment(attachments_[draw(attachments_.size())]);
      }
    }
    for (uint64_t matter = 0; matter < updates_.size(); ++matter) {
      check_matter(matter);
    }
  }

 private:
  struct Update {
    ChangeAttempt attempt;
    std::vector<ShardId> unstarted_shards;
  };
  struct Attachment {
    uint64_t matter = 0;
    ShardId shard{};
    std::optional<proto::UpdateReport> report;  // Of its own shard.
    bool is_admitted = false;
  };

  uint64_t draw(uint64_t count) { return generator_() % count; }
  uint64_t draw_recent_matter() { return updates_.size() - 1 - draw(std::min<size_t>(3, updates_.size())); }
  static ShardId get_email_shard(uint64_t matter) {
    return ShardId{static_cast<uint32_t>(matter % kFencedShardCount)};
  }
  MemoryShard& get_store(ShardId shard) { return stores_[to_underlying(shard)]; }
  ChangeCache& get_cache(ShardId shard) { return caches_[to_underlying(shard)]; }

  void put_passage(ShardId shard, const std::string& id, uint64_t matter) {
    proto::LogRecord record;
    proto::Mutation& put = *record.mutable_write()->add_mutations();
    put.set_id(id);
    put.set_metadata(format_matter(matter, false));
    ASSERT_FALSE(get_store(shard).apply_record(record, get_cache(shard)));
  }

  void commit_change(ShardId shard, proto::FilterChangeRecord change) {
    proto::LogRecord record;
    *record.mutable_filter_change() = std::move(change);
    get_store(shard).apply_record(record, get_cache(shard));
  }

  proto::FilterChangeOutcome read_outcome(ShardId shard, uint64_t matter) {
    return find_change(get_store(shard), get_store(shard).get_state(), std::to_string(matter)).value();
  }

  void add_matter() {
    const uint64_t matter = updates_.size();
    put_passage(get_email_shard(matter), fmt::format("email{}", matter), matter);
    updates_.push_back(
        {ChangeAttempt(std::to_string(matter), ShardId{static_cast<uint32_t>(draw(kFencedShardCount))})});
  }

  // An attempt surveys all shards, and starts on the anchor and then on the others. It may be replaced by a
  // retry.
  void advance_update(uint64_t matter) {
    auto& [attempt, unstarted_shards] = updates_[matter];
    if (attempt.get_surveys().empty() || draw(10) == 0) {
      attempt = ChangeAttempt(attempt.get_change_id(), attempt.get_anchor());
      for (uint32_t index = 0; index < kFencedShardCount; ++index) {
        const proto::ShardState& state = get_store(ShardId{index}).get_state();
        proto::FilterChangeSurveyResponse survey;
        *survey.mutable_outcome() = read_outcome(ShardId{index}, matter);
        survey.set_last_version(state.last_version());
        for (const proto::UnconfirmedUpdate& update : state.update_history().unconfirmed_updates()) {
          survey.add_unconfirmed_change_ids(update.change_id());
        }
        attempt.record_survey(ShardId{index}, std::move(survey));
      }
      unstarted_shards = attempt.list_unstarted_shards();
      std::ranges::shuffle(unstarted_shards, generator_);
      std::ranges::stable_partition(
          unstarted_shards, [&](ShardId shard) { return shard != updates_[matter].attempt.get_anchor(); });
    } else if (!unstarted_shards.empty()) {
      proto::FilterChangeDefinition definition;
      definition.set_filter(fmt::format(R"({{"matter":{}}})", matter));
      definition.set_awaits_declarations(true);
      definition.mutable_update()->set_assignments(R"({"wall":1})");
      const proto::FilterChangeRecord record = attempt.make_start_record(unstarted_shards.back(), definition);
      coverage_.confirmation_count += record.start().confirmed_change_ids_size();
      commit_change(unstarted_shards.back(), record);
      unstarted_shards.pop_back();
    }
  }

  void apply_step(ShardId shard) {
    const MemoryShard& store = get_store(shard);
    if (store.get_state().filter_changes().empty()) {
      return;
    }
    ChangeQueue queue = ChangeQueue::load(store, get_cache(shard), store.get_state()).value();
    const ChangeCandidates candidates = scan_candidates(store, queue.get_changes().front(), 100000).value();
    const StepLimits limits{
        .passage_count = 100, .cost_bytes = 100000, .cluster_version = ClusterVersion::kRelease040};
    proto::FilterChangeRecord record;
    record.set_change_id(store.get_state().filter_changes(0).change_id());
    *record.mutable_step() =
        plan_step(store, queue, get_cache(shard), 0, candidates, {}, limits).value().step;
    commit_change(shard, record);
  }

  // It reads its own shard, reads the e-mail, and writes.
  void advance_attachment(Attachment& attachment) {
    if (!attachment.report) {
      attachment = {draw_recent_matter(), ShardId{static_cast<uint32_t>(draw(kFencedShardCount))}};
      attachment.report = make_update_report(get_store(attachment.shard).get_state(), field_mask_);
      return;
    }
    if (attachment.is_admitted) {
      if (attachment.report->last_update_version() ==
          find_last_update_version(get_store(attachment.shard).get_state(), field_mask_)) {
        put_passage(attachment.shard, fmt::format("attachment{}", coverage_.attachment_count++),
                    attachment.matter);
      } else {
        ++coverage_.rejection_count;
      }
      attachment = {};
      return;
    }
    const ShardId email_shard = get_email_shard(attachment.matter);
    const MemoryShard& store = get_store(email_shard);
    const proto::UpdateReport report = make_update_report(store.get_state(), field_mask_);
    const auto& started_ids = attachment.report->unconfirmed_change_ids();
    const std::set<std::string> late_ids =
        list_late_updates({started_ids.begin(), started_ids.end()}, report);
    attachment.is_admitted = late_ids.empty() && !report.has_running_update() &&
                             store.get_records().at(fmt::format("email{}", attachment.matter)).metadata ==
                                 format_matter(attachment.matter, false);
    if (!late_ids.empty() && draw(4) == 0) {
      ++coverage_.fence_count;
      commit_change(email_shard, make_fence_record(*late_ids.begin()));
    }
    if (!attachment.is_admitted) {
      attachment = {};
    }
  }

  void check_matter(uint64_t matter) {
    for (uint32_t index = 0; index < kFencedShardCount; ++index) {
      const proto::FilterChangeProgress progress = read_outcome(ShardId{index}, matter).progress();
      if (progress.stage() != proto::FilterChangeProgress::FINISHED || progress.has_skipped_matches()) {
        return;
      }
    }
    ++coverage_.success_count;
    for (const MemoryShard& store : stores_) {
      for (const auto& [id, record] : store.get_records()) {
        EXPECT_NE(record.metadata, format_matter(matter, false)) << id;
      }
    }
  }

  std::mt19937_64 generator_;
  FenceCoverage& coverage_;
  const uint64_t field_mask_ = compute_field_mask(WallFields::value_type{"wall"});
  std::array<MemoryShard, kFencedShardCount> stores_;
  std::array<ChangeCache, kFencedShardCount> caches_;
  std::vector<Update> updates_;  // By their matter.
  std::array<Attachment, 3> attachments_;
};

TEST(UpdateFenceSimulationTest, successful_update_leaves_no_attachment_outside_the_wall_of_its_email) {
  FenceCoverage coverage;
  for (uint64_t seed = 0; seed < 100 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    UpdateFenceSimulation(seed, coverage).run();
  }
  for (const size_t count : {coverage.success_count, coverage.fence_count, coverage.attachment_count,
                             coverage.rejection_count, coverage.confirmation_count}) {
    EXPECT_GT(count, 0U);
  }
}

}  // namespace
}  // namespace driftless
