// Drives declarations against shards, writers and readers. Messages are delayed, reordered, duplicated and
// lost, and drivers pause and crash.
#include <gmock/gmock.h>

#include <functional>
#include <map>
#include <random>
#include <set>

#include "schema/declaration_driver.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;
using Driver = DeclarationDriver;
using State = proto::SchemaState;

constexpr size_t kShardCount = 3;
constexpr Duration kFaultDuration = 120s;

class SchemaSimulation {
 public:
  // With has_departures, clients close their connections and lose their keys. With has_retries, each request
  // has an idempotency key, and late copies and cancellations.
  explicit SchemaSimulation(uint64_t seed, bool has_departures = false, bool has_retries = false)
      : random_(seed), has_departures_(has_departures), has_retries_(has_retries) {}

  void run() {
    for (int index = 0; index < 12; ++index) {
      schedule(draw_duration(kFaultDuration), [this] { start_request(draw_declaration()); });
    }
    for (int index = 0; index < 3000; ++index) {
      schedule(draw_duration(kFaultDuration), [this] { write_passage(); });
    }
    for (Duration time{}; time < 2 * kFaultDuration; time += 10s) {
      schedule(time, [this] { start_driver(std::nullopt); });
    }
    while (!events_.empty() && !testing::Test::HasFailure()) {
      auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
    EXPECT_EQ(shards_[0].state.stage(), State::SETTLED);
    for (const Shard& shard : shards_) {
      EXPECT_FALSE(shard.state.has_pending());
      EXPECT_EQ(shard.state.version(), shards_[0].state.version());
    }
  }

  uint64_t get_version() const { return shards_[0].state.version(); }
  int get_refusal_count() const { return refusal_count_; }

 private:
  struct Shard {
    State state;
    std::array<std::string, 2> passages;  // Their metadata. An empty one is absent.
  };

  struct Client {
    TimePoint start_time;
    TimePoint close_time = TimePoint::max();
    bool has_key = true;
    bool is_revocation_acknowledged = false;
    DeclarationRequest request;
  };

  struct Host {
    Driver driver;
    uint64_t id;
    std::optional<FieldDeclaration> goal;
    uint64_t start_version;
    bool is_running = true;
    bool was_pending = false;
  };
  using HostPointer = std::shared_ptr<Host>;

  bool draw_fault(int percent) {
    return now_ < TimePoint(kFaultDuration) && std::cmp_less(random_() % 100, percent);
  }
  Duration draw_duration(Duration limit) { return Duration(random_() % limit.count()); }
  Duration draw_delay() { return draw_duration(draw_fault(4) ? Duration(20s) : Duration(200ms)); }
  void schedule(Duration delay, std::function<void()> event) {
    events_.emplace(now_ + delay, std::move(event));
  }

  FieldDeclaration draw_declaration() {
    constexpr std::array kKinds{"keyword", "number", "number", "date", ""};
    return {random_() % 2 == 0 ? "a" : "b",
            FieldType::parse(kKinds[random_() % kKinds.size()]).value_or(FieldType()),
            /*is_required=*/false};
  }

  // Most values fit every type, so that a check often passes just before a value that does not fit arrives.
  void write_passage() {
    constexpr std::array kRareValues{"7", R"("2024-03-01")", R"("text")"};
    const std::string metadata =
        fmt::format(R"({{"{}":{}}})", random_() % 2 == 0 ? "a" : "b",
                    random_() % 5 == 0 ? kRareValues[random_() % kRareValues.size()] : "2024");
    Shard& shard = shards_[random_() % kShardCount];
    if (MetadataCheck(shard.state).check_metadata(metadata)) {
      shard.passages[random_() % shard.passages.size()] = metadata;
      check_passages_fit();
    }
  }

  void check_passages_fit() const {
    const Schema schema = decode_schema(shards_[0].state);
    for (const Shard& shard : shards_) {
      for (const std::string& metadata : shard.passages) {
        EXPECT_TRUE(schema.check_metadata(metadata)) << metadata;
      }
    }
  }

  State change_shard(Shard& shard, const proto::SchemaChange& change) {
    const uint64_t previous_version = get_version();
    apply_schema_change(shard.state, change);
    if (get_version() != previous_version) {
      const Client& client = clients_.at(shard.state.driver_id());
      EXPECT_LE(last_acknowledged_start_time_, client.close_time) << "it follows a later declaration";
      EXPECT_FALSE(client.is_revocation_acknowledged);
      if (const uint64_t request_id = client.request.id; request_id != 0) {
        EXPECT_FALSE(request_outcomes_.contains(request_id)) << "it follows the reply to its request";
        EXPECT_TRUE(applied_request_ids_.insert(request_id).second) << "it is applied twice";
      }
    }
    // One version stands for one set of declarations everywhere.
    const Schema schema = decode_schema(shard.state);
    EXPECT_TRUE(schemas_.try_emplace(schema.get_version(), schema).first->second.get_declarations() ==
                schema.get_declarations());
    check_passages_fit();
    return shard.state;
  }

  // A request whose call has failed may still arrive, and any may arrive twice.
  void call_shard(size_t index, const std::function<Result<State>(Shard&)>& serve,
                  const std::function<void(Result<State>)>& on_reply) {
    if (draw_fault(10)) {
      schedule(draw_duration(30s), [=, this] { std::ignore = serve(shards_[index]); });
    }
    if (draw_fault(2)) {
      schedule(draw_delay(), [=] { on_reply(make_error(ErrorCode::kUnavailable, "lost")); });
      return;
    }
    schedule(draw_delay(), [=, this] {
      const Result<State> reply = serve(shards_[index]);
      schedule(draw_delay(), [=, is_lost = draw_fault(2)] {
        on_reply(is_lost ? make_error(ErrorCode::kUnavailable, "lost") : reply);
      });
    });
  }

  void call_all_shards(const HostPointer& host, const std::function<Result<State>(Shard&)>& serve) {
    const auto outcome = std::make_shared<std::pair<size_t, Status>>();
    for (size_t index = 0; index < kShardCount; ++index) {
      call_shard(index, serve, [=, this](const Result<State>& reply) {
        outcome->second = outcome->second.and_then([&] { return reply.map([](const State&) {}); });
        if (++outcome->first == kShardCount) {
          perform_action(host, host->driver.on_all_shards(outcome->second));
        }
      });
    }
  }

  void start_request(const FieldDeclaration& goal) {
    const uint64_t request_id = has_retries_ ? random_() | 1U : 0;
    start_driver(goal, {request_id});
    for (int index = 0; has_retries_ && index < 3; ++index) {
      schedule(draw_duration(index == 0 ? Duration(1s) : Duration(30s)), [=, this] {
        start_driver(goal, {request_id, /*is_cancellation=*/draw_fault(40)});
      });
    }
  }

  void start_driver(const std::optional<FieldDeclaration>& goal, DeclarationRequest request = {}) {
    const uint64_t id = random_() | 1U;
    Client& client = clients_[id] = {.start_time = now_, .request = request};
    const auto make_status = [](bool is_valid) {
      return is_valid ? Status() : make_error(ErrorCode::kConflict, "has left");
    };
    const DeclarationChecks checks{[=, this, &client] { return make_status(now_ < client.close_time); },
                                   [=, &client] { return make_status(client.has_key); }};
    const auto host =
        std::make_shared<Host>(Host{Driver(id, goal, now_ + 60s, checks, request), id, goal, get_version()});
    if (has_departures_ && goal && draw_fault(30)) {
      client.close_time = now_ + draw_duration(1s);
      schedule(client.close_time - now_ + 1ms,
               [this, field = goal->field] { start_driver(FieldDeclaration{field}); });
    } else if (has_departures_ && goal && draw_fault(50)) {
      schedule(draw_duration(2s), [this, &client] { revoke_key(client); });
    }
    perform_action(host, Driver::ReadFirstShard{});
    send_heartbeats(host);
  }

  void revoke_key(Client& client) {
    client.has_key = false;
    const auto acknowledge = [&client](const Result<State>& state) {
      client.is_revocation_acknowledged = state.has_value();
    };
    const auto send_fence = [=, this](const Result<State>& state) {
      if (const auto fence = state ? make_declaration_fence(*state) : std::nullopt) {
        call_shard(
            0, [=, this](Shard& shard) { return change_shard(shard, *fence); }, acknowledge);
      } else {
        acknowledge(state);
      }
    };
    call_shard(
        0, [](Shard& shard) { return shard.state; }, send_fence);
  }

  void send_heartbeats(const HostPointer& host) {
    if (host->is_running && host->driver.owns_state()) {
      proto::SchemaChange change;
      change.set_heartbeat_driver_id(host->id);
      call_shard(
          0, [=, this](Shard& shard) { return change_shard(shard, change); }, [](const Result<State>&) {});
    }
    if (host->is_running) {
      schedule(draw_fault(10) ? Duration(15s) : kSchemaHeartbeatInterval,
               [=, this] { send_heartbeats(host); });
    }
  }

  void perform_action(const HostPointer& host, const Driver::Action& action) {
    const auto on_state = [=, this](Result<State> state) {
      perform_action(host, host->driver.on_state(now_, std::move(state)));
    };
    if (const auto* finish = std::get_if<Driver::Finish>(&action)) {
      host->is_running = false;
      check_outcome(*host, finish->status);
    } else if (!std::holds_alternative<Driver::ReadFirstShard>(action) && draw_fault(4)) {
      host->is_running = false;
    } else if (const auto* read = std::get_if<Driver::ReadFirstShard>(&action)) {
      schedule(read->delay, [=, this] {
        call_shard(
            0, [](Shard& shard) { return shard.state; }, on_state);
      });
    } else if (const auto* first = std::get_if<Driver::ChangeFirstShard>(&action)) {
      EXPECT_FALSE(host->was_pending && first->change.successor().has_pending()) << "it starts over";
      call_shard(
          0, [this, change = first->change](Shard& shard) { return change_shard(shard, change); }, on_state);
    } else if (const auto* all = std::get_if<Driver::ChangeAllShards>(&action)) {
      host->was_pending |= all->change.copy().has_pending();
      call_all_shards(host,
                      [this, change = all->change](Shard& shard) { return change_shard(shard, change); });
    } else {
      const Schema schema(0, {decode_declaration(std::get<Driver::CheckAllShards>(action).declaration)});
      call_all_shards(host, [schema](Shard& shard) {
        return schema.check_metadata(shard.passages[0])
            .and_then([&] { return schema.check_metadata(shard.passages[1]); })
            .map([&] { return shard.state; });
      });
    }
  }

  // A success means that the goal was in force at some time of the request, and that every shard knows.
  void check_outcome(const Host& host, const Status& status) {
    refusal_count_ += !status && status.error().code == ErrorCode::kInvalidArgument ? 1 : 0;
    if (const uint64_t request_id = clients_.at(host.id).request.id; request_id != 0) {
      if (status || status.error().code == ErrorCode::kConflict) {
        EXPECT_EQ(request_outcomes_.try_emplace(request_id, status.has_value()).first->second,
                  status.has_value());
        EXPECT_TRUE(status || !applied_request_ids_.contains(request_id)) << "it is reported as cancelled";
      }
      return;
    }
    if (!status || !host.goal) {
      return;
    }
    last_acknowledged_start_time_ = std::max(last_acknowledged_start_time_, clients_.at(host.id).start_time);
    const uint64_t version = host.driver.get_state().version();
    EXPECT_GE(version, host.start_version);
    EXPECT_TRUE(schemas_[version].get_type(host.goal->field) == host.goal->type);
    for (const Shard& shard : shards_) {
      EXPECT_GE(shard.state.version(), version);
    }
  }

  std::mt19937_64 random_;
  const bool has_departures_;
  const bool has_retries_;
  std::set<uint64_t> applied_request_ids_;
  std::map<uint64_t, bool> request_outcomes_;  // By the ID of the request: false after a cancellation.
  std::map<uint64_t, Client> clients_;         // By the ID of the driver.
  TimePoint last_acknowledged_start_time_;
  TimePoint now_;
  std::multimap<TimePoint, std::function<void()>> events_;
  std::array<Shard, kShardCount> shards_;
  std::map<uint64_t, Schema> schemas_;  // By version.
  int refusal_count_ = 0;
};

TEST(SchemaSimulationTest, passages_always_fit_the_schema_and_every_declaration_ends) {
  uint64_t change_count = 0;
  int refusal_count = 0;
  for (uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    SchemaSimulation simulation(seed);
    simulation.run();
    change_count += simulation.get_version();
    refusal_count += simulation.get_refusal_count();
  }
  EXPECT_GT(change_count, 100);
  EXPECT_GT(refusal_count, 50);
}

TEST(SchemaSimulationTest, declaration_follows_neither_a_later_one_nor_its_revocation) {
  uint64_t change_count = 0;
  for (uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    SchemaSimulation simulation(seed, /*has_departures=*/true);
    simulation.run();
    change_count += simulation.get_version();
  }
  EXPECT_GT(change_count, 100);
}

TEST(SchemaSimulationTest, keyed_declaration_is_applied_once_and_never_after_its_cancellation) {
  uint64_t change_count = 0;
  for (uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    SchemaSimulation simulation(seed, /*has_departures=*/false, /*has_retries=*/true);
    simulation.run();
    change_count += simulation.get_version();
  }
  EXPECT_GT(change_count, 100);
}

}  // namespace
}  // namespace driftless
