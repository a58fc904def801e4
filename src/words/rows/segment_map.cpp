#include "words/rows/segment_map.h"

#include <ranges>

namespace driftless {
namespace {

// Successive rows with the versions from begin to before end.
struct VersionRun {
  ShardRow first_row;
  Version begin;
  Version end;
};

std::vector<VersionRun> list_version_runs(const ShardRows& rows, size_t segment_index) {
  const SegmentView& view = rows.get_views()[segment_index];
  std::vector<VersionRun> runs;
  view.segment->get_sequence().visit_version_runs(view.row_count, [&](uint32_t begin_row, uint32_t end_row) {
    const Version begin = view.segment->get_version(begin_row);
    runs.push_back({ShardRows::make_row(segment_index, begin_row), begin, begin + (end_row - begin_row)});
  });
  return runs;
}

}  // namespace

void MappedSegment::add_run(ShardRow first_row, Version first_version, uint32_t row_count) {
  runs_.push_back({first_row, static_cast<uint32_t>(first_version - segment_->get_begin()), row_count});
}

bool MappedSegment::may_have_any(const ShardRowSet& rows) const {
  if (runs_.empty() ||
      rows.find_first_row(runs_.front().first_row, runs_.back().first_row + runs_.back().row_count) ==
          runs_.back().first_row + runs_.back().row_count) {
    return false;
  }
  return std::ranges::any_of(runs_, [&](const Run& run) {
    return rows.find_first_row(run.first_row, run.first_row + run.row_count) < run.first_row + run.row_count;
  });
}

MappedOffsets MappedSegment::map_offsets(OffsetSet offsets) const {
  constexpr size_t kMaxListedRowCount = 1024;
  MappedOffsets mapped;
  for (const Run& run : offsets ? std::span(runs_) : std::span<const Run>()) {
    const uint32_t end = run.first_offset + run.row_count;
    for (uint32_t offset = run.first_offset; (offset = find_first_row(*offsets, offset, end)) < end;
         ++offset) {
      if (mapped.rows.size() == std::min(kMaxListedRowCount, segment_->get_version_count() / 8)) {
        return {{}, std::move(offsets)};
      }
      mapped.rows.push_back(run.first_row + offset - run.first_offset);
    }
  }
  return mapped;
}

void MappedSegment::insert_rows(const MappedOffsets& offsets, ShardRowSetBuilder& rows) const {
  for (const ShardRow row : offsets.rows) {
    rows.insert_row(row);
  }
  if (offsets.offsets) {
    for (const Run& run : runs_) {
      rows.get_bitmap().insert_slice(run.first_row, *offsets.offsets, run.first_offset, run.row_count);
    }
  }
}

SegmentMap map_segments(const WordSegmentList& segments, const ShardRows& rows, TaskRunner run_tasks) {
  std::vector<MappedSegment> mapped_segments;
  std::vector<Version> begins;
  std::vector<Version> ends;
  for (const WordSegment::Pointer& segment : segments) {
    if (!segment->is_damaged()) {
      mapped_segments.emplace_back(*segment);
      begins.push_back(segment->get_begin());
      ends.push_back(segment->get_end());
    }
  }
  std::vector<std::vector<VersionRun>> runs(rows.get_views().size());
  visit_in_parallel(run_tasks, runs.size(),
                    [&](size_t index) { runs[index] = list_version_runs(rows, index); });
  ShardRowSetBuilder unmapped_rows(rows);
  for (const VersionRun& run : runs | std::views::join) {
    const auto get_row = [&](Version version) {
      return run.first_row + static_cast<uint32_t>(version - run.begin);
    };
    Version mapped_end = run.begin;
    for (size_t index = std::ranges::upper_bound(ends, run.begin) - ends.begin();
         index < ends.size() && begins[index] < run.end; ++index) {
      const Version first = std::max(run.begin, begins[index]);
      unmapped_rows.insert_range(get_row(mapped_end), get_row(first));
      mapped_end = std::min(run.end, ends[index]);
      mapped_segments[index].add_run(get_row(first), first, mapped_end - first);
    }
    unmapped_rows.insert_range(get_row(mapped_end), get_row(run.end));
  }
  return {std::move(mapped_segments), unmapped_rows.take_rows()};
}

}  // namespace driftless
