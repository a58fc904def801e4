#include "index/layout/cluster_builder.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "index/layout/cluster_axes.h"
#include "index/layout/row_sketch.h"

namespace driftless {
namespace {

// Fewer copies of a code cost less as separate rows than through a list.
constexpr size_t kMinDuplicateCount = 8;
constexpr size_t kSplitByteCount = kFineGroupCount * kGroupSize;

struct SketchedRow : RowSketch {
  LayoutEntry entry;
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

std::vector<SketchedRow> sketch_rows(std::span<const Code> codes, std::span<const LayoutEntry> entries,
                                     const Kernels& kernels, Cluster& cluster) {
  std::vector<SketchedRow> rows;
  rows.reserve(codes.size());
  for (size_t first = 0; first < codes.size(); first += kLaneCount) {
    const auto part = codes.subspan(first, std::min(kLaneCount, codes.size() - first));
    const std::array<RowSketch, kLaneCount> sketches =
        make_row_sketches(part, *cluster.axes, kernels, cluster.sketches);
    for (size_t lane = 0; lane < part.size(); ++lane) {
      rows.push_back({sketches[lane], entries[first + lane]});
    }
  }
  return rows;
}

// Orders rows as the leaves of a k-d tree over the first stage, so that tiles and blocks hold similar rows.
void order_rows(std::span<const SketchedRow*> rows) {
  if (rows.size() <= kLaneCount) {
    return;
  }
  std::array<float, kSplitByteCount> sums{};
  std::array<float, kSplitByteCount> variances{};
  for (const SketchedRow* row : rows) {
    for (size_t byte = 0; byte < kSplitByteCount; ++byte) {
      const auto value = static_cast<float>(row->fine_bytes[byte]);
      sums[byte] += value;
      variances[byte] += value * value;
    }
  }
  for (size_t byte = 0; byte < kSplitByteCount; ++byte) {
    variances[byte] -= sums[byte] * sums[byte] / static_cast<float>(rows.size());
  }
  // Queries differ from a cluster's rows mostly in the first coordinate and the residual norm, so narrow
  // ranges of those rule out more.
  variances.front() *= 4;
  variances.back() *= 10;
  const size_t widest = std::ranges::max_element(variances) - variances.begin();
  const size_t unit = rows.size() > kTileRowCount ? kTileRowCount : kLaneCount;
  const size_t middle = (rows.size() + unit) / (2 * unit) * unit;
  std::ranges::nth_element(rows, rows.begin() + static_cast<ptrdiff_t>(middle), {},
                           [&](const SketchedRow* row) { return row->fine_bytes[widest]; });
  order_rows(rows.first(middle));
  order_rows(rows.subspan(middle));
}

TileBox compute_box(std::span<const SketchedRow* const> rows) {
  std::array<int8_t, kSplitByteCount> minimums;
  std::array<int8_t, kSplitByteCount> maximums;
  minimums.fill(INT8_MAX);
  maximums.fill(INT8_MIN);
  for (const SketchedRow* row : rows) {
    for (size_t byte = 0; byte < kSplitByteCount; ++byte) {
      minimums[byte] = std::min(minimums[byte], row->fine_bytes[byte]);
      maximums[byte] = std::max(maximums[byte], row->fine_bytes[byte]);
    }
  }
  return {std::bit_cast<decltype(TileBox::minimums)>(minimums),
          std::bit_cast<decltype(TileBox::maximums)>(maximums)};
}

// rows fill whole tiles.
void store_rows(std::span<const SketchedRow* const> rows, const ClusterSlot& slot, Cluster& cluster) {
  SketchStorage& storage = *slot.storage;
  TileBox* boxes = &storage.boxes[slot.first_tile];
  Lanes<uint32_t>* entries = &storage.entries[slot.first_tile * kTileBlockCount];
  BlockNorms* norms = &storage.squared_norms[slot.first_tile * kTileBlockCount];
  for (size_t tile = 0; tile < get_tile_count(rows.size()); ++tile) {
    boxes[tile] = compute_box(rows.subspan(tile * kTileRowCount, kTileRowCount));
  }
  for (size_t index = 0; index < rows.size(); ++index) {
    entries[index / kLaneCount][index % kLaneCount] = std::bit_cast<uint32_t>(rows[index]->entry);
    norms[index / kLaneCount][index % kLaneCount] = rows[index]->squared_norm;
  }
  cluster.sketches.boxes = boxes;
  cluster.sketches.tags = entries;
  cluster.sketches.squared_norms = norms;

  for (size_t stage = 0; stage < kStageCount; ++stage) {
    const size_t first_group = get_first_stored_group(stage);
    const size_t group_count = get_stored_group_count(stage);
    Lanes<int32_t>* groups =
        &storage.groups[slot.first_tile * kTileBlockCount * get_first_stored_group(kStageCount) +
                        rows.size() / kLaneCount * first_group];
    for (size_t index = 0; index < rows.size(); ++index) {
      const size_t block = index / kLaneCount;
      for (size_t group = 0; group < group_count; ++group) {
        groups[block * group_count + group][index % kLaneCount] =
            rows[index]->stored_groups[first_group + group];
      }
    }
    cluster.sketches.groups[stage] = groups;
  }
}

}  // namespace

std::vector<Code> gather_codes(std::span<const LayoutEntry> members, std::span<const SegmentView> segments) {
  constexpr size_t kPrefetchCount = 16;
  const auto get_code = [&](size_t index) -> const BiasedCode& {
    return segments[members[index].get_segment_index()].segment->get_code(members[index].get_row());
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
                      const ClusterSlot& slot, const Kernels& kernels) {
  Cluster cluster;
  std::vector<Code> codes = gather_codes(members, segments);
  const std::vector<LayoutEntry> entries = group_duplicates(members, segments, codes, cluster);
  cluster.axes = &(slot.storage->axes[slot.cluster_index] = fit_cluster_axes(codes, kernels));
  cluster.sketches.row_count = entries.size();
  cluster.sketches.level_shifts = cluster.axes->level_shifts;

  const std::vector<SketchedRow> rows = sketch_rows(codes, entries, kernels, cluster);
  std::vector<const SketchedRow*> ordered(rows.size());
  std::ranges::transform(rows, ordered.begin(), [](const SketchedRow& row) { return &row; });
  order_rows(ordered);
  const SketchedRow* last_row = ordered.back();
  ordered.resize(get_tile_count(rows.size()) * kTileRowCount, last_row);
  store_rows(ordered, slot, cluster);
  cluster.checksum = cluster.compute_checksum();
  return cluster;
}

}  // namespace driftless
