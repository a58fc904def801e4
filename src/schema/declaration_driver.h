// Declares a field on all shards. A state machine without I/O.
//
// The first shard holds the authoritative SchemaState, which changes only by compare-and-set on its revision:
//
//   1. CHECKING names the pending declaration. A shard that has a copy of it refuses writes that do not fit.
//   2. Once all have that copy, the stored passages are checked. None can stop fitting afterwards.
//   3. DECIDED has the declaration among its fields only if that check has passed. This is the commit point,
//      and it succeeds only if the state is still that of step 1. Its copies end the refusals of step 1.
//   4. SETTLED records that all shards have that copy.
//
// So the passages of every shard fit the fields of the first shard at all times. Any driver completes the
// steps of one whose heartbeats have stopped, and decides against its declaration. The clock only affects
// when that happens, since a deposed driver's compare-and-set fails.
//
// A driver takes step 1 at most once, and then checks that its client is still connected. A declaration that
// begins after the client has left finds that state or a later one, and so takes effect later. The driver
// checks its access before each attempt at step 3, which make_declaration_fence() makes it repeat.
//
// The state lists the latest requests that were applied, from step 3 on, or cancelled. No attempt of those
// takes step 1.
#pragma once

#include <functional>
#include <optional>
#include <variant>

#include "common/types.h"
#include "schema/schema_state.h"

namespace driftless {

// A driver's host sends heartbeats at the first interval. A state without any for the second is abandoned.
inline constexpr Duration kSchemaHeartbeatInterval = std::chrono::seconds(1);
inline constexpr Duration kSchemaAbandonmentTimeout = std::chrono::seconds(5);

// A failure of either ends the declaration without an effect.
struct DeclarationChecks {
  std::function<Status()> check_connection = [] { return Status(); };
  // Whether the API keys and the walls permit it.
  std::function<Status()> check_access = [] { return Status(); };
};

// Identifies the attempts of one client's request.
struct DeclarationRequest {
  uint64_t id = 0;  // Zero without an idempotency key.
  // Unless an attempt has been applied, the driver records that none will be, and fails with kConflict.
  bool is_cancellation = false;
};

// Returns the change for the first shard after which no declaration commits on a check_access() that preceded
// the read of state. It has that effect even if its compare-and-set fails. Returns nothing if none is needed.
std::optional<proto::SchemaChange> make_declaration_fence(const proto::SchemaState& state);

class DeclarationDriver {
 public:
  // Pass the outcome of the first two to on_state(), and that of the next two to on_all_shards().
  struct ReadFirstShard {
    Duration delay{};
  };
  struct ChangeFirstShard {
    proto::SchemaChange change;
  };
  // It must try every shard, also after one has failed.
  struct ChangeAllShards {
    proto::SchemaChange change;
  };
  struct CheckAllShards {
    proto::FieldDeclaration declaration;
  };
  struct Finish {
    Status status;
  };
  using Action = std::variant<ReadFirstShard, ChangeFirstShard, ChangeAllShards, CheckAllShards, Finish>;

  // id is random and not zero. Without a goal, the driver only settles an abandoned state. It waits for other
  // drivers until deadline. Its first action is ReadFirstShard.
  DeclarationDriver(uint64_t id, std::optional<FieldDeclaration> goal, TimePoint deadline,
                    DeclarationChecks checks = {}, DeclarationRequest request = {})
      : id_(id), goal_(std::move(goal)), deadline_(deadline), checks_(std::move(checks)), request_(request) {}

  Action on_state(TimePoint now, Result<proto::SchemaState> state);
  Action on_all_shards(const Status& status);

  // Whether heartbeats are due.
  bool owns_state() const {
    return state_.driver_id() == id_ && state_.stage() != proto::SchemaState::SETTLED;
  }
  // The last one that on_state() has got.
  const proto::SchemaState& get_state() const { return state_; }

 private:
  Action start_declaration(TimePoint now) const;
  Action continue_declaration();
  Action decide_declaration();
  Action wait_for_other_driver(TimePoint now);
  Action copy_state();
  // Leaves the state settled, with the outcome of a request that changes no field.
  Action propose_outcome() const;
  Action propose_stage(proto::SchemaState::Stage stage, bool applies_goal = false) const;

  const uint64_t id_;
  const std::optional<FieldDeclaration> goal_;
  const TimePoint deadline_;
  const DeclarationChecks checks_;
  const DeclarationRequest request_;
  proto::SchemaState state_;
  std::optional<TimePoint> change_time_;  // When state_ was first seen with its stage and heartbeats.
  bool has_started_ = false;              // The first shard has had the goal as pending.
  bool is_checked_ = false;               // All passages fit the goal.
  bool is_copied_ = false;                // All shards have state_.
  Status failure_;                        // Why this driver has decided against its goal.
};

}  // namespace driftless
