// Builds the batches that a client's write request becomes.
#pragma once

#include <memory>
#include <string>

#include "common/passages/filter.h"
#include "common/passages/passage.h"
#include "gateway/api/router.h"
#include "gateway/gateway_context.h"
#include "proto/write.pb.h"

namespace driftless {

// How long a request may wait in the gateway, and how long one batch is retried.
inline constexpr std::chrono::seconds kWriteTimeout{10};

// The client's request that batches belong to.
struct WriteOrigin {
  Caller caller;
  std::string idempotency_key;  // Empty if the client sent none.
  DateOrderRules date_order;
};

// Fails with kOverloaded if the request arrived more than kWriteTimeout ago, as after a pause: its client may
// have timed out behind a proxy that keeps the connection open.
[[nodiscard]] Result<WriteOrigin> parse_write_origin(const ApiRequest& request);

// Fails with kForbidden unless metadata matches mandatory_filter.
[[nodiscard]] Status check_metadata_visible(std::string_view metadata, const Filter& mandatory_filter);

// Appends line to batch. Fails with kForbidden if the passage's metadata does not match mandatory_filter.
[[nodiscard]] Status add_mutation(proto::WriteBatch& batch, PassageLine line, const Filter& mandatory_filter);

uint64_t hash_mutation(const proto::Mutation& mutation, uint64_t seed = 0);

// Sets the request ID and the access filter. request_hash covers the content of the whole request. With an
// idempotency key, every gateway derives the same ID from the same request_hash and batch_index.
void identify_batch(proto::WriteBatch& batch, const WriteOrigin& origin, uint64_t request_hash,
                    size_t batch_index);

// Sets the wall filter, so that no put of batch exposes a hidden passage by omitting a field.
void protect_walls(proto::WriteBatch& batch, const WriteOrigin& origin);

// Sets the spaces and the digests of batch. Embeds on the calling thread.
[[nodiscard]] Status witness_batch(const GatewayContext& context, proto::WriteBatch& batch);

// Fails if version, from a WriteResponse, stands for a skipped mutation.
[[nodiscard]] Status check_mutation_applied(Version version);

}  // namespace driftless
