// The sizes at which a ShardIndex divides its rows and builds layouts.
#pragma once

#include <cstddef>
#include <functional>

#include "index/instruction_set.h"

namespace driftless {

// For model format 3. A flush puts the newest rows in a layout of their own.
struct CellLayoutOptions {
  // Fewer rows are searched faster by their signatures than in a layout, where each cell has a fixed cost.
  size_t flush_row_count = 512;
  // While nobody searches, larger flushes leave less to merge.
  size_t load_flush_row_count = 262'144;
  // A smaller index is searched at once after a restore.
  size_t min_warmed_row_count = 20'000;
  size_t partition_tile_count = 1024;  // This is also the maximum.
};

struct ShardIndexOptions {
  size_t segment_capacity = size_t{1} << 16;  // Rows; this is also the maximum.
  // A rebuild holds the old and the new layout in memory, at about 150 bytes a row.
  size_t max_layout_row_count = 7'000'000;
  // While rows arrive in bulk and nobody searches, a layout would be obsolete before it is used.
  bool defers_layouts_during_load = true;
  InstructionSet instruction_set = get_supported_instruction_sets().back();
  CellLayoutOptions cells;
  // Runs a step that flushes written rows, and returns after it. At the priority of other maintenance, the
  // searches that those rows slow down would starve it.
  std::function<void(const std::function<void()>&)> run_urgent_step = [](const auto& step) { step(); };
};

}  // namespace driftless
