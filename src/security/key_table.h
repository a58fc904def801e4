// A copy of the cluster's API keys, in memory.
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
  // Equal for tables with the same names, secrets and revocations, whatever their revisions.
  uint64_t get_digest() const { return digest_; }
  // By name, revoked keys included.
  const std::map<std::string, proto::ApiKey>& get_keys() const { return keys_; }

  // Returns null for an unknown or revoked secret.
  std::shared_ptr<const KeyGrant> find_grant(std::string_view secret) const;

  // Returns the record that the request's change has to store, without its revision.
  [[nodiscard]] Result<proto::ApiKey> plan_change(const proto::KeyTableRequest& request) const;

  // Whether key is a creation or a revocation that this table does not have.
  bool lacks_change(const proto::ApiKey& key) const;

  proto::KeyTableUpdate collect_update(uint64_t base_revision) const;
  // Adds the update's keys and revocations, and undoes none.
  void merge_update(const proto::KeyTableUpdate& update);

 private:
  void store_key(const proto::ApiKey& key);

  uint64_t revision_ = 0;
  uint64_t digest_ = 0;
  std::map<std::string, proto::ApiKey> keys_;
  absl::flat_hash_map<std::string, std::shared_ptr<const KeyGrant>> grants_by_secret_hash_;
};

}  // namespace driftless
