// A member's cluster view on disk, in the file "view" of its data directory.
//
// It is the evidence from which a controller recovers the decisions that a restored etcd has lost, and the
// routing table of a gateway that starts while no controller is active.
#pragma once

#include "common/concurrency/mutex.h"
#include "membership/cluster_view.h"
#include "membership/state_file.h"

namespace driftless {

// Accumulates the updates of all incarnations of the member. Thread-safe. Only sync() blocks on the disk.
class ViewStore {
 public:
  explicit ViewStore(const std::filesystem::path& data_directory);
  // Writes what is pending.
  ~ViewStore();

  // Call it first. Fails if the file cannot be read.
  [[nodiscard]] Status load(std::string_view cluster_id);

  void record_update(const proto::ViewUpdate& update);
  // For a configuration that a replica may have learned from a peer.
  void record_configuration(const proto::ShardConfiguration& configuration);
  // For a write that a primary has acknowledged. A later retry_write() stores it.
  void record_commit(ShardId shard, LogPoint point);
  // Schedules a write if the last one has failed, and at most once a second for record_commit(). Before the
  // switch of an upgrade it writes once a second, which shows the controller whether the disk hangs.
  void retry_write();
  // Makes everything that has been recorded durable.
  [[nodiscard]] Status sync() { return file_.sync(); }

  // See ClusterView::add_known_decisions.
  void add_known_decisions(const ClusterView* current_view, proto::HeartbeatRequest& request) const;
  // Returns the HOST:PORT of each node, by name.
  std::map<std::string, std::string> list_node_addresses() const;
  proto::ViewUpdate to_update() const;

 private:
  mutable Mutex mutex_;
  ClusterView view_ GUARDED_BY(mutex_);
  bool has_unwritten_commits_ GUARDED_BY(mutex_) = false;
  TimePoint next_commit_write_time_ GUARDED_BY(mutex_);
  StateFile file_;
};

}  // namespace driftless
