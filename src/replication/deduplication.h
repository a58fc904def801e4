// Applies a retried write once. Duplicates are logged too, and recognized when they are applied, so every
// replica decides alike, whichever primaries logged them.
#pragma once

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

// Whether the store may delete record, at any later time, once applied_position is durably applied.
bool is_request_expired(const proto::RequestRecord& record, LogPosition applied_position);

// Returns the record that an entry at position has to respect. An empty request_id has none.
[[nodiscard]] Result<std::optional<proto::RequestRecord>> find_valid_request(RequestStore& store,
                                                                             std::string_view request_id,
                                                                             LogPosition position);

}  // namespace driftless
