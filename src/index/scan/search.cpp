#include "index/scan/search.h"

namespace driftless {

void RowBacklog::push_chunk(const Chunk& chunk) {
  constexpr size_t kMaxChunkRowCount = 4096;
  const MutexLock lock(mutex_);
  for (std::span<const SearchRow> rows = chunk.rows; !rows.empty();) {
    const std::span<const SearchRow> part = rows.first(std::min(kMaxChunkRowCount, rows.size()));
    chunks_.push_back({.rows = {part.begin(), part.end()}});
    rows = rows.subspan(part.size());
  }
  if (!chunk.duplicates.empty()) {
    chunks_.push_back({.duplicates = chunk.duplicates});
  }
  is_empty_.store(chunks_.empty(), std::memory_order_relaxed);
}

RowBacklog::Chunk RowBacklog::pop_chunk() {
  const MutexLock lock(mutex_);
  Chunk chunk = std::move(chunks_.back());
  chunks_.pop_back();
  is_empty_.store(chunks_.empty(), std::memory_order_relaxed);
  return chunk;
}

Search::Search(IndexQuery index_query, std::span<const IndexSnapshotPointer> snapshots)
    : code(add_bias(index_query.code)),
      squared_norm(compute_squared_norm(index_query.code)),
      query(std::move(index_query)),
      collector(query, segments) {
  for (const IndexSnapshotPointer& snapshot : snapshots) {
    RowPosition uncovered_begin = 0;
    for (const LayoutView& view : snapshot->get_layouts()) {
      layouts.push_back({&view, static_cast<uint32_t>(segments.size())});
      uncovered_begin = view.layout->positions.end;
    }
    const size_t first_segment = segments.size();
    for (const SegmentView& view : snapshot->get_segments()) {
      segments.push_back(&view);
      row_count += view.row_count;
    }
    for (auto segment = static_cast<uint32_t>(segments.size()); segment-- > first_segment;) {
      const uint32_t first_row = find_row(*segments[segment], uncovered_begin);
      if (first_row == segments[segment]->row_count) {
        break;
      }
      first_uncovered_rows.push_back({segment, first_row});
    }
  }
}

void Search::ignore_layouts() {
  layouts.clear();
  first_uncovered_rows.clear();
  for (uint32_t segment = 0; segment < segments.size(); ++segment) {
    first_uncovered_rows.push_back({segment, 0});
  }
}

}  // namespace driftless
