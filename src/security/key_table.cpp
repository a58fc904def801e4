#include "security/key_table.h"

#include <algorithm>

#include "common/hash.h"

namespace driftless {
namespace {

uint64_t compute_key_digest(const proto::ApiKey& key) {
  return hash_bytes(key.name() + key.secret_sha256(), 2 * key.value_rules() + (key.is_revoked() ? 1 : 0));
}

// Of two records of one key, the one with the greater rank replaces the other.
std::pair<bool, uint32_t> get_change_rank(const proto::ApiKey& key) {
  return {key.is_revoked(), key.value_rules()};
}

}  // namespace

std::shared_ptr<const KeyGrant> KeyTable::find_grant(std::string_view secret) const {
  const auto found = grants_by_secret_hash_.find(compute_sha256(secret));
  return found == grants_by_secret_hash_.end() ? nullptr : found->second;
}

Result<std::vector<proto::ApiKey>> KeyTable::list_changed_keys(const proto::KeyTableRequest& request) const {
  if (request.has_imported_keys()) {
    std::vector<proto::ApiKey> keys;
    for (const proto::ApiKey& imported : request.imported_keys().keys()) {
      // A known key is stored again, so that a repeated import announces it again. Only a revocation changes
      // it.
      const auto known = keys_.find(imported.name());
      proto::ApiKey& key = keys.emplace_back(known == keys_.end() ? imported : known->second);
      key.set_is_revoked(lacks_change(imported) ? imported.is_revoked() : key.is_revoked());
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
        return entry.second->role() == proto::KEY_ROLE_ADMIN && !entry.second->is_revoked();
      })) {
    return make_error(ErrorCode::kConflict, "the cluster would have no admin key: create one first");
  }
  return changed_keys;
}

bool KeyTable::lacks_change(const proto::ApiKey& key) const {
  const auto known = keys_.find(key.name());
  return known == keys_.end() || (known->second.secret_sha256() == key.secret_sha256() &&
                                  get_change_rank(key) > get_change_rank(known->second));
}

std::vector<proto::ApiKey> KeyTable::plan_value_rules(uint32_t value_rules) const {
  std::vector<proto::ApiKey> keys;
  for (const auto& [name, key] : keys_) {
    if (value_rules != 0 && key.value_rules() == 0 && !key.allow_filter().empty() && !key.is_revoked()) {
      keys.emplace_back(key).set_value_rules(value_rules);
      keys.back().set_format_version(kApiKeyFormatVersion);
    }
  }
  return keys;
}

proto::KeyTableUpdate KeyTable::collect_update(uint64_t base_revision) const {
  proto::KeyTableUpdate update;
  // A base beyond this table's revision stems from before a restore of etcd.
  update.set_base_revision(base_revision > revision_ ? 0 : base_revision);
  update.set_revision(revision_);
  update.set_digest(digest_);
  if (update.base_revision() != revision_ || revision_ == 0) {
    for (const auto& [name, key] : keys_) {
      if (key.revision() > update.base_revision()) {
        *update.add_keys() = key;
      }
    }
  }
  return update;
}

void KeyTable::merge_update(const proto::KeyTableUpdate& update) {
  const uint64_t previous_digest = digest_;
  for (const proto::ApiKey& key : update.keys()) {
    // A name has two secrets only if etcd lost the first key, and the name was used again. The second stays.
    if (lacks_change(key) || keys_.at(key.name()).secret_sha256() != key.secret_sha256()) {
      store_key(key);
    }
  }
  if (digest_ != previous_digest) {
    collect_wall_exclusions();
  }
  if (digest_ == update.digest()) {
    revision_ = update.revision();
  } else if (update.base_revision() <= revision_) {
    revision_ = std::max(revision_, update.revision());
  }
}

void KeyTable::store_key(const proto::ApiKey& key) {
  const auto [entry, is_new] = keys_.try_emplace(key.name());
  if (!is_new) {
    digest_ ^= compute_key_digest(entry->second);
    grants_by_secret_hash_.erase(entry->second.secret_sha256());
  }
  entry->second = key;
  digest_ ^= compute_key_digest(key);
  if (!key.is_revoked()) {
    const std::string filter = build_mandatory_filter(key);
    grants_by_secret_hash_[key.secret_sha256()] =
        std::make_shared<KeyGrant>(KeyGrant{key.name(), key.role(), filter, list_wall_exclusions(filter)});
  }
}

void KeyTable::collect_wall_exclusions() {
  auto exclusions = std::make_shared<WallExclusions>();
  for (const auto& [secret_hash, grant] : grants_by_secret_hash_) {
    for (const auto& [field, conditions] : grant->wall_exclusions) {
      (*exclusions)[field].insert(conditions.begin(), conditions.end());
    }
  }
  wall_exclusions_ = std::move(exclusions);
}

}  // namespace driftless
