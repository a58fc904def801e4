#include "index/cells/layout/partition_builder.h"

namespace driftless {
namespace {

// The arrays of a partition, before they are copied to one allocation.
struct PartitionArrays {
  std::vector<CellRange> ranges;
  std::vector<CacheLine> word_cones;
  std::vector<CacheLine> groups;
  std::vector<TileCell> tile_cells;
  std::vector<QuadAngles> quad_angles;
  std::vector<int8_t> coordinates;
  std::vector<LayoutEntry> entries;
  std::vector<VectorFingerprint> fingerprints;
  std::vector<uint32_t> short_fingerprints;
  std::vector<uint32_t> duplicate_offsets = {0};
  std::vector<LayoutEntry> duplicates;
};

// Returns the slot of each row of the pieces.
std::vector<SourceRows::SlotAssignment> assign_slots(std::span<const CellPiece> pieces,
                                                     PartitionArrays& arrays) {
  std::vector<SourceRows::SlotAssignment> assignments;
  for (uint32_t tile_count = 0; const CellPiece& piece : pieces) {
    const CellRange& range = arrays.ranges.emplace_back(
        CellRange{piece.cell, tile_count, static_cast<uint32_t>(arrays.entries.size()),
                  static_cast<uint32_t>(piece.slots.size())});
    tile_count = range.get_end_tile();
    arrays.tile_cells.resize(
        tile_count, {static_cast<uint8_t>(piece.cell), static_cast<uint8_t>(arrays.ranges.size() - 1)});
    for (uint32_t slot = range.get_first_slot(); const SourceSlot& source : piece.slots) {
      assignments.push_back({source.row, static_cast<Slot>(slot++)});
      arrays.fingerprints.push_back(source.fingerprint);
      arrays.entries.push_back(source.row.entry);
      if (source.duplicate_list != UINT32_MAX) {
        arrays.entries.back() = LayoutEntry::refer_to_duplicates(arrays.duplicate_offsets.size() - 1);
        std::ranges::copy(piece.source->duplicate_lists[source.duplicate_list],
                          std::back_inserter(arrays.duplicates));
        arrays.duplicate_offsets.push_back(arrays.duplicates.size());
      }
    }
    arrays.entries.resize((arrays.entries.size() + kQuadRowCount - 1) / kQuadRowCount * kQuadRowCount);
    arrays.fingerprints.resize(arrays.entries.size());
  }
  arrays.tile_cells.resize((arrays.tile_cells.size() + kWordTileCount - 1) / kWordTileCount * kWordTileCount);
  return assignments;
}

// Keeps the whole fingerprints only for the duplicate lists.
void shorten_fingerprints(PartitionArrays& arrays) {
  std::vector<VectorFingerprint> list_fingerprints(arrays.duplicate_offsets.size() - 1);
  for (size_t element = 0; const LayoutEntry entry : arrays.entries) {
    const VectorFingerprint fingerprint = arrays.fingerprints[element++];
    arrays.short_fingerprints.push_back(fingerprint.get_short_part());
    if (entry.is_duplicate_list()) {
      list_fingerprints[entry.get_list_index()] = fingerprint;
    }
  }
  arrays.fingerprints = std::move(list_fingerprints);
}

// coordinates are those of all slots, in order.
void write_coordinates(std::span<const CellCoordinates> coordinates, size_t axis_count,
                       PartitionArrays& arrays) {
  for (CellRange& range : arrays.ranges) {
    const std::span<const CellCoordinates> rows = coordinates.first(range.slot_count);
    coordinates = coordinates.subspan(range.slot_count);
    const bool is_short = std::ranges::all_of(rows, [](const CellCoordinates& row) {
      static constexpr CellCoordinates kZeros{};
      return std::memcmp(&row[kShortAxisCount], kZeros.data(), row.size() - kShortAxisCount) == 0;
    });
    range.axis_count = is_short ? kShortAxisCount : axis_count;
    range.coordinate_offset = arrays.coordinates.size();
    const size_t quad_count = (rows.size() + kQuadRowCount - 1) / kQuadRowCount;
    const size_t line_count =
        (quad_count * kQuadRowCount * range.axis_count + sizeof(CacheLine) - 1) / sizeof(CacheLine);
    arrays.coordinates.resize(range.coordinate_offset + line_count * sizeof(CacheLine));
    for (int8_t* output = &arrays.coordinates[range.coordinate_offset]; const CellCoordinates& row : rows) {
      output = std::copy_n(row.begin(), range.axis_count, output);
    }
  }
}

// Sets the cone with that index in a sequence of cone blocks.
void write_cone(const CenteredCone& cone, size_t index, const Partition& partition,
                std::vector<CacheLine>& blocks) {
  const size_t line_count = partition.get_block_line_count();
  const size_t first_line = index / kGroupTileCount * line_count;
  blocks.resize(std::max(blocks.size(), first_line + line_count));
  const size_t offset = index % kGroupTileCount * kLineAxisCount;
  static_assert(sizeof(TileCone) == kLineAxisCount);
  std::memcpy(&blocks[first_line][offset], &cone.cone, sizeof(TileCone));
  for (size_t line = 1; line < line_count; ++line) {
    std::memcpy(&blocks[first_line + line][offset], &cone.center[(line - 1) * kLineAxisCount],
                kLineAxisCount);
  }
}

void write_tile_bounds(std::span<const CellPiece> pieces, PartitionArrays& arrays, Partition& partition) {
  for (size_t tile = 0; const CellPiece& piece : pieces) {
    const size_t first_index = piece.slots.data() - piece.source->slots.data();
    for (size_t index = first_index; index < first_index + piece.slots.size();
         index += kTileRowCount, ++tile) {
      const TileBound& bound = piece.source->tile_bounds[index / kTileRowCount];
      write_cone(bound.cone, tile, partition, arrays.groups);
      arrays.quad_angles.push_back(bound.quad_angles);
      partition.max_norm = std::max(partition.max_norm, bound.max_norm);
    }
  }
}

// coordinates are those of all slots, in order.
void write_word_cones(std::span<const CellCoordinates> coordinates, const Partition& partition,
                      PartitionArrays& arrays) {
  for (size_t first_index = 0; const CellRange& range : arrays.ranges) {
    visit_bits(range.get_words(), [&](size_t word) {
      const size_t count =
          std::min<size_t>(range.get_first_slot() + range.slot_count, (word + 1) * kWordSlotCount) -
          std::max<size_t>(range.get_first_slot(), word * kWordSlotCount);
      write_cone(enclose_vectors(coordinates.first(count)), first_index + word, partition, arrays.word_cones);
      coordinates = coordinates.subspan(count);
    });
    first_index += kMaxPartitionWordCount;
  }
}

void store_arrays(const PartitionArrays& arrays, const EncodedTable& table, CellLayout& layout,
                  Partition& partition) {
  const auto get_padded_size = [](const auto& array) {
    return (std::span(array).size_bytes() + sizeof(CacheLine) - 1) / sizeof(CacheLine) * sizeof(CacheLine);
  };
  // A search loads a few bytes past the end of the postings and of the coordinates, so neither comes last.
  const std::span<std::byte> bytes = layout.storage.allocate(
      get_padded_size(table.buckets) + get_padded_size(table.lists) + get_padded_size(arrays.groups) +
          get_padded_size(arrays.tile_cells) + get_padded_size(arrays.quad_angles) +
          get_padded_size(arrays.coordinates) + get_padded_size(arrays.entries) +
          get_padded_size(arrays.fingerprints) + get_padded_size(arrays.short_fingerprints) +
          get_padded_size(arrays.duplicate_offsets) + get_padded_size(arrays.duplicates),
      choose_page_size(layout));
  std::byte* next = bytes.data();
  const auto store = [&]<typename Array>(const Array& array) {
    const std::span<const std::byte> source = std::as_bytes(std::span(array));
    std::copy_n(source.data(), source.size(), next);  // The std::ranges::copy of GCC 12 would loop.
    return reinterpret_cast<const typename Array::value_type*>(
        std::exchange(next, next + get_padded_size(array)));
  };
  partition.ranges = arrays.ranges;
  for (size_t word = 0; word < partition.count_words(); ++word) {
    partition.word_ranges[word] = arrays.tile_cells[word * kWordTileCount].range_index;
  }
  partition.postings = PostingTable(store(table.buckets), table.buckets.size(), table.home_bucket_count);
  store(table.lists);
  const std::span<const std::byte> word_cones = std::as_bytes(std::span(arrays.word_cones));
  const std::span<std::byte> hot_bytes =
      layout.storage.allocate_hot_lines(word_cones.size(), choose_page_size(layout));
  std::ranges::copy(word_cones, hot_bytes.begin());
  partition.word_cones = reinterpret_cast<const CacheLine*>(hot_bytes.data());
  partition.groups = store(arrays.groups);
  partition.tile_cells = store(arrays.tile_cells);
  partition.quad_angles = store(arrays.quad_angles);
  partition.coordinates = store(arrays.coordinates);
  partition.entries = store(arrays.entries);
  partition.fingerprints = {store(arrays.fingerprints),
                            arrays.short_fingerprints.empty() ? nullptr : store(arrays.short_fingerprints),
                            partition.entries};
  partition.duplicate_offsets = store(arrays.duplicate_offsets);
  partition.duplicates = store(arrays.duplicates);
  partition.duplicate_count = arrays.duplicates.size();
  partition.bytes = bytes;
  partition.checksum = partition.compute_checksum();
}

void record_slots(const Partition& partition, CellLayout& layout) {
  for (const CellRange& range : partition.ranges) {
    for (uint32_t slot = range.get_first_slot(); slot < range.get_first_slot() + range.slot_count; ++slot) {
      for (const LayoutEntry row : partition.get_rows(range.get_element(slot))) {
        const CellLayout::SegmentSlots& segment = layout.segment_slots[row.get_segment_index()];
        (*layout.slots)[segment.first_index + row.get_row() - segment.first_row] =
            partition.first_tile * kTileRowCount + slot;
      }
    }
  }
}

}  // namespace

PageSize choose_page_size(const CellLayout& layout) {
  constexpr size_t kMinHugePageRowCount = 100'000;
  return layout.row_count >= kMinHugePageRowCount ? PageSize::kHuge : PageSize::kSmall;
}

void build_partition(std::span<const CellPiece> pieces, const SourceRows& sources,
                     PostingWorkspace& workspace, CellLayout& layout, Partition& partition) {
  PartitionArrays arrays;
  const std::vector<CellCoordinates> coordinates =
      sources.read_vectors(assign_slots(pieces, arrays), workspace);
  write_coordinates(coordinates, partition.axis_count, arrays);
  if (arrays.ranges.size() <= kMaxUnmixedRangeCount) {
    write_word_cones(coordinates, partition, arrays);
  }
  write_tile_bounds(pieces, arrays, partition);
  if (layout.row_count >= kMinShortFingerprintRowCount) {
    shorten_fingerprints(arrays);
  }
  store_arrays(arrays, workspace.writer.finish_table(), layout, partition);
  record_slots(partition, layout);
}

}  // namespace driftless
