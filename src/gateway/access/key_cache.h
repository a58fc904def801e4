// The protocol that bounds how stale a gateway's copy of the API keys can be.
#pragma once

#include <optional>
#include <set>
#include <shared_mutex>
#include <string>
#include <vector>

#include "metadata/control_client.h"
#include "rpc/client.h"

namespace driftless {

// Polls the controller for changes. It also exchanges the table's revision with other members, so that a
// gateway that is cut off from the controllers notices a change that it cannot fetch, and stops accepting
// keys. While nothing changes, it works without the controllers. Thread-safe.
class KeyCache {
 public:
  // Stop loop and control_client before destroying this object.
  KeyCache(std::string own_name, EventLoop& loop, ControlClient& control_client, RpcCredentials credentials);

  void register_methods(RpcServer& server);

  // Fetches the changes that were committed before this call. on_done runs on the loop.
  void refresh(Callback<void(Status)> on_done = nullptr);

  // Commits a change, and tells the other members. on_done gets the names of the gateways that have not
  // confirmed it, and runs on the loop.
  void commit_change(proto::KeyTableRequest change, Callback<void(Result<std::vector<std::string>>)> on_done);

  // Returns read(table), or kUnavailable if the table is not loaded or may be stale.
  template <typename Reader>
  [[nodiscard]] auto read_table(Reader read) const {
    const std::shared_lock lock(mutex_);
    return check_freshness().map([&] { return keys_.read_table(read); });
  }

 private:
  Status check_freshness() const;  // Requires mutex_.

  // These run on the loop.
  void record_fetch(TimePoint start_time);
  void exchange_revision(const std::string& address);
  void record_stored_table_confirmation(const std::string& address);  // Requires mutex_.
  void poll_members();
  void announce_change(uint64_t revision, Callback<void(Result<std::vector<std::string>>)> on_done);

  const std::string own_name_;
  EventLoop& loop_;
  ControlClient& control_client_;
  const KeyReplica& keys_;
  RpcClient rpc_;

  // Written on the loop under the exclusive lock, and read elsewhere under the shared lock.
  mutable std::shared_mutex mutex_;
  bool is_loaded_ = false;
  TimePoint confirmation_time_;  // When the last request was sent whose reply showed no newer revision.
  std::optional<TimePoint> stale_since_;  // When a member first reported a newer revision.

  // Used on the loop only.
  std::set<std::string> confirming_addresses_;  // Until is_loaded_.
  size_t next_peer_index_ = 0;
};

}  // namespace driftless
