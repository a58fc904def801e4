#include "security/key_table.h"

#include <algorithm>

#include "common/hash.h"
#include "security/api_key.h"

namespace driftless {
namespace {

uint64_t compute_key_digest(const proto::ApiKey& key) {
  return hash_bytes(key.name() + key.secret_sha256(), key.is_revoked() ? 1 : 0);
}

}  // namespace

std::shared_ptr<const KeyGrant> KeyTable::find_grant(std::string_view secret) const {
  const auto found = grants_by_secret_hash_.find(compute_sha256(secret));
  return found == grants_by_secret_hash_.end() ? nullptr : found->second;
}

Result<proto::ApiKey> KeyTable::plan_change(const proto::KeyTableRequest& request) const {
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

  const auto is_administrator = [](const proto::ApiKey& candidate) {
    return candidate.role() == proto::KEY_ROLE_ADMIN && !candidate.is_revoked();
  };
  const bool has_other_administrator = std::ranges::any_of(
      keys_, [&](const auto& entry) { return entry.first != name && is_administrator(entry.second); });
  if (!has_other_administrator && !is_administrator(key)) {
    return make_error(ErrorCode::kConflict, "the cluster would have no admin key: create one first");
  }
  return key;
}

bool KeyTable::lacks_change(const proto::ApiKey& key) const {
  const auto known = keys_.find(key.name());
  return known == keys_.end() || (known->second.secret_sha256() == key.secret_sha256() && key.is_revoked() &&
                                  !known->second.is_revoked());
}

proto::KeyTableUpdate KeyTable::collect_update(uint64_t base_revision) const {
  proto::KeyTableUpdate update;
  // A base beyond this table's revision stems from before a restore of etcd.
  update.set_base_revision(base_revision > revision_ ? 0 : base_revision);
  update.set_revision(revision_);
  update.set_digest(digest_);
  if (update.base_revision() != revision_) {
    for (const auto& [name, key] : keys_) {
      if (key.revision() > update.base_revision()) {
        *update.add_keys() = key;
      }
    }
  }
  return update;
}

void KeyTable::merge_update(const proto::KeyTableUpdate& update) {
  for (const proto::ApiKey& key : update.keys()) {
    // A name has two secrets only if etcd lost the first key, and the name was used again. The second stays.
    if (lacks_change(key) || keys_.at(key.name()).secret_sha256() != key.secret_sha256()) {
      store_key(key);
    }
  }
  revision_ = digest_ == update.digest() ? update.revision() : std::max(revision_, update.revision());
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
    grants_by_secret_hash_[key.secret_sha256()] =
        std::make_shared<KeyGrant>(KeyGrant{key.name(), key.role(), build_mandatory_filter(key)});
  }
}

}  // namespace driftless
