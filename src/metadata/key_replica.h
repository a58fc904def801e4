// A member's copy of the API keys, in memory and in the file "keys" of its data directory.
#pragma once

#include <shared_mutex>
#include <vector>

#include "metadata/state_file.h"
#include "security/key_table.h"

namespace driftless {

// The copy never forgets a key or a revocation. If the controller's table lacks one, etcd has been restored
// from an older snapshot, and the copy is sent back.
//
// read_table, get_revision and exchange_revision are thread-safe. Use the other methods on one thread, on
// which the replies of call_controller arrive too.
class KeyReplica {
 public:
  using ControllerCall =
      Callback<void(const proto::KeyTableRequest&, Callback<void(Result<proto::KeyTableUpdate>)>)>;

  KeyReplica(const std::filesystem::path& data_directory, ControllerCall call_controller);

  // Call it before the first synchronization.
  void load(std::string_view cluster_id);
  void retry_write() { file_.retry_write(); }

  // When on_done gets success, this copy has every change that was committed before the call, and etcd has
  // every change in this copy. Calls that arrive during one exchange share the next.
  void synchronize(Callback<void(Status)> on_done);

  // Starts a synchronization after mark_stale(), after a peer has named another revision, and after a
  // failure.
  void synchronize_if_stale();
  void mark_stale() { is_stale_ = true; }

  // Returns the greatest revision that this member has, or has heard of and not fetched yet.
  uint64_t exchange_revision(uint64_t peer_revision);

  template <typename Reader>
  auto read_table(Reader read) const {
    const std::shared_lock lock(mutex_);
    return read(table_);
  }
  uint64_t get_revision() const;

 private:
  void start_exchange();
  void send_request(const proto::KeyTableRequest& request);
  // Returns whether the two tables are now equal.
  bool merge_update(const proto::KeyTableUpdate& update);
  void finish_exchange(const Status& status);

  ControllerCall call_controller_;
  std::vector<Callback<void(Status)>> waiters_;       // Wait for the exchange in progress.
  std::vector<Callback<void(Status)>> next_waiters_;  // Arrived after it started.
  std::atomic<bool> is_stale_ = false;
  std::atomic<uint64_t> heard_revision_ = 0;  // From a peer, since the last synchronization.
  mutable std::shared_mutex mutex_;
  KeyTable table_;  // Written under the exclusive lock.
  StateFile file_;
};

}  // namespace driftless
