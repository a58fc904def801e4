#include "index/dense/scan/exhaustive_scan.h"

namespace driftless {
namespace {

void make_panels(std::span<const ScanParticipant> participants, DenseWorkspace& workspace) {
  workspace.panels.resize(get_panel_count(participants.size()));
  for (size_t index = 0; index < participants.size(); ++index) {
    workspace.panels[index / kLaneCount].set_query(index % kLaneCount,
                                                   participants[index].share.search->signed_code);
  }
}

void read_max_distances(std::span<const ScanParticipant> participants, DenseWorkspace& workspace) {
  workspace.max_distances.resize(get_panel_count(participants.size()));
  workspace.max_distances.back().fill(kNoDistance);
  for (size_t index = 0; index < participants.size(); ++index) {
    workspace.max_distances[index / kLaneCount][index % kLaneCount] =
        participants[index].share.search->collector.get_max_distance();
  }
}

uint32_t get_segment_index(const ScanParticipant& participant) {
  return participant.share.search->first_uncovered_rows[participant.source_index].segment;
}

const SegmentView& get_view(const ScanParticipant& participant) {
  return *participant.share.search->segments[get_segment_index(participant)];
}

}  // namespace

// Distance limits tighten between chunks. At first every row matches, so chunks grow only while few rows do.
void scan_segment_rows(std::span<ScanParticipant> participants, size_t begin, size_t end,
                       DenseWorkspace& workspace) {
  constexpr size_t kFirstChunkRowCount = 16;
  constexpr size_t kMaxChunkRowCount = 1024;
  constexpr size_t kChunkGrowthFactor = 4;
  const SegmentView& longest_view = get_view(*std::ranges::max_element(
      participants, {}, [](const ScanParticipant& participant) { return get_view(participant).row_count; }));
  end = std::min<size_t>(end, longest_view.row_count);
  make_panels(participants, workspace);
  size_t chunk_row_count = kFirstChunkRowCount;
  for (size_t first_row = begin, end_row = 0; first_row < end; first_row = end_row) {
    end_row = std::min(end, first_row + chunk_row_count);
    read_max_distances(participants, workspace);
    workspace.matches.clear();
    workspace.kernels.scan_rows(get_codes(longest_view).get_rows(first_row, end_row), workspace.panels,
                                workspace.max_distances.data(), workspace.matches);
    for (const auto [row, query, distance] : workspace.matches) {
      participants[query].share.offer_row(
          distance, {get_segment_index(participants[query]), static_cast<uint32_t>(first_row + row)});
    }
    if (workspace.matches.size() <= std::max(chunk_row_count, participants.size())) {
      chunk_row_count = std::min(kMaxChunkRowCount, chunk_row_count * kChunkGrowthFactor);
    }
  }
  workspace.statistics.scanned_pair_count += (end - begin) * participants.size();
}

}  // namespace driftless
