// Selects the API keys that a restore installs. A backup cannot know which of its keys were revoked later.
#pragma once

#include <string>
#include <vector>

#include "common/result.h"
#include "proto/access.pb.h"

namespace driftless {

struct KeyRevival {
  bool revives_all_keys = false;
  std::vector<std::string> revoked_names;  // Exceptions from that.
};

struct RestoredKeys {
  proto::KeyList list;
  size_t withheld_count = 0;  // Valid keys of the backup that the list lacks.
  // Of a new admin key in the list, which keeps the cluster closed and usable. Empty if there is none.
  std::string new_admin_secret;
  std::string new_admin_name;
};

// Without revives_all_keys, the only valid key that stays is the admin key with own_secret. has_target_keys
// says whether the cluster already has keys, and therefore an admin key. is_signed_in says whether it
// requires a token from the caller, without which a wall needs a key.
[[nodiscard]] Result<RestoredKeys> select_restored_keys(proto::KeyList backup_keys, const KeyRevival& revival,
                                                        std::string_view own_secret, bool has_target_keys,
                                                        bool is_signed_in);

}  // namespace driftless
