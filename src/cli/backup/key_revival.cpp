#include "cli/backup/key_revival.h"

#include <algorithm>

#include "common/hash.h"
#include "common/text.h"
#include "security/api_key.h"

namespace driftless {

Result<RestoredKeys> select_restored_keys(proto::KeyList backup_keys, const KeyRevival& revival,
                                          std::string_view own_secret, bool has_target_keys,
                                          bool is_signed_in) {
  RestoredKeys restored{std::move(backup_keys)};
  auto& keys = *restored.list.mutable_keys();
  for (const std::string& name : revival.revoked_names) {
    if (std::ranges::count(keys, name, &proto::ApiKey::name) == 0) {
      return make_error(ErrorCode::kInvalidArgument, "--revoke-key is \"{}\", but the backup has no such key",
                        make_printable(name));
    }
  }
  const bool needs_admin_key = !keys.empty() || (!restored.list.walls().empty() && !is_signed_in);
  for (proto::ApiKey& key : keys) {
    key.set_is_revoked(key.is_revoked() || is_temporary_key(key) ||
                       std::ranges::count(revival.revoked_names, key.name()) != 0);
  }
  const auto is_valid_admin = [](const proto::ApiKey& key) {
    return key.role() == proto::KEY_ROLE_ADMIN && !key.is_revoked();
  };
  const auto is_withheld = [&, own_hash = compute_sha256(own_secret)](const proto::ApiKey& key) {
    return !revival.revives_all_keys && !key.is_revoked() &&
           (!is_valid_admin(key) || key.secret_sha256() != own_hash);
  };
  restored.withheld_count = std::ranges::count_if(keys, is_withheld);
  keys.erase(std::remove_if(keys.begin(), keys.end(), is_withheld), keys.end());
  if (needs_admin_key && !has_target_keys && std::ranges::none_of(keys, is_valid_admin)) {
    restored.new_admin_secret = generate_key_secret();
    restored.new_admin_name = "admin-" + encode_hex(generate_random_bytes(4));
    proto::ApiKey& admin = *keys.Add();
    admin.set_name(restored.new_admin_name);
    admin.set_role(proto::KEY_ROLE_ADMIN);
    admin.set_secret_sha256(compute_sha256(restored.new_admin_secret));
  }
  return restored;
}

}  // namespace driftless
