#include "controller/etcd/key_store.h"

#include <spdlog/spdlog.h>

#include "access/wall_definition.h"
#include "common/cluster_version.h"
#include "common/random_id.h"
#include "common/unknown_fields.h"
#include "controller/etcd/record_format.h"
#include "security/api_key.h"
#include "security/wall_changes.h"

namespace driftless {
namespace {

constexpr std::string_view kRevisionKey = "/driftless/keys-revision";
constexpr std::string_view kKeyPrefix = "/driftless/keys/";
constexpr std::string_view kWallPrefix = "/driftless/keys-walls/";
constexpr std::string_view kVotersKey = "/driftless/keys-voters";
constexpr size_t kMaxQueueLength = 1000;
// By then the gateway has given up, and a change would come as a surprise.
constexpr auto kMaxQueueDelay = std::chrono::seconds(2);

uint64_t find_max_revision(const proto::KeyTableUpdate& update) {
  uint64_t revision = update.voters().revision();
  for (const proto::ApiKey& key : update.keys()) {
    revision = std::max(revision, key.revision());
  }
  for (const proto::WallRecord& wall : update.walls()) {
    revision = std::max(revision, wall.revision());
  }
  return revision;
}

template <typename Record>
Status parse_key_record(const EtcdEntry& entry, Record& record, uint32_t max_version = kApiKeyFormatVersion) {
  if (!record.ParseFromString(entry.value) || record.format_version() == 0 ||
      record.format_version() > max_version) {
    return make_error(ErrorCode::kCorruption,
                      "etcd key {} does not hold an API key record of format_version 1 to {}", entry.key,
                      max_version);
  }
  return check_fields_known(record);
}

}  // namespace

KeyStore::KeyStore(EtcdClient& etcd, RpcServer& server, ClusterMembership membership)
    : etcd_(etcd), membership_(std::move(membership)) {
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

void KeyStore::schedule_reload() {
  if (thread_.get_queue_length() == 0) {
    thread_.submit([this] { std::ignore = reload_if_changed(); });
  }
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
  DRIFTLESS_RETURN_IF_ERROR(recover_lost_records(request.known_records()));
  period_.record_request(request);
  // A restore of etcd has brought back keys that an operator had deleted.
  for (std::vector<proto::ApiKey> keys; !(keys = table_.plan_generation_revocations()).empty();) {
    DRIFTLESS_RETURN_IF_ERROR(commit_keys(std::move(keys)));
  }
  for (std::vector<proto::ApiKey> keys;
       !(keys = table_.plan_value_rules(request.previous_value_rules())).empty();) {
    DRIFTLESS_RETURN_IF_ERROR(commit_keys(std::move(keys)));
  }
  if (request.change_case() != proto::KeyTableRequest::CHANGE_NOT_SET) {
    DRIFTLESS_RETURN_IF_ERROR(request.has_voters() ? change_voters(request) : change_keys(request));
  }
  proto::KeyTableUpdate reply = table_.collect_page(request.base_revision(), request.is_large_transfer());
  *reply.mutable_period() = period_.describe_period(request.lists_holders());
  return reply;
}

Status KeyStore::reload_if_changed() {
  const TimePoint start_time = Clock::now();
  const auto entry = etcd_.get_entry(kRevisionKey);
  DRIFTLESS_RETURN_IF_ERROR(entry);
  if (!*entry || (*entry)->value != revision_entry_.value || (*entry)->revision != revision_entry_.revision) {
    DRIFTLESS_RETURN_IF_ERROR(load_table(*entry ? (*entry)->revision : 0));
    period_ = {};
  } else if (Clock::now() - check_time_ >= kKeyLeaseRetention) {
    // Another controller may have acknowledged a change meanwhile, which a restore of etcd has hidden.
    period_ = {};
  }
  check_time_ = start_time;
  return {};
}

Result<EtcdTransaction::Condition> KeyStore::check_cluster_record() const {
  proto::StoredRecord cluster_record;
  cluster_record.mutable_cluster();
  const auto entry = etcd_.get_entry(make_record_key(cluster_record));
  DRIFTLESS_RETURN_IF_ERROR(entry);
  if (!*entry) {
    return make_error(ErrorCode::kUnavailable, "etcd holds no cluster");
  }
  const Result<proto::StoredRecord> record = parse_record(**entry);
  DRIFTLESS_RETURN_IF_ERROR(record);
  const ClusterMembership stored_membership;
  stored_membership.set_cluster_id(record->cluster().cluster_id());
  if (stored_membership.get_tag() != membership_.get_tag()) {
    return make_error(ErrorCode::kUnavailable, "etcd holds another cluster: {}",
                      record->cluster().cluster_id());
  }
  return EtcdTransaction::Condition{(*entry)->key, (*entry)->revision};
}

Status KeyStore::load_table(EtcdRevision etcd_revision) {
  const auto cluster_condition = check_cluster_record();
  DRIFTLESS_RETURN_IF_ERROR(cluster_condition);
  const auto entries = etcd_.list_entries(kKeyPrefix);
  DRIFTLESS_RETURN_IF_ERROR(entries);
  const auto voters_entry = etcd_.get_entry(kVotersKey);
  DRIFTLESS_RETURN_IF_ERROR(voters_entry);
  proto::KeyTableUpdate update;
  if (*voters_entry) {
    DRIFTLESS_RETURN_IF_ERROR(parse_key_record(**voters_entry, *update.mutable_voters()));
  }
  for (const EtcdEntry& entry : *entries) {
    DRIFTLESS_RETURN_IF_ERROR(parse_key_record(entry, *update.add_keys()));
  }
  const auto wall_entries = etcd_.list_entries(kWallPrefix);
  DRIFTLESS_RETURN_IF_ERROR(wall_entries);
  for (const EtcdEntry& entry : *wall_entries) {
    DRIFTLESS_RETURN_IF_ERROR(parse_key_record(entry, *update.add_walls(), kWallFormatVersion));
  }
  update.set_revision(find_max_revision(update));
  table_ = {};
  table_.merge_update(update);
  revision_entry_ = {.revision = etcd_revision};
  return commit_records({}, {*cluster_condition});
}

Status KeyStore::recover_lost_records(const proto::KeyTableUpdate& known_records) {
  // A page is within the size limit of a transaction.
  std::vector<proto::KeyTableUpdate> batches;
  if (table_.lacks_change(known_records.voters())) {
    *batches.emplace_back().mutable_voters() = known_records.voters();
    period_.record_unlisted_leases();
  }
  for (const proto::ApiKey& key : known_records.keys()) {
    if (table_.lacks_change(key)) {
      if (batches.empty() || std::cmp_equal(batches.back().keys_size(), kMaxImportedKeyCount)) {
        batches.emplace_back();
      }
      *batches.back().add_keys() = key;
    }
  }
  for (proto::KeyTableUpdate& batch : batches) {
    spdlog::warn("etcd was rolled back: recovering API key records from a member: key_count={}",
                 batch.keys_size());
    DRIFTLESS_RETURN_IF_ERROR(commit_records(std::move(batch)));
  }
  const proto::KeyTableUpdate lost_records = table_.select_lacking_records(known_records);
  if (!lost_records.walls().empty()) {
    spdlog::warn("etcd was rolled back: recovering walls from a member: wall_count={}",
                 lost_records.walls_size());
  }
  return commit_walls({lost_records.walls().begin(), lost_records.walls().end()});
}

Status KeyStore::change_keys(const proto::KeyTableRequest& request) {
  const proto::KeyChangeCondition& condition = request.condition();
  if (!period_.is_verified() || condition.period_id() != period_.get_id() ||
      period_.get_age_ms() > condition.max_period_age_ms()) {
    return make_error(ErrorCode::kUnavailable,
                      "the change arrived late, or the controller has reloaded the API keys");
  }
  // No outcome may rest on a table that a late transaction can still change.
  DRIFTLESS_RETURN_IF_ERROR(has_unconfirmed_commit_ ? commit_records({}) : Status());
  if (request.has_wall_request()) {
    if (const Result<bool> is_applied = check_wall_request(request.wall_request());
        is_applied.value_or(true)) {
      return is_applied.map([](bool /*is_applied*/) {});
    }
  }
  DRIFTLESS_RETURN_IF_ERROR(order_wall_change(request));
  const bool is_repeated = table_.has_change(request);
  if (!table_.accepts_caller(condition.issuer_name())) {
    return is_repeated
               ? Status()
               : make_error(ErrorCode::kUnauthenticated, "the caller lost its access while the request ran");
  }
  Result<std::vector<proto::ApiKey>> keys =
      is_repeated ? std::vector<proto::ApiKey>() : table_.plan_change(request);
  DRIFTLESS_RETURN_IF_ERROR(keys);
  auto walls = plan_wall_change(*table_.get_wall_table().get_index(), request);
  DRIFTLESS_RETURN_IF_ERROR(walls);
  const auto outcome_writes = wall_requests_.prepare_writes(request.wall_request());
  DRIFTLESS_RETURN_IF_ERROR(outcome_writes);
  // An imported key must not be valid without the walls of its import.
  DRIFTLESS_RETURN_IF_ERROR(commit_walls(std::move(*walls), *outcome_writes));
  return keys->empty() ? Status() : commit_keys(std::move(*keys));
}

Result<bool> KeyStore::check_wall_request(const proto::WallRequest& request) {
  Result<proto::WallRequest::Outcome> outcome = wall_requests_.read_outcome(request.id());
  DRIFTLESS_RETURN_IF_ERROR(outcome);
  if (*outcome == proto::WallRequest::NONE && request.outcome() == proto::WallRequest::CANCELLED) {
    auto writes = wall_requests_.prepare_writes(request);
    DRIFTLESS_RETURN_IF_ERROR(writes);
    DRIFTLESS_RETURN_IF_ERROR(commit_records({}, {}, std::move(*writes)));
    outcome = request.outcome();
  }
  if (*outcome == proto::WallRequest::CANCELLED) {
    return make_error(ErrorCode::kConflict, "the request was cancelled");
  }
  return *outcome == proto::WallRequest::APPLIED;
}

Status KeyStore::order_wall_change(const proto::KeyTableRequest& request) {
  constexpr uint64_t kTimeoutMs = kKeyChangeTimeout / std::chrono::milliseconds(1);
  const uint64_t age_ms = period_.get_age_ms();
  const uint64_t max_age_ms = request.condition().max_period_age_ms();
  for (const proto::WallRecord& wall : request.changed_walls().walls()) {
    const auto latest = wall_change_ages_ms_.find({period_.get_id(), wall.name()});
    if (latest != wall_change_ages_ms_.end() && latest->second + kTimeoutMs >= max_age_ms) {
      return make_error(ErrorCode::kUnavailable, "another change of the wall \"{}\" has arrived first",
                        wall.name());
    }
  }
  // change_keys refuses every request that these entries would.
  std::erase_if(wall_change_ages_ms_, [&](const auto& entry) {
    return entry.first.first != period_.get_id() || entry.second + kTimeoutMs < age_ms;
  });
  for (const proto::WallRecord& wall : request.changed_walls().walls()) {
    wall_change_ages_ms_[{period_.get_id(), wall.name()}] = age_ms;
  }
  return {};
}

Status KeyStore::change_voters(const proto::KeyTableRequest& request) {
  if (request.condition().digest() != table_.get_digest()) {
    return make_error(ErrorCode::kConflict, "key table digest mismatch: expected={}, actual={}",
                      request.condition().digest(), table_.get_digest());
  }
  proto::KeyTableUpdate update;
  proto::KeyVoters& voters = *update.mutable_voters();
  voters = request.voters();
  voters.set_format_version(kApiKeyFormatVersion);
  voters.set_generation(table_.get_voters().generation() + 1);
  voters.set_revision(choose_revision());
  // Later changes do not ask the replaced voters for their lease holders.
  if (voters.next_names().empty() && !table_.get_voters().names().empty()) {
    period_.record_unlisted_leases();
  }
  return commit_records(std::move(update));
}

uint64_t KeyStore::choose_revision() const {
  // Taken from the clock, so that revisions keep increasing after etcd is restored from a snapshot.
  const uint64_t unix_time_us =
      std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
  return std::max(table_.get_revision() + 1, unix_time_us);
}

Status KeyStore::commit_keys(std::vector<proto::ApiKey> keys) {
  proto::KeyTableUpdate update;
  std::vector<std::string> log_lines;
  const uint64_t revision = choose_revision();
  const bool starts_generation =
      table_.get_keys().empty() && has_cluster_version(ClusterVersion::kRelease040);
  for (proto::ApiKey& key : keys) {
    const auto known = table_.get_keys().find(key.name());
    const bool is_known = known != table_.get_keys().end();
    key.set_generation(is_known            ? known->second.generation()
                       : starts_generation ? revision
                                           : table_.get_generation());
    const char* action = is_known ? "updated" : "created";
    log_lines.push_back(fmt::format("API key {} is {}", key.name(), key.is_revoked() ? "revoked" : action));
    key.set_revision(revision);
    *update.add_keys() = std::move(key);
  }
  DRIFTLESS_RETURN_IF_ERROR(commit_records(std::move(update)));
  for (const std::string& line : log_lines) {
    spdlog::info("{}", line);
  }
  return {};
}

Status KeyStore::commit_walls(std::vector<proto::WallRecord> walls,
                              const std::vector<EtcdTransaction::Write>& final_writes) {
  for (auto next = walls.begin(); next != walls.end();) {
    proto::KeyTableUpdate update;
    const uint64_t revision = choose_revision();
    for (size_t size_bytes = 0;
         next != walls.end() && std::cmp_less(update.walls_size(), kMaxImportedKeyCount) &&
         size_bytes + kMaxWallDefinitionBytes < kMaxKeyImportBytes;
         ++next) {
      size_bytes += next->ByteSizeLong();
      next->set_revision(next->revision() == 0 ? revision : next->revision());
      *update.add_walls() = std::move(*next);
    }
    DRIFTLESS_RETURN_IF_ERROR(commit_records(
        std::move(update), {}, next == walls.end() ? final_writes : std::vector<EtcdTransaction::Write>()));
  }
  return {};
}

Status KeyStore::commit_records(proto::KeyTableUpdate update,
                                std::vector<EtcdTransaction::Condition> conditions,
                                std::vector<EtcdTransaction::Write> writes) {
  update.set_revision(std::max(table_.get_revision(), find_max_revision(update)));
  // A restored etcd uses its revision numbers again, so the value identifies the write.
  std::string revision_value = fmt::format("{} {}", update.revision(), generate_random_id());
  conditions.push_back({std::string(kRevisionKey), revision_entry_.revision});
  writes.push_back({std::string(kRevisionKey), revision_value});
  EtcdTransaction transaction{.conditions = std::move(conditions), .writes = std::move(writes)};
  for (const proto::ApiKey& key : update.keys()) {
    transaction.writes.push_back({std::string(kKeyPrefix) + key.name(), key.SerializeAsString()});
  }
  for (const proto::WallRecord& wall : update.walls()) {
    transaction.writes.push_back({std::string(kWallPrefix) + wall.name(), wall.SerializeAsString()});
  }
  if (update.has_voters()) {
    transaction.writes.push_back({std::string(kVotersKey), update.voters().SerializeAsString()});
  }
  const auto etcd_revision = etcd_.commit(transaction);
  has_unconfirmed_commit_ = !etcd_revision;
  if (has_unconfirmed_commit_) {
    check_time_ = {};
    wall_requests_.discard_lease();
    return make_error(ErrorCode::kUnavailable, "etcd has not confirmed the change: {}",
                      etcd_revision.error().message);
  }
  table_.merge_update(update);
  revision_entry_ = {.value = std::move(revision_value), .revision = *etcd_revision};
  return {};
}

}  // namespace driftless
