// Decides which layouts a node builds for its shards of one space, and installs them.
//
// New rows keep their encoded vectors only until a flush has put them in a layout. Layouts are then merged,
// as the tables of a log-structured merge tree are. A flush never waits for a merge, nor a small merge for a
// large one, because each would slow down all searches meanwhile. Large merges share a RowBudget.
#pragma once

#include <map>

#include "index/layout/layout_member.h"
#include "index/layout/layout_set.h"
#include "index/layout/load_detector.h"
#include "index/layout/row_budget.h"
#include "index/shard_index_options.h"

namespace driftless {

class CellBuilder;

// Immutable once it has started, apart from its builder.
struct LayoutJob {
  enum class Kind {
    kFlush,         // Of the new rows of all shards.
    kRestoreFlush,  // Of the many rows that one shard has restored, or several at a start.
    kMerge,
  };

  Kind kind;
  std::shared_ptr<CellBuilder> builder;
  std::vector<SegmentRange> ranges;
  double row_count = 0;   // Without the rows that were deleted at its start.
  bool is_heavy = false;  // See MaintenanceScope.
  std::vector<LayoutPointer> old_layouts;
  // The members that a flush covers, and up to where.
  std::vector<std::pair<std::shared_ptr<LayoutMember>, RowPosition>> flushed_ends;
};

using LayoutJobPointer = std::shared_ptr<const LayoutJob>;

// Not thread-safe. No call builds or frees a layout.
class LayoutPlanner {
 public:
  // options must outlive it.
  explicit LayoutPlanner(const ShardIndexOptions& options) : options_(options) {}

  void add_member(std::shared_ptr<LayoutMember> member);

  // Reads the members' snapshots, drops the layouts and jobs that have lost their use, and starts the jobs
  // that are due.
  void update_plan(const WriteActivity& activity, TimePoint now);
  // Requires that the job's last step has run. A job that has been cancelled meanwhile is ignored.
  void finish_job(const LayoutJobPointer& job);

  // Returns the jobs that may run, the most urgent first.
  std::vector<LayoutJobPointer> list_runnable_jobs() const;
  // Returns null if the layouts have not changed since the last call.
  LayoutSetPointer take_changed_layouts();
  // Returns the replaced layouts and cancelled jobs that nobody else refers to any more. Freeing a large one
  // takes too long for the thread of a search.
  std::vector<std::shared_ptr<const void>> take_garbage();

  // Of the members that are not being restored.
  size_t get_unflushed_row_count() const { return unflushed_row_count_; }
  // See ShardIndex.
  size_t count_rows_awaiting_layout(uint64_t member_id) const;

  // These are as of the last update_plan().
  const RowBudget& get_budget() const { return budget_; }
  // A moved row stays in its old layout, so compaction waits while that has to be rebuilt. It also
  // waits for the end of bulk writes, unless the segments have more deleted rows than live ones.
  bool has_room_for_compaction() const;
  // True if large changes by filter should slow down until a running merge has freed its old layouts.
  bool is_waiting_for_merge() const {
    return budget_.get_spare_count_beside_writes() < 0 && has_large_merge();
  }
  // Returns what a due rebuild lacks, or zero.
  size_t get_missing_memory_bytes() const { return missing_memory_bytes_; }

 private:
  struct Member {
    bool has_cells() const { return rows.scorer && rows.scorer->find_cell_axes() != nullptr; }
    size_t count_unflushed_rows() const;
    // Its rows have never had a layout, as after a start.
    bool is_new() const { return flushed_end == 0; }

    std::shared_ptr<LayoutMember> link;
    RetainedRows rows;
    RowPosition flushed_end = 0;
    size_t missing_row_count = 0;
    bool is_flushing = false;
  };
  struct InstalledLayout {
    LayoutPointer layout;
    double initial_row_count;  // LayoutJob::row_count.
    double row_count;          // The same estimate, at the last update.
    size_t size_bytes;
    bool needs_rebuild = false;
    bool is_merging = false;
    bool is_merge_deferred = false;  // Until the end of a load.
  };

  void refresh_members(TimePoint now);
  // A large repair lasts until its last row. The rest would get a flush of its own, at the priority of
  // searches, just as the shard returns.
  bool is_restoring(const Member& member) const {
    return member.missing_row_count >= options_.segment_capacity ||
           (member.missing_row_count > 0 && !member.is_new() &&
            member.count_unflushed_rows() > options_.cells.load_flush_row_count);
  }
  const SegmentView* find_view(const SegmentRange& range) const;
  double estimate_live_rows(std::span<const SegmentRange> ranges) const;
  void drop_deleted_layouts();
  void cancel_outdated_jobs();
  void remove_job(const LayoutJobPointer& job);
  void update_budget(const WriteActivity& activity, TimePoint now);
  bool has_large_merge() const;

  // The most rows that a layout may have on a node with total_row_count.
  double get_max_row_count(double total_row_count) const;
  size_t get_load_flush_row_count() const;
  void start_flushes(const WriteActivity& activity, TimePoint now);
  void start_restore_flush(std::span<Member* const> restored_members, TimePoint now);
  void start_flush(LayoutJob::Kind kind, std::span<Member* const> members, size_t max_row_count);
  // Returns false if none is due.
  bool start_merge(const WriteActivity& activity, bool is_bulk);
  void start_job(LayoutJob job);
  // Returns true if the layout's damaged partitions still have rows, whose vectors cannot be read.
  bool has_unrepaired_damage(const Layout& layout) const;
  bool needs_rebuild(const InstalledLayout& installed, bool expects_deletions) const;
  void update_missing_memory();
  // At most one merge of each class runs.
  size_t get_size_class(double row_count) const;
  bool is_merge_paused(double row_count) const;

  const ShardIndexOptions& options_;
  std::map<uint64_t, Member> members_;  // By ID.
  std::vector<InstalledLayout> layouts_;
  bool has_changed_layouts_ = false;
  std::vector<LayoutJobPointer> jobs_;
  std::vector<std::shared_ptr<const void>> retired_objects_;
  size_t unflushed_row_count_ = 0;
  // Shortly after the last progress of any restore, and of any that a new member has made.
  TimePoint restore_end_time_;
  TimePoint start_end_time_;
  bool are_large_merges_paused_ = false;
  bool is_compaction_postponed_ = false;
  RowBudget budget_;
  double build_bytes_per_row_ = 0;
  size_t free_memory_bytes_ = 0;
  TimePoint next_memory_read_time_;
  size_t missing_memory_bytes_ = 0;
};

}  // namespace driftless
