// Resolves the references to walls in a node's requests.
#pragma once

#include "common/concurrency/mutex.h"
#include "common/types.h"
#include "query/restriction.h"

namespace driftless {

class KeyReplica;

// A gateway may learn of a change some milliseconds before this node. Its requests then wait briefly.
class WallSource final : public RestrictionSource {
 public:
  // request_heartbeat is thread-safe. It leads to KeyReplica::synchronize_if_stale().
  WallSource(KeyReplica& keys, Callback<void() const> request_heartbeat)
      : keys_(keys), request_heartbeat_(std::move(request_heartbeat)) {}

  bool is_ready(std::string_view line) const override;
  Status add_restriction(std::string_view line, Filter& filter) const override;

 private:
  // Returns until when requests wait. A node that stays behind refuses most at once, so that they try
  // another.
  TimePoint start_catching_up() const;

  KeyReplica& keys_;
  const Callback<void() const> request_heartbeat_;
  mutable Mutex mutex_;
  mutable TimePoint catch_up_time_ GUARDED_BY(mutex_);
  mutable uint64_t catch_up_digest_ GUARDED_BY(mutex_) = 0;  // Of the table at that time.
};

}  // namespace driftless
