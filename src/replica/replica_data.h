// What the requests of a node read from one of its replicas.
#pragma once

#include <atomic>
#include <memory>

#include "common/concurrency/mutex.h"
#include "common/types.h"
#include "replica/vectors/vector_replica.h"
#include "replication/restore_state.h"
#include "storage/shard_store.h"

namespace driftless {

// The applied state of a replica. Thread-safe. Installing a snapshot replaces it by a new one.
class ReplicaData {
 public:
  // Runs action(ShardStore&), and delays the deletion of the store's rows until it returns. Fails with
  // kUnavailable after is_discarded is set. Threads that the driver does not own write to the store and
  // create its views only in here. A view stays valid after the deletion.
  template <typename Action>
  [[nodiscard]] std::invoke_result_t<Action&, ShardStore&> access_store(Action&& action) const {
    if (!is_discarded) {  // New readers would starve wait_for_accesses.
      if (const ReaderLock lock(access_mutex_); !is_discarded) {
        return action(*store);
      }
    }
    return make_error(ErrorCode::kUnavailable, "the replica of shard {} is being deleted or replaced",
                      to_underlying(store->get_shard()));
  }

  // Fails while the shard holds only a part of a backup. Every read of a client starts with it.
  [[nodiscard]] Status check_restore_finished() const {
    return has_unfinished_restore(*store->share_state())
               ? make_error(ErrorCode::kUnavailable, "{}", kUnfinishedRestoreMessage)
               : Status();
  }

  // Call it between setting is_discarded and deleting the store's rows.
  void wait_for_accesses() { const WriterLock lock(access_mutex_); }

  std::shared_ptr<ShardStore> store;
  std::shared_ptr<VectorReplica> vectors;
  TimePoint open_time = Clock::now();
  // A read outside access_store that ends with this set may have missed rows.
  std::atomic<bool> is_discarded = false;

 private:
  mutable SharedMutex access_mutex_;
};
using ReplicaDataPointer = std::shared_ptr<ReplicaData>;

}  // namespace driftless
