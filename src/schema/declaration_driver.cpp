#include "schema/declaration_driver.h"

namespace driftless {
namespace {

using State = proto::SchemaState;

constexpr Duration kPollInterval = std::chrono::milliseconds(50);

bool is_removal(const FieldDeclaration& goal) {
  return goal.type.get_kind() == FieldKind::kUndeclared;
}

tl::unexpected<Error> make_unknown_outcome_error(const Error& cause) {
  return make_error(ErrorCode::kUnavailable,
                    "the schema may or may not have changed, so repeat the request: {}", cause.message);
}

}  // namespace

DeclarationDriver::Action DeclarationDriver::on_state(TimePoint now, Result<State> state) {
  if (!state) {
    return Finish{failure_ ? make_unknown_outcome_error(state.error()) : failure_};
  }
  if (!change_time_ || state->revision() != state_.revision() ||
      state->heartbeat_count() != state_.heartbeat_count()) {
    change_time_ = now;
  }
  state_ = std::move(*state);
  if (state_.stage() == State::SETTLED) {
    return start_declaration(now);
  }
  return owns_state() ? copy_state() : wait_for_other_driver(now);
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
    return propose_stage(State::DECIDED);
  }
  if (!std::exchange(is_copied_, true)) {
    return CheckAllShards{state_.pending()};
  }
  return propose_stage(State::DECIDED, /*applies_goal=*/true);
}

DeclarationDriver::Action DeclarationDriver::start_declaration(TimePoint now) const {
  if (!goal_ || !failure_) {
    return Finish{failure_};
  }
  const Schema schema = decode_schema(state_);
  const FieldDeclaration* present = schema.find_declaration(goal_->field);
  if (present == nullptr ? is_removal(*goal_) : *present == *goal_) {
    return Finish{};
  }
  if (present == nullptr && schema.get_declarations().size() >= kMaxDeclaredFieldCount) {
    return Finish{make_error(ErrorCode::kInvalidArgument, "the schema already has the limit of {} fields",
                             kMaxDeclaredFieldCount)};
  }
  if (now > deadline_) {
    return Finish{
        make_error(ErrorCode::kUnavailable, "other declarations have delayed this one, so repeat it")};
  }
  return propose_stage(State::CHECKING);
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
