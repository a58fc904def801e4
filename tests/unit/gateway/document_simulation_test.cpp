// Drives the gateway's DocumentRounds against real stores, over a network that loses, delays and duplicates
// messages. At each log entry, every line that it decides must have the outcome and the effect that a
// sequential model gives at that position. tests/simulator covers the replication of the log itself.
#include <deque>
#include <random>

#include "access/wall_guard.h"
#include "access/wall_index.h"
#include "common/json.h"
#include "common/passages/document_id.h"
#include "gateway/documents/document_rounds.h"
#include "placement/shard_map.h"
#include "query/filter.h"
#include "replication/batch_passages.h"
#include "replication/line_outcomes.h"
#include "replication/write_condition.h"
#include "schema/schema.h"
#include "unit/storage/storage_fixture.h"

namespace driftless {
namespace {

namespace json = boost::json;

constexpr size_t kSimulatedShardCount = 2;
constexpr size_t kSimulatedDocumentCount = 4;
constexpr std::string_view kWallFilter = R"({"client":"open"})";

WallGuard& get_wall_guard() {
  static const auto viewer =
      std::make_shared<Viewer>(Viewer{.key_wall = std::make_shared<KeyWall>(std::string(kWallFilter))});
  static WallGuard guard({std::make_shared<WallSet>(std::array{&viewer->key_wall->get_conditions()}),
                          std::make_shared<WallIndex>()},
                         WallRemoval::kAllow, viewer);
  return guard;
}

using Fields = std::map<std::string, std::string>;
// The text and the metadata of each passage, by its index.
using ModelDocument = std::map<uint64_t, std::pair<std::string, Fields>>;

struct ModelLine {
  std::vector<std::string> ids;
  std::vector<std::string> texts;  // Empty for a delete.
  Fields fields;
};

// Returns the ErrorCode of the line, or zero if it has changed document.
uint32_t apply_model_line(const ModelLine& line, const std::string& id, bool has_wall,
                          ModelDocument& document) {
  const auto is_hidden = [&](Fields fields) { return has_wall && fields["client"] != "open"; };
  Fields named = line.fields;
  named["document"] = id;
  std::set<Fields> results;
  bool is_named = document.empty();
  for (const auto& [index, passage] : document) {
    if (is_hidden(passage.second)) {
      return static_cast<uint32_t>(ErrorCode::kForbidden);
    }
    is_named |= passage.second.contains("document");
    Fields merged = named;
    merged.insert(passage.second.begin(), passage.second.end());
    results.insert(std::move(merged));
  }
  const Fields& metadata = results.empty() ? named : *results.begin();
  if (!line.texts.empty() && (!is_named || results.size() > 1)) {
    return static_cast<uint32_t>(ErrorCode::kConflict);
  }
  if (!line.texts.empty() && is_hidden(metadata)) {
    return static_cast<uint32_t>(ErrorCode::kForbidden);
  }
  document.clear();
  for (const std::string& text : line.texts) {
    document.emplace(document.size(), std::pair(text, metadata));
  }
  return 0;
}

ModelDocument read_stored_document(const ShardStore& store, const std::string& id) {
  proto::DocumentPageRequest request;
  request.set_document_id(id);
  request.set_limit(100);
  const proto::DocumentPageResponse page = store.find_document_page(request, {}).value();
  ModelDocument document;
  for (const proto::StoredPassage& passage : page.passages()) {
    document[parse_passage_id(passage.id()).value().index] = {
        passage.text(), json::value_to<Fields>(json::value(parse_metadata(passage.metadata())))};
  }
  return document;
}

struct SimulatedShard {
  TestStorage primary;
  TestStorage secondary;
  // The entries that the secondary lacks, each with the documents that it leaves.
  std::deque<std::pair<proto::LogRecord, std::map<std::string, ModelDocument>>> backlog;
};
using SimulatedShards = std::array<SimulatedShard, kSimulatedShardCount>;

class DocumentSimulation {
 public:
  DocumentSimulation(SimulatedShards& shards, uint32_t seed) : shards_(shards), seed_(seed), random_(seed) {}

  void run_steps(int step_count) {
    for (int step = 0; step < step_count && !testing::Test::HasFailure(); ++step) {
      const uint32_t choice = random_() % 100;
      if (choice < 5) {
        start_attempt(create_request());
      } else if (choice < 9 && !requests_.empty()) {
        start_attempt(requests_[requests_.size() - 1 - random_() % std::min<size_t>(requests_.size(), 4)],
                      choice == 8);
      } else if (choice < 12) {
        send_put();
      } else if (choice < 30) {
        advance_secondary(shards_[random_() % shards_.size()]);
      } else if (random_() % 500 == 0) {
        SimulatedShard& shard = shards_[random_() % shards_.size()];
        (random_() % 2 == 0 ? shard.primary : shard.secondary).reopen();
      } else {
        deliver_message();
      }
    }
  }

  // Without faults, a retry completes each request.
  void finish_requests() {
    has_faults_ = false;
    for (Request& request : requests_) {
      start_attempt(request);
    }
    for (int step = 0; !messages_.empty() && !testing::Test::HasFailure(); ++step) {
      ASSERT_LT(step, 100'000) << "the attempts do not end";
      deliver_message();
    }
    for (const Request& request : requests_) {
      EXPECT_TRUE(request.has_reply);
    }
    for (SimulatedShard& shard : shards_) {
      while (!shard.backlog.empty()) {
        advance_secondary(shard);
      }
    }
  }

  size_t get_skipped_count() const { return skipped_count_; }

 private:
  struct Request {
    std::string request_id;
    bool has_wall = false;
    std::vector<ModelLine> lines;
    std::vector<std::string> texts;                            // The JSON of each line.
    std::map<uint32_t, uint32_t> error_codes;                  // Of the lines that an entry has decided.
    std::map<std::string, std::vector<uint32_t>> line_orders;  // Of those lines, by document.
    bool has_reply = false;
  };

  // It ends without a reply if one of its messages is lost, as if its gateway had crashed.
  struct Attempt {
    Request& request;
    DocumentRules rules;
    std::optional<DocumentRounds> rounds;
    DocumentStates states;
    size_t awaited_count = 0;
  };
  using AttemptPointer = std::shared_ptr<Attempt>;

  std::string choose_document_id() {
    return fmt::format("{}-{}", seed_, random_() % kSimulatedDocumentCount);
  }
  size_t find_shard_index(std::string_view id) const {
    return to_underlying(shard_map_.find_document_shard(id));
  }

  Fields choose_fields() {
    Fields fields;
    for (const char* name : {"client", "state", "tier"}) {
      if (random_() % 3 != 0) {
        fields[name] = random_() % 3 == 0 ? "sealed" : "open";
      }
    }
    return fields;
  }

  Request& create_request() {
    Request& request =
        requests_.emplace_back(Request{fmt::format("{}/{}", seed_, requests_.size()), random_() % 3 == 0});
    for (size_t count = 1 + random_() % 4; count > 0; --count) {
      ModelLine& line = request.lines.emplace_back(ModelLine{{choose_document_id()}, {}, choose_fields()});
      if (std::string id = choose_document_id(); has_id_lists_ && id != line.ids.front()) {
        line.ids.push_back(std::move(id));
      }
      const json::value id =
          line.ids.size() == 1 ? json::value(line.ids.front()) : json::value_from(line.ids);
      line.texts.resize(random_() % 5);
      std::ranges::generate(line.texts, [&] { return fmt::format("text {}", random_()); });
      request.texts.push_back(
          json::serialize(line.texts.empty() ? json::object{{"id", id}, {"delete", true}}
                                             : json::object{{"id", id},
                                                            {"passages", json::value_from(line.texts)},
                                                            {"metadata", json::value_from(line.fields)}}));
    }
    return request;
  }

  void send_message(std::function<void()> on_arrival, bool may_duplicate = false) {
    if (has_faults_ && may_duplicate && random_() % 8 == 0) {
      messages_.push_back(on_arrival);
    }
    if (!has_faults_ || random_() % 25 != 0) {
      messages_.push_back(std::move(on_arrival));
    }
  }

  void deliver_message() {
    if (!messages_.empty()) {
      std::swap(messages_[random_() % messages_.size()], messages_.back());
      const std::function<void()> on_arrival = std::move(messages_.back());
      messages_.pop_back();
      on_arrival();
    }
  }

  void start_attempt(Request& request, bool is_cancellation = false) {
    const auto attempt = std::make_shared<Attempt>(Attempt{request});
    attempt->rules.wall_guard = request.has_wall ? &get_wall_guard() : nullptr;
    attempt->rules.is_cancellation = is_cancellation;
    attempt->rules.records_refusals = true;
    std::vector<InputLine> lines;
    lines.reserve(request.texts.size());
    for (const std::string& text : request.texts) {
      lines.push_back({lines.size(), text});
    }
    attempt->rounds.emplace(attempt->rules, lines);
    start_round(attempt);
  }

  void start_round(const AttemptPointer& attempt) {
    DocumentRounds& rounds = attempt->rounds.value();
    if (rounds.is_finished()) {
      check_reply(attempt->request, rounds.get_finished_lines());
      return;
    }
    rounds.begin_round();
    while (rounds.parse_next_line()) {
    }
    std::map<size_t, proto::DocumentStateRequest> reads;
    for (const std::string& id : rounds.list_document_ids()) {
      reads[find_shard_index(id)].add_document_ids(id);
    }
    attempt->states = {};
    attempt->awaited_count = reads.size();
    for (auto& entry : reads) {
      entry.second.set_request_id(attempt->request.request_id);
      send_message([this, attempt, entry] { serve_read(attempt, shards_[entry.first], entry.second); });
    }
  }

  // The secondary's state is older than a fenced read could be.
  void serve_read(const AttemptPointer& attempt, const SimulatedShard& shard,
                  const proto::DocumentStateRequest& read) {
    const TestStorage& replica = has_faults_ && random_() % 2 == 0 ? shard.secondary : shard.primary;
    send_message([this, attempt, read, reply = replica.store->find_document_states(read).value()] {
      for (int index = 0; index < read.document_ids_size(); ++index) {
        attempt->states.documents[read.document_ids(index)] = reply.documents(index);
      }
      merge_line_outcomes(attempt->states.outcomes, reply.outcomes());
      if (--attempt->awaited_count == 0) {
        send_mutations(attempt);
      }
    });
  }

  void send_mutations(const AttemptPointer& attempt) {
    DocumentRounds& rounds = attempt->rounds.value();
    attempt->states.schema = has_faults_ && random_() % 8 == 0 ? nullptr : std::make_shared<const Schema>();
    rounds.set_states(std::move(attempt->states));
    while (rounds.decide_next_line()) {
    }
    std::vector<proto::DocumentMutation> mutations = rounds.take_mutations();
    attempt->awaited_count = mutations.size();
    for (size_t index = 0; index < mutations.size(); ++index) {
      proto::LogRecord record = make_write(attempt->request.request_id, {});
      *record.mutable_write()->add_documents() = std::move(mutations[index]);
      for (proto::Mutation* passage : list_batch_passages(*record.mutable_write())) {
        passage->add_code_digests(1);
      }
      const auto is_answered = std::make_shared<bool>(false);
      const auto take_result = [this, attempt, index, is_answered](bool is_applied) {
        if (!std::exchange(*is_answered, true)) {
          ASSERT_TRUE(attempt->rounds->record_result(
              index, is_applied ? Status() : make_error(ErrorCode::kPreconditionFailed, "skipped")));
          if (--attempt->awaited_count == 0) {
            start_round(attempt);
          }
        }
      };
      send_message(
          [this, attempt, record, take_result] {
            send_message(std::bind_front(take_result, commit_document(*attempt, record)));
          },
          /*may_duplicate=*/true);
    }
    if (mutations.empty()) {
      start_round(attempt);
    }
  }

  // Returns false if the shard has skipped the mutation.
  bool commit_document(const Attempt& attempt, proto::LogRecord record) {
    Request& request = attempt.request;
    const proto::DocumentMutation mutation = record.write().documents(0);
    SimulatedShard& shard = shards_[find_shard_index(mutation.id())];
    // A primary does not see the entries that it has logged and not yet applied.
    if (random_() % 2 == 0) {
      redact_decided_lines(*record.mutable_write(),
                           shard.primary.store->find_line_outcomes(request.request_id).value());
    }
    const bool is_applied = shard.primary.commit(record).versions.value().front() != kConditionFailedVersion;
    skipped_count_ += is_applied ? 0 : 1;
    for (int position = 0; is_applied && position < mutation.lines_size(); ++position) {
      const proto::DocumentLineOutcome& outcome = mutation.lines(position);
      if (outcome.has_chosen_id_index()) {
        continue;
      }
      const uint32_t expected_code =
          attempt.rules.is_cancellation ? static_cast<uint32_t>(ErrorCode::kConflict)
                                        : apply_model_line(request.lines[outcome.line_index()], mutation.id(),
                                                           request.has_wall, model_[mutation.id()]);
      EXPECT_EQ(outcome.error_code(), expected_code) << request.texts[outcome.line_index()];
      EXPECT_TRUE(request.error_codes.emplace(outcome.line_index(), expected_code).second) << "decided twice";
      std::vector<uint32_t>& line_order = request.line_orders[mutation.id()];
      line_order.push_back(outcome.line_index());
      EXPECT_TRUE(std::ranges::is_sorted(line_order)) << "overtaken";
    }
    finish_entry(shard, record, mutation.id());
    return is_applied;
  }

  void send_put() {
    const std::string id = choose_document_id();
    const uint64_t index = random_() % 5;
    Fields fields = choose_fields();
    if (random_() % 4 != 0) {
      fields["document"] = id;
    }
    const std::string text = random_() % 3 == 0 ? "" : "edited";
    proto::LogRecord record = make_write("", {{format_passage_id({id, index}), text}});
    record.mutable_write()->mutable_mutations(0)->set_metadata(json::serialize(json::value_from(fields)));
    SimulatedShard& shard = shards_[find_shard_index(id)];
    shard.primary.commit(record);
    model_[id].erase(index);
    if (!text.empty()) {
      model_[id][index] = {text, fields};
    }
    finish_entry(shard, record, id);
  }

  void finish_entry(SimulatedShard& shard, const proto::LogRecord& record, const std::string& id) {
    EXPECT_EQ(read_stored_document(*shard.primary.store, id), model_[id]);
    shard.backlog.push_back({record, {{id, model_[id]}}});
  }

  static void advance_secondary(SimulatedShard& shard) {
    if (!shard.backlog.empty()) {
      shard.secondary.commit(shard.backlog.front().first);
      for (const auto& [id, document] : shard.backlog.front().second) {
        EXPECT_EQ(read_stored_document(*shard.secondary.store, id), document);
      }
      shard.backlog.pop_front();
    }
  }

  static void check_reply(Request& request, const std::vector<FinishedLine>& lines) {
    request.has_reply = true;
    std::map<uint32_t, uint32_t> error_codes;
    for (const FinishedLine& line : lines) {
      error_codes[line.line_number] = line.status ? 0 : static_cast<uint32_t>(line.status.error().code);
      EXPECT_EQ(line.passage_count, line.status ? request.lines[line.line_number].texts.size() : 0);
    }
    EXPECT_EQ(error_codes, request.error_codes);
  }

  SimulatedShards& shards_;
  const uint32_t seed_;
  std::mt19937 random_;
  const ShardMap shard_map_{kSimulatedShardCount};
  const bool has_id_lists_ = seed_ % 2 == 1;
  bool has_faults_ = true;
  std::deque<Request> requests_;
  std::vector<std::function<void()>> messages_;
  std::map<std::string, ModelDocument> model_;
  size_t skipped_count_ = 0;
};

// DOCUMENT_SEED_COUNT raises the number of runs.
TEST(DocumentSimulationTest, each_line_takes_effect_once_and_as_in_a_sequential_model) {
  SimulatedShards shards;
  for (SimulatedShard& shard : shards) {
    shard.primary.commit(make_open_space(kFirstSpace));
    shard.secondary.commit(make_open_space(kFirstSpace));
  }
  const char* count_text = std::getenv("DOCUMENT_SEED_COUNT");
  const uint32_t seed_count = count_text == nullptr ? 40 : std::stoul(count_text);
  size_t skipped_count = 0;
  for (uint32_t seed = 0; seed < seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    DocumentSimulation simulation(shards, seed);
    simulation.run_steps(1000);
    simulation.finish_requests();
    skipped_count += simulation.get_skipped_count();
  }
  EXPECT_GT(skipped_count, 10 * seed_count) << "the runs have too few conflicts to test them";
}

}  // namespace
}  // namespace driftless
