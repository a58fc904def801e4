#include "membership/key_replica.h"

namespace driftless {

KeyReplica::KeyReplica(const std::filesystem::path& data_directory, ControllerCall call_controller)
    : call_controller_(std::move(call_controller)), file_(data_directory / "keys", [this] {
        return read_table([](const KeyTable& table) { return table.collect_update(0); }).SerializeAsString();
      }) {}

Status KeyReplica::load(std::string_view cluster_id) {
  return file_.load(cluster_id).map([this](const std::optional<std::string>& content) {
    // A damaged file may have held keys, so the table counts toward no quorum until a controller has sent it.
    if (proto::KeyTableUpdate update; content && update.ParseFromString(*content)) {
      const WriterLock lock(mutex_);
      table_.merge_update(update);
      is_loaded_ = true;
    }
  });
}

proto::KeyTableSummary KeyReplica::get_summary() const {
  const ReaderLock lock(mutex_);
  proto::KeyTableSummary summary;
  summary.set_revision(table_.get_revision());
  summary.set_digest(table_.get_digest());
  return summary;
}

TimePoint KeyReplica::get_verification_time() const {
  const ReaderLock lock(mutex_);
  return verification_time_;
}

void KeyReplica::record_verification(TimePoint time) {
  const WriterLock lock(mutex_);
  verification_time_ = std::max(verification_time_, time);
}

void KeyReplica::synchronize(Callback<void(Status)> on_done) {
  next_waiters_.push_back(std::move(on_done));
  start_exchange();
}

void KeyReplica::synchronize_if_stale() {
  if (!next_waiters_.empty() || !is_stale_.exchange(false)) {
    return;
  }
  synchronize([this](const Status& status) {
    if (!status) {
      mark_stale();
    }
  });
}

void KeyReplica::handle_poll(const proto::KeyPollRequest& request,
                             Callback<void(Result<proto::KeyTableSummary>)> respond) {
  if (!is_loaded_) {
    respond(
        make_error(ErrorCode::kUnavailable, "the node has not received the API keys from a controller yet"));
    return;
  }
  {
    // Before the table is read, so that a concurrent update either is seen or lists this gateway.
    const WriterLock lock(mutex_);
    lease_holders_[request.gateway_name()] = {request.gateway_address(), Clock::now()};
  }
  if (!request.has_update()) {
    respond(get_summary());
    return;
  }
  merge_update(request.update());
  proto::KeyTableSummary summary = get_summary();
  const WriterLock lock(mutex_);
  std::erase_if(lease_holders_,
                [](const auto& entry) { return Clock::now() - entry.second.poll_time > kKeyLeaseDuration; });
  for (const auto& [name, holder] : lease_holders_) {
    (*summary.mutable_lease_holders())[name] = holder.address;
  }
  file_.schedule_sync([summary, respond = std::move(respond)](const Status& status) mutable {
    respond(status.map([&] { return summary; }));
  });
}

void KeyReplica::start_exchange() {
  if (!waiters_.empty() || next_waiters_.empty()) {
    return;
  }
  waiters_.swap(next_waiters_);
  proto::KeyTableRequest request;
  request.set_base_revision(get_summary().revision());
  send_request(std::move(request));
}

void KeyReplica::send_request(proto::KeyTableRequest request) {
  const TimePoint start_time = Clock::now();
  if (start_time - get_verification_time() < kKeyVerificationLifetime) {
    request.set_verified_digest(get_summary().digest());
  }
  request.set_previous_value_rules(previous_value_rules_);
  call_controller_(request, [this, start_time, has_sent_keys = !request.known_keys().empty()](
                                const Result<proto::KeyTableUpdate>& update) {
    if (!update) {
      finish_exchange(tl::unexpected(update.error()));
      return;
    }
    if (merge_update(*update)) {
      if (!is_loaded_.exchange(true)) {
        file_.schedule_write();
      }
      if (update->is_verified()) {
        record_verification(start_time);
      }
      finish_exchange({});
      return;
    }
    proto::KeyTableRequest complete_request;
    *complete_request.mutable_known_keys() =
        read_table([](const KeyTable& table) { return table.collect_update(0); }).keys();
    if (has_sent_keys || complete_request.known_keys().empty()) {
      finish_exchange(
          make_error(ErrorCode::kConflict, "the controller has not stored this member's API keys"));
    } else {
      send_request(std::move(complete_request));
    }
  });
}

bool KeyReplica::merge_update(const proto::KeyTableUpdate& update) {
  const WriterLock lock(mutex_);
  if (!update.keys().empty() || update.revision() != table_.get_revision()) {
    table_.merge_update(update);
    file_.schedule_write();
  }
  return table_.get_digest() == update.digest();
}

void KeyReplica::finish_exchange(const Status& status) {
  for (auto& waiter : std::exchange(waiters_, {})) {
    waiter(status);
  }
  start_exchange();
}

}  // namespace driftless
