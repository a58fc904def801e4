// Applies a retried write once. Duplicates are logged too, and recognized when they are applied, so every
// replica decides alike, whichever primaries logged them.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <string_view>

#include "common/result.h"
#include "proto/write.pb.h"
#include "replication/types.h"

namespace driftless {

// A request ID is remembered for this many log entries of its shard.
inline constexpr uint64_t kRequestRetentionEntryCount = 4'000'000;

// The request records of one replica. They are part of the applied state: written atomically with the effects
// of their entries, and included in snapshots.
class RequestStore {
 public:
  virtual ~RequestStore() = default;

  // Sees every earlier put_request(), including those of the batch that is being applied.
  [[nodiscard]] virtual Result<std::optional<proto::RequestRecord>> find_request(
      std::string_view request_id) = 0;
  virtual void put_request(std::string_view request_id, const proto::RequestRecord& record) = 0;
};

// The hash of an ID or a field's name in the rows that describe a change. Unlike with hash_bytes, a collision
// cannot be computed directly.
uint64_t hash_identifier(std::string_view identifier);

// Whether the store may delete record, at any later time, once applied_position is durably applied.
bool is_request_expired(const proto::RequestRecord& record, LogPosition applied_position);

// Returns the result of the first attempt with request_id. If the entry at position is that attempt, calls
// apply_write and records its serialized result; an error is returned and not recorded. An empty request_id
// is never a duplicate.
[[nodiscard]] Result<std::string> apply_once(RequestStore& store, std::string_view request_id,
                                             LogPosition position,
                                             absl::FunctionRef<Result<std::string>()> apply_write);

}  // namespace driftless
