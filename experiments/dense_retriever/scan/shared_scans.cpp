#include "index/dense/scan/shared_scans.h"

namespace driftless {
namespace {

const SearchLayout& get_layout(const ScanParticipant& participant) {
  return participant.share.search->layouts[participant.source_index];
}

// Takes up to kMaxBatchSize participants.
void scan_clusters(std::span<ScanParticipant> participants, std::span<const Cluster> clusters,
                   DenseWorkspace& workspace) {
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
    __builtin_prefetch(next_cluster.chunks.data());
    workspace.kernels.sketch_first_stages(*cluster.axes, filter.queries);
    for (const SketchChunk& chunk : cluster.chunks) {
      const NextChunk next = &chunk == &cluster.chunks.back()
                                 ? NextChunk{next_cluster.axes, &next_cluster.chunks.front()}
                                 : NextChunk{(&chunk + 1)->get_boxes(), &chunk + 1};
      workspace.kernels.filter_chunk(*cluster.axes, chunk, next, filter);
      for (size_t index = 0; index < filter.candidate_count; ++index) {
        ScanParticipant& participant = participants[filter.candidate_queries[index]];
        workspace.verifier.add_entry(participant.share, get_layout(participant), cluster,
                                     std::bit_cast<LayoutEntry>(filter.candidate_tags[index]));
      }
      workspace.statistics.candidate_count += filter.candidate_count;
      workspace.statistics.covered_pair_count += chunk.get_row_count() * participants.size();
    }
  }
}

}  // namespace

void scan_layout_clusters(std::span<ScanParticipant> participants, size_t begin, size_t end,
                          DenseWorkspace& workspace) {
  const auto clusters = std::span(get_dense_layout(get_layout(participants.front()).view->layout).clusters)
                            .subspan(begin, end - begin);
  for (size_t first = 0; first < participants.size(); first += kMaxBatchSize) {
    scan_clusters(participants.subspan(first, std::min(kMaxBatchSize, participants.size() - first)), clusters,
                  workspace);
  }
  workspace.verifier.flush_rows();
}

}  // namespace driftless
