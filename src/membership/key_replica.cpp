#include "membership/key_replica.h"

namespace driftless {

KeyReplica::KeyReplica(const std::filesystem::path& data_directory, KeyPeerCall call_controller)
    : call_controller_(std::move(call_controller)), file_(data_directory, [this](bool is_whole) {
        return read_table(
            [&](const KeyTable& table) { return is_whole ? table.to_update() : table.describe_state(); });
      }) {}

Status KeyReplica::load(std::string_view cluster_id) {
  return file_.load(cluster_id).map([this](const std::optional<std::vector<proto::KeyTableUpdate>>& updates) {
    // A damaged file may have held keys, so the table counts toward no quorum until a controller has sent it.
    if (updates) {
      const WriterLock lock(mutex_);
      for (const proto::KeyTableUpdate& update : *updates) {
        table_.merge_update(update);
      }
      is_loaded_ = true;
    }
  });
}

uint64_t KeyReplica::get_revision() const {
  return read_table(std::mem_fn(&KeyTable::get_revision));
}

proto::KeyVoters KeyReplica::get_voters() const {
  return read_table(std::mem_fn(&KeyTable::get_voters));
}

uint64_t KeyReplica::get_period_id() const {
  const ReaderLock lock(mutex_);
  return period_.get_id();
}

void KeyReplica::synchronize_if_stale() {
  if (is_synchronizing_ || !is_stale_.exchange(false)) {
    return;
  }
  is_synchronizing_ = true;
  proto::KeyTableRequest request;
  request.set_previous_value_rules(previous_value_rules_);
  exchange_key_tables(*this, std::ref(call_controller_), std::move(request),
                      [this](const Result<proto::KeyTableUpdate>& reply) {
                        is_synchronizing_ = false;
                        if (!reply) {
                          mark_stale();
                          return;
                        }
                        if (!is_loaded_.exchange(true)) {
                          file_.get_state_file().schedule_write();
                        }
                        const WriterLock lock(mutex_);
                        period_.mark_verified();
                      });
}

void KeyReplica::handle_poll(const proto::KeyPollRequest& poll, KeyReplyCallback respond) {
  if (!is_loaded_) {
    respond(
        make_error(ErrorCode::kUnavailable, "the node has not received the API keys from a controller yet"));
    return;
  }
  const proto::KeyTableRequest& request = poll.request();
  if (request.has_known_records()) {
    merge_update(request.known_records());
  }
  WriterLock lock(mutex_);
  period_.record_request(request);
  proto::KeyTableUpdate reply = table_.collect_page(request.base_revision(), request.is_large_transfer());
  *reply.mutable_period() = period_.describe_period(request.lists_holders());
  lock.unlock();
  if (!request.needs_sync()) {
    respond(std::move(reply));
    return;
  }
  file_.get_state_file().schedule_sync(
      [reply = std::move(reply), respond = std::move(respond)](const Status& status) mutable {
        respond(status.map([&] { return std::move(reply); }));
      });
}

bool KeyReplica::merge_update(const proto::KeyTableUpdate& update) {
  const proto::KeyTableUpdate records =
      read_table([&](const KeyTable& table) { return table.select_lacking_records(update); });
  const std::vector<NamedWallPointer> walls = KeyTable::compile_walls(records);
  const WriterLock lock(mutex_);
  const uint64_t previous_digest = table_.get_digest();
  table_.merge_update(update, walls);
  if (table_.get_digest() != previous_digest) {
    file_.add_records(records);
  }
  return table_.get_digest() == update.digest();
}

}  // namespace driftless
