#include "index/cells/filter/filter_index_builder.h"

#include <cmath>
#include <numeric>

#include "common/arithmetic.h"
#include "index/cells/layout/partition_builder.h"

namespace driftless {
namespace {

constexpr int kPositionBits = 8 * sizeof(Slot);
// Shorter runs get no blocks. At this length, eight values take 3 bytes a row in them.
constexpr size_t kMinMeanRunRowCount = 8;

// Each bin costs a bit in every block, and its bound about ten bytes. A condition keeps a bin's rows at each
// end of an interval, so small layouts, of which a search has many, get small bins.
uint32_t choose_bin_size(size_t row_count, size_t block_count) {
  const auto size = static_cast<size_t>(std::sqrt(static_cast<double>(row_count)) / 16);
  return std::max(block_count, std::clamp<size_t>(size, 4, 64));
}

}  // namespace

struct FilterIndexBuilder::BlockRows {
  std::vector<std::pair<LayoutEntry, Slot>> single_rows;
  std::vector<std::pair<std::span<const LayoutEntry>, Slot>> duplicate_lists;
  size_t tile_count = 0;
};

FilterIndexBuilder::FilterIndexBuilder(CellLayout& layout, std::span<const SegmentView> segments)
    : layout_(layout), index_(layout.filter_index) {
  for (const Partition& partition : layout.partitions) {
    index_.duplicate_positions_.push_back(layout.partitions.size() * FilterIndex::kBlockPositionCount +
                                          duplicates_.size());
    duplicates_.insert(duplicates_.end(), partition.duplicates,
                       partition.duplicates + partition.duplicate_count);
  }
  index_.blocks_.resize(layout.partitions.size() +
                        divide_rounding_up(duplicates_.size(), FilterIndex::kBlockPositionCount));
  std::vector<RowBinning::SegmentInput> inputs;
  for (size_t index = 0; const SegmentRange& range : layout.ranges) {
    inputs.push_back({segments[index++].attributes, {range.first_row, range.end_row}});
    segment_rows_.push_back(inputs.back().rows);
    index_.row_count_ += inputs.back().rows.get_size();
  }
  binning_.emplace(inputs, choose_bin_size(index_.row_count_, index_.blocks_.size()));
}

size_t FilterIndexBuilder::start_next_phase() {
  if (phase_ == Phase::kNone) {
    phase_ = Phase::kSample;
    return segment_rows_.size();
  }
  if (phase_ == Phase::kSample) {
    phase_ = Phase::kBin;
    choose_bins();
    return segment_rows_.size();
  }
  if (phase_ == Phase::kBin) {
    phase_ = Phase::kBuild;
    add_run_blocks();
    index_.group_offsets_.resize(
        index_.get_group_index(has_bitmap_.size() / FilterIndex::kGroupBinCount + 2, 0));
    return index_.blocks_.size();
  }
  for (const FilterIndex::Block& block : std::span(index_.blocks_).first(index_.first_run_block_)) {
    index_.tile_count_ += block.tile_count;
  }
  index_.checksum_ = index_.compute_checksum();
  return 0;
}

void FilterIndexBuilder::run_phase_step(size_t step) {
  if (phase_ == Phase::kSample) {
    binning_->sample_segment(step);
  } else if (phase_ == Phase::kBin) {
    binning_->bin_segment(step, index_.bins_);
  } else {
    build_block(step);
  }
}

void FilterIndexBuilder::choose_bins() {
  index_.bins_ = binning_->choose_bins();
  const uint32_t bin_count = index_.bins_.get_bin_count();
  has_bitmap_.resize(bin_count);
  for (uint32_t bin = 0; bin < bin_count; ++bin) {
    // From this count on, a bitmap is smaller than a list.
    if (const uint32_t count = binning_->get_occurrence_count(bin);
        size_t{count} * kPositionBits > index_.row_count_) {
      has_bitmap_[bin] = true;
      index_.bitmap_bins_.push_back({bin, count});
    }
  }
}

void FilterIndexBuilder::add_run_blocks() {
  index_.first_run_block_ = index_.blocks_.size();
  std::vector<RowRun> runs;
  for (size_t segment = 0; segment < segment_rows_.size(); ++segment) {
    const OrdinalRange* run_bins = nullptr;
    for (uint32_t row = segment_rows_[segment].begin; row < segment_rows_[segment].end; ++row) {
      const OrdinalRange& bins = binning_->get_bin_indexes(segment, row);
      if (run_bins == nullptr || bins.begin != run_bins->begin || bins.end != run_bins->end) {
        run_bins = &bins;
        runs.push_back({{segment, row}, 0});
      }
      ++runs.back().row_count;
    }
    if (runs.size() * kMinMeanRunRowCount > index_.row_count_) {
      return;
    }
  }
  index_.runs_.assign(runs.begin(), runs.end());
  index_.blocks_.resize(index_.blocks_.size() +
                        divide_rounding_up(runs.size(), FilterIndex::kBlockPositionCount));
}

FilterIndexBuilder::BlockRows FilterIndexBuilder::list_block_rows(size_t block) const {
  BlockRows rows;
  if (block >= index_.first_run_block_) {
    const size_t first_index = (block - index_.first_run_block_) * FilterIndex::kBlockPositionCount;
    const size_t count = std::min(FilterIndex::kBlockPositionCount, index_.runs_.size() - first_index);
    for (size_t position = 0; position < count; ++position) {
      rows.single_rows.emplace_back(index_.runs_[first_index + position].first_row, position);
    }
    rows.tile_count = divide_rounding_up(count, kTileRowCount);
    return rows;
  }
  if (block >= layout_.partitions.size()) {
    const size_t first_index = (block - layout_.partitions.size()) * FilterIndex::kBlockPositionCount;
    const size_t count = std::min(FilterIndex::kBlockPositionCount, duplicates_.size() - first_index);
    for (size_t position = 0; position < count; ++position) {
      rows.single_rows.emplace_back(duplicates_[first_index + position], position);
    }
    rows.tile_count = divide_rounding_up(count, kTileRowCount);
    return rows;
  }
  const Partition& partition = layout_.partitions[block];
  rows.tile_count = partition.tile_count;
  rows.single_rows.reserve(rows.tile_count * kTileRowCount);
  for (const CellRange& range : partition.ranges) {
    for (uint32_t slot = range.get_first_slot(); slot < range.get_first_slot() + range.slot_count; ++slot) {
      if (const std::span<const LayoutEntry> entries = partition.get_rows(range.get_element(slot));
          entries.size() == 1) {
        rows.single_rows.emplace_back(entries.front(), slot);
      } else {
        rows.duplicate_lists.emplace_back(entries, slot);
      }
    }
  }
  return rows;
}

std::vector<uint64_t> FilterIndexBuilder::list_postings(const BlockRows& rows) const {
  constexpr size_t kPrefetchDistance = 16;
  const auto get_bins = [&](LayoutEntry row) {
    const OrdinalRange indexes = binning_->get_bin_indexes(row.get_segment_index(), row.get_row());
    return std::span(binning_->get_bins(row.get_segment_index()) + indexes.begin, indexes.get_size());
  };
  std::vector<std::span<const uint32_t>> row_bins(rows.single_rows.size());
  size_t count = 0;
  for (size_t index = 0; index < row_bins.size(); ++index) {
    row_bins[index] = get_bins(rows.single_rows[index].first);
    count += row_bins[index].size();
  }
  std::vector<uint64_t> postings;
  postings.reserve(count + count / 8);
  for (size_t index = 0; index < row_bins.size(); ++index) {
    const std::span<const uint32_t> later_bins =
        row_bins[std::min(index + kPrefetchDistance, row_bins.size() - 1)];
    prefetch_bytes(later_bins.data(), later_bins.size_bytes());
    for (const uint64_t bin : row_bins[index]) {
      postings.push_back(bin << kPositionBits | rows.single_rows[index].second);
    }
  }
  // By bin: the last duplicate list that has it.
  std::vector<const void*> last_lists(rows.duplicate_lists.empty() ? 0 : has_bitmap_.size());
  for (const auto& [entries, slot] : rows.duplicate_lists) {
    for (const LayoutEntry row : entries) {
      for (const uint64_t bin : get_bins(row)) {
        if (std::exchange(last_lists[bin], entries.data()) != entries.data()) {
          postings.push_back(bin << kPositionBits | slot);
        }
      }
    }
  }
  return postings;
}

void FilterIndexBuilder::build_block(size_t block) {
  const BlockRows rows = list_block_rows(block);
  const std::vector<uint64_t> postings = list_postings(rows);
  const size_t bin_count = has_bitmap_.size();
  std::vector<uint32_t> offsets(bin_count + 1);
  for (const uint64_t posting : postings) {
    ++offsets[posting >> kPositionBits];
  }
  for (const FilterIndex::BitmapBin& bitmap : index_.bitmap_bins_) {
    offsets[bitmap.bin] = 0;
  }
  std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);

  const size_t bitmap_stride = FilterIndex::Block::count_bitmap_words(rows.tile_count);
  const size_t bitmap_word_count = (index_.bitmap_bins_.size() + 1) * bitmap_stride;
  const size_t length_word_count = (offsets.back() + bin_count) / 64 + 1;
  const std::span<std::byte> bytes = layout_.storage.allocate(
      sizeof(uint64_t) * (bitmap_word_count + length_word_count) + sizeof(Slot) * offsets.back(),
      choose_page_size(layout_));
  auto* const bitmaps = reinterpret_cast<LaneMask*>(bytes.data());
  uint64_t* const list_lengths = bitmaps + bitmap_word_count;
  auto* const positions = reinterpret_cast<Slot*>(list_lengths + length_word_count);
  const auto set_bit = [](uint64_t* words, size_t bit) { words[bit / 64] |= uint64_t{1} << bit % 64; };

  for (size_t bin = 0; bin < bin_count; ++bin) {
    set_bit(list_lengths, offsets[bin + 1] + bin);
  }
  for (size_t group = 0; index_.get_group_index(group, block) < index_.group_offsets_.size(); ++group) {
    index_.group_offsets_[index_.get_group_index(group, block)] =
        offsets[std::min(bin_count, group * FilterIndex::kGroupBinCount)];
  }
  for (size_t bitmap = 0; bitmap < index_.bitmap_bins_.size(); ++bitmap) {
    offsets[index_.bitmap_bins_[bitmap].bin] = bitmap * bitmap_stride;
  }
  for (const uint64_t posting : postings) {
    if (const size_t bin = posting >> kPositionBits; has_bitmap_[bin]) {
      set_bit(bitmaps + offsets[bin], static_cast<Slot>(posting));
    } else {
      positions[offsets[bin]++] = static_cast<Slot>(posting);
    }
  }
  for (const auto& [entries, slot] : rows.duplicate_lists) {
    set_bit(list_lengths - bitmap_stride, slot);
  }
  index_.blocks_[block] = {bitmaps, list_lengths, positions, rows.tile_count, bytes, hash_elements(bytes, 0)};
}

}  // namespace driftless
