// A copy of the cluster's API keys and named walls, in memory.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <future>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "access/wall_table.h"
#include "common/result.h"
#include "common/types.h"
#include "proto/access.pb.h"
#include "security/api_key.h"

namespace driftless {

class RateLimiter;

// A gateway uses its table for this long after it was last verified to be current.
inline constexpr Duration kKeyLeaseDuration = std::chrono::seconds(3);
// A change waits this long for a lease holder that does not confirm it. The excess over the lease lets a
// gateway prove, after a controller failover, that it has missed no acknowledged change.
inline constexpr Duration kKeyLeaseRetention = std::chrono::seconds(4);
// How long a gateway waits for the controller's reply to a change.
inline constexpr Duration kKeyChangeTimeout = std::chrono::seconds(5);

// The limits of one import keep it within those of an etcd transaction.
inline constexpr size_t kMaxImportedKeyCount = 100;
inline constexpr size_t kMaxKeyImportBytes = size_t{1} << 20;
// The controller stores as many walls within a second, in several transactions.
inline constexpr size_t kMaxChangedWallCount = 2000;

// Returns how many of the first keys one import may hold. It is at least one.
size_t count_keys_of_next_import(std::span<const proto::ApiKey> keys);

// What a valid secret entitles its holder to.
struct KeyGrant {
  std::string name;
  proto::KeyRole role = proto::KEY_ROLE_NONE;
  Status usability;  // The error for its holder, while the key's wall is not converted, or if it is disabled.
  std::shared_ptr<const Viewer> viewer;  // Null if no wall can hide anything from it.
  bool has_batch_priority = false;
  std::shared_ptr<RateLimiter> rate_limiter;  // Null without a limit.
};

Error make_pending_rules_error(std::string_view key_name);

// Two tables that merge each other's records become equal, in whatever order they do so. Not thread-safe.
class KeyTable {
 public:
  uint64_t get_revision() const { return revision_; }
  // Equal for tables with the same names, secrets, revocations, walls and voters.
  uint64_t get_digest() const { return digest_ ^ wall_table_.get_index()->get_digest(); }
  // By name, revoked keys included.
  const std::map<std::string, proto::ApiKey>& get_keys() const { return keys_; }
  // Whether some key has needs_wall_conversion().
  bool has_legacy_walls() const { return legacy_wall_count_ != 0; }
  // The highest ApiKey.generation.
  uint64_t get_generation() const { return generation_; }
  const proto::KeyVoters& get_voters() const { return voters_; }
  // Whether it has ever had a wall of either kind.
  bool has_walls() const { return !wall_table_.is_empty(); }
  const WallTable& get_wall_table() const { return wall_table_; }

  // Returns null for an unknown or revoked secret.
  std::shared_ptr<const KeyGrant> find_grant(std::string_view secret) const;
  // Whether a caller that was authenticated under key_name still has access. It is empty for a request
  // without credentials, and no key has the name of a certificate.
  bool accepts_caller(const std::string& key_name) const;
  // Those of all keys that are not revoked. The first get() collects them, and needs no access to the table.
  using LazyWallSet = std::shared_future<std::shared_ptr<const WallSet>>;
  LazyWallSet get_walls() const { return walls_; }

  // Whether the request's change of keys, or its import, has been made. False for changed_walls, because an
  // equal definition may be older than a failed change that is still on its way.
  bool has_change(const proto::KeyTableRequest& request) const;
  // Returns the keys that the request's change has to store, without their revisions.
  [[nodiscard]] Result<std::vector<proto::ApiKey>> plan_change(const proto::KeyTableRequest& request) const;

  // Returns the records that give value_rules to the next keys that lack them, within the limits of one
  // import. Zero gives none.
  std::vector<proto::ApiKey> plan_value_rules(uint32_t value_rules) const;

  // Returns the records that revoke the next keys of earlier generations, within the limits of one import.
  std::vector<proto::ApiKey> plan_generation_revocations() const;

  // Whether key is a creation, a revocation, a conversion or a result of plan_value_rules that this table
  // does not have.
  bool lacks_change(const proto::ApiKey& key) const;
  bool lacks_change(const proto::KeyVoters& voters) const;

  // Returns all records.
  proto::KeyTableUpdate to_update() const;
  // The same without keys and walls.
  proto::KeyTableUpdate describe_state() const;
  // Returns the next records after base_revision. Without is_large_transfer, the page is small, and may be
  // empty although the table has more.
  proto::KeyTableUpdate collect_page(uint64_t base_revision, bool is_large_transfer) const;
  // Adds the update's records, and undoes none. The revision stays if earlier changes are missing.
  void merge_update(const proto::KeyTableUpdate& update);
  // The same in three steps, so that the walls can be compiled without a lock. The first returns the keys and
  // walls of update that this table lacks.
  proto::KeyTableUpdate select_lacking_records(const proto::KeyTableUpdate& update) const;
  static std::vector<NamedWallPointer> compile_walls(const proto::KeyTableUpdate& lacking_records);
  void merge_update(const proto::KeyTableUpdate& update, std::span<const NamedWallPointer> lacking_walls);

 private:
  struct RecordKey {
    uint64_t revision = 0;
    bool is_wall = false;
    std::string name;

    auto operator<=>(const RecordKey&) const = default;
  };

  size_t get_record_size(const RecordKey& key) const;
  Result<std::vector<proto::ApiKey>> list_changed_keys(const proto::KeyTableRequest& request) const;
  proto::KeyTableUpdate collect_records(uint64_t base_revision, uint64_t end_revision) const;
  // Returns whether the walls have changed.
  bool store_key(const proto::ApiKey& key);
  LazyWallSet collect_walls() const;

  uint64_t revision_ = 0;
  uint64_t digest_ = 0;  // Without the walls.
  uint64_t generation_ = 0;
  size_t legacy_wall_count_ = 0;
  size_t unrevoked_key_count_ = 0;
  std::map<std::string, proto::ApiKey> keys_;
  absl::flat_hash_map<std::string, std::shared_ptr<const KeyGrant>> grants_by_secret_hash_;
  proto::KeyVoters voters_;
  WallTable wall_table_;
  std::set<RecordKey> records_by_revision_;
  LazyWallSet walls_ = collect_walls();
};

}  // namespace driftless
