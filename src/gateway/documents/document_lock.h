// A gateway's side of the locks in replication/document_locks.h.
#pragma once

#include <functional>
#include <memory>
#include <span>

#include "gateway/api/router.h"
#include "gateway/gateway_context.h"
#include "gateway/write/shard_write.h"
#include "proto/write.pb.h"

namespace driftless {

// Bounds the size of a lock, and how long other writers of its documents wait.
inline constexpr size_t kMaxLockedDocumentCount = 500;

// Used on one loop. The context must have a topology.
class DocumentLock {
 public:
  // An empty document_ids locks all documents. outer_lock is null, or is held for the lifetime of this lock.
  DocumentLock(const GatewayContext& context, std::span<const std::string> document_ids,
               const DocumentLock* outer_lock = nullptr);

  // Waits until the earlier holders are done, and commits a barrier on every shard, so that reads see all
  // that they wrote. Then runs work, and releases the lock. Fails with kOverloaded if the earlier holders
  // take longer than wait_timeout. Call it once.
  //
  // work must fail if a shard rejects its token. If it sends no batch after its last read, a renewal confirms
  // that the lock was still held during that read.
  Task<Status> run_locked(const ApiRequest& request, const std::function<Task<Status>()>& work,
                          std::chrono::seconds wait_timeout = kWriteTimeout);

  // Makes the barriers create this proto::ChangeProgress. Call it before run_locked.
  void set_progress_id(std::string progress_id) { progress_id_ = std::move(progress_id); }
  // Declares that work copies the other fields of stored passages. Call it before run_locked or commit_state.
  void set_replaced_fields(proto::ReplacedFields fields);
  // Applies update on the lock shard. Fails with kPreconditionFailed if the lock has expired.
  Task<Status> commit_state(const ApiRequest& request, proto::ChangeStateUpdate update);
  // If work succeeds, run_locked applies update like commit_state, even if the client has left.
  void set_final_state(proto::ChangeStateUpdate update) { final_state_ = std::move(update); }

  // As in proto::FencingToken.
  uint64_t get_owner() const;
  // Adds the current tokens of this lock and the outer one.
  void add_fencing_token(proto::WriteBatch& batch);
  // Call it after a read that may follow a batch.
  void record_read() { has_unconfirmed_read_ = true; }

 private:
  struct State;

  Task<Status> acquire(const ApiRequest& request, std::chrono::seconds wait_timeout);
  Task<Status> wait_for_grant(const ApiRequest& request, std::chrono::seconds wait_timeout);

  const DocumentLock* const outer_lock_;
  const std::shared_ptr<State> state_;  // Shared with the renewal.
  std::string progress_id_;
  std::optional<proto::ChangeStateUpdate> final_state_;
  bool has_unconfirmed_read_ = true;
};

}  // namespace driftless
