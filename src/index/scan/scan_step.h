// One step of the circular scan: the work of all current searches on one sector of the data.
#pragma once

#include <memory>
#include <vector>

#include "index/scan/cohort.h"
#include "index/scan/shared_scans.h"

namespace driftless {

// Segments and clusters are dealt out to this many sectors. A search can begin at any of them.
inline constexpr size_t kSectorCount = 8;

class ScanStep {
 public:
  explicit ScanStep(size_t sector) : sector_(sector) {}

  // With takes_all_sectors, the search is complete after this step.
  void add_search(Search& search, bool takes_all_sectors);
  // The step must outlive the tasks.
  ScanTasks plan_tasks();

 private:
  void add_segments(Search& search, const IndexSnapshot& snapshot, RowPosition begin, bool takes_all_sectors);

  size_t sector_;
  absl::flat_hash_map<std::pair<const Segment*, uint32_t>, SegmentScan> segment_scans_;  // By first row too.
  absl::flat_hash_map<std::pair<const Layout*, bool>, std::unique_ptr<LayoutScan>> layout_scans_;
};

}  // namespace driftless
