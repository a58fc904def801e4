#include "index/cells/scan/row_weigher.h"

#include "index/cells/layout/cell_layout.h"

namespace driftless {
namespace {

constexpr size_t kRowsPerSelectionCost = 32;
constexpr WorkCost kSelectedRowCost{3};
constexpr WorkCost kWeighedRowCost{5};
constexpr WorkCost kPostingListCost{50};

// From this many rows of a partition on, its posting lists save more TLB misses than they add.
constexpr uint32_t kMinWeighedRowCount = 8;
// Posting lists are loaded this many partitions before they are read, and their locations twice as many.
constexpr size_t kPrefetchedPartitionCount = 4;

}  // namespace

size_t RowWeigher::assign_rows(const CellLayout& layout, const RowLevels& source, uint8_t min_level,
                               uint8_t max_level, WorkCost& cost) {
  row_indexes_.clear();
  source.select_rows(min_level, max_level, kernels_, row_indexes_);
  cost += WorkCost(source.get_row_count() / kRowsPerSelectionCost) + kSelectedRowCost * row_indexes_.size();
  const uint32_t* const word_partitions = layout.word_partitions.data();
  std::vector<uint32_t> row_counts(layout.first_tiles.size());
  for (const uint32_t row_index : row_indexes_) {
    ++row_counts[word_partitions[source.get_slot(row_index) / kWordSlotCount]];
  }
  size_t ungrouped_count = 0;
  for (const uint32_t count : row_counts) {
    ungrouped_count += count < kMinWeighedRowCount ? count : 0;
  }
  weighed_rows_.resize(ungrouped_count + 1);
  const uint8_t* const weights = word_weights_.get_weights(source.get_layout_index(), 0);
  const uint32_t* row_index = row_indexes_.data();
  for (size_t count = 0; count < ungrouped_count; ++row_index) {
    const uint32_t word = source.get_slot(*row_index) / kWordSlotCount;
    const uint32_t partition = word_partitions[word];
    weighed_rows_[count] = {
        *row_index, UINT16_MAX,
        weights[partition * kMaxPartitionWordCount + word - layout.first_tiles[partition] / kWordTileCount]};
    count += row_counts[partition] < kMinWeighedRowCount ? 1 : 0;
  }
  weighed_rows_.pop_back();
  partitions_.clear();
  next_row_ = next_partition_ = listed_partition_count_ = prefetched_partition_count_ = 0;
  if (ungrouped_count < row_indexes_.size()) {
    group_rows(layout, source, row_counts);
  }
  return row_indexes_.size();
}

void RowWeigher::group_rows(const CellLayout& layout, const RowLevels& source,
                            std::span<const uint32_t> row_counts) {
  listed_rows_.resize(row_indexes_.size());
  std::vector<ListedRow*> group_ends(row_counts.size());
  ListedRow* next_group = listed_rows_.data();
  partitions_.reserve(std::min(row_counts.size(), row_indexes_.size() / kMinWeighedRowCount));
  for (size_t index = 0; index < row_counts.size(); next_group += row_counts[index++]) {
    group_ends[index] = next_group;
    if (row_counts[index] >= kMinWeighedRowCount && source.find_partition(index) != nullptr) {
      PartitionRows& partition = partitions_.emplace_back();
      partition.rows = {next_group, row_counts[index]};
      partition.scan.partition = source.find_partition(index);
      partition.scan.layout_index = source.get_layout_index();
      partition.scan.partition_index = index;
    }
  }
  const uint32_t* const word_partitions = layout.word_partitions.data();
  const uint32_t* const first_tiles = layout.first_tiles.data();
  for (const uint32_t row_index : row_indexes_) {
    const uint32_t slot = source.get_slot(row_index);
    const uint32_t partition = word_partitions[slot / kWordSlotCount];
    *group_ends[partition]++ = {row_index, static_cast<Slot>(slot - first_tiles[partition] * kTileRowCount),
                                source.get_level(row_index)};
  }
}

void RowWeigher::prefetch_posting_lists() {
  const auto visit_terms = [&](const PartitionScan& scan, const auto& visit) {
    for (size_t term = 0; term < query_.query.terms.size(); ++term) {
      if ((word_weights_.get_term_words(term, scan.layout_index, scan.partition_index) & scan.word_mask) !=
          0) {
        visit(term, query_.query.terms[term].key);
      }
    }
  };
  const auto get_end = [&](size_t distance) {
    return std::min(partitions_.size(), next_partition_ + distance);
  };
  while (prefetched_partition_count_ < get_end(2 * kPrefetchedPartitionCount)) {
    auto& [rows, scan] = partitions_[prefetched_partition_count_++];
    uint32_t word_mask = 0;
    for (const ListedRow row : rows) {
      word_mask |= 1U << row.slot / kWordSlotCount;
    }
    scan.word_mask = word_mask;
    visit_terms(scan, [&, &scan = scan](size_t term, TermKey key) {
      word_weights_.prefetch_list_location(term, key, scan.layout_index, scan.partition_index,
                                           *scan.partition);
    });
  }
  while (listed_partition_count_ < get_end(kPrefetchedPartitionCount)) {
    PartitionScan& scan = partitions_[listed_partition_count_++].scan;
    std::fill_n(scan.lists.begin(), query_.query.terms.size(), PostingList{});
    visit_terms(scan, [&](size_t term, TermKey key) {
      scan.lists[term] =
          word_weights_.find_list(term, key, scan.layout_index, scan.partition_index, *scan.partition);
      scan.lists[term].prefetch_header();
    });
  }
}

std::span<const WeighedRow> RowWeigher::take_rows(size_t max_count, int32_t min_score, WorkCost& cost) {
  if (next_row_ == weighed_rows_.size()) {
    weighed_rows_.clear();
    next_row_ = 0;
  }
  // A step also ends if few rows pass.
  for (size_t read_count = 0; weighed_rows_.size() - next_row_ < max_count && read_count < 16 * max_count &&
                              next_partition_ < partitions_.size();
       ++next_partition_) {
    prefetch_posting_lists();
    const auto& [rows, scan] = partitions_[next_partition_];
    const size_t old_count = weighed_rows_.size();
    weighed_rows_.resize(old_count + rows.size());
    weighed_rows_.resize(
        old_count + kernels_.weigh_rows(scan, rows,
                                        word_weights_.get_weights(scan.layout_index, scan.partition_index),
                                        query_, min_score, &weighed_rows_[old_count]));
    read_count += rows.size();
    cost += kPostingListCost * query_.query.terms.size() + kWeighedRowCost * rows.size();
  }
  const size_t count = std::min(max_count, weighed_rows_.size() - next_row_);
  return std::span(weighed_rows_).subspan(std::exchange(next_row_, next_row_ + count), count);
}

}  // namespace driftless
