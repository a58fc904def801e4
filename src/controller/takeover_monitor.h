// Lets a standby notice that the active controller holds its lease but is cut off from the nodes.
#pragma once

#include <map>
#include <string>

#include "common/concurrency/mutex.h"
#include "common/types.h"
#include "membership/cluster_view.h"

namespace driftless {

// A node calls a standby only after the active controller has failed to answer. Thread-safe.
class TakeoverMonitor {
 public:
  void record_refused_heartbeat(const std::string& node, TimePoint now);

  // Forgets the refusals. Call it when the active controller changes.
  void clear_refusals();

  // Whether the node has been calling for three seconds.
  bool is_calling(const std::string& node, TimePoint now) const;

  // Whether more than half of node_count nodes have been calling for three seconds.
  bool should_take_over(size_t node_count, TimePoint now) const;

  // Records that the active controller has answered this one's heartbeat, or has just become active.
  void record_leader_contact(TimePoint time);

  // Whether the zone of the active controller seems to be lost: that controller has been silent for a second,
  // and more than half of the view's nodes are calling, but none of its zone.
  bool has_zone_failed(const ClusterView& view, const std::string& leader_zone, TimePoint now) const;

 private:
  struct RefusalPeriod {
    TimePoint start;
    TimePoint end;

    bool is_sustained(TimePoint now) const;
  };

  mutable Mutex mutex_;
  std::map<std::string, RefusalPeriod> periods_ GUARDED_BY(mutex_);
  TimePoint leader_contact_time_ GUARDED_BY(mutex_);
};

}  // namespace driftless
