#include "index/scan/scan_step.h"

#include <ranges>

namespace driftless {
namespace {

constexpr size_t kTaskClusterCount = 8;

}  // namespace

void ScanStep::add_search(Search& search, bool takes_all_sectors) {
  if (search.method == SearchMethod::kListed) {
    return;
  }
  for (const IndexSnapshotPointer& snapshot : search.snapshots) {
    RowPosition uncovered_begin = 0;
    if (search.method == SearchMethod::kPruned) {
      for (const LayoutView& view : snapshot->get_layouts()) {
        std::unique_ptr<LayoutScan>& scan = layout_scans_[{view.layout.get(), takes_all_sectors}];
        if (!scan) {
          scan = std::make_unique<LayoutScan>();
        }
        scan->add_search(search, view);
        uncovered_begin = view.layout->positions.end;
      }
    }
    add_segments(search, *snapshot, uncovered_begin, takes_all_sectors);
  }
}

void ScanStep::add_segments(Search& search, const IndexSnapshot& snapshot, RowPosition begin,
                            bool takes_all_sectors) {
  for (const SegmentView& view : std::views::reverse(snapshot.get_segments())) {
    const uint32_t first_row = find_row(view, begin);
    if (first_row == view.row_count) {
      break;
    }
    if (takes_all_sectors || view.segment->get_number() % kSectorCount == sector_) {
      segment_scans_.try_emplace({view.segment.get(), first_row}, first_row)
          .first->second.add_search(search, view);
    }
  }
}

ScanTasks ScanStep::plan_tasks() {
  ScanTasks tasks;
  for (const auto& [key, scan] : segment_scans_) {
    tasks.emplace_back([&scan = scan](ScanWorkspace& workspace) { scan.run(workspace); });
  }
  for (const auto& [key, scan] : layout_scans_) {
    const auto [layout, takes_all_sectors] = key;
    const std::span<const Cluster> clusters = layout->clusters;
    const size_t begin = takes_all_sectors ? 0 : clusters.size() * sector_ / kSectorCount;
    const size_t end = takes_all_sectors ? clusters.size() : clusters.size() * (sector_ + 1) / kSectorCount;
    for (size_t first = begin; first < end; first += kTaskClusterCount) {
      tasks.emplace_back(
          [&scan = *scan, part = clusters.subspan(first, std::min(kTaskClusterCount, end - first))](
              ScanWorkspace& workspace) { scan.run(part, workspace); });
    }
  }
  return tasks;
}

}  // namespace driftless
