// Lets the other replicas take over a node's searches and writes before it exits. See journal/node-phases.md.
#pragma once

#include <atomic>
#include <string_view>

#include "membership/control_client.h"

namespace driftless {

// Only latency depends on it, because an exit without a handover is a failure like any other. Thread-safe.
class ShutdownHandover {
 public:
  // Takes ControlClientOptions::on_current_view.
  void record_current_view(TimePoint heartbeat_time) { view_time_ = heartbeat_time; }
  // While it is true, the node has to report NODE_PHASE_STOPPING.
  bool is_started() const { return is_started_; }

  // Blocks until the controller has evicted the node from each shard that keeps a majority without it, and
  // the gateways have had time to notice. Gives up after a second, or sooner if no controller answers.
  void hand_over_shards(ControlClient& control, std::string_view node_name);

 private:
  std::atomic<TimePoint> view_time_{};
  std::atomic<bool> is_started_ = false;
};

}  // namespace driftless
