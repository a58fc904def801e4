// Lets a standby notice that the active controller holds its lease but is cut off from the nodes.
#pragma once

#include <map>
#include <string>

#include "common/concurrency/mutex.h"
#include "common/types.h"

namespace driftless {

// A node calls a standby only after the active controller has failed to answer. Thread-safe.
class TakeoverMonitor {
 public:
  void record_refused_heartbeat(const std::string& node, TimePoint now);

  // Forgets the refusals. Call it when the active controller changes, or is unknown.
  void clear_refusals();

  // Whether the node has been calling for three seconds.
  bool is_calling(const std::string& node, TimePoint now) const;

  // Whether more than half of node_count nodes have been calling for three seconds.
  bool should_take_over(size_t node_count, TimePoint now) const;

 private:
  struct RefusalPeriod {
    TimePoint start;
    TimePoint end;

    bool is_sustained(TimePoint now) const;
  };

  mutable Mutex mutex_;
  std::map<std::string, RefusalPeriod> periods_ GUARDED_BY(mutex_);
};

}  // namespace driftless
