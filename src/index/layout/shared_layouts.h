// The layouts that a node's shards share in one space, and the jobs that build them.
#pragma once

#include "index/layout/layout_planner.h"
#include "index/maintenance_scope.h"

namespace driftless {

class WorkspacePool;

// Its destruction subtracts its segments from the count that it points to.
struct CompactionRelease {
  void operator()(std::atomic<size_t>* total_count) const { *total_count -= segment_count; }

  size_t segment_count = 0;
};
using CompactionReservation = std::unique_ptr<std::atomic<size_t>, CompactionRelease>;

// Thread-safe. The maintenance steps of its members do its work. Their writers and searches never wait for
// it.
class SharedLayouts {
 public:
  explicit SharedLayouts(const ShardIndexOptions& options) : options_(options) {}

  // The member's rows stay in the layouts until its last snapshot is destroyed.
  std::shared_ptr<LayoutMember> add_member();
  void record_writes(size_t row_count);
  void record_search() { load_detector_.record_search(); }

  // Never returns null. See LayoutSet for the snapshots that it serves.
  LayoutSetPointer get_layout_set() const;

  // Does one step of a flush or a merge. Returns false if none can run now.
  bool run_step(const LayoutMember& member, MaintenanceScope scope);
  // Verifies the checksums of the next part of some layout.
  void verify_next_part();
  size_t count_rows_awaiting_layout(const LayoutMember& member);

  // Returns a reservation for the compaction of up to segment_count segments, whose vectors are in memory
  // twice until it ends. Returns null if the compaction has to wait. It must not outlive this object.
  CompactionReservation reserve_compaction(size_t segment_count);

  // These are as of the last step, and take no lock.
  bool has_heavy_job() const { return has_heavy_job_; }
  bool has_light_job() const { return has_light_job_; }
  bool is_loading() const { return is_loading_; }
  size_t get_unflushed_row_count() const { return unflushed_row_count_; }
  // See LayoutPlanner.
  bool is_waiting_for_merge() const { return is_waiting_for_merge_; }
  size_t get_missing_memory_bytes() const { return missing_memory_bytes_; }

 private:
  void update_plan_if_due() EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void install_changed_layouts() EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns false if other threads have taken all steps that can run now.
  bool run_job_steps(const LayoutJobPointer& job);

  const ShardIndexOptions options_;
  LoadDetector load_detector_;  // update_activity() requires mutex_.

  Mutex mutex_;
  LayoutPlanner planner_ GUARDED_BY(mutex_){options_};
  TimePoint plan_time_ GUARDED_BY(mutex_);
  // Set during a load, whose flushes would otherwise each start with fresh memory.
  std::shared_ptr<WorkspacePool> workspaces_ GUARDED_BY(mutex_);

  mutable Mutex set_mutex_;
  LayoutSetPointer layout_set_ GUARDED_BY(set_mutex_) = std::make_shared<const LayoutSet>();

  std::atomic<bool> has_new_writes_ = false;  // Since plan_time_.
  std::atomic<bool> has_heavy_job_ = false;
  std::atomic<bool> has_light_job_ = false;
  std::atomic<bool> is_loading_ = options_.defers_layouts_during_load;
  std::atomic<size_t> unflushed_row_count_ = 0;
  std::atomic<size_t> check_count_ = 0;
  std::atomic<bool> is_waiting_for_merge_ = false;
  std::atomic<size_t> missing_memory_bytes_ = 0;
  // For all members together. The limit is zero while no compaction may start.
  std::atomic<size_t> max_compacted_segment_count_ = 0;
  std::atomic<size_t> compacted_segment_count_ = 0;
};

}  // namespace driftless
