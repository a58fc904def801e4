#include "controller/etcd/key_store.h"

#include <spdlog/spdlog.h>

#include "security/api_key.h"

namespace driftless {
namespace {

constexpr std::string_view kRevisionKey = "/driftless/keys-revision";
constexpr std::string_view kKeyPrefix = "/driftless/keys/";
constexpr size_t kMaxQueueLength = 1000;
// By then the gateway has given up, and a change would come as a surprise.
constexpr auto kMaxQueueDelay = std::chrono::seconds(2);

}  // namespace

KeyStore::KeyStore(EtcdClient& etcd, RpcServer& server) : etcd_(etcd) {
  server.register_method<proto::KeyTableRequest, proto::KeyTableUpdate>([this](auto request, auto respond) {
    if (thread_.get_queue_length() >= kMaxQueueLength) {
      respond(make_error(ErrorCode::kOverloaded, "{} requests for API keys are waiting", kMaxQueueLength));
      return;
    }
    thread_.submit(
        [this, request = std::move(request), respond = std::move(respond),
         arrival_time = Clock::now()]() mutable { respond(handle_request(request, arrival_time)); });
  });
}

Result<proto::KeyTableUpdate> KeyStore::handle_request(const proto::KeyTableRequest& request,
                                                       TimePoint arrival_time) {
  if (Clock::now() - arrival_time > kMaxQueueDelay) {
    return make_error(ErrorCode::kUnavailable, "etcd does not answer requests for API keys");
  }
  // Requests that arrived during one read of etcd share the next.
  if (check_time_ <= arrival_time) {
    DRIFTLESS_RETURN_IF_ERROR(reload_if_changed());
  }
  DRIFTLESS_RETURN_IF_ERROR(recover_lost_keys(request));
  for (proto::ApiKey& key : table_.plan_value_rules(request.previous_value_rules())) {
    DRIFTLESS_RETURN_IF_ERROR(commit_keys({std::move(key)}));
  }
  if (request.change_case() != proto::KeyTableRequest::CHANGE_NOT_SET) {
    DRIFTLESS_RETURN_IF_ERROR(
        table_.plan_change(request).and_then(std::bind_front(&KeyStore::commit_keys, this)));
  }
  is_verified_ |= request.has_verified_digest() && request.verified_digest() == table_.get_digest();
  proto::KeyTableUpdate update = table_.collect_update(request.base_revision());
  update.set_is_verified(is_verified_);
  return update;
}

Status KeyStore::reload_if_changed() {
  const TimePoint start_time = Clock::now();
  const auto revision_entry = etcd_.get_entry(kRevisionKey);
  DRIFTLESS_RETURN_IF_ERROR(revision_entry);
  const EtcdRevision etcd_revision = *revision_entry ? (*revision_entry)->revision : 0;
  if (etcd_revision != etcd_revision_ || Clock::now() - check_time_ > kKeyVerificationLifetime) {
    is_verified_ = false;
  }
  if (etcd_revision != etcd_revision_) {
    const auto entries = etcd_.list_entries(kKeyPrefix);
    DRIFTLESS_RETURN_IF_ERROR(entries);
    proto::KeyTableUpdate update;
    for (const EtcdEntry& entry : *entries) {
      proto::ApiKey& key = *update.add_keys();
      if (!key.ParseFromString(entry.value) || key.format_version() == 0 ||
          key.format_version() > kApiKeyFormatVersion) {
        return make_error(ErrorCode::kCorruption,
                          "etcd key {} does not hold an API key of format_version 1 to {}", entry.key,
                          kApiKeyFormatVersion);
      }
      update.set_revision(std::max(update.revision(), key.revision()));
    }
    table_ = {};
    table_.merge_update(update);
    etcd_revision_ = etcd_revision;
  }
  check_time_ = start_time;
  return {};
}

Status KeyStore::recover_lost_keys(const proto::KeyTableRequest& request) {
  for (const proto::ApiKey& key : request.known_keys()) {
    if (table_.lacks_change(key)) {
      spdlog::warn("etcd was rolled back: recovering API key {} from a member", key.name());
      DRIFTLESS_RETURN_IF_ERROR(commit_keys({key}));
    }
  }
  return {};
}

Status KeyStore::commit_keys(std::vector<proto::ApiKey> keys) {
  if (keys.empty()) {
    return {};
  }
  // Taken from the clock, so that revisions keep increasing after etcd is restored from a snapshot.
  const uint64_t unix_time_us =
      std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
  proto::KeyTableUpdate update;
  update.set_revision(std::max({table_.get_revision() + 1, keys.front().revision(), unix_time_us}));
  EtcdTransaction transaction{.conditions = {{std::string(kRevisionKey), etcd_revision_}},
                              .writes = {{std::string(kRevisionKey), std::to_string(update.revision())}}};
  for (proto::ApiKey& key : keys) {
    key.set_revision(update.revision());
    transaction.writes.push_back({std::string(kKeyPrefix) + key.name(), key.SerializeAsString()});
    *update.add_keys() = std::move(key);
  }
  const auto etcd_revision = etcd_.commit(transaction);
  if (!etcd_revision) {
    check_time_ = {};
    return make_error(ErrorCode::kUnavailable, "etcd has not confirmed the change: {}",
                      etcd_revision.error().message);
  }
  for (const proto::ApiKey& key : update.keys()) {
    spdlog::info("API key {} is {}", key.name(),
                 key.is_revoked()                         ? "revoked"
                 : table_.get_keys().contains(key.name()) ? "updated"
                                                          : "created");
  }
  table_.merge_update(update);
  etcd_revision_ = *etcd_revision;
  return {};
}

}  // namespace driftless
