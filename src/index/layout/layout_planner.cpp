#include "index/layout/layout_planner.h"

#include "index/cells/layout/cell_builder.h"
#include "index/layout/merge_policy.h"
#include "index/store/row_store.h"

namespace driftless {
namespace {

// Finding a shard's unflushed rows costs a search as much as scanning this many.
constexpr size_t kRowsPerUnflushedShard = 16;
constexpr double kSmallLayoutFlushCount = 32;
// Of the node's rows, and relative to load_flush_row_count. See journal/load-processor-time.md.
constexpr double kLoadFlushShare = 0.25;
constexpr size_t kMaxLoadFlushFactor = 11;
constexpr double kMaxLoadDeletedShare = 0.02;
// A pause in a load flushes from this share of the node's rows, which the first searches would otherwise
// scan.
constexpr double kPausedLoadFlushShare = 0.125;
// A layout is rebuilt when less than the first share of its rows is left. Below the second, its memory takes
// precedence over bulk writes, compactions and restores.
constexpr double kMinLiveShare = 0.75;
constexpr double kMinUrgentLiveShare = 0.5;
// The merges of a size class have up to this many times the rows of the class before.
constexpr size_t kSizeClassFactor = 8;
constexpr size_t kMaxSizeClass = 3;
// Merges from this class on leave the cores to restores, which searches wait for.
constexpr size_t kMinPausedSizeClass = 2;
constexpr Duration kMaxRestorePause = std::chrono::seconds(1);
constexpr Duration kMemoryReadInterval = std::chrono::milliseconds(200);
// The free memory that a build needs, relative to its layout. The rest is for its buffers and for requests.
constexpr double kBuildMemoryFactor = 1.3;
// Until the node has a layout. That of the benchmark's corpus takes 145.
constexpr double kDefaultLayoutBytesPerRow = 200;

// Sorts the ranges, and joins adjacent ones.
void join_ranges(std::vector<SegmentRange>& ranges) {
  std::ranges::sort(ranges);
  std::vector<SegmentRange> joined;
  for (const SegmentRange& range : ranges) {
    if (!joined.empty() && joined.back().segment_number == range.segment_number &&
        joined.back().end_row == range.first_row) {
      joined.back().end_row = range.end_row;
    } else {
      joined.push_back(range);
    }
  }
  ranges = std::move(joined);
}

}  // namespace

size_t LayoutPlanner::Member::count_unflushed_rows() const {
  return has_cells() ? count_rows_from(rows.segments, flushed_end) : 0;
}

void LayoutPlanner::add_member(std::shared_ptr<LayoutMember> member) {
  const uint64_t id = member->get_id();
  members_.emplace(id, Member{std::move(member)});
}

void LayoutPlanner::update_plan(const WriteActivity& activity, TimePoint now) {
  refresh_members(now);
  cancel_outdated_jobs();
  drop_deleted_layouts();
  update_budget(activity, now);
  start_flushes(activity, now);
  are_large_merges_paused_ =
      (now < restore_end_time_ ||
       std::ranges::count(jobs_, LayoutJob::Kind::kRestoreFlush, &LayoutJob::kind) > 0) &&
      std::ranges::none_of(layouts_, [](const InstalledLayout& installed) {
        return installed.row_count < kMinUrgentLiveShare * installed.initial_row_count;
      });
  bool is_compacting = false;
  double deletion_count = 0;
  for (const auto& [id, member] : members_) {
    for (const SegmentView& view : member.rows.segments) {
      is_compacting |= has_rows_to_compact(view, options_.segment_capacity);
      deletion_count += view.deletion_count;
    }
  }
  is_compaction_postponed_ =
      options_.defers_layouts_during_load && budget_.has_bulk_writes && deletion_count < budget_.live_count;
  const bool is_bulk = budget_.has_bulk_writes || is_compacting;
  for (InstalledLayout& installed : layouts_) {
    installed.needs_rebuild = needs_rebuild(installed, is_bulk || activity.is_loading);
  }
  while (start_merge(activity, is_bulk)) {
  }
  update_missing_memory();
}

void LayoutPlanner::update_budget(const WriteActivity& activity, TimePoint now) {
  budget_ = {.has_bulk_writes = activity.rows_per_second >= options_.cells.min_bulk_rows_per_second,
             .min_piece_count = static_cast<double>(options_.cells.partition_tile_count * kTileRowCount)};
  double total_missing_count = 0;
  for (const auto& [id, member] : members_) {
    const auto missing_count = static_cast<double>(member.missing_row_count);
    total_missing_count += missing_count;
    budget_.live_count += missing_count + driftless::estimate_live_rows(member.rows.segments, 0);
    budget_.held_count += missing_count + static_cast<double>(member.count_unflushed_rows());
  }
  // The default counts as one more layout, and so outweighs the fixed size of tiny ones.
  double measured_row_count = budget_.min_piece_count;
  double measured_bytes = measured_row_count * kDefaultLayoutBytesPerRow;
  for (const InstalledLayout& installed : layouts_) {
    budget_.held_count += installed.initial_row_count;
    measured_row_count += installed.initial_row_count;
    measured_bytes += static_cast<double>(installed.size_bytes);
  }
  for (const LayoutJobPointer& job : jobs_) {
    budget_.building_count += job->row_count;
  }
  budget_.max_layout_count = get_max_row_count(budget_.live_count);
  if (now >= next_memory_read_time_) {
    next_memory_read_time_ = now + kMemoryReadInterval;
    free_memory_bytes_ = options_.read_free_memory_bytes();
  }
  build_bytes_per_row_ = kBuildMemoryFactor * measured_bytes / measured_row_count;
  // Restores keep putting rows while a build runs.
  budget_.free_count = static_cast<double>(free_memory_bytes_) / build_bytes_per_row_ - total_missing_count;
}

bool LayoutPlanner::has_large_merge() const {
  return std::ranges::any_of(jobs_, [&](const LayoutJobPointer& job) {
    return job->kind == LayoutJob::Kind::kMerge && job->row_count > budget_.get_piece_count();
  });
}

bool LayoutPlanner::has_room_for_compaction() const {
  return !are_large_merges_paused_ && !is_compaction_postponed_ &&
         budget_.get_spare_count() >= budget_.get_piece_count() &&
         std::ranges::none_of(layouts_, [&](const InstalledLayout& installed) {
           return installed.needs_rebuild && installed.initial_row_count > budget_.get_piece_count();
         });
}

void LayoutPlanner::update_missing_memory() {
  missing_memory_bytes_ = 0;
  // The layouts are ordered by falling size, so the smallest that waits is the last.
  for (const InstalledLayout& installed : layouts_) {
    if (installed.needs_rebuild && installed.row_count > budget_.get_allocatable_count() &&
        !has_large_merge()) {
      missing_memory_bytes_ = static_cast<size_t>(
          (installed.row_count + budget_.building_count - budget_.free_count) * build_bytes_per_row_);
    }
  }
}

void LayoutPlanner::refresh_members(TimePoint now) {
  for (auto entry = members_.begin(); entry != members_.end();) {
    Member& member = entry->second;
    // Read before the rows, so that a restore whose last rows are not among them does not seem finished.
    const size_t missing_row_count = member.link->missing_row_count;
    if (std::exchange(member.missing_row_count, missing_row_count) > missing_row_count &&
        is_restoring(member)) {
      restore_end_time_ = now + kMaxRestorePause;
      start_end_time_ = member.is_new() ? restore_end_time_ : start_end_time_;
    }
    if (std::optional<RetainedRows> rows = member.link->take_changed_rows()) {
      retired_objects_.push_back(
          std::make_shared<RetainedRows>(std::exchange(member.rows, std::move(*rows))));
      if (!member.rows.scorer) {
        entry = members_.erase(entry);
        continue;
      }
    }
    ++entry;
  }
}

const SegmentView* LayoutPlanner::find_view(const SegmentRange& range) const {
  const auto member = members_.find(range.member_id);
  return member == members_.end() ? nullptr
                                  : find_segment(member->second.rows.segments, range.segment_number);
}

double LayoutPlanner::estimate_live_rows(std::span<const SegmentRange> ranges) const {
  double row_count = 0;
  for (const SegmentRange& range : ranges) {
    if (const SegmentView* view = find_view(range)) {
      row_count += driftless::estimate_live_rows(*view, range.get_row_count());
    }
  }
  return row_count;
}

void LayoutPlanner::drop_deleted_layouts() {
  for (InstalledLayout& installed : layouts_) {
    installed.row_count = estimate_live_rows(installed.layout->ranges);
  }
  std::erase_if(layouts_, [&](const InstalledLayout& installed) {
    if (installed.row_count > 0 || installed.is_merging) {
      return false;
    }
    retired_objects_.push_back(installed.layout);
    has_changed_layouts_ = true;
    return true;
  });
  std::ranges::stable_sort(layouts_, std::greater(), &InstalledLayout::row_count);
}

// A long job whose shards have been dropped or reloaded would hold their old rows beside their new ones.
void LayoutPlanner::cancel_outdated_jobs() {
  for (const LayoutJobPointer& job : std::vector(jobs_)) {
    if (get_size_class(job->row_count) > 0 &&
        estimate_live_rows(job->ranges) < kMinUrgentLiveShare * job->row_count) {
      remove_job(job);
    }
  }
}

void LayoutPlanner::remove_job(const LayoutJobPointer& job) {
  for (InstalledLayout& installed : layouts_) {
    installed.is_merging &= std::ranges::count(job->old_layouts, installed.layout) == 0;
  }
  for (const auto& [link, end] : job->flushed_ends) {
    link->finished_row_count = 0;
    if (const auto member = members_.find(link->get_id()); member != members_.end()) {
      member->second.is_flushing = false;
    }
  }
  retired_objects_.push_back(job);
  std::erase(jobs_, job);
}

void LayoutPlanner::finish_job(const LayoutJobPointer& job) {
  if (std::ranges::count(jobs_, job) == 0) {
    return;
  }
  remove_job(job);
  const LayoutPointer layout = job->builder->get_layout();
  if (!layout) {
    return;
  }
  std::erase_if(layouts_, [&](const InstalledLayout& installed) {
    return std::ranges::count(job->old_layouts, installed.layout) > 0;
  });
  retired_objects_.insert(retired_objects_.end(), job->old_layouts.begin(), job->old_layouts.end());
  if (layout->row_count > 0) {
    layouts_.push_back({layout, job->row_count, job->row_count, layout->get_size_bytes()});
  }
  for (const auto& [link, end] : job->flushed_ends) {
    if (const auto member = members_.find(link->get_id()); member != members_.end()) {
      member->second.flushed_end = end;
    }
  }
  has_changed_layouts_ = true;
}

double LayoutPlanner::get_max_row_count(double total_row_count) const {
  return std::max(static_cast<double>(options_.max_layout_row_count),
                  options_.max_layout_share * total_row_count);
}

// The flushes grow with the node, so that their layouts are few enough for the merges after the load.
size_t LayoutPlanner::get_load_flush_row_count() const {
  const size_t min_row_count = options_.cells.load_flush_row_count;
  // Rows that replace others get small flushes, because the layouts still hold the old rows.
  if (budget_.held_count > (1 + kMaxLoadDeletedShare) * budget_.live_count) {
    return min_row_count;
  }
  return std::clamp(static_cast<size_t>(kLoadFlushShare * budget_.live_count), min_row_count,
                    kMaxLoadFlushFactor * min_row_count);
}

void LayoutPlanner::start_flushes(const WriteActivity& activity, TimePoint now) {
  const CellLayoutOptions& options = options_.cells;
  std::vector<Member*> written_members;
  std::vector<Member*> restored_members;
  size_t cost_row_count = 0;
  bool has_warm_up = false;
  unflushed_row_count_ = 0;
  for (auto& [id, member] : members_) {
    const size_t row_count = member.count_unflushed_rows();
    unflushed_row_count_ += is_restoring(member) ? 0 : row_count;
    // A warm-up also ends by a flush of no rows, if compaction has dropped them.
    const bool ends_warm_up =
        member.missing_row_count == 0 && member.has_cells() &&
        member.flushed_end < std::min<RowPosition>(member.link->warm_up_end, member.rows.end_position);
    // Nobody can search a shard that is being restored, and an encoded vector is no larger than its part of a
    // layout. So each of its rows is flushed only once.
    const bool expects_rows =
        is_restoring(member) || (member.is_new() && member.missing_row_count > 0 && now < start_end_time_);
    if (member.is_flushing || (row_count == 0 && !ends_warm_up) ||
        (expects_rows && row_count < options_.max_layout_row_count)) {
      continue;
    }
    if (member.link->is_warming_up() && row_count > options.load_flush_row_count) {
      restored_members.push_back(&member);
      continue;
    }
    cost_row_count += row_count + (written_members.empty() ? 0 : kRowsPerUnflushedShard);
    has_warm_up |= ends_warm_up;
    written_members.push_back(&member);
  }
  const bool is_loading = activity.is_loading && activity.rows_per_second > 0;
  const double paused_row_count =
      kPausedLoadFlushShare * std::max(budget_.live_count, static_cast<double>(options.load_flush_row_count));
  const bool is_pause_used = activity.is_paused && static_cast<double>(cost_row_count) >= paused_row_count;
  if (has_warm_up || cost_row_count >= (is_loading && !is_pause_used ? get_load_flush_row_count()
                                                                     : options.flush_row_count)) {
    start_flush(LayoutJob::Kind::kFlush, written_members, options_.max_layout_row_count);
  }
  if (!restored_members.empty()) {
    start_restore_flush(restored_members, now);
  }
}

// A started node gets searches only once all its shards are restored and merged. So new members wait for each
// other, up to the size of the largest layout, which spares that merge. A repaired member waits for none.
void LayoutPlanner::start_restore_flush(std::span<Member* const> restored_members, TimePoint now) {
  const auto is_urgent = [&](const Member* member) { return !member->is_new() || is_restoring(*member); };
  if (const auto urgent = std::ranges::find_if(restored_members, is_urgent);
      urgent != restored_members.end()) {
    start_flush(LayoutJob::Kind::kRestoreFlush, {urgent, 1}, options_.max_layout_row_count);
    return;
  }
  double total_row_count = 0;
  size_t min_awaited_row_count = SIZE_MAX;
  for (const auto& [id, member] : members_) {
    const size_t row_count = count_rows_from(member.rows.segments, 0) + member.missing_row_count;
    total_row_count += static_cast<double>(row_count);
    if (member.is_new() && member.missing_row_count > 0) {
      min_awaited_row_count = std::min(min_awaited_row_count, row_count);
    }
  }
  const auto max_row_count = static_cast<size_t>(get_max_row_count(total_row_count));
  size_t member_count = 0;
  size_t row_count = 0;
  for (const Member* member : restored_members) {
    if (member_count > 0 && row_count + member->count_unflushed_rows() > max_row_count) {
      break;
    }
    row_count += member->count_unflushed_rows();
    ++member_count;
  }
  if (member_count < restored_members.size() || now >= start_end_time_ ||
      min_awaited_row_count > max_row_count - std::min(row_count, max_row_count)) {
    start_flush(LayoutJob::Kind::kRestoreFlush, restored_members.first(member_count), max_row_count);
  }
}

// One flush of each kind runs, which bounds the rows that are in memory twice.
void LayoutPlanner::start_flush(LayoutJob::Kind kind, std::span<Member* const> members,
                                size_t max_row_count) {
  if (std::ranges::count(jobs_, kind, &LayoutJob::kind) > 0) {
    return;
  }
  LayoutJob job{.kind = kind};
  max_row_count = std::min(max_row_count, static_cast<size_t>(budget_.get_allocatable_count()));
  size_t row_count = 0;
  const auto is_full = [&] {
    return row_count >= max_row_count || job.ranges.size() == LayoutEntry::kMaxSegmentCount;
  };
  for (Member* member : members) {
    RowPosition end = member->rows.end_position;
    for (const SegmentView& view : member->rows.segments) {
      const uint32_t first_row = find_row(view, member->flushed_end);
      if (first_row < view.row_count && is_full()) {
        end = view.segment->get_position(first_row);
        break;
      }
      if (first_row < view.row_count) {
        job.ranges.push_back({view.segment_number, first_row, view.row_count, member->link->get_id()});
        row_count += view.row_count - first_row;
      }
    }
    job.flushed_ends.emplace_back(member->link, end);
    member->is_flushing = true;
  }
  start_job(std::move(job));
}

bool LayoutPlanner::has_unrepaired_damage(const Layout& layout) const {
  const auto& cell_layout = static_cast<const CellLayout&>(layout);
  if (!cell_layout.has_damaged_partition) {
    return false;
  }
  std::vector<const SegmentView*> views(layout.ranges.size());
  std::ranges::transform(layout.ranges, views.begin(), std::bind_front(&LayoutPlanner::find_view, this));
  bool has_rows = false;
  for (const Partition& partition : cell_layout.partitions) {
    if (partition.is_damaged && !partition.is_vacated) {
      partition.is_vacated = !cell_layout.has_visible_rows(partition, views);
      has_rows |= !partition.is_vacated;
    }
  }
  return has_rows;
}

bool LayoutPlanner::needs_rebuild(const InstalledLayout& installed, bool expects_deletions) const {
  // A later rebuild has fewer rows to copy, so it is postponed for as long as it fits in the budget.
  const bool is_postponed =
      expects_deletions && installed.row_count < budget_.get_spare_count_without_builds();
  if (installed.row_count <
      (is_postponed ? kMinUrgentLiveShare : kMinLiveShare) * installed.initial_row_count) {
    return true;
  }
  // A shard that has left the node leaves nothing in its memory.
  return get_cell_layout(installed.layout).is_damaged() ||
         std::ranges::any_of(installed.layout->ranges,
                             [&](const SegmentRange& range) { return !members_.contains(range.member_id); });
}

size_t LayoutPlanner::get_size_class(double row_count) const {
  size_t size_class = 0;
  for (size_t limit = options_.cells.partition_tile_count * kTileRowCount;
       row_count > static_cast<double>(limit) && size_class < kMaxSizeClass; limit *= kSizeClassFactor) {
    ++size_class;
  }
  return size_class;
}

bool LayoutPlanner::is_merge_paused(double row_count) const {
  return are_large_merges_paused_ && get_size_class(row_count) >= kMinPausedSizeClass;
}

bool LayoutPlanner::start_merge(const WriteActivity& activity, bool is_bulk) {
  std::vector<InstalledLayout*> layouts;
  std::vector<MergeCandidate> candidates;
  double total_row_count = 0;
  for (InstalledLayout& installed : layouts_) {
    total_row_count += installed.row_count;
    installed.is_merge_deferred = false;
    if (!has_unrepaired_damage(*installed.layout) && !installed.is_merging) {
      layouts.push_back(&installed);
      candidates.push_back({installed.row_count, installed.layout->ranges.size(), installed.needs_rebuild});
    }
  }
  const double mergeable_row_count = budget_.get_mergeable_count();
  MergePolicy policy{
      .max_row_count = std::min(get_max_row_count(total_row_count), mergeable_row_count),
      .small_row_count = kSmallLayoutFlushCount * static_cast<double>(options_.cells.flush_row_count),
      .is_bulk = is_bulk};
  if (activity.is_loading) {
    MergePolicy later_policy = policy;
    later_policy.is_bulk = false;
    for (const size_t index :
         later_policy.choose_merge(candidates, [](double /*row_count*/) { return true; })) {
      layouts[index]->is_merge_deferred = true;
    }
    // The memory of a larger merge would be added to that of the load's buffers.
    policy.max_row_count = std::min(static_cast<double>(options_.max_layout_row_count), mergeable_row_count);
    policy.is_loading = true;
  }
  const std::vector<size_t> indexes = policy.choose_merge(candidates, [&](double row_count) {
    // Only a rebuild can be larger than the budget allows. It frees memory, so it runs by itself.
    const bool has_room = row_count <= mergeable_row_count ||
                          (row_count <= budget_.get_allocatable_count() && !has_large_merge());
    return has_room && !is_merge_paused(row_count) &&
           std::ranges::none_of(jobs_, [&](const LayoutJobPointer& job) {
             return job->kind == LayoutJob::Kind::kMerge &&
                    get_size_class(job->row_count) == get_size_class(row_count);
           });
  });
  if (indexes.empty()) {
    return false;
  }
  LayoutJob job{.kind = LayoutJob::Kind::kMerge};
  for (const size_t index : indexes) {
    layouts[index]->is_merging = true;
    job.old_layouts.push_back(layouts[index]->layout);
    for (SegmentRange range : layouts[index]->layout->ranges) {
      // Once a segment is dropped, only old snapshots have it, and they may lack its last rows.
      const SegmentView* view = find_view(range);
      range.end_row = std::min(range.end_row, view != nullptr ? view->row_count : 0);
      if (range.first_row < range.end_row) {
        job.ranges.push_back(range);
      }
    }
  }
  start_job(std::move(job));
  return true;
}

void LayoutPlanner::start_job(LayoutJob job) {
  join_ranges(job.ranges);
  job.row_count = estimate_live_rows(job.ranges);
  budget_.building_count += job.row_count;
  job.is_heavy = job.kind == LayoutJob::Kind::kMerge && get_size_class(job.row_count) > 0;
  std::vector<SegmentView> views(job.ranges.size());
  std::ranges::transform(job.ranges, views.begin(),
                         [&](const SegmentRange& range) { return *find_view(range); });
  const Member& member =
      std::ranges::find_if(members_, [](const auto& entry) { return entry.second.has_cells(); })->second;
  job.builder = std::make_shared<CellBuilder>(job.ranges, std::move(views), job.old_layouts,
                                              member.rows.scorer, options_.cells);
  jobs_.push_back(std::make_shared<const LayoutJob>(std::move(job)));
  std::ranges::sort(jobs_, {},
                    [](const LayoutJobPointer& other) { return std::pair(other->kind, other->row_count); });
}

std::vector<LayoutJobPointer> LayoutPlanner::list_runnable_jobs() const {
  std::vector<LayoutJobPointer> jobs = jobs_;
  std::erase_if(jobs, [&](const LayoutJobPointer& job) {
    return job->kind == LayoutJob::Kind::kMerge && is_merge_paused(job->row_count);
  });
  return jobs;
}

LayoutSetPointer LayoutPlanner::take_changed_layouts() {
  if (!std::exchange(has_changed_layouts_, false)) {
    return nullptr;
  }
  std::vector<LayoutPointer> layouts(layouts_.size());
  std::ranges::transform(layouts_, layouts.begin(), &InstalledLayout::layout);
  LayoutSet::FlushedEnds flushed_ends(members_.size());
  for (const auto& [id, member] : members_) {
    flushed_ends[id] = member.flushed_end;
  }
  return std::make_shared<const LayoutSet>(layouts, std::move(flushed_ends));
}

std::vector<std::shared_ptr<const void>> LayoutPlanner::take_garbage() {
  std::vector<std::shared_ptr<const void>> garbage;
  for (std::shared_ptr<const void>& object : retired_objects_) {
    if (object.use_count() == 1) {
      garbage.push_back(std::move(object));
    }
  }
  std::erase(retired_objects_, nullptr);
  return garbage;
}

size_t LayoutPlanner::count_rows_awaiting_layout(uint64_t member_id) const {
  const auto member = members_.find(member_id);
  size_t row_count = member != members_.end() && unflushed_row_count_ >= options_.cells.flush_row_count
                         ? member->second.count_unflushed_rows()
                         : 0;
  for (const InstalledLayout& installed : layouts_) {
    if (installed.is_merging || installed.is_merge_deferred) {
      for (const SegmentRange& range : installed.layout->ranges) {
        row_count += range.member_id == member_id ? range.get_row_count() : 0;
      }
    }
  }
  return row_count;
}

}  // namespace driftless
