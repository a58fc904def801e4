#include "security/key_table.h"

#include <algorithm>

#include "common/hash.h"
#include "security/rate_limiter.h"
#include "security/wall_changes.h"

namespace driftless {
namespace {

constexpr size_t kMaxSmallPageBytes = size_t{32} << 10;
constexpr uint32_t kLastUnrecordedValueRules = 3;  // Later releases record the rules in each key.
constexpr size_t kPageBytes = size_t{256} << 10;

uint64_t compute_voters_digest(const proto::KeyVoters& voters) {
  return voters.generation() == 0 ? 0 : hash_bytes(std::to_string(voters.revision()), voters.generation());
}

uint64_t compute_key_digest(const proto::ApiKey& key) {
  return hash_bytes(key.name() + key.secret_sha256() + (key.disabled_reason().empty() ? "" : "disabled"),
                    2 * (key.generation() + key.value_rules()) + (key.is_revoked() ? 1 : 0));
}

// Of two records of one key, the one with the greater rank replaces the other.
std::tuple<bool, uint32_t, bool> get_change_rank(const proto::ApiKey& key) {
  return {key.is_revoked(), key.value_rules(), !key.disabled_reason().empty()};
}

// Only a revocation changes a known key, so its other fields may differ from the imported ones.
bool lacks_imported_change(const std::map<std::string, proto::ApiKey>& keys, const proto::ApiKey& imported) {
  const auto known = keys.find(imported.name());
  return known == keys.end() || (known->second.secret_sha256() == imported.secret_sha256() &&
                                 imported.is_revoked() && !known->second.is_revoked());
}

bool lacks_conversion(const std::map<std::string, proto::ApiKey>& keys, const proto::ApiKey& converted) {
  const auto known = keys.find(converted.name());
  return known != keys.end() && known->second.secret_sha256() == converted.secret_sha256() &&
         needs_wall_conversion(known->second);
}

Status check_usability(const proto::ApiKey& key, std::string_view mandatory_filter) {
  if (const Status syntax = check_wall_syntax(mandatory_filter); !syntax) {
    return make_error(ErrorCode::kUnauthenticated, "the API key \"{}\" is disabled, because {}", key.name(),
                      syntax.error().message);
  }
  if (!key.disabled_reason().empty()) {
    return make_error(
        ErrorCode::kUnauthenticated,
        "the API key \"{}\" is disabled, because its wall would show more in this release than in "
        "its own: ask an administrator for a new key",
        key.name());
  }
  return needs_wall_conversion(key) ? tl::unexpected(make_pending_rules_error(key.name())) : Status();
}

}  // namespace

Error make_pending_rules_error(std::string_view key_name) {
  return {
      ErrorCode::kUnavailable,
      fmt::format("the API key \"{}\" is from an earlier release, and its wall is converted once every shard "
                  "can be read",
                  key_name)};
}

size_t count_keys_of_next_import(std::span<const proto::ApiKey> keys) {
  size_t count = 1;
  for (size_t size_bytes = keys.front().ByteSizeLong(); count < std::min(keys.size(), kMaxImportedKeyCount);
       ++count) {
    size_bytes += keys[count].ByteSizeLong();
    if (size_bytes > kMaxKeyImportBytes) {
      break;
    }
  }
  return count;
}

std::shared_ptr<const KeyGrant> KeyTable::find_grant(std::string_view secret) const {
  const auto found = grants_by_secret_hash_.find(compute_sha256(secret));
  return found == grants_by_secret_hash_.end() ? nullptr : found->second;
}

bool KeyTable::accepts_caller(const std::string& key_name) const {
  const auto key = keys_.find(key_name);
  return key_name.empty() ? keys_.empty() : key == keys_.end() || !key->second.is_revoked();
}

bool KeyTable::has_change(const proto::KeyTableRequest& request) const {
  if (request.has_changed_walls() || !has_imported_walls(*wall_table_.get_index(), request)) {
    return false;
  }
  if (request.has_converted_keys()) {
    return std::ranges::none_of(request.converted_keys().keys(),
                                std::bind_front(lacks_conversion, std::cref(keys_)));
  }
  if (request.has_imported_keys()) {
    return (!keys_.empty() || !request.imported_keys().walls().empty()) &&
           std::ranges::none_of(request.imported_keys().keys(),
                                std::bind_front(lacks_imported_change, std::cref(keys_)));
  }
  const auto key =
      keys_.find(request.has_created_key() ? request.created_key().name() : request.revoked_name());
  return key != keys_.end() &&
         (request.has_created_key() ? key->second.secret_sha256() == request.created_key().secret_sha256()
                                    : key->second.is_revoked());
}

Result<std::vector<proto::ApiKey>> KeyTable::list_changed_keys(const proto::KeyTableRequest& request) const {
  if (request.has_converted_keys()) {
    std::vector<proto::ApiKey> keys;
    std::ranges::copy_if(request.converted_keys().keys(), std::back_inserter(keys),
                         std::bind_front(lacks_conversion, std::cref(keys_)));
    return keys;
  }
  if (request.has_imported_keys()) {
    std::vector<proto::ApiKey> keys;
    for (const proto::ApiKey& imported : request.imported_keys().keys()) {
      if (const auto known = keys_.find(imported.name()); lacks_imported_change(keys_, imported)) {
        keys.emplace_back(known == keys_.end() ? imported : known->second)
            .set_is_revoked(imported.is_revoked());
      }
    }
    return keys;
  }
  const std::string& name = request.has_created_key() ? request.created_key().name() : request.revoked_name();
  const auto existing = keys_.find(name);
  if (request.has_created_key() && existing != keys_.end()) {
    return make_error(ErrorCode::kConflict, "a key with the name \"{}\" exists or has existed", name);
  }
  if (!request.has_created_key() && existing == keys_.end()) {
    return make_error(ErrorCode::kNotFound, "no key has the name \"{}\"", name);
  }
  proto::ApiKey key = request.has_created_key() ? request.created_key() : existing->second;
  key.set_is_revoked(!request.has_created_key());
  return std::vector{std::move(key)};
}

Result<std::vector<proto::ApiKey>> KeyTable::plan_change(const proto::KeyTableRequest& request) const {
  if (request.has_changed_walls() ||
      (request.imported_keys().keys().empty() && !request.imported_keys().walls().empty())) {
    if (request.condition().issuer_name().empty() && keys_.empty()) {
      return make_error(
          ErrorCode::kConflict,
          "a wall would hide nothing, because the cluster needs no credentials: create an admin key first");
    }
    return {};
  }
  auto changed_keys = list_changed_keys(request);
  DRIFTLESS_RETURN_IF_ERROR(changed_keys);
  absl::flat_hash_map<std::string_view, const proto::ApiKey*> keys_by_secret_hash;
  for (const auto& [name, key] : keys_) {
    keys_by_secret_hash[key.secret_sha256()] = &key;
  }
  for (const proto::ApiKey& key : *changed_keys) {
    const proto::ApiKey* previous = std::exchange(keys_by_secret_hash[key.secret_sha256()], &key);
    // Revoking one of the two names would leave the secret valid.
    if (previous != nullptr && previous->name() != key.name()) {
      return make_error(ErrorCode::kConflict, "the keys \"{}\" and \"{}\" have the same secret", key.name(),
                        previous->name());
    }
  }
  if (std::ranges::none_of(keys_by_secret_hash, [](const auto& entry) {
        return entry.second->role() == proto::KEY_ROLE_ADMIN && !entry.second->is_revoked() &&
               !is_temporary_key(*entry.second);
      })) {
    return make_error(ErrorCode::kConflict, "the cluster would have no admin key: create one first");
  }
  return changed_keys;
}

bool KeyTable::lacks_change(const proto::ApiKey& key) const {
  const auto known = keys_.find(key.name());
  if (known == keys_.end()) {
    return true;
  }
  if (known->second.generation() != key.generation()) {
    return key.generation() > known->second.generation();
  }
  // A name has two secrets only if etcd lost a key before it was acknowledged, and the name was used again.
  if (known->second.secret_sha256() != key.secret_sha256()) {
    return key.revision() > known->second.revision();
  }
  return get_change_rank(key) > get_change_rank(known->second);
}

bool KeyTable::lacks_change(const proto::KeyVoters& voters) const {
  return std::pair(voters.generation(), voters.revision()) >
         std::pair(voters_.generation(), voters_.revision());
}

std::vector<proto::ApiKey> KeyTable::plan_value_rules(uint32_t value_rules) const {
  if (value_rules == 0) {
    return {};
  }
  // An interrupted migration keeps its rules, because a node that missed a release may have caught up since.
  for (const auto& [name, key] : keys_) {
    if (key.value_rules() <= kLastUnrecordedValueRules) {
      value_rules = std::max(value_rules, key.value_rules());
    }
  }
  std::vector<proto::ApiKey> keys;
  for (const auto& [name, key] : keys_) {
    if (lacks_value_rules(key) && keys.size() < kMaxImportedKeyCount) {
      keys.emplace_back(key).set_value_rules(value_rules);
      keys.back().set_format_version(kApiKeyFormatVersion);
    }
  }
  keys.resize(keys.empty() ? 0 : count_keys_of_next_import(keys));
  return keys;
}

std::vector<proto::ApiKey> KeyTable::plan_generation_revocations() const {
  if (unrevoked_key_count_ == grants_by_secret_hash_.size()) {
    return {};
  }
  std::vector<proto::ApiKey> keys;
  for (const auto& [name, key] : keys_) {
    if (!key.is_revoked() && key.generation() < generation_ && keys.size() < kMaxImportedKeyCount) {
      keys.emplace_back(key).set_is_revoked(true);
    }
  }
  keys.resize(keys.empty() ? 0 : count_keys_of_next_import(keys));
  return keys;
}

proto::KeyTableUpdate KeyTable::to_update() const {
  proto::KeyTableUpdate update = collect_records(0, std::numeric_limits<uint64_t>::max());
  update.set_revision(revision_);
  return update;
}

proto::KeyTableUpdate KeyTable::describe_state() const {
  proto::KeyTableUpdate update;
  update.set_revision(revision_);
  update.set_digest(get_digest());
  *update.mutable_voters() = voters_;
  const std::vector<uint64_t> wall_digests = wall_table_.list_recent_digests();
  update.mutable_wall_digests()->Assign(wall_digests.begin(), wall_digests.end());
  return update;
}

size_t KeyTable::get_record_size(const RecordKey& key) const {
  return key.is_wall ? wall_table_.get_index()->find_record(key.name)->get_record().ByteSizeLong()
                     : keys_.at(key.name).ByteSizeLong();
}

proto::KeyTableUpdate KeyTable::collect_page(uint64_t base_revision, bool is_large_transfer) const {
  const bool is_peer_current = base_revision >= revision_ && base_revision > 0 && !is_large_transfer;
  uint64_t end_revision = base_revision;
  size_t page_bytes = 0;
  for (auto record = is_peer_current ? records_by_revision_.end()
                                     : records_by_revision_.lower_bound({base_revision + 1});
       record != records_by_revision_.end();) {
    // The records of one revision stay together, so that a revision tells where a transfer continues.
    const uint64_t revision = record->revision;
    size_t size_bytes = 0;
    for (; record != records_by_revision_.end() && record->revision == revision; ++record) {
      size_bytes += get_record_size(*record);
    }
    if (is_large_transfer ? page_bytes > 0 && page_bytes + size_bytes > kPageBytes
                          : page_bytes + size_bytes > kMaxSmallPageBytes) {
      proto::KeyTableUpdate page = collect_records(base_revision, end_revision);
      page.set_has_more(true);
      return page;
    }
    page_bytes += size_bytes;
    end_revision = revision;
  }
  proto::KeyTableUpdate page =
      collect_records(base_revision, is_peer_current ? base_revision : std::numeric_limits<uint64_t>::max());
  page.set_revision(revision_);
  return page;
}

proto::KeyTableUpdate KeyTable::collect_records(uint64_t base_revision, uint64_t end_revision) const {
  proto::KeyTableUpdate update;
  update.set_base_revision(base_revision);
  update.set_revision(end_revision);
  update.set_digest(get_digest());
  for (auto record = records_by_revision_.lower_bound({base_revision + 1});
       record != records_by_revision_.end() && record->revision <= end_revision; ++record) {
    if (record->is_wall) {
      *update.add_walls() = wall_table_.get_index()->find_record(record->name)->get_record();
    } else {
      *update.add_keys() = keys_.at(record->name);
    }
  }
  if (voters_.revision() > base_revision && voters_.revision() <= end_revision) {
    *update.mutable_voters() = voters_;
  }
  if (!update.walls().empty()) {
    *update.mutable_wall_digests() = describe_state().wall_digests();
  }
  return update;
}

proto::KeyTableUpdate KeyTable::select_lacking_records(const proto::KeyTableUpdate& update) const {
  proto::KeyTableUpdate records;
  for (const proto::ApiKey& key : update.keys()) {
    if (lacks_change(key)) {
      *records.add_keys() = key;
    }
  }
  for (const proto::WallRecord& wall : update.walls()) {
    if (wall_table_.lacks_record(wall)) {
      *records.add_walls() = wall;
    }
  }
  return records;
}

std::vector<NamedWallPointer> KeyTable::compile_walls(const proto::KeyTableUpdate& lacking_records) {
  std::vector<NamedWallPointer> walls;
  for (const proto::WallRecord& wall : lacking_records.walls()) {
    walls.push_back(std::make_shared<const NamedWall>(wall));
  }
  return walls;
}

void KeyTable::merge_update(const proto::KeyTableUpdate& update) {
  merge_update(update, compile_walls(select_lacking_records(update)));
}

void KeyTable::merge_update(const proto::KeyTableUpdate& update,
                            std::span<const NamedWallPointer> lacking_walls) {
  const WallIndexPointer previous_walls = wall_table_.get_index();
  wall_table_.merge_walls(lacking_walls, std::span(update.wall_digests().data(), update.wall_digests_size()));
  for (const NamedWallPointer& wall : lacking_walls) {
    const std::string& name = wall->get_record().name();
    if (const NamedWall* previous = previous_walls->find_record(name)) {
      records_by_revision_.erase({previous->get_record().revision(), true, name});
    }
    records_by_revision_.insert(
        {wall_table_.get_index()->find_record(name)->get_record().revision(), true, name});
  }
  bool have_walls_changed = false;
  for (const proto::ApiKey& key : update.keys()) {
    if (lacks_change(key)) {
      have_walls_changed |= store_key(key);
    }
  }
  if (have_walls_changed) {
    walls_ = collect_walls();
  }
  if (lacks_change(update.voters())) {
    digest_ ^= compute_voters_digest(voters_) ^ compute_voters_digest(update.voters());
    voters_ = update.voters();
  }
  if (get_digest() == update.digest()) {
    revision_ = update.revision();
  } else if (update.base_revision() <= revision_) {
    revision_ = std::max(revision_, update.revision());
  }
}

bool KeyTable::store_key(const proto::ApiKey& key) {
  bool have_walls_changed = false;
  const auto [entry, is_new] = keys_.try_emplace(key.name());
  if (!is_new) {
    digest_ ^= compute_key_digest(entry->second);
    legacy_wall_count_ -= needs_wall_conversion(entry->second) ? 1 : 0;
    unrevoked_key_count_ -= entry->second.is_revoked() ? 0 : 1;
    if (entry->second.generation() == generation_) {
      const auto previous = grants_by_secret_hash_.extract(entry->second.secret_sha256());
      have_walls_changed = previous && previous.mapped()->viewer->key_wall;
    }
    records_by_revision_.erase({entry->second.revision(), false, key.name()});
  }
  entry->second = key;
  records_by_revision_.insert({key.revision(), false, key.name()});
  digest_ ^= compute_key_digest(key);
  legacy_wall_count_ += needs_wall_conversion(key) ? 1 : 0;
  unrevoked_key_count_ += key.is_revoked() ? 0 : 1;
  if (key.generation() > generation_) {
    generation_ = key.generation();
    have_walls_changed |= !std::exchange(grants_by_secret_hash_, {}).empty();
  }
  if (!key.is_revoked() && key.generation() == generation_) {
    auto viewer = std::make_shared<Viewer>(
        Viewer{{std::string(kKeyPrincipal) + key.name()}, key.role() == proto::KEY_ROLE_ADMIN});
    for (const std::string& group : key.groups()) {
      viewer->principals.push_back(std::string(kGroupPrincipal) + group);
    }
    const std::string filter = build_mandatory_filter(key);
    if (has_wall(key)) {
      viewer->key_wall = wall_table_.store_key_wall(filter);
      have_walls_changed = true;
    }
    grants_by_secret_hash_[key.secret_sha256()] = std::make_shared<KeyGrant>(KeyGrant{
        key.name(), key.role(), check_usability(key, filter), std::move(viewer), key.has_batch_priority(),
        key.max_rate() > 0 ? std::make_shared<RateLimiter>(key.max_rate()) : nullptr});
  }
  return have_walls_changed;
}

KeyTable::LazyWallSet KeyTable::collect_walls() const {
  return std::async(std::launch::deferred, [grants = grants_by_secret_hash_] {
    std::vector<const Wall*> walls;
    walls.reserve(grants.size());
    for (const auto& [secret_hash, grant] : grants) {
      if (grant->viewer->key_wall) {
        walls.push_back(&grant->viewer->key_wall->get_conditions());
      }
    }
    return std::make_shared<const WallSet>(walls);
  });
}

}  // namespace driftless
