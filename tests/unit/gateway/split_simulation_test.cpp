// Drives the splits of a cluster on the real stores of two nodes, one of which lags. Reports, requests,
// imports and writes are delayed or lost, gateways have old maps, and the copy moves between the nodes.
#include <gmock/gmock.h>

#include <random>

#include "common/passages/document_id.h"
#include "gateway/write/batch_division.h"
#include "placement/split_planning.h"
#include "replication/split_state.h"
#include "storage/shard_copier.h"
#include "unit/storage/storage_fixture.h"

namespace driftless {
namespace {

constexpr uint32_t kBucketCount = 2;
constexpr uint32_t kSplitCount = 4;
constexpr size_t kMaxStepCount = 60000;

struct ModelPassage {
  Version version = 0;
  std::string text;
  std::string metadata;

  bool operator==(const ModelPassage&) const = default;
};
using Passages = std::map<std::string, ModelPassage>;

Passages read_passages(const ShardStore& store) {
  Passages passages;
  EXPECT_TRUE(store.create_view()->visit_texts({}, [&](const PassageRecord& record, std::string_view text) {
    return passages.emplace(record.id, ModelPassage{record.version, std::string(text), record.metadata})
        .second;
  }));
  return passages;
}

std::map<std::string, std::string> read_state_rows(const ShardStore& store, StateRow kind) {
  std::map<std::string, std::string> rows;
  const std::unique_ptr<SnapshotReader> reader = store.create_snapshot_reader();
  for (proto::SnapshotChunk chunk; !chunk.has_end();) {
    chunk = reader->read_chunk(SIZE_MAX).value();
    for (int index = 0;
         chunk.has_table() && Table{chunk.table()} == Table::kState && index < chunk.keys_size(); ++index) {
      if (chunk.keys(index).starts_with(to_underlying(kind))) {
        rows[chunk.keys(index)] = chunk.values(index);
      }
    }
  }
  return rows;
}

proto::LogRecord make_stage_record(proto::SplitStage stage) {
  proto::LogRecord record;
  record.set_split_stage(stage);
  return record;
}

proto::LogRecord make_import_record(const proto::ShardImport& import) {
  proto::LogRecord record;
  record.set_shard_import(import.SerializeAsString());
  return record;
}

AppliedEntry apply_payload(ShardStore& store, const std::string& payload, Epoch epoch = Epoch{1}) {
  const LogPosition position{store.get_state().applied_position() + 1};
  return store.apply({{{position, epoch, payload}}}).value().front();
}

class SplitSimulation {
 public:
  explicit SplitSimulation(uint64_t seed) : random_(seed) {
    for (const ShardId shard : map_.get_shards()) {
      add_shard(shard);
    }
  }

  void run() {
    using Action = void (SplitSimulation::*)();
    const std::vector<std::pair<Action, int>> actions{{&SplitSimulation::begin_write, 3},
                                                      {&SplitSimulation::send_write, 10},
                                                      {&SplitSimulation::advance_change, 2},
                                                      {&SplitSimulation::declare_field, 1},
                                                      {&SplitSimulation::check_read, 6},
                                                      {&SplitSimulation::refresh_gateway, 1},
                                                      {&SplitSimulation::apply_on_lagging_node, 20},
                                                      {&SplitSimulation::advance_primary, 40},
                                                      {&SplitSimulation::deliver_import, 30},
                                                      {&SplitSimulation::send_report, 12},
                                                      {&SplitSimulation::plan_splits, 6}};
    std::vector<int> weights(actions.size());
    std::ranges::transform(actions, weights.begin(), [](const auto& action) { return action.second; });
    std::discrete_distribution<size_t> choose_action(weights.begin(), weights.end());
    for (size_t step = 0; map_.get_split_counts().finished < kSplitCount || !writes_.empty(); ++step) {
      ASSERT_LT(step, kMaxStepCount) << "no progress";
      std::invoke(actions[choose_action(random_)].first, this);
      ASSERT_FALSE(testing::Test::HasFailure()) << "step=" << step;
    }
    check_final_state();
  }

 private:
  struct Shard {
    std::vector<std::string> log;
    // The first has applied the whole log. What the second has applied is stable.
    std::array<std::shared_ptr<ShardStore>, 2> stores;
    size_t primary_node = 0;
    std::unique_ptr<ShardCopier> copier;
    bool is_importing = false;
    proto::SplitStage requested_stage = proto::SPLIT_NONE;
    proto::SplitReport report;
    bool has_client_write = false;
  };
  struct Write {
    ShardId shard{};
    proto::WriteBatch batch;
  };
  struct Import {
    ShardId shard{};
    proto::ShardImport import;
    bool is_of_current_copier = true;
  };

  size_t draw(size_t count) { return random_() % count; }
  const ShardMap& choose_gateway() { return gateway_maps_[draw(gateway_maps_.size())]; }
  ShardId choose_shard() {
    return std::next(shards_.begin(), static_cast<ptrdiff_t>(draw(shards_.size())))->first;
  }
  std::string choose_id() {
    return draw(2) == 0 ? fmt::format("plain-{}", draw(25)) : fmt::format("lease-{}#{}", draw(8), draw(4));
  }

  void add_shard(ShardId id) {
    for (size_t node = 0; node < nodes_.size(); ++node) {
      shards_[id].stores[node] = nodes_[node].database->open_shard(id).value();
    }
    commit(id, make_open_space(kFirstSpace));
  }

  AppliedEntry commit(ShardId id, const proto::LogRecord& record) {
    Shard& shard = shards_.at(id);
    return apply_payload(*shard.stores[0], shard.log.emplace_back(record.SerializeAsString()));
  }

  void apply_on_lagging_node() {
    const Shard& shard = shards_.at(choose_shard());
    for (size_t count = draw(6);
         count > 0 && shard.stores[1]->get_state().applied_position() < shard.log.size(); --count) {
      apply_payload(*shard.stores[1], shard.log[shard.stores[1]->get_state().applied_position()]);
    }
  }

  // Returns false after a rejection.
  bool commit_client_record(ShardId id, const proto::LogRecord& record) {
    const AppliedEntry applied = commit(id, record);
    for (const auto& [previous, current, text] : applied.changes) {
      shards_.at(id).has_client_write = true;
      if (current) {
        EXPECT_TRUE(written_texts_.insert(text).second) << "a line is applied twice: " << text;
        EXPECT_GT(current->version, std::exchange(last_versions_[current->id], current->version));
        model_[current->id] = {current->version, text, current->metadata};
      } else {
        model_.erase(previous->id);
      }
    }
    return applied.versions.has_value();
  }

  void begin_write() {
    if (writes_.size() > 8 || map_.get_split_counts().finished == kSplitCount) {
      return;
    }
    const ShardMap& map = choose_gateway();
    const std::string request_id = fmt::format("request-{}", ++request_count_);
    std::map<ShardId, proto::WriteBatch> batches;
    for (size_t line = 0, line_count = 1 + draw(6); line < line_count; ++line) {
      const std::string id = choose_id();
      proto::WriteBatch batch =
          make_write(request_id, {{id, draw(4) == 0 ? "" : fmt::format("{} line {}", request_id, line)}})
              .write();
      batch.add_line_indexes(line);
      batch.mutable_mutations(0)->set_metadata(batch.mutations(0).is_delete() ? "" : R"({"kind":1})");
      proto::WriteBatch& target = batches[map.find_passage_shard(id)];
      target.clear_spaces();
      target.MergeFrom(batch);
    }
    for (auto& [shard, batch] : batches) {
      writes_.push_back({shard, std::move(batch)});
    }
  }

  // A third of the replies are lost, so that some retries come much later.
  void send_write() {
    if (writes_.empty()) {
      return;
    }
    const auto write = writes_.begin() + static_cast<ptrdiff_t>(draw(writes_.size()));
    if (const ShardMap& map = choose_gateway(); map.is_split(write->shard)) {
      std::vector<BatchPart> parts = divide_batch(map, write->shard, write->batch).value();
      writes_.erase(write);
      for (BatchPart& part : parts) {
        writes_.push_back({part.shard, std::move(part.batch)});
      }
      return;
    }
    proto::LogRecord record;
    *record.mutable_write() = write->batch;
    if (commit_client_record(write->shard, record) && draw(3) == 0) {
      for (const proto::Mutation& mutation : write->batch.mutations()) {
        EXPECT_TRUE(mutation.is_delete() || written_texts_.contains(mutation.text()))
            << "an unapplied line is acknowledged";
      }
      writes_.erase(write);
    }
  }

  // Deletes one document by filter, with a start and a later step.
  void advance_change() {
    proto::LogRecord record;
    proto::FilterChangeRecord& change = *record.mutable_filter_change();
    if (!running_change_) {
      const std::string document_id = fmt::format("lease-{}", draw(8));
      const ShardId shard = choose_gateway().find_document_shard(document_id);
      change.set_change_id(fmt::format("change-{}", ++request_count_));
      proto::FilterChangeDefinition& definition = *change.mutable_start()->mutable_definition();
      definition.set_filter(R"({"kind":1})");
      definition.set_document_id(document_id);
      definition.mutable_removal();
      if (draw(3) == 0 && commit_client_record(shard, record)) {
        running_change_ = {shard, change.change_id(), document_id};
      }
      return;
    }
    const auto [shard, change_id, document_id] = *std::exchange(running_change_, std::nullopt);
    const size_t old_count = model_.size();
    change.set_change_id(change_id);
    change.mutable_step()->set_end_cursor(shards_.at(shard).stores[0]->get_state().last_version());
    change.mutable_step()->add_passage_ids(format_passage_id({document_id, 0}));
    EXPECT_TRUE(commit_client_record(shard, record)) << "a started change cannot finish";
    change_counts_[change_id] = old_count - model_.size();
  }

  void declare_field() {
    const ShardMap& map = choose_gateway();
    const ShardId shard = map.get_shards()[draw(map.get_shards().size())];
    proto::LogRecord record;
    record.mutable_schema_change()->mutable_copy()->set_revision(++request_count_);
    if (commit_client_record(shard, record)) {
      schema_revisions_[shard] = request_count_;
    }
  }

  Passages select_model_passages(ShardId shard) const {
    Passages passages = model_;
    std::erase_if(passages, [&](const auto& entry) { return !map_.covers_passage(shard, entry.first); });
    return passages;
  }

  void check_read() {
    const ShardId id = choose_gateway().find_passage_shard(choose_id());
    const Shard& shard = shards_.at(id);
    if (check_split_permits_reads(shard.stores[0]->get_state())) {
      EXPECT_TRUE(read_passages(*shard.stores[0]) == select_model_passages(id))
          << "a read of shard " << to_underlying(id) << " is wrong";
    }
    // A read of the lagging replica misses only writes of its own shard, which are not acknowledged yet.
    const proto::ShardState stable_state = shard.stores[1]->get_state();
    EXPECT_TRUE(!map_.find_parent(id) || stable_state.split().stage() >= proto::SPLIT_COPIED);
    for (const ShardId child : map_.get_children(id)) {
      EXPECT_FALSE(check_split_permits_reads(stable_state) && shards_.contains(child) &&
                   shards_.at(child).has_client_write)
          << "a read misses a child's write";
    }
  }

  void refresh_gateway() { gateway_maps_[draw(3) == 0 ? 0 : 1] = map_; }

  void replace_copier(ShardId id) {
    Shard& shard = shards_.at(id);
    shard.copier.reset();
    shard.is_importing = false;
    for (Import& import : imports_) {
      import.is_of_current_copier &= import.shard != id;
    }
  }

  void advance_primary() {
    const ShardId id = choose_shard();
    Shard& shard = shards_.at(id);
    if (draw(60) == 0) {
      replace_copier(id);
      shard.primary_node = draw(2);
    }
    // A primary has applied its whole log before it plans anything.
    const proto::ShardState state = shard.stores[shard.primary_node]->get_state();
    if (shard.is_importing || state.applied_position() != shard.log.size()) {
      return;
    }
    if (should_log_split_stage(state, shard.requested_stage)) {
      commit(id, make_stage_record(shard.requested_stage));
      return;
    }
    const std::optional<ShardId> parent = map_.find_parent(id);
    if (!parent || !accepts_imports(state) ||
        has_final_copy(state, shards_.at(*parent).stores[shard.primary_node]->get_state())) {
      return;
    }
    if (!shard.copier) {
      shard.copier = shards_.at(*parent).stores[shard.primary_node]->create_copier(
          *shard.stores[shard.primary_node],
          {.covers_hash = std::bind_front(&ShardMap::covers_hash, map_, id),
           .inherits_counts = id == map_.get_children(*parent).front(),
           .max_import_bytes = 600 + draw(4000),
           .max_version_count = 40 + draw(200)});
    }
    Result<std::optional<proto::ShardImport>> import = shard.copier->plan_import();
    if (!import) {
      replace_copier(id);
    } else if (std::optional<proto::ShardImport>& planned = *import) {
      EXPECT_EQ(planned->version_offset(), 0) << "the copy restarts although the parent has lost nothing";
      shard.is_importing = true;
      imports_.push_back({id, std::move(*planned)});
    }
  }

  // That of an earlier copier may be logged much later.
  void deliver_import() {
    if (imports_.empty()) {
      return;
    }
    const auto import = imports_.begin() + static_cast<ptrdiff_t>(draw(imports_.size()));
    if (!import->is_of_current_copier && draw(30) != 0) {
      return;
    }
    const bool is_applied = commit(import->shard, make_import_record(import->import)).versions.has_value();
    if (import->is_of_current_copier && is_applied) {
      shards_.at(import->shard).is_importing = false;
    } else if (import->is_of_current_copier) {
      replace_copier(import->shard);
    }
    imports_.erase(import);
  }

  void send_report() {
    Shard& shard = shards_.at(choose_shard());
    shard.report = make_split_report(shard.stores[shard.primary_node]->get_state(),
                                     LogPosition{shard.stores[1]->get_state().applied_position()});
    // It decides only how long the writes stall.
    shard.report.set_is_caught_up(draw(10) == 0 || (shard.copier && shard.copier->is_caught_up()));
  }

  void plan_splits() {
    SplitCounts counts = map_.get_split_counts();
    if (const ShardId parent{counts.started}; counts.started < kSplitCount && shards_.contains(parent) &&
                                              !map_.is_in_unfinished_split(parent) && draw(10) == 0) {
      std::ranges::for_each(map_.get_children(parent), std::bind_front(&SplitSimulation::add_shard, this));
      ++counts.started;
    }
    const auto collect_evidence = [this](ShardId id) {
      return SplitShardEvidence{shards_.at(id).report, true, true};
    };
    const auto request_stage = [this](ShardId id, proto::SplitStage stage) {
      shards_.at(id).requested_stage = std::max(shards_.at(id).requested_stage, stage);
    };
    for (uint32_t number = counts.finished; number < map_.get_split_counts().started; ++number) {
      const ShardId parent{number};
      const auto [lower_child, upper_child] = map_.get_children(parent);
      const SplitPlan plan =
          plan_split(map_, parent,
                     {.parent = collect_evidence(parent),
                      .children = {collect_evidence(lower_child), collect_evidence(upper_child)},
                      .is_switch_known = draw(3) == 0});
      request_stage(parent, plan.parent_stage);
      request_stage(lower_child, plan.child_stage);
      request_stage(upper_child, plan.child_stage);
      if (plan.may_switch) {
        check_inherited_rows(ShardId{counts.switched++});
      }
      counts.finished += plan.may_finish && number == counts.finished ? 1 : 0;
    }
    map_ = map_.with_split_counts(counts);
  }

  void check_inherited_rows(ShardId parent) {
    for (const StateRow kind : {StateRow::kRequestRecord, StateRow::kRequestId, StateRow::kDeletedMetadata}) {
      const auto expected_rows = read_state_rows(*shards_.at(parent).stores[0], kind);
      const auto [lower_child, upper_child] = map_.get_children(parent);
      auto rows = read_state_rows(*shards_.at(lower_child).stores[0], kind);
      auto upper_rows = read_state_rows(*shards_.at(upper_child).stores[0], kind);
      if (kind == StateRow::kDeletedMetadata) {
        rows.merge(upper_rows);
      }
      EXPECT_TRUE(rows == expected_rows &&
                  (kind == StateRow::kDeletedMetadata ? upper_rows.empty() : upper_rows == rows))
          << "the children of shard " << to_underlying(parent) << " lack rows of kind "
          << to_underlying(kind);
    }
  }

  void check_final_state() {
    std::map<std::string, uint64_t> counts;
    for (const ShardId id : map_.get_shards()) {
      const std::shared_ptr<const ShardView> view = shards_.at(id).stores[0]->create_view();
      EXPECT_TRUE(read_passages(*shards_.at(id).stores[0]) == select_model_passages(id));
      for (const auto& [change_id, count] : change_counts_) {
        counts[change_id] += view->read_change_outcome(change_id)->progress().passage_count();
      }
      for (const auto& [ancestor, revision] : schema_revisions_) {
        EXPECT_TRUE(!map_.is_self_or_ancestor(ancestor, id) || view->read_schema()->revision() >= revision);
      }
    }
    EXPECT_EQ(counts, change_counts_);
  }

  std::mt19937_64 random_;
  std::array<TestStorage, 2> nodes_;
  std::map<ShardId, Shard> shards_;
  ShardMap map_{kBucketCount};
  std::array<ShardMap, 2> gateway_maps_{map_, map_};
  std::vector<Write> writes_;
  std::vector<Import> imports_;
  std::optional<std::tuple<ShardId, std::string, std::string>> running_change_;  // With its ID and document.
  uint64_t request_count_ = 0;

  Passages model_;
  std::set<std::string> written_texts_;
  std::map<std::string, Version> last_versions_;
  std::map<std::string, uint64_t> change_counts_;
  std::map<ShardId, uint64_t> schema_revisions_;
};

TEST(SplitSimulation, reads_stay_exact_and_each_line_applies_once) {
  const char* count_text = std::getenv("DRIFTLESS_SEED_COUNT");
  for (uint64_t seed = 0; seed < (count_text == nullptr ? 12 : std::stoull(count_text)) && !HasFailure();
       ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    SplitSimulation(seed).run();
  }
}

// One parent, and a child that gets all its keys.
class SplitSimulationScript : public testing::Test {
 protected:
  void SetUp() override {
    storage.commit(make_open_space(kFirstSpace));
    apply_payload(*child, make_open_space(kFirstSpace).SerializeAsString());
  }

  void copy_until_caught_up() {
    const auto copier = storage.store->create_copier(*child, {.covers_hash = [](uint64_t) { return true; }});
    do {
      if (const std::optional<proto::ShardImport> import = copier->plan_import().value()) {
        ASSERT_TRUE(apply_payload(*child, make_import_record(*import).SerializeAsString()).versions);
      }
    } while (!copier->is_caught_up());
  }

  TestStorage storage;
  std::shared_ptr<ShardStore> child = storage.database->open_shard(ShardId{1}).value();
};

TEST_F(SplitSimulationScript, copy_starts_over_after_the_parent_has_lost_entries) {
  storage.commit(make_write("first", {{"a", "lost"}, {"b", "lost"}}));
  copy_until_caught_up();
  storage.store.reset();
  ASSERT_TRUE(storage.database->remove_shard(kShard));
  storage.reopen_shard();
  for (const proto::LogRecord& record :
       {make_open_space(kFirstSpace), make_write("second", {{"a", "kept"}, {"c", "kept"}, {"d", "kept"}}),
        make_stage_record(proto::SPLIT_SEALED)}) {
    apply_payload(*storage.store, record.SerializeAsString(), Epoch{2});
  }
  copy_until_caught_up();
  EXPECT_EQ(read_all_texts(*child), read_all_texts(*storage.store));
  EXPECT_TRUE(has_final_copy(child->get_state(), storage.store->get_state()));
  EXPECT_EQ(child->find_line_outcomes("first")->line_indexes_size(), 0);
}

TEST_F(SplitSimulationScript, child_continues_the_request_positions_and_keeps_an_incomplete_mark) {
  proto::LogRecord write = make_write("first", {{"lease#0", "text"}});
  write.mutable_write()->mutable_mutations(0)->set_is_document_incomplete(true);
  for (int count = 0; count < 20; ++count) {
    storage.commit(write);
  }
  const LogPosition seal_position = storage.commit(make_stage_record(proto::SPLIT_SEALED)).position;
  copy_until_caught_up();
  const LogPosition position =
      apply_payload(*child, make_stage_record(proto::SPLIT_OPEN).SerializeAsString()).position;
  EXPECT_EQ(get_request_position(child->get_state(), position), seal_position);
  EXPECT_TRUE(child->create_view()->find_document_row("lease")->is_incomplete());
}

TEST_F(SplitSimulationScript, seal_waits_for_a_restore_whose_end_the_child_inherits) {
  proto::LogRecord record;
  proto::RestoreState& restore = *record.mutable_write()->mutable_restore_change();
  restore.set_restore_id(7);
  restore.set_attempt_id(7);
  restore.set_stage(proto::RestoreState::WRITING);
  ASSERT_TRUE(storage.commit(record).versions);
  EXPECT_FALSE(storage.commit(make_stage_record(proto::SPLIT_SEALED)).versions);
  restore.set_stage(proto::RestoreState::FINISHED);
  ASSERT_TRUE(storage.commit(record).versions);
  EXPECT_TRUE(storage.commit(make_stage_record(proto::SPLIT_SEALED)).versions);
  copy_until_caught_up();
  EXPECT_EQ(child->get_state().restore().restore_id(), 7);
}

TEST_F(SplitSimulationScript, only_a_retired_shard_is_cleared) {
  storage.commit(make_write("first", {{"a", "text"}, {"lease#0", "text"}}));
  Version cursor = 0;
  const proto::LogRecord clearing = make_import_record(plan_clearing_import(*storage.store, cursor).value());
  EXPECT_FALSE(storage.commit(clearing).versions);
  storage.commit(make_stage_record(proto::SPLIT_RETIRED));
  EXPECT_TRUE(storage.commit(clearing).versions);
  child.reset();
  storage.reopen();
  EXPECT_EQ(storage.store->get_state().passage_count(), 0);
  EXPECT_THAT(read_state_rows(*storage.store, StateRow::kRequestRecord), testing::IsEmpty());
}

TEST(SplitSimulationPlan, switch_needs_copies_of_the_same_seal_with_all_passages) {
  const ShardMap map = ShardMap(1).with_split_counts({1, 0, 0});
  SplitEvidence evidence;
  evidence.parent.report.set_stage(proto::SPLIT_SEALED);
  evidence.parent.report.set_passage_count(2);
  for (SplitShardEvidence& child : evidence.children) {
    child.report.set_stage(proto::SPLIT_COPIED);
    child.report.set_passage_count(1);
    child.can_answer_searches = true;
  }
  EXPECT_TRUE(plan_split(map, ShardId{0}, evidence).may_switch);
  const auto may_switch_after = [&](auto edit_child) {
    SplitEvidence edited = evidence;
    edit_child(edited.children[1]);
    return plan_split(map, ShardId{0}, edited).may_switch;
  };
  EXPECT_FALSE(may_switch_after([](auto& child) { child.report.mutable_seal()->set_epoch(2); }));
  EXPECT_FALSE(may_switch_after([](auto& child) { child.report.set_passage_count(0); }));
  EXPECT_FALSE(may_switch_after([](auto& child) { child.can_answer_searches = false; }));
}

}  // namespace
}  // namespace driftless
