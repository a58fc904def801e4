#include "gateway/access/wall_commit.h"

#include "access/wall_definition.h"
#include "access/wall_load.h"
#include "common/cluster_version.h"
#include "common/hash.h"
#include "common/json.h"
#include "gateway/access/key_change.h"
#include "gateway/schema/wall_schema.h"

namespace driftless {

Task<Status> WallCommit::identify_request() {
  const Result<CommandIdentity> identity =
      co_await run_work(&context_.workers, [&] { return identify_command(request_); });
  if (!identity) {
    co_return tl::unexpected(identity.error());
  }
  identity_ = *identity;
  if (!identity_.is_cancellation) {
    co_return Status();
  }
  proto::KeyTableRequest change;
  change.mutable_changed_walls();
  co_return co_await commit_change(std::move(change), proto::WallRequest::CANCELLED);
}

Task<Status> WallCommit::resolve_refusal(WallRecords walls, Error refusal) {
  if (identity_.request_id.empty() || walls.empty()) {
    co_return tl::unexpected(std::move(refusal));
  }
  // No wall can have this name, so its deletion succeeds only as the retry of an applied request.
  proto::KeyTableRequest query;
  *query.mutable_changed_walls()->add_walls() = make_wall_deletion("?" + encode_hex(identity_.request_id));
  const Status status = co_await commit_change(std::move(query), proto::WallRequest::NONE);
  if (!status) {
    co_return tl::unexpected(status.error().code == ErrorCode::kNotFound ? refusal : status.error());
  }
  // A cancellation stores no wall. Unlike a deletion, it waits for the writes that preceded the change.
  proto::KeyTableRequest change;
  *change.mutable_changed_walls()->add_walls() = std::move(walls.front());
  co_return co_await commit_change(std::move(change), proto::WallRequest::CANCELLED);
}

Task<Status> WallCommit::commit_stages(std::vector<WallRecords> stages, WallIndexPointer planned_walls) {
  if (!has_cluster_version(ClusterVersion::kRelease040)) {
    planned_walls = nullptr;
  }
  WallIndexPointer copied_walls = planned_walls;
  for (size_t index = 0; index < stages.size(); ++index) {
    const WallIndexPointer expected_walls = stages[index].front().is_deleted() ? copied_walls : planned_walls;
    const Status status =
        co_await commit_stage(std::move(stages[index]), expected_walls, index + 1 == stages.size());
    if (!status) {
      co_return status;
    }
    if (index == 0 && planned_walls) {
      copied_walls = keys_.get_named_walls();
    }
  }
  co_return Status();
}

Task<Status> WallCommit::commit_stage(WallRecords walls, WallIndexPointer expected_walls,
                                      bool is_last_stage) {
  const Caller& caller = request_.caller;
  for (auto next = walls.begin(); next != walls.end();) {
    proto::KeyTableRequest change;
    boost::json::array audited_walls;
    std::set<std::string> field_types;
    for (size_t size_bytes = 0; next != walls.end() && audited_walls.size() < kMaxChangedWallCount &&
                                size_bytes < kMaxKeyImportBytes;
         ++next) {
      size_bytes += next->ByteSizeLong();
      field_types.insert(next->field_types());
      audited_walls.push_back(next->is_deleted()
                                  ? boost::json::object{{"name", next->name()}, {"deleted", true}}
                                  : format_wall(*next));
      if (expected_walls) {
        change.mutable_condition()->add_wall_revisions(expected_walls->get_revision(next->name()));
      }
      *change.mutable_changed_walls()->add_walls() = std::move(*next);
    }
    Status status;
    if (caller.audit) {
      status = co_await await_callback<Status>([&](auto on_done) {
        caller.audit->record_intent(",\"walls\":" + format_json(std::move(audited_walls)),
                                    std::move(on_done));
      });
    }
    if (status) {
      const bool is_last_change = is_last_stage && next == walls.end();
      status = co_await commit_change(
          std::move(change), is_last_change ? proto::WallRequest::APPLIED : proto::WallRequest::NONE);
    }
    if (!status) {
      co_return status;
    }
    has_changed_walls_ = true;
    status = co_await confirm_wall_types(context_, std::move(field_types));
    if (!status) {
      co_return make_error(
          ErrorCode::kUnavailable,
          "the wall is stored, but may read its fields by outdated types, so store it again: {}",
          status.error().message);
    }
  }
  co_return Status();
}

Task<Status> WallCommit::commit_change(proto::KeyTableRequest change, proto::WallRequest::Outcome outcome) {
  change.mutable_condition()->set_issuer_name(request_.caller.key_name);
  if (!identity_.request_id.empty()) {
    change.mutable_wall_request()->set_id(identity_.request_id);
    change.mutable_wall_request()->set_outcome(outcome);
  }
  const KeyChangeOutcome change_outcome = co_await await_callback<KeyChangeOutcome>([&](auto on_done) {
    commit_key_change(context_, keys_, std::move(change), std::move(on_done),
                      make_client_connection(request_));
  });
  const Result<std::vector<std::string>>& names = change_outcome.unconfirmed_names;
  if (names) {
    unconfirmed_names_.insert(names->begin(), names->end());
    co_return Status();
  }
  // A 4xx would mean that no wall has changed.
  if (const Error& error = names.error();
      error.code == ErrorCode::kPreconditionFailed || has_changed_walls_) {
    co_return make_error(ErrorCode::kUnavailable, "the load has stopped, and may have changed some walls: {}",
                         error.message);
  }
  co_return tl::unexpected(names.error());
}

}  // namespace driftless
