// The two ways in which many searches pass over the same rows together.
#pragma once

#include <mutex>
#include <optional>

#include "index/scan/search.h"

namespace driftless {

// Compares searches with all rows of a segment from first_row on.
class SegmentScan {
 public:
  explicit SegmentScan(uint32_t first_row) : first_row_(first_row) {}

  // The views of all searches are of one segment.
  void add_search(Search& search, const SegmentView& view);
  void run(ScanWorkspace& workspace) const;

 private:
  uint32_t first_row_;
  uint32_t end_row_ = 0;
  std::vector<Search*> searches_;
  std::vector<const SegmentView*> views_;
};

// Compares searches with those rows of a layout that its bounds do not rule out.
class LayoutScan {
 public:
  // The views of all searches are of one layout.
  void add_search(Search& search, const LayoutView& view);
  // Thread-safe, once all searches have been added.
  void run(std::span<const Cluster> clusters, ScanWorkspace& workspace);

 private:
  void search_cluster(const Cluster& cluster, size_t first_panel, size_t end_panel,
                      ScanWorkspace& workspace) const;

  std::vector<Search*> searches_;
  std::vector<const LayoutView*> views_;
  std::once_flag panels_flag_;
  std::optional<SearchPanels> panels_;
};

// Calls visit(first_row, end_row) for consecutive chunks of [first_row, end_row), between which distance
// limits can tighten. Chunks start small, because at first every row matches, and grow to fill the L1 cache.
template <typename Visitor>
void visit_chunks(size_t first_row, size_t end_row, const Visitor& visit) {
  constexpr size_t kFirstChunkRowCount = 16;
  constexpr size_t kMaxChunkRowCount = 256;
  for (size_t begin = first_row, end = 0; begin < end_row; begin = end) {
    end = std::min(end_row, begin + std::clamp(begin - first_row, kFirstChunkRowCount, kMaxChunkRowCount));
    visit(begin, end);
  }
}

}  // namespace driftless
