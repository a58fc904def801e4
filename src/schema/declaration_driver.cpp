#include "schema/declaration_driver.h"

#include <algorithm>

namespace driftless {
namespace {

using State = proto::SchemaState;

constexpr Duration kPollInterval = std::chrono::milliseconds(50);

// For each outcome. Every count and list reads the state.
constexpr int kMaxRequestIdCount = 128;

void append_request_id(google::protobuf::RepeatedField<uint64_t>& request_ids, uint64_t request_id) {
  if (request_ids.size() == kMaxRequestIdCount) {
    request_ids.erase(request_ids.begin());
  }
  request_ids.Add(request_id);
}

bool is_removal(const FieldDeclaration& goal) {
  return goal.type.get_kind() == FieldKind::kUndeclared;
}

tl::unexpected<Error> make_unknown_outcome_error(const Error& cause) {
  return make_error(ErrorCode::kUnavailable,
                    "the schema may or may not have changed, so repeat the request: {}", cause.message);
}

}  // namespace

std::optional<proto::SchemaChange> make_declaration_fence(const State& state) {
  if (state.stage() != State::CHECKING) {
    return std::nullopt;
  }
  proto::SchemaChange change;
  (*change.mutable_successor() = state).set_revision(state.revision() + 1);
  return change;
}

DeclarationDriver::Action DeclarationDriver::on_state(TimePoint now, Result<State> state) {
  if (!state) {
    return Finish{failure_ ? make_unknown_outcome_error(state.error()) : failure_};
  }
  // A fence raises the revision, and is no sign of a running driver.
  if (!change_time_ || state->driver_id() != state_.driver_id() || state->stage() != state_.stage() ||
      state->heartbeat_count() != state_.heartbeat_count()) {
    change_time_ = now;
  }
  state_ = std::move(*state);
  if (state_.stage() == State::SETTLED) {
    return start_declaration(now);
  }
  if (!owns_state()) {
    return wait_for_other_driver(now);
  }
  return state_.stage() == State::CHECKING ? continue_declaration() : copy_state();
}

DeclarationDriver::Action DeclarationDriver::on_all_shards(const Status& status) {
  if (state_.stage() == State::DECIDED) {
    if (status) {
      return propose_stage(State::SETTLED);
    }
    return Finish{failure_ ? make_unknown_outcome_error(status.error()) : failure_};
  }
  if (!status) {
    failure_ = status;
    return decide_declaration();
  }
  if (!std::exchange(is_copied_, true)) {
    return CheckAllShards{state_.pending()};
  }
  is_checked_ = true;
  return decide_declaration();
}

DeclarationDriver::Action DeclarationDriver::start_declaration(TimePoint now) const {
  if (!goal_ || !failure_) {
    return Finish{failure_};
  }
  if (std::ranges::count(state_.applied_request_ids(), request_.id) != 0) {
    return Finish{};
  }
  if (std::ranges::count(state_.cancelled_request_ids(), request_.id) != 0) {
    return Finish{make_error(ErrorCode::kConflict, "the request was cancelled")};
  }
  if (request_.is_cancellation) {
    return propose_outcome();
  }
  const Schema schema = decode_schema(state_);
  const FieldDeclaration* present = schema.find_declaration(goal_->field);
  if (present == nullptr ? is_removal(*goal_) : *present == *goal_) {
    return request_.id == 0 ? Finish{} : propose_outcome();
  }
  if (has_started_) {
    return Finish{
        make_unknown_outcome_error({.message = "another gateway has ended or replaced this declaration"})};
  }
  if (present == nullptr && schema.get_declarations().size() >= kMaxDeclaredFieldCount) {
    return Finish{make_error(ErrorCode::kInvalidArgument, "the schema already has the limit of {} fields",
                             kMaxDeclaredFieldCount)};
  }
  if (now > deadline_) {
    return Finish{
        make_error(ErrorCode::kUnavailable, "other declarations have delayed this one, so repeat it")};
  }
  if (Status status = checks_.check_connection().and_then(checks_.check_access); !status) {
    return Finish{std::move(status)};
  }
  return propose_stage(State::CHECKING);
}

DeclarationDriver::Action DeclarationDriver::continue_declaration() {
  if (!std::exchange(has_started_, true)) {
    failure_ = checks_.check_connection();
  }
  return !failure_ || is_checked_ ? decide_declaration() : copy_state();
}

DeclarationDriver::Action DeclarationDriver::decide_declaration() {
  failure_ = failure_.and_then(checks_.check_access);
  return propose_stage(State::DECIDED, /*applies_goal=*/failure_.has_value());
}

DeclarationDriver::Action DeclarationDriver::wait_for_other_driver(TimePoint now) {
  if (now - change_time_.value_or(now) >= kSchemaAbandonmentTimeout) {
    return propose_stage(State::DECIDED);
  }
  if (now > deadline_) {
    return Finish{failure_ ? make_unknown_outcome_error({.message = "another declaration is still running"})
                           : failure_};
  }
  return ReadFirstShard{kPollInterval};
}

DeclarationDriver::Action DeclarationDriver::copy_state() {
  is_copied_ = false;
  ChangeAllShards action;
  *action.change.mutable_copy() = state_;
  return action;
}

DeclarationDriver::Action DeclarationDriver::propose_outcome() const {
  ChangeFirstShard action;
  State& successor = *action.change.mutable_successor() = state_;
  successor.set_revision(state_.revision() + 1);
  append_request_id(request_.is_cancellation ? *successor.mutable_cancelled_request_ids()
                                             : *successor.mutable_applied_request_ids(),
                    request_.id);
  return action;
}

DeclarationDriver::Action DeclarationDriver::propose_stage(State::Stage stage, bool applies_goal) const {
  ChangeFirstShard action;
  State& successor = *action.change.mutable_successor() = state_;
  successor.set_revision(state_.revision() + 1);
  successor.set_stage(stage);
  successor.set_driver_id(id_);
  successor.clear_pending();
  if (goal_ && stage == State::CHECKING) {
    *successor.mutable_pending() = encode_declaration(*goal_);
  }
  if (goal_ && applies_goal) {
    successor.set_version(state_.version() + 1);
    if (request_.id != 0) {
      append_request_id(*successor.mutable_applied_request_ids(), request_.id);
    }
    auto& fields = *successor.mutable_fields();
    fields.erase(
        std::remove_if(fields.begin(), fields.end(),
                       [&](const proto::FieldDeclaration& other) { return other.field() == goal_->field; }),
        fields.end());
    if (!is_removal(*goal_)) {
      *fields.Add() = encode_declaration(*goal_);
    }
  }
  return action;
}

}  // namespace driftless
