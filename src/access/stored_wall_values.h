// A shard's part in applying walls to puts and deletes. It knows only the names of the walls' fields, so that
// a log entry holds no wall, and means the same on every replica.
#pragma once

#include <span>

#include "access/wall_fields.h"
#include "proto/write.pb.h"

namespace driftless {

// What a mutation finds in its shard. Metadata has the form of Passage::metadata.
struct StoredMetadata {
  std::optional<std::string_view> passage;
  // The distinct metadata of its document's passages. Only the first is needed unless the caller is
  // restricted.
  std::span<const std::string> document;
  bool is_restored = false;  // A backup's passage need not share the walls of its document.
};

// The parsed WallProtection of a batch.
class ShardWallRules {
 public:
  explicit ShardWallRules(const proto::WriteBatch& batch);

  bool is_active() const { return is_caller_restricted_ || removal_ != WallRemoval::kAllow; }
  bool is_caller_restricted() const { return is_caller_restricted_; }
  bool allows_removal() const { return removal_ == WallRemoval::kAllow; }
  const WallFields& get_fields() const { return fields_; }

  // The gateway has found the new metadata visible, so a put that keeps the values of all wall fields is
  // admitted. Any other mutation of stored passages needs the gateway's verdict on the present values.
  // Without that, the result is the question to ask.
  tl::expected<proto::WallVerdict::Outcome, proto::StoredWallValues> find_outcome(
      const proto::Mutation& mutation, const StoredMetadata& stored) const;

  // Returns what the next mutation of an ID probably finds after a put of metadata has replaced values.
  proto::StoredWallValues predict_values(proto::StoredWallValues values, std::string_view metadata) const;

 private:
  WallFields fields_;
  WallRemoval removal_ = WallRemoval::kAllow;
  bool is_caller_restricted_ = false;
};

// For WallVerdict.values_digest.
std::string compute_values_digest(const proto::StoredWallValues& values);

}  // namespace driftless
