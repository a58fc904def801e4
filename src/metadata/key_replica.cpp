#include "metadata/key_replica.h"

namespace driftless {

KeyReplica::KeyReplica(const std::filesystem::path& data_directory, ControllerCall call_controller)
    : call_controller_(std::move(call_controller)), file_(data_directory / "keys", [this] {
        return read_table([](const KeyTable& table) { return table.collect_update(0); }).SerializeAsString();
      }) {}

void KeyReplica::load(std::string_view cluster_id) {
  proto::KeyTableUpdate update;
  if (const auto content = file_.load(cluster_id); content && update.ParseFromString(*content)) {
    const std::unique_lock lock(mutex_);
    table_.merge_update(update);
  }
}

uint64_t KeyReplica::get_revision() const {
  return read_table([](const KeyTable& table) { return table.get_revision(); });
}

void KeyReplica::synchronize(Callback<void(Status)> on_done) {
  next_waiters_.push_back(std::move(on_done));
  start_exchange();
}

void KeyReplica::synchronize_if_stale() {
  if (!next_waiters_.empty() || !is_stale_.exchange(false)) {
    return;
  }
  synchronize([this, heard_revision = heard_revision_.load()](const Status& status) mutable {
    if (status) {
      heard_revision_.compare_exchange_strong(heard_revision, 0);
    } else {
      mark_stale();
    }
  });
}

uint64_t KeyReplica::exchange_revision(uint64_t peer_revision) {
  uint64_t heard_revision = heard_revision_;
  while (heard_revision < peer_revision &&
         !heard_revision_.compare_exchange_weak(heard_revision, peer_revision)) {
  }
  const uint64_t revision = get_revision();
  if (peer_revision != revision) {
    mark_stale();
  }
  return std::max({revision, heard_revision, peer_revision});
}

void KeyReplica::start_exchange() {
  if (!waiters_.empty() || next_waiters_.empty()) {
    return;
  }
  waiters_.swap(next_waiters_);
  proto::KeyTableRequest request;
  request.set_base_revision(table_.get_revision());
  send_request(request);
}

void KeyReplica::send_request(const proto::KeyTableRequest& request) {
  call_controller_(request, [this, has_sent_keys = !request.known_keys().empty()](
                                const Result<proto::KeyTableUpdate>& update) {
    if (!update) {
      finish_exchange(tl::unexpected(update.error()));
    } else if (merge_update(*update)) {
      finish_exchange({});
    } else if (has_sent_keys || table_.get_keys().empty()) {
      finish_exchange(
          make_error(ErrorCode::kConflict, "the controller has not stored this member's API keys"));
    } else {
      proto::KeyTableRequest complete_request;
      complete_request.mutable_known_keys()->Swap(table_.collect_update(0).mutable_keys());
      send_request(complete_request);
    }
  });
}

bool KeyReplica::merge_update(const proto::KeyTableUpdate& update) {
  if (!update.keys().empty() || update.revision() != table_.get_revision()) {
    const std::unique_lock lock(mutex_);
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
