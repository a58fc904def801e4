#include "index/scan/scan_round.h"

#include <absl/container/flat_hash_map.h>

namespace driftless {
namespace {

// The kernel sees tightened distance limits after each chunk. Chunks start small, because at first every
// row matches, and grow to a size that still fits the L1 cache.
constexpr size_t kFirstChunkRowCount = 16;
constexpr size_t kMaxChunkRowCount = 256;

}  // namespace

ScanRound::ScanRound(std::vector<Submission> submissions, const Kernels& kernels)
    : submissions_(std::move(submissions)), kernels_(kernels) {
  absl::flat_hash_map<const Segment*, size_t> task_indexes;
  for (const Submission& submission : submissions_) {
    const size_t first_collector = collectors_.size();
    for (const IndexQuery& query : submission.queries) {
      collectors_.emplace_back(query);
    }
    for (const IndexSnapshotPointer& snapshot : submission.snapshots) {
      for (const SegmentView& view : snapshot->get_segments()) {
        const auto [position, inserted] = task_indexes.try_emplace(view.segment.get(), tasks_.size());
        Task& task = inserted ? tasks_.emplace_back() : tasks_[position->second];
        task.row_count = std::max(task.row_count, view.row_count);
        for (size_t query = 0; query < submission.queries.size(); ++query) {
          task.searches.push_back({&submission.queries[query], &collectors_[first_collector + query], &view});
        }
      }
    }
  }
}

void ScanRound::run_task(size_t task_index) {
  if (tasks_.empty() || tasks_[task_index].searches.empty()) {
    return;
  }
  const auto& [row_count, searches] = tasks_[task_index];
  const Segment& segment = *searches.front().view->segment;
  std::vector<QueryPanel> panels((searches.size() + kLaneCount - 1) / kLaneCount);
  absl::flat_hash_map<const Filter*, RowBitmap> accepted_rows;
  for (size_t index = 0; index < searches.size(); ++index) {
    const IndexQuery& query = *searches[index].query;
    panels[index / kLaneCount].set_query(index % kLaneCount, query.code);
    if (query.filter && !accepted_rows.contains(query.filter.get())) {
      accepted_rows[query.filter.get()] = segment.get_term_index().evaluate_filter(*query.filter, row_count);
    }
  }

  std::vector<RowMatch> matches;
  for (size_t first_row = 0, end_row = 0; first_row < row_count; first_row = end_row) {
    end_row = std::min<size_t>(row_count,
                               first_row + std::clamp(first_row, kFirstChunkRowCount, kMaxChunkRowCount));
    for (size_t index = 0; index < searches.size(); ++index) {
      panels[index / kLaneCount].max_distances[index % kLaneCount] =
          searches[index].collector->get_max_distance();
    }
    matches.clear();
    kernels_.scan_rows(segment.get_rows(first_row, end_row), panels, matches);
    for (const RowMatch& match : matches) {
      const SegmentSearch& search = searches[match.query];
      const uint32_t row = first_row + match.row;
      const Filter* filter = search.query->filter.get();
      if ((filter == nullptr || accepted_rows.at(filter).contains(row)) &&
          is_row_visible(*search.view, row)) {
        search.collector->offer_row(match.distance, segment, row);
      }
    }
  }
}

void ScanRound::deliver_results() {
  auto collector = collectors_.begin();
  for (Submission& submission : submissions_) {
    std::vector<IndexHits> results(submission.queries.size());
    for (IndexHits& hits : results) {
      hits = (collector++)->take_hits();
    }
    submission.on_result(std::move(results));
  }
}

}  // namespace driftless
