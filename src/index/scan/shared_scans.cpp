#include "index/scan/shared_scans.h"

namespace driftless {
namespace {

void make_panels(std::span<const ScanParticipant> participants, ScanWorkspace& workspace) {
  workspace.panels.resize(get_panel_count(participants.size()));
  for (size_t index = 0; index < participants.size(); ++index) {
    workspace.panels[index / kLaneCount].set_query(index % kLaneCount,
                                                   participants[index].share.search->query.code);
  }
}

void read_max_distances(std::span<const ScanParticipant> participants, ScanWorkspace& workspace) {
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

const SearchLayout& get_layout(const ScanParticipant& participant) {
  return participant.share.search->layouts[participant.source_index];
}

void prefetch_axes(const ClusterAxes& axes) {
  for (size_t offset = 0; offset < sizeof(axes); offset += sizeof(SketchChunk::Line)) {
    __builtin_prefetch(reinterpret_cast<const char*>(&axes) + offset, 0, 2);
  }
}

// Takes up to kMaxBatchSize participants.
void scan_clusters(std::span<ScanParticipant> participants, std::span<const Cluster> clusters,
                   ScanWorkspace& workspace) {
  FilterWorkspace& filter = workspace.filter;
  filter.queries.size = 0;
  for (const ScanParticipant& participant : participants) {
    filter.queries.add_code(participant.share.search->code, participant.share.search->squared_norm);
  }
  for (const Cluster& cluster : clusters) {
    const Cluster& next_cluster = &cluster == &clusters.back() ? cluster : *(&cluster + 1);
    for (size_t index = 0; index < participants.size(); ++index) {
      filter.queries.max_distances[index] = participants[index].share.search->collector.get_max_distance();
    }
    prefetch_axes(*next_cluster.axes);
    __builtin_prefetch(next_cluster.chunks.data());
    workspace.kernels.sketch_first_stages(*cluster.axes, filter.queries);
    for (const SketchChunk& chunk : cluster.chunks) {
      workspace.kernels.filter_chunk(
          *cluster.axes, chunk,
          &chunk == &cluster.chunks.back() ? next_cluster.chunks.front() : *(&chunk + 1), filter);
      for (size_t index = 0; index < filter.candidate_count; ++index) {
        ScanParticipant& participant = participants[filter.candidate_queries[index]];
        workspace.verifier.add_entry(participant.share, get_layout(participant), cluster,
                                     std::bit_cast<LayoutEntry>(filter.candidate_tags[index]));
      }
      workspace.candidate_count += filter.candidate_count;
      workspace.covered_pair_count += chunk.get_row_count() * participants.size();
    }
  }
}

}  // namespace

// Distance limits tighten between chunks. These start small, because at first every row matches, and grow to
// fill the first-level cache.
void scan_segment_rows(std::span<ScanParticipant> participants, size_t begin, size_t end,
                       ScanWorkspace& workspace) {
  constexpr size_t kFirstChunkRowCount = 16;
  constexpr size_t kMaxChunkRowCount = 256;
  const SegmentView& longest_view = get_view(*std::ranges::max_element(
      participants, {}, [](const ScanParticipant& participant) { return get_view(participant).row_count; }));
  end = std::min<size_t>(end, longest_view.row_count);
  make_panels(participants, workspace);
  for (size_t first_row = begin, end_row = 0; first_row < end; first_row = end_row) {
    end_row =
        std::min(end, first_row + std::clamp(first_row - begin, kFirstChunkRowCount, kMaxChunkRowCount));
    read_max_distances(participants, workspace);
    workspace.matches.clear();
    workspace.kernels.scan_rows(longest_view.segment->get_rows(first_row, end_row), workspace.panels,
                                workspace.max_distances.data(), workspace.matches);
    for (const auto [row, query, distance] : workspace.matches) {
      participants[query].share.offer_row(
          distance, {get_segment_index(participants[query]), static_cast<uint32_t>(first_row + row)});
    }
  }
  workspace.scanned_pair_count += (end - begin) * participants.size();
}

void scan_layout_clusters(std::span<ScanParticipant> participants, size_t begin, size_t end,
                          ScanWorkspace& workspace) {
  const auto clusters =
      std::span(get_layout(participants.front()).view->layout->clusters).subspan(begin, end - begin);
  for (size_t first = 0; first < participants.size(); first += kMaxBatchSize) {
    scan_clusters(participants.subspan(first, std::min(kMaxBatchSize, participants.size() - first)), clusters,
                  workspace);
  }
  workspace.verifier.flush_rows();
}

}  // namespace driftless
