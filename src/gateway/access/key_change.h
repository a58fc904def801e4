// Changes the API keys or walls, and waits until the change holds on every gateway.
#pragma once

#include "gateway/access/key_cache.h"
#include "gateway/gateway_context.h"
#include "gateway/write/shard_write.h"

namespace driftless {

struct KeyChangeOutcome {
  // The gateways that have lost their lease instead of confirming the change.
  Result<std::vector<std::string>> unconfirmed_names;
  // After a failure: whether the change is in etcd, or may yet get there.
  bool may_be_stored = false;
};

// request has the change, and condition.issuer_name. Thread-safe. on_done runs on the loop of keys.
// A change of a wall is never applied after one that began after the close of connection, or after on_done.
void commit_key_change(const GatewayContext& context, KeyCache& keys, proto::KeyTableRequest request,
                       Callback<void(KeyChangeOutcome)> on_done, ClientConnection connection = {});

}  // namespace driftless
