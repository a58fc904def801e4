// Builds the batches that a client's write request becomes.
#pragma once

#include <memory>
#include <string>

#include "gateway/api/router.h"
#include "gateway/gateway_context.h"
#include "proto/write.pb.h"
#include "query/filter.h"
#include "schema/passage.h"

namespace driftless {

// How long a request may wait in the gateway, and how long one batch is retried.
inline constexpr std::chrono::seconds kWriteTimeout{10};

inline constexpr size_t kRequestIdBytes = 16;
inline constexpr std::string_view kIdempotencyKeyHeader = "Idempotency-Key";

// The client's request that batches belong to.
struct WriteOrigin {
  Caller caller;
  std::string idempotency_key;  // Empty if the client sent none.
  DateOrderRules date_order;
  bool is_cancellation = false;
};

// Whether the request only records its identity, so that a delayed original is a duplicate and changes
// nothing.
bool is_cancellation(const ApiRequest& request);

// Fails with kOverloaded if the request arrived more than kWriteTimeout ago, as after a pause: its client may
// have timed out behind a proxy that keeps the connection open.
[[nodiscard]] Status check_request_age(const ApiRequest& request);

// Includes check_request_age().
[[nodiscard]] Result<WriteOrigin> parse_write_origin(const ApiRequest& request);

// Appends line to batch, and returns its mutation.
proto::Mutation& add_mutation(proto::WriteBatch& batch, PassageLine line);

// Sets the WallProtection for the batch's present mutations or documents, if they need one. guard may be
// null.
void protect_walls(proto::WriteBatch& batch, const WallGuard* guard);

// For the mutations of a client's puts and deletes. Sets the request ID and the WallProtection. It removes
// the effect of each mutation that is cancelled, or whose is_metadata_hidden is set from check_line_walls().
void complete_batch(proto::WriteBatch& batch, std::string request_id, const WriteOrigin& origin);

// Returns whether a wall would hide the new passage of line from the caller. The shard then decides between
// that refusal and the outcome of an earlier attempt. Fails with kForbidden instead if it cannot have or
// record one.
[[nodiscard]] Result<bool> check_line_walls(const WriteOrigin& origin, const PassageLine& line);

// Answers the questions that reply has about undecided mutations of batch. It may compile walls.
[[nodiscard]] Status add_wall_verdicts(WallGuard& guard, const proto::WriteResponse& reply,
                                       proto::WriteBatch& batch);

// Sets the spaces and the digests of batch. Embeds on the calling thread.
[[nodiscard]] Status witness_batch(const GatewayContext& context, proto::WriteBatch& batch);

// Fails if version, from a WriteResponse, stands for a skipped mutation.
[[nodiscard]] Status check_mutation_applied(Version version);
// The same for response.versions(index), with the message of a refusal.
[[nodiscard]] Status check_mutation_applied(const proto::WriteResponse& response, int index);

}  // namespace driftless
