// Drives the migration's state machines from a seed. A shard is one linearizable log, which tests/simulator
// checks. Every message may be lost, duplicated or delayed for any time, and every process may crash between
// any two steps.
#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <map>
#include <random>
#include <set>

#include "common/hash.h"
#include "migration/moves/coordinator.h"
#include "migration/moves/protocol.h"

namespace driftless {
namespace {

constexpr int kMaxStepCount = 400'000;
constexpr int kStepCountAfterEnd = 3000;
constexpr size_t kMaxDamagedTextCount = 12;

struct SimulatedPassage {
  Version version = 0;
  uint64_t content = 0;
};

struct SimulatedShard {
  // The applied log.
  std::map<std::string, SimulatedPassage> passages;
  Version last_version = 0;
  proto::MigrationState state;

  bool is_migrating() const {
    return state.stage() != proto::MIGRATION_NOT_STARTED && state.stage() != proto::MIGRATION_FINISHED;
  }
};

// What a crash of the primary loses.
struct SimulatedPrimary {
  std::optional<proto::MigrationCommand> command;
  std::optional<proto::ShardCensus> census;
};

struct SimulatedRead {
  ShardMap map;
  std::vector<ShardId> remaining_shards;
  std::multimap<std::string, uint64_t> result;
  uint64_t write_count = 0;  // At its start.
};

struct SimulationOptions {
  bool checks_legacy_reads = true;
  // Before any shard is sealed, one returns to its state before the migration.
  bool loses_copies = false;
  bool damages_copy = false;
  // Texts become unreadable, and the operator deletes their passages.
  bool damages_texts = false;
  bool refuses_late_copies = true;
};

class MigrationSimulation {
 public:
  MigrationSimulation(uint64_t seed, SimulationOptions options) : random_(seed), options_(options) {
    for (int count = 0; count < 60; ++count) {
      const std::string id = draw_id();
      SimulatedShard& shard = get_shard(stored_map_.find_passage_shard(id));
      shard.last_version += 1 + draw_index(draw_index(4) == 0 ? 500 : 2);
      shard.passages[id] = {shard.last_version, expected_contents_[id] = random_()};
      max_legacy_version_ = std::max(max_legacy_version_, shard.last_version);
    }
    legacy_shards_ = shards_;
  }

  void run_simulation() {
    int remaining_count = kStepCountAfterEnd;
    for (int step = 0; step < kMaxStepCount && remaining_count > 0 && violation_.empty(); ++step) {
      run_step();
      remaining_count -= !stored_map_.is_migrating() || !blocked_reason_.empty() ? 1 : 0;
    }
    check_final_state();
  }

  const std::string& get_violation() const { return violation_; }
  const std::string& get_blocked_reason() const { return blocked_reason_; }
  bool has_damaged_copy() const { return has_damaged_copy_; }
  int get_removed_copy_count() const { return removed_copy_count_; }
  int get_repeated_attempt_delete_count() const { return repeated_attempt_delete_count_; }
  int get_legacy_read_count() const { return legacy_read_count_; }
  uint32_t get_attempt() const { return shards_.front().state.attempt(); }

 private:
  size_t draw_index(size_t count) { return random_() % count; }
  ShardId draw_shard() { return ShardId{static_cast<uint32_t>(draw_index(shard_count_))}; }
  std::string draw_id() {
    const size_t name = draw_index(8);
    return draw_index(4) == 0 ? fmt::format("plain-{}", draw_index(20))
                              : fmt::format("contract-{}#{}", name, draw_index(9) * 20'000);
  }
  SimulatedShard& get_shard(ShardId shard) { return shards_[to_underlying(shard)]; }
  void check_invariant(bool holds, std::string_view description) {
    violation_ = violation_.empty() && !holds ? description : violation_;
  }

  void run_step() {
    apply_entry(draw_shard());
    const size_t choice = draw_index(100);
    if (choice < 40) {
      deliver_message();
    } else if (choice < 48) {
      run_controller();
    } else if (choice < 64) {
      run_primary(draw_shard());
    } else if (choice < 94) {
      continue_read(reads_[draw_index(reads_.size())]);
    } else if (choice < 96) {
      gateway_maps_[draw_index(gateway_maps_.size())] = stored_map_;
    } else if (choice < 98) {
      write_passage();
      damage_text();
      delete_damaged_passage();
      resend_late_copy();
    } else if (draw_index(8) == 0) {
      inject_fault();
    }
  }

  void inject_fault() {
    const ShardId shard = draw_shard();
    primaries_[to_underlying(shard)] = {};
    if (draw_index(3) == 0) {
      coordinator_ = std::make_shared<MigrationCoordinator>(shard_count_);
    }
    // No protocol survives the loss of all replicas after the census, so this one precedes it.
    const auto is_copying = [](const SimulatedShard& other) {
      return other.state.attempt() == 0 && other.state.frozen_version() != 0;
    };
    if (options_.loses_copies && std::ranges::any_of(shards_, is_copying) &&
        get_shard(shard).state.attempt() == 1) {
      get_shard(shard) = legacy_shards_[to_underlying(shard)];
    }
  }

  void damage_text() {
    const ShardId shard = draw_shard();
    const SimulatedShard& source = get_shard(shard);
    if (!options_.damages_texts || damaged_ids_.size() >= kMaxDamagedTextCount ||
        source.state.stage() != proto::MIGRATION_FROZEN || draw_index(4) != 0) {
      return;
    }
    Version last_version = 0;
    if (const auto page = read_page(shard, source.state.copied_version(), last_version); !page.empty()) {
      damaged_ids_.insert(page.begin()->second);
    }
  }

  void delete_damaged_passage() {
    for (const std::string& id : damaged_ids_) {
      const ShardId shard_id = ShardMap::create_legacy(shard_count_).find_passage_shard(id);
      SimulatedShard& shard = get_shard(shard_id);
      const auto passage = shard.passages.find(id);
      if (passage == shard.passages.end() || !may_delete_passage(shard.state, passage->second.version)) {
        continue;
      }
      proto::MigrationStep step;
      step.mutable_delete_damaged()->set_version(passage->second.version);
      propose_batch(shard_id, [this, &shard, id, step, is_step = accepts_delete_step(shard.state)] {
        ShardCounters counters;
        if ((is_step ? apply_migration_step(step, shard.state, counters) : shard.is_migrating()) &&
            shard.passages.erase(id) != 0) {
          repeated_attempt_delete_count_ += is_step ? 0 : 1;
          expected_contents_.erase(id);
          ++write_count_;
        }
      });
    }
  }

  // As from a deposed primary, at the worst time.
  void resend_late_copy() {
    for (const std::string& id : damaged_ids_) {
      if (sent_copies_.contains(id) &&
          get_shard(compute_shard(id, shard_count_)).state.stage() >= proto::MIGRATION_SEALED) {
        sent_copies_.extract(id).mapped()();
      }
    }
  }

  // As propose_unless_closed(). The entry is applied later, but in the order of the log.
  void propose_batch(ShardId shard, std::function<void()> apply) {
    if (!options_.refuses_late_copies || !is_closed(get_shard(shard).state)) {
      append_entry(shard, std::move(apply));
    }
  }

  void append_entry(ShardId shard, std::function<void()> apply) {
    unapplied_entries_[to_underlying(shard)].push_back(std::move(apply));
  }

  void apply_entry(ShardId shard) {
    if (auto& entries = unapplied_entries_[to_underlying(shard)]; !entries.empty()) {
      const std::function<void()> apply = std::move(entries.front());
      entries.pop_front();
      apply();
    }
  }

  void remove_orphaned_copies(ShardId shard, const proto::MigrationStep& step) {
    std::vector<std::pair<std::string, Version>> orphans;
    for (const auto& [id, passage] : get_shard(shard).passages) {
      if (const auto source = MoveRules(shard, get_shard(shard).state).find_source(id, passage.version);
          source && !get_shard(*source).passages.contains(id) && may_remove_copy(get_shard(*source).state)) {
        orphans.emplace_back(id, passage.version);
      }
    }
    send_message([=, this] {
      append_entry(shard, [=, this] {
        SimulatedShard& destination = get_shard(shard);
        for (const auto& [id, version] : orphans) {
          if (destination.is_migrating() && destination.passages.contains(id) &&
              destination.passages.at(id).version == version) {
            destination.passages.erase(id);
            ++removed_copy_count_;
          }
        }
        propose_step(shard, step);
      });
    });
  }

  void send_message(std::function<void()> deliver) { messages_.push_back(std::move(deliver)); }

  // Mostly a recent message, so that some stay in flight until long after the end.
  void deliver_message() {
    if (messages_.empty()) {
      return;
    }
    const size_t window = draw_index(20) == 0 ? messages_.size() : std::min<size_t>(messages_.size(), 12);
    const auto message = messages_.end() - 1 - static_cast<ptrdiff_t>(draw_index(window));
    const std::function<void()> deliver = *message;
    if (draw_index(10) != 0) {
      messages_.erase(message);
    }
    if (draw_index(10) != 0) {
      deliver();
    }
  }

  void run_controller() {
    const MigrationPlan plan = coordinator_->plan_migration();
    blocked_reason_ = plan.progress.blocked_reason.empty() ? blocked_reason_ : plan.progress.blocked_reason;
    if (plan.shard_map.get_version() > stored_map_.get_version()) {
      stored_map_ = plan.shard_map;
    }
    const ShardId shard = draw_shard();
    send_message([this, shard, command = plan.command, coordinator = coordinator_] {
      primaries_[to_underlying(shard)].command = command;
      // A controller has one call in flight for each node, so its replies keep their order.
      coordinator->record_report(create_report(shard));
    });
  }

  proto::ShardMigrationReport create_report(ShardId shard) {
    proto::ShardMigrationReport report;
    report.set_shard(to_underlying(shard));
    report.set_last_version(get_shard(shard).last_version);
    *report.mutable_state() = get_shard(shard).state;
    if (const auto& census = primaries_[to_underlying(shard)].census) {
      *report.mutable_census() = *census;
    }
    return report;
  }

  void run_primary(ShardId shard) {
    SimulatedPrimary& primary = primaries_[to_underlying(shard)];
    if (!primary.command) {
      return;
    }
    ShardTask task = plan_shard_task(*primary.command, create_report(shard));
    if (task.kind == ShardTask::Kind::kLogStep) {
      propose_step(shard, task.step);
    } else if (task.kind == ShardTask::Kind::kCopy) {
      copy_page(shard, std::move(task.step));
    } else if (task.kind == ShardTask::Kind::kRemoveCopies) {
      remove_orphaned_copies(shard, task.step);
    } else if (task.kind == ShardTask::Kind::kSweep) {
      sweep_page(shard, std::move(task.step));
    } else if (task.kind == ShardTask::Kind::kCount) {
      primary.census.emplace().set_attempt(task.census_attempt);
      for (const auto& [id, passage] : get_shard(shard).passages) {
        MoveRules(shard, get_shard(shard).state)
            .add_to_census(*primary.census, id, passage.version, passage.content);
      }
    }
  }

  // Returns the next few passages that move, and sets last_version to the end of that page.
  std::map<Version, std::string> read_page(ShardId shard, Version after_version, Version& last_version) {
    const SimulatedShard& source = get_shard(shard);
    std::map<Version, std::string> page;
    for (const auto& [id, passage] : source.passages) {
      if (passage.version > after_version &&
          MoveRules(shard, source.state).find_destination(id, passage.version)) {
        page[passage.version] = id;
      }
    }
    last_version = source.state.frozen_version();
    while (page.size() > 3) {
      page.erase(std::prev(page.end()));
      last_version = page.rbegin()->first;
    }
    return page;
  }

  void copy_page(ShardId shard, proto::MigrationStep step) {
    Version last_version = 0;
    const auto page = read_page(shard, get_shard(shard).state.copied_version(), last_version);
    if (std::ranges::any_of(page, [&](const auto& entry) { return damaged_ids_.contains(entry.second); })) {
      return;
    }
    step.mutable_copy_progress()->set_copied_version(last_version);
    const auto pending_ids = std::make_shared<std::map<Version, std::string>>(page);
    for (const auto& [version, id] : page) {
      const ShardId destination =
          MoveRules(shard, get_shard(shard).state).find_destination(id, version).value();
      const auto deliver = [=, this, version = version, id = id,
                            content = get_shard(shard).passages.at(id).content] {
        propose_batch(destination, [=, this] {
          if (store_copy(get_shard(destination), id, content, step.version_floor()) &&
              pending_ids->erase(version) != 0 && pending_ids->empty()) {
            propose_step(shard, step);
          }
        });
      };
      send_message(deliver);
      sent_copies_[id] = deliver;
    }
    if (page.empty()) {
      propose_step(shard, step);
    }
  }

  // As a WriteBatch with a migration_version_floor.
  bool store_copy(SimulatedShard& shard, const std::string& id, uint64_t content, Version version_floor) {
    if (shard.is_migrating() && !shard.passages.contains(id)) {
      const bool is_damaged = options_.damages_copy && !std::exchange(has_damaged_copy_, true);
      shard.last_version = std::max(shard.last_version, version_floor) + 1;
      shard.passages[id] = {shard.last_version, content + (is_damaged ? 1 : 0)};
    }
    return shard.is_migrating();
  }

  void sweep_page(ShardId shard, proto::MigrationStep step) {
    Version last_version = 0;
    proto::MigrationStep::Sweep& sweep = *step.mutable_sweep();
    for (const auto& [version, id] : read_page(shard, sweep.after_version(), last_version)) {
      sweep.add_outgoing_versions(version);
    }
    sweep.set_last_version(last_version);
    sweep.set_is_last(last_version == get_shard(shard).state.frozen_version());
    propose_step(shard, step);
  }

  void propose_step(ShardId shard_id, const proto::MigrationStep& step) {
    const auto apply_step = [this, shard_id, step] {
      SimulatedShard& shard = get_shard(shard_id);
      ShardCounters counters{shard.last_version, shard.passages.size()};
      if (!apply_migration_step(step, shard.state, counters)) {
        return;
      }
      shard.last_version = counters.last_version;
      std::erase_if(shard.passages, [&](const auto& entry) {
        const auto& [id, passage] = entry;
        if (std::ranges::count(step.sweep().outgoing_versions(), passage.version) == 0) {
          return false;
        }
        const auto& copies = get_shard(compute_shard(id, shard_count_)).passages;
        check_invariant(
            &copies != &shard.passages && copies.contains(id) && copies.at(id).content == passage.content,
            "a passage without an equal copy was deleted");
        return true;
      });
    };
    send_message([=, this] { append_entry(shard_id, apply_step); });
  }

  // Reads one shard in each step, like a count or a search.
  void continue_read(std::optional<SimulatedRead>& read) {
    if (!read) {
      const ShardMap& map = gateway_maps_[draw_index(gateway_maps_.size())];
      read = {map, {map.get_shards().begin(), map.get_shards().end()}, {}, write_count_};
      std::ranges::shuffle(read->remaining_shards, random_);
    } else if (!read->remaining_shards.empty()) {
      const ShardId shard_id = read->remaining_shards.back();
      read->remaining_shards.pop_back();
      const SimulatedShard& shard = get_shard(shard_id);
      for (const auto& [id, passage] : shard.passages) {
        if (!shard.is_migrating() || !MoveRules(shard_id, shard.state).is_hidden(id, passage.version)) {
          // A get looks only where the map says.
          read->result.emplace(id, read->map.find_passage_shard(id) == shard_id ? passage.content : 0);
        }
      }
    } else {
      const bool is_legacy = read->map.is_legacy();
      // Only the delete of a damaged passage can overlap a valid legacy read.
      if (is_legacy
              ? (!options_.checks_legacy_reads || is_legacy_read_valid(get_shard(draw_shard()).state)) &&
                    (!options_.damages_texts || read->write_count == write_count_)
              : read->write_count == write_count_) {
        check_invariant(std::ranges::equal(read->result, expected_contents_), "a read is not exact");
        legacy_read_count_ += is_legacy ? 1 : 0;
      }
      read.reset();
    }
  }

  void write_passage() {
    const ShardMap& map = gateway_maps_[draw_index(gateway_maps_.size())];
    if (map.is_migrating()) {
      return;
    }
    const std::string id = draw_id();
    SimulatedShard& shard = get_shard(map.find_passage_shard(id));
    check_invariant(shard.state.stage() == proto::MIGRATION_FINISHED,
                    "a write has reached a migrating shard");
    check_invariant(++shard.last_version > max_legacy_version_, "a version was issued twice");
    ++write_count_;
    written_ids_.push_back(id);
    if (draw_index(2) == 0) {
      shard.passages[id] = {shard.last_version, expected_contents_[id] = random_()};
    } else {
      shard.passages.erase(id);
      expected_contents_.erase(id);
    }
  }

  void check_final_state() {
    if (!blocked_reason_.empty()) {
      check_invariant(stored_map_.is_legacy(), "a blocked migration has switched");
      return;
    }
    check_invariant(!stored_map_.is_migrating(), "the migration has not finished");
    std::multimap<std::string, uint64_t> contents;
    for (const ShardId shard : stored_map_.get_shards()) {
      const auto& legacy_passages = legacy_shards_[to_underlying(shard)].passages;
      for (const auto& [id, passage] : get_shard(shard).passages) {
        contents.emplace(id, passage.content);
        check_invariant(stored_map_.find_passage_shard(id) == shard, "a passage is on the wrong shard");
        const bool is_unchanged = legacy_passages.contains(id) && std::ranges::count(written_ids_, id) == 0;
        check_invariant(is_unchanged ? passage.version == legacy_passages.at(id).version
                                     : passage.version > max_legacy_version_,
                        "a passage has a wrong version");
      }
    }
    check_invariant(std::ranges::equal(contents, expected_contents_), "the passages differ at the end");
  }

  std::mt19937_64 random_;
  const SimulationOptions options_;
  const uint32_t shard_count_ = 1 + draw_index(5);
  std::vector<SimulatedShard> shards_{shard_count_};
  std::vector<SimulatedShard> legacy_shards_;
  std::vector<SimulatedPrimary> primaries_{shard_count_};
  std::shared_ptr<MigrationCoordinator> coordinator_ = std::make_shared<MigrationCoordinator>(shard_count_);
  ShardMap stored_map_ = ShardMap::create_legacy(shard_count_);
  std::vector<ShardMap> gateway_maps_{3, stored_map_};
  std::array<std::optional<SimulatedRead>, 4> reads_;
  std::vector<std::function<void()>> messages_;
  std::vector<std::deque<std::function<void()>>> unapplied_entries_{shard_count_};
  std::set<std::string> damaged_ids_;
  std::map<std::string, std::function<void()>> sent_copies_;  // By ID.

  std::map<std::string, uint64_t> expected_contents_;
  std::vector<std::string> written_ids_;
  Version max_legacy_version_ = 0;
  uint64_t write_count_ = 0;
  int legacy_read_count_ = 0;
  int removed_copy_count_ = 0;
  int repeated_attempt_delete_count_ = 0;
  bool has_damaged_copy_ = false;
  std::string blocked_reason_;
  std::string violation_;
};

TEST(MigrationSimulation, keeps_every_read_exact_and_finishes_despite_crashes) {
  int legacy_read_count = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    MigrationSimulation simulation(seed, {});
    simulation.run_simulation();
    ASSERT_EQ(simulation.get_violation() + simulation.get_blocked_reason(), "") << "seed=" << seed;
    ASSERT_EQ(simulation.get_attempt(), 1) << "seed=" << seed;
    legacy_read_count += simulation.get_legacy_read_count();
  }
  EXPECT_GT(legacy_read_count, 3000);
}

TEST(MigrationSimulation, copies_again_what_a_shard_has_lost) {
  int repeated_count = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    MigrationSimulation simulation(seed, {.loses_copies = true});
    simulation.run_simulation();
    ASSERT_EQ(simulation.get_violation() + simulation.get_blocked_reason(), "") << "seed=" << seed;
    repeated_count += simulation.get_attempt() > 1 ? 1 : 0;
  }
  EXPECT_GT(repeated_count, 0);
}

TEST(MigrationSimulation, deletes_nothing_if_a_copy_differs) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    MigrationSimulation simulation(seed, {.damages_copy = true});
    simulation.run_simulation();
    if (simulation.has_damaged_copy() && simulation.get_blocked_reason().empty()) {
      // Each new controller repeats the copy before it reports the mismatch.
      ASSERT_EQ(simulation.get_violation(), "the migration has not finished") << "seed=" << seed;
    } else {
      ASSERT_EQ(simulation.get_violation(), "") << "seed=" << seed;
    }
  }
}

TEST(MigrationSimulation, finishes_without_the_damaged_passages_that_were_deleted) {
  int removed_copy_count = 0;
  int repeated_attempt_delete_count = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    MigrationSimulation simulation(seed, {.damages_texts = true});
    simulation.run_simulation();
    ASSERT_EQ(simulation.get_violation() + simulation.get_blocked_reason(), "") << "seed=" << seed;
    removed_copy_count += simulation.get_removed_copy_count();
    repeated_attempt_delete_count += simulation.get_repeated_attempt_delete_count();
  }
  EXPECT_GT(removed_copy_count, 100);
  EXPECT_GT(repeated_attempt_delete_count, 100);
}

TEST(MigrationSimulation, revives_a_deleted_passage_if_shards_accept_late_copies) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    MigrationSimulation simulation(seed, {.damages_texts = true, .refuses_late_copies = false});
    simulation.run_simulation();
    if (!simulation.get_violation().empty()) {
      return;
    }
  }
  FAIL() << "no seed has a late copy";
}

TEST(MigrationSimulation, finds_wrong_reads_without_the_gateways_check) {
  int violation_count = 0;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    MigrationSimulation simulation(seed, {.checks_legacy_reads = false});
    simulation.run_simulation();
    violation_count += simulation.get_violation() == "a read is not exact" ? 1 : 0;
  }
  EXPECT_GT(violation_count, 10);
}

}  // namespace
}  // namespace driftless
