#include "index/dense/layout/cluster_builder.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "index/dense/code_column.h"
#include "index/dense/layout/cluster_axes.h"

namespace driftless {
namespace {

// Fewer copies of a code cost less as separate rows than through a list.
constexpr size_t kMinDuplicateCount = 8;
constexpr size_t kSplitByteCount = kHeadGroupCount * kGroupSize;

// What decides a row's position in its cluster.
struct RowKey {
  std::array<uint8_t, kSplitByteCount> fine_bytes;  // Biased.
  uint32_t index;                                   // Among the cluster's rows.
};

// Replaces the members that share a code with one entry for all of them, in codes and in the result.
std::vector<LayoutEntry> group_duplicates(std::span<const LayoutEntry> members,
                                          std::span<const SegmentView> segments, std::vector<Code>& codes,
                                          Cluster& cluster) {
  struct Group {
    size_t count = 0;
    std::optional<size_t> list_index;
  };
  absl::flat_hash_map<std::string_view, Group> groups(codes.size());
  for (const Code& code : codes) {
    ++groups[view_code_bytes(code)].count;
  }
  if (groups.size() + kMinDuplicateCount > codes.size() + 1) {
    return {members.begin(), members.end()};
  }

  std::vector<LayoutEntry> entries;
  std::vector<Code> entry_codes;
  for (size_t index = 0; index < members.size(); ++index) {
    Group& group = groups[view_code_bytes(codes[index])];
    if (!group.list_index) {
      entries.push_back(members[index]);
      entry_codes.push_back(codes[index]);
      if (group.count < kMinDuplicateCount) {
        continue;
      }
      group.list_index = cluster.duplicate_lists.size();
      entries.back() = LayoutEntry::refer_to_duplicates(*group.list_index);
      cluster.duplicate_lists.emplace_back().reserve(group.count);
    }
    cluster.duplicate_lists[*group.list_index].push_back(members[index]);
  }
  for (std::vector<LayoutEntry>& list : cluster.duplicate_lists) {
    std::ranges::sort(list, {}, [&](LayoutEntry entry) {
      return segments[entry.get_segment_index()].segment->get_id(entry.get_row());
    });
  }
  codes = std::move(entry_codes);
  return entries;
}

std::vector<RowSketch> sketch_rows(std::span<const Code> codes, const Kernels& kernels, ClusterAxes& axes) {
  constexpr size_t kBatchSize = 64;
  std::vector<RowSketch> rows(codes.size());
  const auto batch = std::make_unique<SketchBatch>();
  for (size_t first = 0; first < codes.size(); first += kBatchSize) {
    batch->size = 0;
    for (const Code& code : codes.subspan(first, std::min(kBatchSize, codes.size() - first))) {
      batch->add_code(add_bias(code), compute_squared_norm(code));
    }
    kernels.sketch_rows(axes, *batch, &rows[first]);
  }
  return rows;
}

// Orders rows as the leaves of a k-d tree over the first stage, so that tiles and blocks hold similar rows.
void order_rows(std::span<RowKey> rows) {
  if (rows.size() <= kLaneCount) {
    return;
  }
  std::array<float, kSplitByteCount> sums{};
  std::array<float, kSplitByteCount> variances{};
  for (const RowKey& row : rows) {
    for (size_t byte = 0; byte < kSplitByteCount; ++byte) {
      const auto value = static_cast<float>(row.fine_bytes[byte]);
      sums[byte] += value;
      variances[byte] += value * value;
    }
  }
  for (size_t byte = 0; byte < kSplitByteCount; ++byte) {
    variances[byte] -= sums[byte] * sums[byte] / static_cast<float>(rows.size());
  }
  // Queries differ from a cluster's rows mostly in the first coordinate and the residual norm, so narrow
  // ranges of those rule out more.
  variances.front() *= 25;
  variances.back() *= 18;
  const size_t widest = std::ranges::max_element(variances) - variances.begin();
  const size_t unit = rows.size() > kSketchTileRowCount ? kSketchTileRowCount : kLaneCount;
  const size_t middle = (rows.size() + unit) / (2 * unit) * unit;
  std::ranges::nth_element(rows, rows.begin() + static_cast<ptrdiff_t>(middle), {},
                           [&](const RowKey& row) { return row.fine_bytes[widest]; });
  order_rows(rows.first(middle));
  order_rows(rows.subspan(middle));
}

TileBox compute_box(std::span<const RowKey> rows) {
  std::array<int8_t, kGroupSize> minimums;
  std::array<int8_t, kGroupSize> maximums;
  minimums.fill(INT8_MAX);
  maximums.fill(INT8_MIN);
  for (const RowKey& row : rows) {
    for (size_t byte = 0; byte < kGroupSize; ++byte) {
      const auto value = static_cast<int8_t>(
          (byte + 1 < kGroupSize ? row.fine_bytes[byte] : row.fine_bytes.back()) - kCodeBias);
      minimums[byte] = std::min(minimums[byte], value);
      maximums[byte] = std::max(maximums[byte], value);
    }
  }
  return {std::bit_cast<int32_t>(minimums), std::bit_cast<int32_t>(maximums)};
}

// keys has one element per row of chunk.
void store_rows(std::span<const RowKey> keys, std::span<const RowSketch> sketches,
                std::span<const LayoutEntry> entries, const SketchChunk& chunk) {
  for (size_t first = 0; first < keys.size(); first += kSketchTileRowCount) {
    chunk.get_boxes()[first / kSketchTileRowCount] =
        compute_box(keys.subspan(first, std::min(kSketchTileRowCount, keys.size() - first)));
  }
  for (size_t position = 0; position < chunk.get_block_count() * kLaneCount; ++position) {
    const size_t index = keys[std::min(position, keys.size() - 1)].index;
    const size_t block = position / kLaneCount;
    const size_t lane = position % kLaneCount;
    chunk.get_tags()[block][lane] = std::bit_cast<int32_t>(entries[index]);
    chunk.get_norms()[block][lane] = sketches[index].squared_norm;
    for (size_t stage = 0; stage < kStageCount; ++stage) {
      const size_t group_count = get_stored_group_count(stage);
      for (size_t group = 0; group < group_count; ++group) {
        chunk.get_groups(stage)[block * group_count + group][lane] =
            sketches[index].groups[get_first_stored_group(stage) + group];
      }
    }
  }
}

}  // namespace

std::vector<Code> gather_codes(std::span<const LayoutEntry> members, std::span<const SegmentView> segments) {
  constexpr size_t kPrefetchCount = 16;
  const auto get_code = [&](size_t index) -> const BiasedCode& {
    return get_codes(segments[members[index].get_segment_index()]).get_code(members[index].get_row());
  };
  std::vector<Code> codes(members.size());
  for (size_t index = 0; index < members.size(); ++index) {
    const BiasedCode& upcoming = get_code(std::min(index + kPrefetchCount, members.size() - 1));
    __builtin_prefetch(&upcoming.components.front());
    __builtin_prefetch(&upcoming.components.back());
    codes[index] = remove_bias(get_code(index));
  }
  return codes;
}

Cluster build_cluster(std::span<const LayoutEntry> members, std::span<const SegmentView> segments,
                      SketchStorage& storage, const Kernels& kernels) {
  Cluster cluster;
  std::vector<Code> codes = gather_codes(members, segments);
  const std::vector<LayoutEntry> entries = group_duplicates(members, segments, codes, cluster);
  const size_t tile_count = get_tile_count(codes.size());
  SketchChunk::Line* lines = storage.allocate_cluster(tile_count);
  ClusterAxes& axes = *new (lines) ClusterAxes(fit_cluster_axes(codes, kernels));
  lines += SketchStorage::kAxesLineCount;
  cluster.axes = &axes;

  const std::vector<RowSketch> sketches = sketch_rows(codes, kernels, axes);
  std::vector<RowKey> keys(sketches.size());
  for (uint32_t index = 0; index < keys.size(); ++index) {
    std::memcpy(keys[index].fine_bytes.data(), sketches[index].groups.data(), kSplitByteCount);
    keys[index].index = index;
  }
  order_rows(keys);

  const size_t chunk_count = (tile_count - 1) / kMaxChunkTileCount + 1;
  for (size_t index = 0; index < chunk_count; ++index) {
    const size_t begin = tile_count * index / chunk_count * kSketchTileRowCount;
    const size_t end = std::min(keys.size(), tile_count * (index + 1) / chunk_count * kSketchTileRowCount);
    const SketchChunk& chunk = cluster.chunks.emplace_back(lines, end - begin);
    store_rows(std::span(keys).subspan(begin, end - begin), sketches, entries, chunk);
    lines += chunk.get_lines().size();
  }
  cluster.checksum = cluster.compute_checksum();
  return cluster;
}

}  // namespace driftless
