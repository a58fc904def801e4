#include "security/key_table.h"

#include <algorithm>

#include "common/hash.h"
#include "security/api_key.h"

namespace driftless {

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

proto::KeyTableUpdate KeyTable::collect_update(uint64_t base_revision) const {
  proto::KeyTableUpdate update;
  // A base beyond this table's revision stems from before a restore of etcd.
  update.set_base_revision(base_revision > revision_ ? 0 : base_revision);
  update.set_revision(revision_);
  if (update.base_revision() != revision_) {
    for (const auto& [name, key] : keys_) {
      if (key.revision() > update.base_revision()) {
        *update.add_keys() = key;
      }
    }
  }
  return update;
}

void KeyTable::apply_update(const proto::KeyTableUpdate& update) {
  if (update.base_revision() == 0) {
    *this = {};
  }
  DRIFTLESS_CHECK(update.base_revision() == revision_);
  revision_ = update.revision();
  for (const proto::ApiKey& key : update.keys()) {
    keys_[key.name()] = key;
    if (key.is_revoked()) {
      grants_by_secret_hash_.erase(key.secret_sha256());
    } else {
      grants_by_secret_hash_[key.secret_sha256()] =
          std::make_shared<KeyGrant>(KeyGrant{key.name(), key.role(), build_mandatory_filter(key)});
    }
  }
}

}  // namespace driftless
