#include "index/dense/scan/dense_search.h"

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

DenseSearch::DenseSearch(IndexQuery index_query, const Code& query_code,
                         std::span<const IndexSnapshotPointer> snapshots)
    : Search(std::move(index_query), snapshots),
      signed_code(query_code),
      code(add_bias(query_code)),
      squared_norm(compute_squared_norm(query_code)) {
  if (const Status status = check_query_code(query_code); !status) {
    error = status.error();
  }
}

std::vector<int32_t> DenseSearch::compute_distances(uint32_t segment, std::span<const uint32_t> rows,
                                                    WorkCost& cost) {
  constexpr WorkCost kDistanceCost{20};
  static const Kernels& kernels = get_kernels(get_supported_instruction_sets().back());
  std::vector<CodePair> pairs(rows.size());
  std::ranges::transform(rows, pairs.begin(), [&](uint32_t row) {
    return CodePair{&get_codes(*segments[segment]).get_code(row), &code};
  });
  std::vector<int32_t> distances(rows.size());
  kernels.compute_distances(pairs, distances.data());
  cost += kDistanceCost * rows.size();
  return distances;
}

void DenseSearch::ignore_layouts() {
  layouts.clear();
  first_uncovered_rows.clear();
  for (uint32_t segment = 0; segment < segments.size(); ++segment) {
    first_uncovered_rows.push_back({segment, 0});
  }
}

}  // namespace driftless
