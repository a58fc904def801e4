// The sizes at which a ShardIndex divides its rows and builds layouts.
#pragma once

#include <cstddef>
#include <functional>

#include "common/concurrency/core_quota.h"
#include "common/types.h"
#include "index/instruction_set.h"

namespace driftless {

class LayoutRegistry;

// For model format 3. A flush puts the newest rows of a node in a layout of their own.
struct CellLayoutOptions {
  // Fewer rows are searched faster by their signatures than in a layout, where each cell has a fixed cost.
  size_t flush_row_count = 512;
  // While nobody searches, larger flushes leave less to merge.
  size_t load_flush_row_count = 262'144;
  // From this write rate on, merges leave more layouts and rewrite fewer rows.
  double min_bulk_rows_per_second = 2000;
  // A smaller index is searched at once after a restore, unless the node has more unflushed rows.
  size_t min_warmed_row_count = 20'000;
  size_t partition_tile_count = 1024;  // This is also the maximum.
};

struct ShardIndexOptions {
  size_t segment_capacity = size_t{1} << 16;  // Rows; this is also the maximum.
  // A merge holds the old layouts and the new one in memory, at about 150 bytes a row. So a layout has at
  // most this many rows, or that share of all rows that the node has in the space if that is more.
  size_t max_layout_row_count = 7'000'000;
  double max_layout_share = 0.55;
  // A large build is made smaller, or waits, if it would not fit in this many bytes.
  std::function<size_t()> read_free_memory_bytes = read_available_memory_bytes;
  // A maintenance step continues a job for this long, and layouts are planned at most this often.
  Duration maintenance_quantum{};
  // While rows arrive in bulk and nobody searches, a layout would be obsolete before it is used. Compaction
  // waits for bulk writes even beside searches.
  bool defers_layouts_during_load = true;
  InstructionSet instruction_set = get_supported_instruction_sets().back();
  CellLayoutOptions cells;
  // Runs a step that flushes written rows, and returns after it. At the priority of other maintenance, the
  // searches that those rows slow down would starve it.
  std::function<void(const std::function<void()>&)> run_urgent_step = [](const auto& step) { step(); };
  // Indexes with the same registry and space share their layouts. They need equal options.
  LayoutRegistry* layout_registry = nullptr;
};

}  // namespace driftless
