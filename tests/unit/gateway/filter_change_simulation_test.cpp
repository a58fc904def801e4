// Drives the state machines of changes by filter through crashes, failovers, lost clients and concurrent
// writes.
//
// The reference model applies a change to all its matches at the entry that starts it. The shards must show
// each writer the model's document, show readers only whole documents that the model has had, and end equal
// to the model.
#include <gtest/gtest.h>

#include <deque>
#include <random>
#include <set>

#include "gateway/changes/change_attempt.h"
#include "storage/changes/step_planner.h"
#include "unit/gateway/memory_shard.h"

namespace driftless {
namespace {

using Progress = proto::FilterChangeProgress;
// The values of the fields f0, f1 and f2.
using FieldValues = std::array<uint64_t, 3>;
using MetadataById = std::map<std::string, std::string>;

constexpr uint32_t kChangedShardCount = 3;
constexpr uint64_t kDocumentsPerShard = 5;
constexpr StepLimits kSmallSteps{
    .passage_count = 3, .cost_bytes = 200, .cluster_version = ClusterVersion::kRelease040};
// The model leaves out this document, which only a run with interruptions writes. One of its texts is lost.
constexpr std::string_view kDamagedDocumentId = "lost";
constexpr const char* kLostPassageId = "lost#1";

std::string format_values(const FieldValues& values) {
  return fmt::format(R"({{"f0":{},"f1":{},"f2":{}}})", values[0], values[1], values[2]);
}

FieldValues parse_values(const std::string& metadata) {
  return {metadata[6] - uint64_t{'0'}, metadata[13] - uint64_t{'0'}, metadata[20] - uint64_t{'0'}};
}

// The document "d1" and the plain passage "d1" are different things.
std::string get_document_key(const std::string& id) {
  return id.substr(0, id.find('#') == std::string::npos ? id.size() : id.find('#') + 1);
}

MetadataById select_document(const MetadataById& passages, const std::string& key) {
  MetadataById document = passages;
  std::erase_if(document, [&](const auto& passage) { return get_document_key(passage.first) != key; });
  return document;
}

MetadataById list_metadata(const MemoryShard& store) {
  MetadataById passages;
  for (const auto& [id, record] : store.get_records()) {
    if (!id.starts_with(kDamagedDocumentId)) {
      passages[id] = record.metadata;
    }
  }
  return passages;
}

struct ModelChange {
  proto::FilterChangeDefinition make_definition() const {
    proto::FilterChangeDefinition definition;
    definition.set_filter(fmt::format(R"({{"f{}":{}}})", filter_field, filter_value));
    definition.set_document_id(document_id);
    definition.set_reports_ids(true);
    definition.set_awaits_declarations(true);
    if (is_update) {
      definition.mutable_update()->set_assignments(fmt::format(R"({{"f{}":{}}})", set_field, set_value));
    } else {
      definition.mutable_removal();
    }
    return definition;
  }

  uint64_t filter_field = 0;
  uint64_t filter_value = 0;
  bool is_update = false;
  uint64_t set_field = 0;
  uint64_t set_value = 0;
  std::string document_id;
  ShardId anchor{};

  // By shard: its clock at the survey of the attempt that has started the change.
  std::map<ShardId, uint64_t> first_survey_times;
  std::set<ShardId> started_shards;
  uint64_t match_count = 0;
  bool has_skipped_matches = false;
  // It has met the damaged document or a revocation, so the two fields above are only estimates.
  bool is_interrupted = false;
  bool is_revoked = false;
  std::optional<uint64_t> reported_count;
};

struct ChangeClient {
  size_t change_index = 0;
  bool is_cancellation = false;
  ChangeAttempt attempt;
  std::vector<ShardId> unsurveyed_shards;
  std::map<ShardId, uint64_t> survey_times;
  std::optional<std::vector<ShardId>> unstarted_shards;
};

struct Proposal {
  proto::LogRecord record;
  std::map<ShardId, uint64_t> survey_times;  // Of a start.
};

struct ChangeReplica {
  MemoryShard store;
  MemoryShard synced_store;
  std::unique_ptr<ChangeCache> cache = std::make_unique<ChangeCache>();
};

struct ChangedShard {
  std::vector<proto::LogRecord> log;
  std::deque<Proposal> proposals;  // Logged by the primary, and not committed.
  MemoryShard committed;
  ChangeCache committed_cache;
  std::vector<MetadataById> committed_states{1};  // By log position.
  ChangeReplica primary;
  // The primary's plan, as in ChangeRunner.
  std::vector<std::string> planned_ids;  // Of the changes whose last step has been proposed.
  std::string planned_change_id;
  Version planned_cursor = 0;
  ChangeCandidates candidates;
  bool had_damaged_document = false;
  std::string damaged_id;  // The primary cannot read its text until it is repaired.

  MetadataById model;
  // By document: the model's states that the shard has not passed yet. The first is the shard's.
  std::map<std::string, std::deque<MetadataById>> histories;
  uint64_t clock = 0;  // Counts the writes and updates.
};

struct ChangeCoverage {
  size_t blocked_write_count = 0;
  size_t stale_step_count = 0;
  size_t early_step_count = 0;  // Planned while an earlier change was running.
  size_t queued_start_count = 0;
  size_t late_start_count = 0;
  size_t conflict_count = 0;
  size_t success_count = 0;
  size_t revocation_count = 0;
  size_t waiting_step_count = 0;
  size_t skipped_document_count = 0;
};

class FilterChangeSimulation {
 public:
  FilterChangeSimulation(uint64_t seed, bool has_interruptions, ChangeCoverage& coverage)
      : generator_(seed), has_interruptions_(has_interruptions), coverage_(coverage) {}

  void run() {
    for (int step = 0; step < 1500 && !testing::Test::HasFailure(); ++step) {
      take_random_step();
      if (has_interruptions_ && draw(20) == 0) {
        interrupt_changes(shards_[draw(kChangedShardCount)]);
      }
    }
    for (ChangedShard& shard : shards_) {
      drain_shard(shard);
    }
    for (size_t index = 0; index < changes_.size(); ++index) {
      check_final_outcome(index);
    }
  }

 private:
  uint64_t draw(uint64_t count) { return generator_() % count; }
  ChangedShard& get_shard(ShardId shard) { return shards_[to_underlying(shard)]; }

  void take_random_step() {
    ChangedShard& shard = shards_[draw(kChangedShardCount)];
    if (const uint64_t choice = draw(100); choice < 12) {
      propose_write(shard);
    } else if (choice < 15) {
      add_client();
    } else if (choice < 40) {
      advance_client();
    } else if (choice < 52) {
      propose_step(shard);
    } else if (choice < 80) {
      commit_proposal(shard);
    } else if (choice < 96) {
      catch_up(shard, 1 + draw(4));
    } else if (choice < 98) {
      fail_over(shard);
    } else if (choice < 99) {
      shard.primary.synced_store = shard.primary.store;
      shard.planned_change_id.clear();
      shard.planned_ids.clear();
    } else if (!clients_.empty()) {  // The client times out, or its gateway crashes.
      clients_.pop_front();
    }
  }

  // A declaration that is refused in the end, a text that awaits its repair, a lost one, or a revocation.
  void interrupt_changes(ChangedShard& shard) {
    const auto& changes = shard.primary.store.get_state().filter_changes();
    if (const uint64_t choice = draw(8); choice < 3) {
      shard.proposals.push_back({make_pending_declaration(choice == 0 ? "f2" : "")});
    } else if (choice < 5) {
      shard.damaged_id = choice == 3 ? fmt::format("d{}#0", draw(kDocumentsPerShard)) : "";
    } else if (choice < 7) {
      propose_write(shard, std::string(kDamagedDocumentId));
    } else if (!changes.empty()) {
      proto::FilterChangeRecord& record = *shard.proposals.emplace_back().record.mutable_filter_change();
      record.set_change_id(changes[static_cast<int>(draw(changes.size()))].change_id());
      record.mutable_revocation();
    }
  }

  void propose_write(ChangedShard& shard, std::string id = {}) {
    proto::LogRecord record;
    id = id.empty() ? fmt::format("d{}", draw(kDocumentsPerShard)) : id;
    const std::string metadata = format_values({draw(2), draw(2), draw(3)});
    if (draw(2) == 0) {
      proto::DocumentMutation& document = *record.mutable_write()->add_documents();
      document.set_id(id);
      document.mutable_replacement()->set_metadata(metadata);
      for (uint64_t count = draw(5); count > 0; --count) {
        document.mutable_replacement()->add_passages();
      }
    } else {
      proto::Mutation& mutation = *record.mutable_write()->add_mutations();
      mutation.set_id(draw(3) == 0 ? id : fmt::format("{}#{}", id, draw(5)));
      mutation.set_metadata(metadata);
      mutation.set_is_delete(draw(4) == 0);
    }
    shard.proposals.push_back({std::move(record)});
  }

  void add_client() {
    if (changes_.empty() || draw(2) == 0) {
      changes_.push_back({.filter_field = draw(3),
                          .filter_value = draw(2),
                          .is_update = draw(4) != 0,
                          .set_field = draw(3),
                          .set_value = draw(2),
                          .document_id = draw(4) == 0 ? fmt::format("d{}", draw(kDocumentsPerShard)) : "",
                          .anchor = ShardId{static_cast<uint32_t>(draw(kChangedShardCount))}});
    }
    const size_t index = changes_.size() - 1 - draw(std::min<size_t>(2, changes_.size()));
    // A client retries only after it has left its earlier attempt.
    std::erase_if(clients_, [&](const auto& client) { return client->change_index == index; });
    const ShardId anchor = changes_[index].anchor;
    clients_.push_back(std::make_unique<ChangeClient>(
        ChangeClient{index, draw(8) == 0, ChangeAttempt(std::to_string(index), anchor), {anchor}}));
    if (clients_.back()->is_cancellation) {
      propose_change(anchor, clients_.back()->attempt.make_cancellation_record(), {});
    }
  }

  // A shard serves reads from its committed state.
  proto::FilterChangeOutcome read_outcome(ShardId shard, const std::string& change_id) {
    const MemoryShard& store = get_shard(shard).committed;
    return find_change(store, store.get_state(), change_id).value();
  }

  void advance_client() {
    if (clients_.empty()) {
      return;
    }
    const auto position = clients_.begin() + static_cast<int>(draw(clients_.size()));
    ChangeClient& client = **position;
    if (!client.unsurveyed_shards.empty()) {
      survey_next_shard(client);
    } else if (client.attempt.is_cancelled() || (start_next_shard(client) && report_result(client))) {
      clients_.erase(position);
    }
  }

  void survey_next_shard(ChangeClient& client) {
    ChangeAttempt& attempt = client.attempt;
    const ShardId shard = client.unsurveyed_shards.back();
    proto::FilterChangeSurveyResponse survey;
    *survey.mutable_outcome() = read_outcome(shard, attempt.get_change_id());
    survey.set_last_version(get_shard(shard).committed.get_state().last_version());
    if (client.is_cancellation && shard == attempt.get_anchor() &&
        survey.outcome().progress().stage() == Progress::UNKNOWN) {
      return;  // It waits for its record.
    }
    client.unsurveyed_shards.pop_back();
    client.survey_times[shard] = get_shard(shard).clock;
    attempt.record_survey(shard, std::move(survey));
    if (shard == attempt.get_anchor()) {
      client.unsurveyed_shards = attempt.list_recorded_shards();
      if (!attempt.is_retry() && changes_[client.change_index].document_id.empty()) {
        client.unsurveyed_shards = {ShardId{0}, ShardId{1}, ShardId{2}};
      }
      std::erase(client.unsurveyed_shards, shard);
    }
  }

  // Returns whether all shards have been sent their records. The anchor's is sent until it is committed.
  bool start_next_shard(ChangeClient& client) {
    const ChangeAttempt& attempt = client.attempt;
    if (!client.unstarted_shards) {
      client.unstarted_shards = attempt.list_unstarted_shards();
    }
    std::vector<ShardId>& shards = *client.unstarted_shards;
    const Progress::Stage stage =
        read_outcome(attempt.get_anchor(), attempt.get_change_id()).progress().stage();
    if (stage == Progress::CANCELLED || shards.empty()) {
      return stage != Progress::CANCELLED;
    }
    const ShardId shard = stage == Progress::UNKNOWN ? attempt.get_anchor() : shards.back();
    if (stage != Progress::UNKNOWN) {
      shards.pop_back();
    }
    propose_change(shard,
                   client.is_cancellation
                       ? attempt.make_cancellation_record()
                       : attempt.make_start_record(shard, changes_[client.change_index].make_definition()),
                   client.survey_times);
    return false;
  }

  void propose_change(ShardId shard_id, proto::FilterChangeRecord record,
                      std::map<ShardId, uint64_t> survey_times) {
    ChangedShard& shard = get_shard(shard_id);
    // The primary plans a first step from its own state, which may be out of date in any way.
    if (const MemoryShard& view = shard.primary.store; record.has_start() && draw(4) != 0) {
      ChangeQueue queue = ChangeQueue::load(view, *shard.primary.cache, view.get_state()).value();
      ASSERT_TRUE(queue.add_change(record.change_id(), record.start()));
      const ChangeCandidates candidates = scan_candidates(view, queue.get_changes().back(), 100000).value();
      damage_texts(shard);
      if (const Result<StepPlan> plan =
              plan_step(view, queue, *shard.primary.cache, queue.get_changes().size() - 1, candidates, {},
                        kSmallSteps)) {
        *record.mutable_start()->mutable_first_step() = plan->step;
      }
    }
    Proposal& proposal = shard.proposals.emplace_back(Proposal{.survey_times = std::move(survey_times)});
    *proposal.record.mutable_filter_change() = std::move(record);
  }

  static void damage_texts(ChangedShard& shard) {
    shard.primary.store.set_damaged_ids({kLostPassageId, shard.damaged_id});
    const auto& records = shard.primary.store.get_records();
    if (const auto lost = records.find(kLostPassageId); lost != records.end()) {
      shard.primary.cache->add_lost_texts({&lost->second.version, 1});
    }
  }

  bool report_result(ChangeClient& client) {
    std::map<ShardId, Progress> results;
    for (const auto& [shard, survey] : client.attempt.get_surveys()) {
      const Progress& progress = results[shard] =
          read_outcome(shard, client.attempt.get_change_id()).progress();
      if (progress.stage() != Progress::FINISHED && progress.stage() != Progress::CANCELLED) {
        return false;
      }
    }
    for (const auto& [shard, progress] : results) {
      client.attempt.record_result(shard, progress);
    }
    ModelChange& change = changes_[client.change_index];
    const Result<uint64_t> count = client.attempt.get_result();
    ++(count ? coverage_.success_count : coverage_.conflict_count);
    if (count) {
      EXPECT_EQ(change.started_shards.size(), change.document_id.empty() ? kChangedShardCount : 1);
      EXPECT_FALSE((change.has_skipped_matches && !change.is_interrupted) || change.is_revoked);
      EXPECT_EQ(*count, change.reported_count.value_or(*count));
      change.reported_count = *count;
    }
    return true;
  }

  void propose_step(ChangedShard& shard) {
    const MemoryShard& view = shard.primary.store;
    if (view.get_state().filter_changes().empty()) {
      return;
    }
    ChangeQueue queue = ChangeQueue::load(view, *shard.primary.cache, view.get_state()).value();
    const std::optional<size_t> index = queue.choose_next_change(shard.planned_ids);
    if (!index) {
      return;
    }
    RunningChange& change = queue.get_changes()[*index];
    coverage_.early_step_count += queue.find_ready_change(change.progress.change_id()) ? 0 : 1;
    if (shard.planned_change_id != change.progress.change_id()) {
      shard.planned_change_id = change.progress.change_id();
      shard.planned_cursor = change.progress.cursor();
      shard.candidates = {};
    }
    change.progress.set_cursor(shard.planned_cursor);
    if (shard.candidates.end_version <= shard.planned_cursor) {
      shard.candidates = scan_candidates(view, change, draw(4) == 0 ? 1 + draw(200) : 100000).value();
    }
    damage_texts(shard);
    BlockedDocuments& documents = shard.primary.cache->get_blocked_documents();
    const std::vector<std::string> keys = documents.take_unplanned_keys();
    const Result<StepPlan> plan =
        plan_step(view, queue, *shard.primary.cache, *index, shard.candidates, keys, kSmallSteps);
    documents.release_keys(std::span(keys).first(plan ? plan->blocked_key_count : 0));
    documents.return_unplanned_keys(std::span(keys).subspan(plan ? plan->blocked_key_count : 0));
    if (!plan) {
      ASSERT_TRUE(has_interruptions_) << plan.error().message;
      ++coverage_.waiting_step_count;
      return;
    }
    coverage_.skipped_document_count += plan->step.skipped_passage_ids_size();
    proto::FilterChangeRecord& record = *shard.proposals.emplace_back().record.mutable_filter_change();
    record.set_change_id(shard.planned_change_id);
    *record.mutable_step() = plan->step;
    shard.planned_cursor = record.step().end_cursor();
    if (shard.planned_cursor >= change.progress.start_version()) {
      shard.planned_ids.push_back(std::exchange(shard.planned_change_id, {}));
    }
  }

  // The successor has lost its memory and its unsynced state, and keeps any prefix of the uncommitted
  // entries.
  void fail_over(ChangedShard& shard) {
    shard.proposals.resize(draw(shard.proposals.size() + 1));
    shard.primary.store = shard.primary.synced_store;
    shard.primary.cache = std::make_unique<ChangeCache>();
    shard.planned_change_id.clear();
    shard.planned_ids.clear();
    catch_up(shard, draw(2) == 0 ? SIZE_MAX : draw(50));
  }

  static void catch_up(ChangedShard& shard, size_t entry_count) {
    MemoryShard& store = shard.primary.store;
    for (; entry_count > 0 && store.get_state().applied_position() < shard.log.size(); --entry_count) {
      store.apply_record(shard.log[store.get_state().applied_position()], *shard.primary.cache);
      ASSERT_EQ(list_metadata(store), shard.committed_states[store.get_state().applied_position()]);
    }
  }

  void commit_proposal(ChangedShard& shard) {
    if (shard.proposals.empty()) {
      return;
    }
    const Proposal proposal = std::move(shard.proposals.front());
    shard.proposals.pop_front();
    const proto::LogRecord& record = shard.log.emplace_back(proposal.record);
    const size_t running_count = shard.committed.get_state().filter_changes_size();
    const bool is_rejected = shard.committed.apply_record(record, shard.committed_cache).has_value();
    if (record.has_write() && is_rejected) {
      ++coverage_.blocked_write_count;
      shard.proposals.push_back(proposal);
    } else if (record.has_write()) {
      write_to_model(shard, record.write());
    } else if (record.filter_change().has_start() && !is_rejected) {
      coverage_.queued_start_count += running_count != 0 ? 1 : 0;
      start_in_model(shard, proposal);
    } else if (record.filter_change().has_step() && is_rejected) {
      ++coverage_.stale_step_count;
      shard.planned_change_id.clear();
      shard.planned_ids.clear();
    } else if (record.filter_change().has_revocation() &&
               std::cmp_less(shard.committed.get_state().filter_changes_size(), running_count)) {
      revoke_in_model(shard, changes_[std::stoul(record.filter_change().change_id())]);
    }
    check_whole_documents(shard, shard.committed_states.emplace_back(list_metadata(shard.committed)));
  }

  // The documents that the change has not reached stay as they are, and the other changes still apply to
  // them.
  void revoke_in_model(ChangedShard& shard, ModelChange& revoked) {
    ++coverage_.revocation_count;
    revoked.is_revoked = revoked.is_interrupted = true;
    shard.model = list_metadata(shard.committed);
    for (auto& [key, history] : shard.histories) {
      history = {select_document(shard.model, key)};
      const Version version =
          shard.committed.read_document_version(key.ends_with('#') ? key + '0' : key).value();
      for (const Progress& progress : shard.committed.get_state().filter_changes()) {
        ModelChange& change = changes_[std::stoul(progress.change_id())];
        change.is_interrupted = true;
        if (version <= progress.start_version() &&
            (change.document_id.empty() || key == change.document_id + '#')) {
          change_model_document(shard, change, key, progress.is_outdated());
          history.push_back(select_document(shard.model, key));
        }
      }
    }
  }

  static void write_to_model(ChangedShard& shard, const proto::WriteBatch& write) {
    const std::string key =
        write.documents().empty() ? get_document_key(write.mutations(0).id()) : write.documents(0).id() + '#';
    ASSERT_EQ(select_document(shard.committed_states.back(), key), select_document(shard.model, key))
        << "a write has overtaken a change";
    ++shard.clock;
    if (key.starts_with(kDamagedDocumentId)) {
      shard.had_damaged_document = true;
      return;
    }
    for (const proto::Mutation& mutation : write.mutations()) {
      shard.model[mutation.id()] = mutation.metadata();
      if (mutation.is_delete()) {
        shard.model.erase(mutation.id());
      }
    }
    for (const proto::DocumentMutation& document : write.documents()) {
      std::erase_if(shard.model, [&](const auto& passage) { return passage.first.starts_with(key); });
      for (int index = 0; index < document.replacement().passages_size(); ++index) {
        shard.model[key + std::to_string(index)] = document.replacement().metadata();
      }
    }
    shard.histories[key] = {select_document(shard.model, key)};
  }

  void start_in_model(ChangedShard& shard, const Proposal& proposal) {
    const proto::FilterChangeRecord& record = proposal.record.filter_change();
    ModelChange& change = changes_[std::stoul(record.change_id())];
    const ShardId shard_id{static_cast<uint32_t>(&shard - shards_.data())};
    if (!change.started_shards.insert(shard_id).second) {
      return;
    }
    if (shard_id == change.anchor) {
      change.first_survey_times = proposal.survey_times;
    }
    // The steps of another change also make a retry outdated, which is safe.
    const bool is_outdated = read_outcome(shard_id, record.change_id()).progress().is_outdated();
    if (record.start().has_first_attempt_version()) {
      coverage_.late_start_count += is_outdated ? 0 : 1;
      ASSERT_TRUE(is_outdated || change.first_survey_times.at(shard_id) == shard.clock)
          << "a retry may undo a later write";
    } else {
      ASSERT_FALSE(is_outdated);
    }
    shard.clock += change.is_update ? 1 : 0;
    change.is_interrupted |= shard.had_damaged_document;
    for (auto& [key, history] : shard.histories) {
      if (change.document_id.empty() || key == change.document_id + '#') {
        change_model_document(shard, change, key, is_outdated);
        history.push_back(select_document(shard.model, key));
      }
    }
  }

  static void change_model_document(ChangedShard& shard, ModelChange& change, const std::string& key,
                                    bool is_outdated) {
    for (const auto& [id, metadata] : select_document(shard.model, key)) {
      FieldValues values = parse_values(metadata);
      if (values[change.filter_field] != change.filter_value) {
        continue;
      }
      const bool is_modification = !change.is_update || values[change.set_field] != change.set_value;
      if (is_outdated && is_modification) {
        change.has_skipped_matches = true;
        continue;
      }
      ++change.match_count;
      values[change.set_field] = change.set_value;
      shard.model[id] = format_values(values);
      if (!change.is_update) {
        shard.model.erase(id);
      }
    }
  }

  static void check_whole_documents(ChangedShard& shard, const MetadataById& passages) {
    for (auto& [key, history] : shard.histories) {
      const auto state = std::ranges::find(history, select_document(passages, key));
      ASSERT_NE(state, history.end()) << key << " is in a state that the model never had, or has gone back";
      history.erase(history.begin(), state);
    }
  }

  void drain_shard(ChangedShard& shard) {
    shard.proposals.push_back({make_pending_declaration("")});
    shard.damaged_id.clear();
    for (int round = 0; round < 5000 && !testing::Test::HasFailure() &&
                        (!shard.proposals.empty() || !shard.committed.get_state().filter_changes().empty());
         ++round) {
      catch_up(shard, SIZE_MAX);
      propose_step(shard);
      for (size_t count = shard.proposals.size(); count > 0; --count) {
        commit_proposal(shard);
      }
    }
    ASSERT_TRUE(shard.proposals.empty() && shard.committed.get_state().filter_changes().empty());
    EXPECT_EQ(shard.committed.get_definition_count(), 0U);
    EXPECT_EQ(list_metadata(shard.committed), shard.model);
  }

  void check_final_outcome(size_t change_index) {
    const ModelChange& change = changes_[change_index];
    const std::string change_id = std::to_string(change_index);
    uint64_t passage_count = 0;
    bool has_skipped_matches = false;
    for (const ShardId shard : change.started_shards) {
      const Progress progress = read_outcome(shard, change_id).progress();
      const std::vector<std::string> ids = get_shard(shard).committed_cache.list_match_ids(change_id, 0).ids;
      EXPECT_EQ(std::set(ids.begin(), ids.end()).size(), progress.passage_count());
      passage_count += progress.passage_count();
      has_skipped_matches |= progress.has_skipped_matches();
    }
    if (!change.is_interrupted) {
      EXPECT_EQ(has_skipped_matches, change.has_skipped_matches);
      EXPECT_LE(passage_count, change.match_count);
      // A skipped document may also have matches that need no modification.
      EXPECT_TRUE(has_skipped_matches || passage_count == change.match_count) << passage_count;
    }
    EXPECT_EQ(passage_count, change.reported_count.value_or(passage_count));
  }

  std::mt19937_64 generator_;
  const bool has_interruptions_;
  ChangeCoverage& coverage_;
  std::array<ChangedShard, kChangedShardCount> shards_;
  std::vector<ModelChange> changes_;
  std::deque<std::unique_ptr<ChangeClient>> clients_;
};

ChangeCoverage simulate_changes(bool has_interruptions) {
  const char* seed_count = std::getenv("DRIFTLESS_SEED_COUNT");  // NOLINT(concurrency-mt-unsafe)
  ChangeCoverage coverage;
  for (uint64_t seed = 0;
       seed < (seed_count == nullptr ? 40 : std::stoul(seed_count)) && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    FilterChangeSimulation(seed, has_interruptions, coverage).run();
  }
  return coverage;
}

TEST(FilterChangeSimulationTest, changes_end_through_declarations_damaged_texts_and_revocations) {
  const ChangeCoverage coverage = simulate_changes(/*has_interruptions=*/true);
  for (const size_t count : {coverage.revocation_count, coverage.waiting_step_count,
                             coverage.skipped_document_count, coverage.success_count}) {
    EXPECT_GT(count, 0U);
  }
}

TEST(FilterChangeSimulationTest, each_change_takes_effect_at_its_start_and_on_whole_documents) {
  const ChangeCoverage coverage = simulate_changes(/*has_interruptions=*/false);
  for (const size_t count : {coverage.blocked_write_count, coverage.stale_step_count,
                             coverage.early_step_count, coverage.queued_start_count,
                             coverage.late_start_count, coverage.conflict_count, coverage.success_count}) {
    EXPECT_GT(count, 0U);
  }
}

}  // namespace
}  // namespace driftless
