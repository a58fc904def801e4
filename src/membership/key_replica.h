// A member's copy of the API keys, in memory and in the file "keys" of its data directory.
#pragma once

#include <map>
#include <vector>

#include "common/concurrency/mutex.h"
#include "membership/state_file.h"
#include "security/key_table.h"

namespace driftless {

// The copy never forgets a key or a revocation. If the controller's table lacks one, etcd has been restored
// from an older snapshot, and the copy is sent back.
//
// Use load, synchronize and synchronize_if_stale on one thread, on which the replies of call_controller
// arrive too. The other methods are thread-safe.
class KeyReplica {
 public:
  using ControllerCall =
      Callback<void(const proto::KeyTableRequest&, Callback<void(Result<proto::KeyTableUpdate>)>)>;

  KeyReplica(const std::filesystem::path& data_directory, ControllerCall call_controller);

  // Call it before the first synchronization.
  [[nodiscard]] Status load(std::string_view cluster_id);
  void retry_write() { file_.retry_write(); }

  // When on_done gets success, this copy has every change that was committed before the call, and etcd has
  // every change in this copy. Calls that arrive during one exchange share the next.
  void synchronize(Callback<void(Status)> on_done);

  // Starts a synchronization after mark_stale(), and after a failure.
  void synchronize_if_stale();
  void mark_stale() { is_stale_ = true; }

  // On a node: sends KeyTableRequest.previous_value_rules from the next synchronization on.
  void report_previous_value_rules(uint32_t value_rules) {
    previous_value_rules_ = value_rules;
    mark_stale();
  }

  // On a node: answers a gateway.
  void handle_poll(const proto::KeyPollRequest& request,
                   Callback<void(Result<proto::KeyTableSummary>)> respond);

  // This copy has every change that was acknowledged before the returned time. A quorum of the nodes proves
  // that, or a controller to which a gateway has passed that proof. etcd alone does not: it may be restored.
  TimePoint get_verification_time() const;
  void record_verification(TimePoint time);

  template <typename Reader>
  auto read_table(Reader read) const {
    const ReaderLock lock(mutex_);
    return read(table_);
  }
  proto::KeyTableSummary get_summary() const;

 private:
  void start_exchange();
  void send_request(proto::KeyTableRequest request);
  // Returns whether the two tables are now equal.
  bool merge_update(const proto::KeyTableUpdate& update);
  void finish_exchange(const Status& status);

  ControllerCall call_controller_;
  std::vector<Callback<void(Status)>> waiters_;       // Wait for the exchange in progress.
  std::vector<Callback<void(Status)>> next_waiters_;  // Arrived after it started.
  std::atomic<bool> is_stale_ = false;
  std::atomic<bool> is_loaded_ = false;
  std::atomic<uint32_t> previous_value_rules_ = 0;

  struct LeaseHolder {
    std::string address;
    TimePoint poll_time;
  };
  mutable SharedMutex mutex_;
  KeyTable table_ GUARDED_BY(mutex_);
  TimePoint verification_time_ GUARDED_BY(mutex_) = Clock::now() - kKeyVerificationLifetime;
  std::map<std::string, LeaseHolder> lease_holders_ GUARDED_BY(mutex_);
  StateFile file_;
};

}  // namespace driftless
