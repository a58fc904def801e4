// A copy of the cluster's API keys, in memory.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/types.h"
#include "proto/access.pb.h"
#include "security/api_key.h"

namespace driftless {

// A gateway uses its table for this long after it was last verified to be current.
inline constexpr Duration kKeyLeaseDuration = std::chrono::seconds(3);
// For this long, a verified table proves that etcd's equal one is complete. It spans a controller failover,
// but not a key change followed by a restore of etcd.
inline constexpr Duration kKeyVerificationLifetime = std::chrono::seconds(10);

// The limits of one import keep it within those of an etcd transaction.
inline constexpr size_t kMaxImportedKeyCount = 100;
inline constexpr size_t kMaxKeyImportBytes = size_t{1} << 20;

// What a valid secret entitles its holder to.
struct KeyGrant {
  std::string name;
  proto::KeyRole role = proto::KEY_ROLE_NONE;
  std::string mandatory_filter;
  WallExclusions wall_exclusions;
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
  // Those of all keys that are not revoked. Null until the table has a key.
  std::shared_ptr<const WallExclusions> get_wall_exclusions() const { return wall_exclusions_; }

  // Returns the records that the request's change has to store, without their revisions.
  [[nodiscard]] Result<std::vector<proto::ApiKey>> plan_change(const proto::KeyTableRequest& request) const;

  // Returns the records that give value_rules to the keys of earlier releases that need them. Zero gives
  // none.
  std::vector<proto::ApiKey> plan_value_rules(uint32_t value_rules) const;

  // Whether key is a creation, a revocation or a result of plan_value_rules that this table does not have.
  bool lacks_change(const proto::ApiKey& key) const;

  proto::KeyTableUpdate collect_update(uint64_t base_revision) const;
  // Adds the update's keys and revocations, and undoes none. The revision stays if earlier changes are
  // missing.
  void merge_update(const proto::KeyTableUpdate& update);

 private:
  Result<std::vector<proto::ApiKey>> list_changed_keys(const proto::KeyTableRequest& request) const;
  void store_key(const proto::ApiKey& key);
  void collect_wall_exclusions();

  uint64_t revision_ = 0;
  uint64_t digest_ = 0;
  std::map<std::string, proto::ApiKey> keys_;
  absl::flat_hash_map<std::string, std::shared_ptr<const KeyGrant>> grants_by_secret_hash_;
  std::shared_ptr<const WallExclusions> wall_exclusions_;
};

}  // namespace driftless
