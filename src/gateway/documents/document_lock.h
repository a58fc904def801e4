// A gateway's side of the locks in replication/document_locks.h.
#pragma once

#include <functional>
#include <memory>
#include <span>

#include "gateway/api/router.h"
#include "gateway/gateway_context.h"
#include "proto/write.pb.h"

namespace driftless {

// Used on one loop. The context must have a topology.
class DocumentLock {
 public:
  // The lock covers all documents if document_ids is empty.
  DocumentLock(const GatewayContext& context, std::span<const std::string> document_ids);

  // Waits until the earlier holders are done, and commits a barrier on every shard, so that reads see all
  // that they wrote. Then runs work, and releases the lock. Fails with kOverloaded if the earlier holders
  // take longer than kWriteTimeout. Call it once.
  Task<Status> run_locked(const ApiRequest& request, const std::function<Task<Status>()>& work);

  // For the batches that are written under the lock. It changes with each renewal.
  const proto::FencingToken& get_fencing_token() const;

 private:
  struct State;

  Task<Status> acquire(const ApiRequest& request);
  Task<Status> wait_for_grant(const ApiRequest& request);

  const std::shared_ptr<State> state_;  // Shared with the renewal.
};

}  // namespace driftless
