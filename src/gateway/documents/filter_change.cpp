#include "gateway/documents/filter_change.h"

#include "common/hash.h"
#include "gateway/documents/change_state.h"
#include "gateway/write/shard_write.h"
#include "replication/document_locks.h"

namespace driftless {
namespace {

// Returns a pseudo-field that only the change with change_id replaces. The lock table therefore counts every
// other update or amendment as a copy of it.
proto::ReplacedFields make_change_field(std::string_view change_id) {
  proto::ReplacedFields fields;
  fields.add_hashes(hash_bytes(change_id));
  return fields;
}

proto::ReplacedFields list_replaced_fields(const MetadataChange& change) {
  proto::ReplacedFields fields;
  for (const std::string& field : change.get_changed_fields()) {
    fields.add_hashes(hash_field_name(get_field_name(field)));
  }
  std::sort(fields.mutable_hashes()->begin(), fields.mutable_hashes()->end());
  return fields;
}

// A refused attempt leaves an empty record.
bool has_begun(const proto::ChangeRecord& record) {
  return record.is_finished() || !record.last_versions().empty();
}

}  // namespace

Task<Result<bool>> has_earlier_attempt(const GatewayContext& context, const std::string& change_id) {
  if (change_id.empty()) {
    co_return false;
  }
  const Result<LockShardState> state = co_await read_lock_shard(context, {}, change_id);
  co_return state.map([](const LockShardState& found) { return found.record && has_begun(*found.record); });
}

FilterChange::FilterChange(const GatewayContext& context, const ApiRequest& request, std::string change_id,
                           const MetadataChange* metadata_change, const ChangeAudit& changes)
    : context_(context),
      request_(request),
      change_id_(std::move(change_id)),
      metadata_change_(metadata_change),
      replaced_fields_(metadata_change == nullptr ? std::nullopt
                                                  : std::optional(list_replaced_fields(*metadata_change))),
      changes_(changes) {}

Task<Result<uint64_t>> FilterChange::apply_once(std::vector<std::string> lock_ids,
                                                const std::function<Task<Status>()>& work) {
  if (!change_id_.empty()) {
    lock_ids.push_back('\xff' + change_id_);  // Invalid UTF-8, so no document has this ID.
  }
  Status status;
  if (lock_ids.empty()) {
    status = co_await work();
  } else {
    DocumentLock& lock = lock_.emplace(context_, lock_ids);
    lock.set_progress_id(derive_progress_id(change_id_));
    const std::function<Task<Status>()> run_registered_work = [&]() -> Task<Status> {
      const Status outcome = co_await work();
      if (outcome) {
        register_update(lock);  // It may have had no target.
      }
      co_return outcome;
    };
    const std::function<Task<Status>()> run = [&]() -> Task<Status> {
      Task<Status> task =
          change_id_.empty() ? run_registered_work() : run_recorded(lock, run_registered_work);
      const Status outcome = co_await std::move(task);
      lock.record_read();  // The last listing may have had nothing to write.
      co_return outcome;
    };
    status = co_await lock.run_locked(request_, run);
  }
  const std::string_view name = replaced_fields_ ? "update" : "delete";
  const uint64_t passage_count =
      record_.is_finished() ? record_.passage_count() : earlier_count_ + changes_.get_passage_count();
  if (status && record_.is_ambiguous()) {
    status = make_error(ErrorCode::kConflict,
                        "the {} with this Idempotency-Key was interrupted, and has changed {} passages, but "
                        "completing it could undo later writes: check the remaining matches, and "
                        "send a request with a new key to change them",
                        name, passage_count);
  }
  if (status) {
    co_return passage_count;
  }
  if (is_refusal(status.error().code)) {
    co_return tl::unexpected(status.error());
  }
  co_return make_error(ErrorCode::kUnavailable, "the {} stopped after {} or more passages, so repeat it: {}",
                       name, passage_count, status.error().message);
}

void FilterChange::register_update(DocumentLock& lock) const {
  if (replaced_fields_) {
    lock.set_replaced_fields(make_change_field(change_id_));
  }
}

Task<Status> FilterChange::check_no_later_change() {
  Status status;
  if (is_continued() && !record_.is_ambiguous()) {
    status = co_await detect_later_changes();
  }
  if (record_.is_ambiguous()) {
    status = make_error(ErrorCode::kConflict, "another update or amendment has run since the first attempt");
  }
  co_return status;
}

Task<Status> FilterChange::commit_registration() {
  if (!replaced_fields_ || !lock_ || std::exchange(is_registered_, true)) {
    co_return Status();
  }
  register_update(*lock_);
  proto::ChangeStateUpdate no_update;
  co_return co_await lock_->commit_state(request_, std::move(no_update));
}

bool FilterChange::is_later_write(ShardId shard, Version version) const {
  return is_continued() && version > record_.last_versions(static_cast<int>(to_underlying(shard)));
}

Task<Result<proto::WriteResponse>> FilterChange::commit_batch(ShardId shard, proto::WriteBatch batch,
                                                              DocumentLock* lock) {
  has_sent_mutations_ = true;
  batch.set_progress_id(derive_progress_id(change_id_));
  if (lock != nullptr) {
    lock->add_fencing_token(batch);
  }
  ClientConnection connection = make_client_connection(request_);
  connection.check_walls = nullptr;  // An update keeps the fields that it does not name.
  return commit_to_shard(context_, shard, std::move(batch), std::move(connection));
}

Task<Status> FilterChange::run_recorded(DocumentLock& lock, const std::function<Task<Status>()>& work) {
  Status status = co_await begin_attempt(lock);
  if (status && !record_.is_finished()) {
    if (is_cancellation(request_)) {
      co_return co_await cancel_change(lock);
    }
    if (!record_.is_ambiguous()) {
      status = co_await work();
    }
    if (status) {  // Another change may have removed passages from the matches before they were listed.
      status = co_await check_no_later_change();
    }
    if (status || record_.is_ambiguous()) {
      status = co_await finish_attempt(lock);
    } else if (is_refusal(status.error().code) && !is_continued()) {
      // The client learns that nothing has happened, so the writes before its next attempt are earlier ones.
      record_.Clear();
      proto::ChangeStateUpdate update = make_state_update();
      std::ignore = co_await lock.commit_state(request_, std::move(update));
    }
  }
  co_return status;
}

Task<Status> FilterChange::begin_attempt(DocumentLock& lock) {
  const Result<LockShardState> state = co_await read_lock_shard(context_, {}, change_id_);
  if (!state) {
    co_return tl::unexpected(state.error());
  }
  record_ = state->record.value_or(proto::ChangeRecord());
  if (record_.is_finished()) {
    co_return Status();
  }
  const auto shards = co_await read_progress(context_, change_id_);
  if (!shards) {
    co_return tl::unexpected(shards.error());
  }
  for (const proto::ChangeState& shard : *shards) {
    earlier_count_ += shard.progress().applied_count();
  }
  is_continued_ = has_begun(record_);
  if (is_continued()) {
    co_return co_await detect_later_changes();
  }
  record_.set_start_position(to_underlying(state->position));
  for (const proto::ChangeState& shard : *shards) {
    record_.add_last_versions(shard.last_version());
  }
  proto::ChangeStateUpdate update = make_state_update();
  co_return co_await lock.commit_state(request_, std::move(update));
}

Task<Status> FilterChange::cancel_change(DocumentLock& lock) {
  // The further attempts of such a change undo no later write, so a repetition may still complete it.
  if (earlier_count_ != 0) {
    co_return make_error(ErrorCode::kConflict,
                         "the request with this Idempotency-Key has already changed {} passages: repeat it "
                         "to change the other matches of that time",
                         earlier_count_);
  }
  record_.set_is_finished(true);
  record_.set_is_ambiguous(true);
  record_.clear_last_versions();
  proto::ChangeStateUpdate update = make_state_update();
  co_return co_await lock.commit_state(request_, std::move(update));
}

Task<Status> FilterChange::detect_later_changes() {
  proto::ChangeStateRequest request;
  request.set_includes_lock_table(true);
  const Result<proto::ChangeState> state =
      co_await read_change_state(context_, kLockShard, std::move(request));
  co_return state.map([this](const proto::ChangeState& found) {
    record_.set_is_ambiguous(may_have_copied_fields(found.lock_table(), make_change_field(change_id_),
                                                    LogPosition{record_.start_position()}));
  });
}

bool FilterChange::is_refusal(ErrorCode code) const {
  return !has_sent_mutations_ && (code == ErrorCode::kInvalidArgument || code == ErrorCode::kOverloaded ||
                                  code == ErrorCode::kConflict);
}

Task<Status> FilterChange::finish_attempt(DocumentLock& lock) {
  const auto marks = co_await read_remaining_marks();
  co_return marks.map([&](const std::vector<proto::UnfinishedDocument>& rows) {
    record_.set_is_ambiguous(record_.is_ambiguous() || has_left_match_);
    record_.set_is_finished(true);
    record_.clear_last_versions();
    record_.set_passage_count(earlier_count_ + changes_.get_passage_count());
    proto::ChangeStateUpdate update = make_state_update();
    update.mutable_finished_documents()->Add(rows.begin(), rows.end());
    lock.set_final_state(std::move(update));
  });
}

// A completed repetition has not visited the documents in which the earlier attempts had left no match.
Task<Result<std::vector<proto::UnfinishedDocument>>> FilterChange::read_remaining_marks() const {
  std::vector<proto::UnfinishedDocument> rows;
  if (!is_continued() || record_.is_ambiguous() || has_left_match_) {
    co_return rows;
  }
  proto::ChangeStateRequest request;
  request.set_includes_all_unfinished_documents(true);
  const Result<proto::ChangeState> state =
      co_await read_change_state(context_, kLockShard, std::move(request));
  co_return state.map([&](const proto::ChangeState& found) {
    std::ranges::copy_if(
        found.unfinished_documents(), std::back_inserter(rows),
        [this](const proto::UnfinishedDocument& row) { return row.filter_change_id() == change_id_; });
    return std::move(rows);
  });
}

proto::ChangeStateUpdate FilterChange::make_state_update() const {
  proto::ChangeStateUpdate update;
  update.set_change_id(change_id_);
  *update.mutable_record() = record_;
  return update;
}

}  // namespace driftless
