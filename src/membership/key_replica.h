// A member's copy of the API keys and walls, in memory and in its data directory.
#pragma once

#include <atomic>

#include "common/concurrency/mutex.h"
#include "membership/key_exchange.h"
#include "membership/key_file.h"
#include "membership/lease_period.h"
#include "security/key_table.h"

namespace driftless {

// The copy never forgets a key or a revocation. If the controller's table lacks one, etcd has been restored
// from an older snapshot, and the copy is sent back.
//
// Use load and synchronize_if_stale on one thread, on which the replies of call_controller
// arrive too. The other methods are thread-safe.
class KeyReplica {
 public:
  KeyReplica(const std::filesystem::path& data_directory, KeyPeerCall call_controller);

  // Call it before the first synchronization.
  [[nodiscard]] Status load(std::string_view cluster_id);
  void retry_write() { file_.get_state_file().retry_write(); }

  // Exchanges the table with the controller after mark_stale(), and after a failure.
  void synchronize_if_stale();
  void mark_stale() { is_stale_ = true; }

  // On a node: sends KeyTableRequest.previous_value_rules from the next synchronization on.
  void report_previous_value_rules(uint32_t value_rules) {
    previous_value_rules_ = value_rules;
    mark_stale();
  }

  // Answers a gateway.
  void handle_poll(const proto::KeyPollRequest& poll, KeyReplyCallback respond);
  // Returns whether this table then equals the one that update is from.
  bool merge_update(const proto::KeyTableUpdate& update);

  template <typename Reader>
  auto read_table(Reader read) const {
    const ReaderLock lock(mutex_);
    return read(table_);
  }
  uint64_t get_revision() const;
  proto::KeyVoters get_voters() const;
  uint64_t get_period_id() const;

 private:
  KeyPeerCall call_controller_;
  bool is_synchronizing_ = false;
  std::atomic<bool> is_stale_ = false;
  std::atomic<bool> is_loaded_ = false;
  std::atomic<uint32_t> previous_value_rules_ = 0;

  mutable SharedMutex mutex_;
  KeyTable table_ GUARDED_BY(mutex_);
  // The disk may be outdated, so the period is verified only once the table has equalled a controller's, or
  // that of a quorum of other nodes.
  LeasePeriod period_ GUARDED_BY(mutex_);
  KeyFile file_;
};

}  // namespace driftless
