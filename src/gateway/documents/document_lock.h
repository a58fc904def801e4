// A gateway's side of the locks in replication/document_locks.h.
#pragma once

#include <functional>
#include <memory>
#include <span>

#include "gateway/api/router.h"
#include "gateway/gateway_context.h"
#include "proto/write.pb.h"

namespace driftless {

// Bounds the size of a lock, and how long other writers of its documents wait.
inline constexpr size_t kMaxLockedDocumentCount = 500;

// Used on one loop. The context must have a topology.
class DocumentLock {
 public:
  // document_ids is not empty. outer_lock is null, or is held for the lifetime of this lock.
  DocumentLock(const GatewayContext& context, std::span<const std::string> document_ids,
               const DocumentLock* outer_lock = nullptr);

  // Waits until the earlier holders are done, and commits a barrier on every shard, so that reads see all
  // that they wrote. Then runs work, and releases the lock. Fails with kOverloaded if the earlier holders
  // take longer than kWriteTimeout. Call it once.
  //
  // work must fail if a shard rejects its token. If it sends no batch after its last read, a renewal confirms
  // that the lock was still held during that read.
  Task<Status> run_locked(const ApiRequest& request, const std::function<Task<Status>()>& work);

  // Adds the current token, which is revoked with this lock or the outer one.
  void add_fencing_token(proto::WriteBatch& batch);
  // Call it after a read that may follow a batch.
  void record_read() { has_unconfirmed_read_ = true; }

 private:
  struct State;

  Task<Status> acquire(const ApiRequest& request);
  Task<Status> wait_for_grant(const ApiRequest& request);
  Task<Status> confirm_reads(const ApiRequest& request);

  const DocumentLock* const outer_lock_;
  const std::shared_ptr<State> state_;  // Shared with the renewal.
  bool has_unconfirmed_read_ = true;
};

}  // namespace driftless
