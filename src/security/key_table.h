// A copy of the cluster's API keys, on a controller or a gateway.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <string>

#include "common/result.h"
#include "proto/access.pb.h"

namespace driftless {

// What a valid secret entitles its holder to.
struct KeyGrant {
  std::string name;
  proto::KeyRole role = proto::KEY_ROLE_NONE;
  std::string mandatory_filter;
};

// Not thread-safe.
class KeyTable {
 public:
  uint64_t get_revision() const { return revision_; }
  // By name, revoked keys included.
  const std::map<std::string, proto::ApiKey>& get_keys() const { return keys_; }

  // Returns null for an unknown or revoked secret.
  std::shared_ptr<const KeyGrant> find_grant(std::string_view secret) const;

  // Returns the record that the request's change has to store, without its revision.
  [[nodiscard]] Result<proto::ApiKey> plan_change(const proto::KeyTableRequest& request) const;

  proto::KeyTableUpdate collect_update(uint64_t base_revision) const;
  // update.base_revision is zero, or this table's revision.
  void apply_update(const proto::KeyTableUpdate& update);

 private:
  uint64_t revision_ = 0;
  std::map<std::string, proto::ApiKey> keys_;
  absl::flat_hash_map<std::string, std::shared_ptr<const KeyGrant>> grants_by_secret_hash_;
};

}  // namespace driftless
