#include "index/cells/scan/filter_plan.h"

#include <cmath>

namespace driftless {
namespace {

// The costs of applying a condition to a block.
constexpr double kConditionNs = 80;
constexpr double kRangeNs = 40;
constexpr double kListedPositionNs = 0.5;
constexpr double kSkippedPositionNs = 0.3;  // In a sparse mask, plus the next for each in its tiles.
constexpr double kMaskedPositionNs = 0.8;
constexpr double kMaskLineNs = 1.6;
constexpr double kBitmapLineNs = 3.5;

// What a search saves by removing candidates. Before stage 1, these are means over all tiles or cell ranges
// of a partition: for bounding their groups, and for listing the tiles that pass.
constexpr double kUnboundedTileNs = 2;
constexpr double kRangeGroupNs = 15;
constexpr double kListedTileNs = 2;
constexpr double kSeedTileRowsNs = 120;
// After stage 2, for a tile and for its rows; after stage 3, for a row; and after stage 4.
constexpr double kSelectedTileNs = 60;
constexpr double kSelectedTileRowsNs = 50;
constexpr double kSelectedRowNs = 200;
constexpr double kTestedRowNs = 700;

// Of one interval in one layout.
constexpr WorkCost kIntervalLookupCost{400};
// A condition that takes longer to look up waits until rejected rows have cost the difference.
constexpr WorkCost kMaxInitialLookupCost = std::chrono::microseconds(500);
constexpr size_t kPrefetchedLayoutCount = 16;
// Further conditions are left to the row tests.
constexpr size_t kMaxPlannedConditionCount = 8;
// For finding the slot of a row in the bitmaps.
constexpr double kLocatedRowNs = 8;
// A DirectScan is faster than the kernels up to this share of a layout's rows, plus kMinDirectRowCount. The
// share grows with the time that all conditions take in one full block, up to the last.
// journal/conjunctions.md has the measurements.
constexpr double kBaseDirectShare = 0.0003;
constexpr double kDirectSharePerMaskNs = 2e-7;
constexpr double kMaxDirectShare = 0.0007;
constexpr double kMinDirectRowCount = 100;
// Masks from the slots of runs cost time for each accepted row, and more if its word is read. For each such
// word, they save a share of the time that the conditions take in a full block, beyond that of one narrow
// condition.
constexpr double kMaxSlotFilterShare = 0.01;
constexpr double kListedRowNs = 2.5;
constexpr double kSortedRowNs = 3;
constexpr double kSavedMaskSharePerWord = 0.1;
constexpr double kSlotMaskNs = 600;
constexpr double kMaxSavedMaskNs = 2000;
// An estimate takes the conditions for independent. Once the runs are known, their cost has been spent, so
// they may have this many times the rows at which they would have been chosen.
constexpr double kMaxRunRowExcess = 1.5;

WorkCost round_cost(double nanoseconds) {
  return WorkCost(std::llround(nanoseconds));
}

double estimate_condition_ns(const IndexedCondition& condition, size_t block_tile_count, size_t tile_count) {
  const auto block_tiles = static_cast<double>(block_tile_count);
  const auto tiles = static_cast<double>(tile_count);
  const size_t bitmap_count = condition.bitmaps.size() + (condition.bins.is_negated ? 1 : 0);
  const double position_count = condition.listed_count_per_tile * block_tiles;
  return kConditionNs + kRangeNs * static_cast<double>(condition.bins.ranges.size()) +
         std::min(kListedPositionNs, kSkippedPositionNs + kMaskedPositionNs * tiles / block_tiles) *
             position_count +
         (kMaskLineNs + kBitmapLineNs * static_cast<double>(bitmap_count)) *
             std::min(tiles, block_tiles / kLineTileCount);
}

size_t count_scanned_tiles(const PartitionScan& scan) {
  return std::min<size_t>(scan.partition->tile_count, kWordTileCount * std::popcount(scan.word_mask));
}

// A partition to whose mask further conditions will be applied, and its candidates.
template <typename Candidate>
struct PendingBlock {
  const PartitionScan* scan;
  BlockMask* mask;
  std::span<Candidate> candidates;
  size_t condition_count;
};
template <typename Candidate>
using PendingBlocks = absl::InlinedVector<PendingBlock<Candidate>, CellWorkspace::kMaxBatchSize>;

// Calls visit with each sequence of elements that have one key.
template <typename Element, typename GetKey, typename Visitor>
void visit_groups(std::span<Element> elements, const GetKey& get_key, const Visitor& visit) {
  for (size_t begin = 0, end = 1; begin < elements.size(); ++end) {
    if (end == elements.size() ||
        std::invoke(get_key, elements[end]) != std::invoke(get_key, elements[begin])) {
      visit(elements.subspan(begin, end - begin));
      begin = end;
    }
  }
}

}  // namespace

FilterPlan::FilterPlan(Search& search, const CellKernels& kernels) : search_(search), kernels_(kernels) {
  layouts_.reserve(search.layouts.size());
  for (const SearchLayout& layout : search.layouts) {
    layouts_.push_back({&get_cell_layout(layout.view->layout).filter_index});
  }
  if (!search.filter->has_all_bitmaps()) {
    for (const Condition& condition : search.query.filter->conditions) {
      unread_conditions_.push_back(&condition);
    }
    std::ranges::sort(unread_conditions_, std::greater(),
                      [](const Condition* condition) { return condition->intervals.size(); });
    schedule_next_step();
  }
}

void FilterPlan::schedule_next_step() {
  if (layouts_.empty()) {
    unread_conditions_.clear();
  }
  next_step_test_cost_ =
      unread_conditions_.empty()
          ? rejected_test_cost_ +
                search_.filter->estimate_bitmap_cost(search_.row_count - search_.foreign_row_count)
          : kIntervalLookupCost * std::ssize(unread_conditions_.back()->intervals) * std::ssize(layouts_) -
                kMaxInitialLookupCost;
}

void FilterPlan::run_step(WorkCost& cost, WorkCost max_cost) {
  if (!unread_conditions_.empty()) {
    look_up_next_condition(cost);
    return;
  }
  search_.filter->build_bitmaps(cost, max_cost);
  if (search_.filter->has_all_bitmaps()) {
    finish_bitmaps(cost);
  }
}

void FilterPlan::look_up_next_condition(WorkCost& cost) {
  const Condition& condition = *unread_conditions_.back();
  if (next_layout_ % kPrefetchedLayoutCount == 0) {
    std::vector<const FilterIndex*> indexes(std::min(kPrefetchedLayoutCount, layouts_.size() - next_layout_));
    std::ranges::transform(std::span(layouts_).subspan(next_layout_, indexes.size()), indexes.begin(),
                           &LayoutPlan::index);
    FilterIndex::prefetch_lookups(indexes, condition);
  }
  LayoutPlan& layout = layouts_[next_layout_];
  cost += kIntervalLookupCost * std::ssize(condition.intervals);
  std::optional<IndexedCondition> indexed = layout.is_empty || layout.index->is_damaged()
                                                ? std::nullopt
                                                : layout.index->look_up_condition(condition);
  if (indexed && indexed->bins.ranges.empty() && indexed->bitmaps.empty()) {
    layout.is_empty = !indexed->bins.is_negated;
  } else if (indexed) {
    layout.conditions.push_back({std::move(*indexed)});
    // The one that removes the most rows for its cost comes first.
    std::ranges::sort(layout.conditions, {}, [](const PlannedCondition& planned) {
      return std::log(planned.condition.kept_share) /
             estimate_condition_ns(planned.condition, kMaxPartitionTileCount, kMaxPartitionTileCount);
    });
    layout.conditions.resize(std::min(layout.conditions.size(), kMaxPlannedConditionCount));
    layout.mask_ns = 0;
    for (double share = 1; PlannedCondition & planned : layout.conditions) {
      layout.mask_ns +=
          estimate_condition_ns(planned.condition, kMaxPartitionTileCount, kMaxPartitionTileCount);
      planned.kept_row_share = share *= planned.condition.kept_share;
      const double tile_exponent = layout.index->get_mean_tile_row_count() * std::log(1 - share);
      planned.kept_tile_share = 1 - std::exp(tile_exponent);
      planned.kept_group_share = 1 - std::exp(kGroupTileCount * tile_exponent);
    }
    layout.slot_filter.reset();
    duplicate_masks_.clear();
  }
  if (++next_layout_ < layouts_.size()) {
    return;
  }
  next_layout_ = 0;
  unread_conditions_.pop_back();
  double accepted_count = 0;
  for (size_t index = 0; const LayoutPlan& plan : layouts_) {
    const double share = plan.is_empty             ? 0
                         : plan.conditions.empty() ? 1
                                                   : plan.conditions.back().kept_row_share;
    accepted_count += share * static_cast<double>(search_.layouts[index++].view->layout->row_count);
  }
  accepted_share_ = accepted_count / static_cast<double>(search_.row_count);
  schedule_next_step();
}

void FilterPlan::finish_bitmaps(WorkCost& cost) {
  next_step_test_cost_ = WorkCost::max();
  const RowFilter& filter = *search_.filter;
  const auto accepted_count = static_cast<double>(filter.get_accepted_row_count());
  accepted_share_ = accepted_count / static_cast<double>(std::max<size_t>(1, search_.row_count));
  // Without their slots, the scan finds about k / accepted_share_ matches.
  if (kLocatedRowNs * accepted_count * accepted_share_ >
      kTestedRowNs * search_.query.get_likely_hit_count()) {
    return;
  }
  for (size_t index = 0; index < layouts_.size(); ++index) {
    const SearchLayout& layout = search_.layouts[index];
    const CellLayout& cells = get_cell_layout(layout.view->layout);
    layouts_[index].slot_filter.emplace(cells, list_accepted_runs(layout, filter),
                                        std::vector<uint8_t>(cells.word_partitions.size(), 1));
  }
  cost += round_cost(kLocatedRowNs * accepted_count);
}

std::optional<double> FilterPlan::estimate_run_rows(size_t layout_index) const {
  const LayoutPlan& plan = layouts_[layout_index];
  if (plan.is_empty || plan.conditions.empty() || !plan.index->has_runs() ||
      search_.filter->has_all_bitmaps()) {
    return std::nullopt;
  }
  return plan.conditions.back().kept_row_share *
         static_cast<double>(search_.layouts[layout_index].view->layout->row_count);
}

std::optional<std::vector<RowRun>> FilterPlan::find_runs(size_t layout_index, double row_count,
                                                         WorkCost& cost) const {
  const LayoutPlan& plan = layouts_[layout_index];
  absl::InlinedVector<const IndexedCondition*, kMaxPlannedConditionCount> conditions;
  for (const PlannedCondition& planned : plan.conditions) {
    conditions.push_back(&planned.condition);
  }
  cost += round_cost(plan.mask_ns * plan.index->get_run_block_count());
  return plan.index->select_runs(conditions, static_cast<size_t>(kMaxRunRowExcess * row_count), kernels_);
}

void FilterPlan::select_runs(WorkCost& cost) {
  for (size_t index = 0; index < layouts_.size(); ++index) {
    LayoutPlan& plan = layouts_[index];
    const double max_count =
        std::min(kMaxDirectShare, kBaseDirectShare + kDirectSharePerMaskNs * plan.mask_ns) *
            static_cast<double>(search_.layouts[index].view->layout->row_count) +
        kMinDirectRowCount;
    const std::optional<double> count = estimate_run_rows(index);
    plan.direct_runs = count && *count <= max_count ? find_runs(index, max_count, cost) : std::nullopt;
  }
}

bool FilterPlan::may_select_slots() const {
  return !search_.is_bounded && std::ranges::any_of(layouts_, [](const LayoutPlan& plan) {
    return !plan.conditions.empty() && plan.conditions.back().kept_row_share < kMaxSlotFilterShare;
  });
}

void FilterPlan::select_slots(std::span<const RangeWords> words, WorkCost& cost) {
  visit_groups(
      words, [](const RangeWords& range) { return range.range.source->layout_index; },
      [&](std::span<const RangeWords> layout_words) { select_layout_slots(layout_words, cost); });
}

void FilterPlan::select_layout_slots(std::span<const RangeWords> words, WorkCost& cost) {
  const size_t index = words.front().range.source->layout_index;
  LayoutPlan& plan = layouts_[index];
  const std::optional<double> row_count = estimate_run_rows(index);
  if (!row_count || plan.slot_filter) {
    return;
  }
  const CellLayout& layout = get_cell_layout(search_.layouts[index].view->layout);
  double word_count = 0;
  for (const RangeWords& range : words) {
    word_count += std::popcount(range.words);
  }

  const double saved_ns =
      word_count * kSavedMaskSharePerWord * (std::min(plan.mask_ns, kMaxSavedMaskNs) - kSlotMaskNs) -
      plan.mask_ns * plan.index->get_run_block_count();
  const double row_ns =
      kListedRowNs + kSortedRowNs * word_count / static_cast<double>(layout.word_partitions.size());
  if (row_ns * *row_count >= saved_ns) {
    return;
  }
  if (const std::optional<std::vector<RowRun>> runs = find_runs(index, saved_ns / row_ns, cost)) {
    std::vector<uint8_t> word_flags(layout.word_partitions.size());
    for (const RangeWords& range : words) {
      uint8_t* const flags =
          &word_flags[layout.first_tiles[range.range.summary->partition_index] / kWordTileCount];
      visit_bits(range.words, [flags](size_t word) { flags[word] = 1; });
    }
    plan.slot_filter.emplace(layout, *runs, word_flags);
    cost += round_cost(row_ns * static_cast<double>(count_run_rows(*runs)));
  }
}

const std::vector<RowRun>* FilterPlan::find_direct_runs(size_t layout_index) const {
  const std::optional<std::vector<RowRun>>& runs = layouts_[layout_index].direct_runs;
  return runs ? &*runs : nullptr;
}

bool FilterPlan::may_have_rows(size_t layout_index, size_t partition_index) const {
  const LayoutPlan& layout = layouts_[layout_index];
  return !layout.is_empty && (!layout.slot_filter || !layout.slot_filter->get_slots(partition_index).empty());
}

// A group is bounded once for each of its cells, so in a small layout about once for each tile.
FilterPlan::Savings FilterPlan::estimate_initial_savings(const PartitionScan& scan) {
  const auto tile_count = static_cast<double>(count_scanned_tiles(scan));
  return {.group_ns = kUnboundedTileNs * tile_count,
          .tile_ns = kListedTileNs * tile_count +
                     kRangeGroupNs * static_cast<double>(scan.partition->ranges.size())};
}

size_t FilterPlan::choose_condition_count(const LayoutPlan& layout, size_t block, size_t applied_count,
                                          size_t tile_count, Savings savings) {
  // An estimate of zero would make all further conditions look useless.
  constexpr double kMinShare = 1e-12;
  const auto get_share = [&](size_t count, double PlannedCondition::*share) {
    return count == 0 ? 1 : layout.conditions[count - 1].*share + kMinShare;
  };
  size_t best_count = applied_count;
  double best_gain_ns = 0;
  double cost_ns = 0;
  double tile_share = 1;
  for (size_t count = applied_count + 1; count <= layout.conditions.size(); ++count) {
    cost_ns +=
        estimate_condition_ns(layout.conditions[count - 1].condition, layout.index->get_tile_count(block),
                              static_cast<size_t>(tile_share * static_cast<double>(tile_count)));
    const auto get_kept_share = [&](double PlannedCondition::*share) {
      return get_share(count, share) / get_share(applied_count, share);
    };
    tile_share = get_kept_share(&PlannedCondition::kept_tile_share);
    if (const double gain_ns = savings.group_ns * (1 - get_kept_share(&PlannedCondition::kept_group_share)) +
                               savings.tile_ns * (1 - tile_share) +
                               savings.row_ns * (1 - get_kept_share(&PlannedCondition::kept_row_share)) -
                               cost_ns;
        gain_ns > best_gain_ns) {
      best_gain_ns = gain_ns;
      best_count = count;
    }
  }
  return best_count;
}

size_t FilterPlan::prepare_conditions(const LayoutPlan& layout, size_t block, Savings savings,
                                      const BlockMask& mask) {
  const size_t count = choose_condition_count(layout, block, mask.applied_count, mask.count_tiles(), savings);
  for (size_t index = mask.applied_count; index < count; ++index) {
    layout.index->prefetch_condition(layout.conditions[index].condition, block);
    layout.index->prefetch_bitmaps(layout.conditions[index].condition, block, mask);
  }
  return count;
}

void FilterPlan::restrict_block(const LayoutPlan& layout, size_t block, size_t condition_count,
                                BlockMask& mask, WorkCost& cost) const {
  for (size_t index = std::exchange(mask.applied_count, condition_count); index < condition_count; ++index) {
    const size_t tile_count = mask.count_tiles();
    if (tile_count == 0) {
      return;
    }
    const IndexedCondition& condition = layout.conditions[index].condition;
    cost += round_cost(estimate_condition_ns(condition, layout.index->get_tile_count(block), tile_count));
    kernels_.restrict_mask(layout.index->locate_condition(condition, block), mask);
  }
}

void FilterPlan::restrict_partitions(std::span<PartitionScan> scans, bool is_seeding,
                                     CellWorkspace& workspace, WorkCost& cost) const {
  std::array<size_t, CellWorkspace::kMaxBatchSize> condition_counts;
  for (size_t index = 0; index < scans.size(); ++index) {
    const PartitionScan& scan = scans[index];
    const LayoutPlan& layout = layouts_[scan.layout_index];
    BlockMask& mask = workspace.masks[index];
    mask.reset_tiles(scan.partition->tile_count);
    mask.retain_words(scan.word_mask);
    if (layout.slot_filter) {
      const std::span<const Slot> slots = layout.slot_filter->get_slots(scan.partition_index);
      cost += round_cost(kConditionNs + kListedPositionNs * static_cast<double>(slots.size()));
      kernels_.restrict_mask({.lists = {slots}}, mask);
      mask.applied_count = layout.conditions.size();
    }
    Savings savings = estimate_initial_savings(scan);
    savings.row_ns = is_seeding ? kSeedTileRowsNs * static_cast<double>(count_scanned_tiles(scan)) : 0;
    condition_counts[index] = prepare_conditions(layout, scan.partition_index, savings, mask);
  }
  for (size_t index = 0; index < scans.size(); ++index) {
    PartitionScan& scan = scans[index];
    restrict_block(layouts_[scan.layout_index], scan.partition_index, condition_counts[index],
                   workspace.masks[index], cost);
    scan.word_mask = workspace.masks[index].get_words();
  }
}

// The conditions of all blocks are loaded before the first is applied.
void FilterPlan::restrict_tiles(CellWorkspace& workspace, WorkCost& cost) const {
  using GroupCandidate = CellWorkspace::GroupCandidate;
  const auto get_word = [&](const GroupCandidate& group) -> auto& {
    return workspace.words[group.word_index];
  };
  PendingBlocks<GroupCandidate> pending_blocks;
  const auto prepare_groups = [&](std::span<GroupCandidate> groups) {
    const PartitionScan& scan = *get_word(groups.front()).scan;
    const LayoutPlan& layout = layouts_[scan.layout_index];
    BlockMask& mask = workspace.masks[get_word(groups.front()).batch_index];
    if (mask.applied_count == layout.conditions.size()) {
      return;
    }
    mask.tiles = {};
    for (const GroupCandidate& group : groups) {
      mask.tiles[get_word(group).word] |= uint64_t{group.lanes} << group.first_tile;
    }
    const auto tile_count = static_cast<double>(mask.count_tiles());
    const Savings savings{.tile_ns = kSelectedTileNs * tile_count,
                          .row_ns = kSelectedTileRowsNs * tile_count};
    if (const size_t count = prepare_conditions(layout, scan.partition_index, savings, mask);
        count > mask.applied_count) {
      pending_blocks.push_back({&scan, &mask, groups, count});
    }
  };
  visit_groups(
      std::span(workspace.groups.data(), workspace.group_count),
      [&](const GroupCandidate& group) { return get_word(group).scan; }, prepare_groups);
  for (const auto& [scan, mask, groups, condition_count] : pending_blocks) {
    restrict_block(layouts_[scan->layout_index], scan->partition_index, condition_count, *mask, cost);
    for (GroupCandidate& group : groups) {
      group.lanes &= mask->tiles[get_word(group).word] >> group.first_tile;
    }
  }
}

void FilterPlan::restrict_rows(std::span<const PartitionScan> scans, CellWorkspace& workspace,
                               std::vector<RowCandidates>& rows, WorkCost& cost) const {
  PendingBlocks<RowCandidates> pending_blocks;
  visit_groups(std::span(rows), &RowCandidates::scan, [&](std::span<RowCandidates> tiles) {
    const PartitionScan& scan = *tiles.front().scan;
    const LayoutPlan& layout = layouts_[scan.layout_index];
    BlockMask& mask = workspace.masks[&scan - scans.data()];
    if (mask.applied_count == layout.conditions.size()) {
      return;
    }
    double row_count = 0;
    for (const RowCandidates& tile : tiles) {
      row_count += std::popcount(tile.lanes);
    }
    mask.assign_tiles(tiles);
    if (const size_t count =
            prepare_conditions(layout, scan.partition_index, {.row_ns = kSelectedRowNs * row_count}, mask);
        count > mask.applied_count) {
      pending_blocks.push_back({&scan, &mask, tiles, count});
    }
  });
  for (const auto& [scan, mask, tiles, condition_count] : pending_blocks) {
    restrict_block(layouts_[scan->layout_index], scan->partition_index, condition_count, *mask, cost);
    for (RowCandidates& tile : tiles) {
      tile.lanes &= mask->get_lanes(tile.tile);
    }
  }
}

size_t FilterPlan::count_rejected_duplicates(const PartitionScan& scan, std::span<const LayoutEntry> rows,
                                             WorkCost& cost) {
  const LayoutPlan& layout = layouts_[scan.layout_index];
  if (layout.conditions.empty()) {
    return 0;
  }
  const size_t first_position =
      layout.index->locate_duplicates(scan.partition_index) + (rows.data() - scan.partition->duplicates);
  const size_t block = first_position / FilterIndex::kBlockPositionCount;
  std::unique_ptr<BlockMask>& mask = duplicate_masks_[{scan.layout_index, block}];
  if (!mask) {
    mask = std::make_unique_for_overwrite<BlockMask>();
    mask->reset_tiles(layout.index->get_tile_count(block));
  }
  if (mask->applied_count < layout.conditions.size()) {
    // Tests end once a list has given k hits.
    const double test_count =
        std::min(static_cast<double>(rows.size()),
                 search_.query.get_likely_hit_count() / layout.conditions.back().kept_row_share);
    restrict_block(layout, block,
                   prepare_conditions(layout, block, {.row_ns = kTestedRowNs * test_count}, *mask), *mask,
                   cost);
  }
  const size_t begin = first_position % FilterIndex::kBlockPositionCount;
  const size_t end = std::min(FilterIndex::kBlockPositionCount, begin + rows.size());
  size_t position = begin;
  for (; position < end; position += kTileRowCount - position % kTileRowCount) {
    if (const LaneMask lanes = mask->get_lanes(position / kTileRowCount) >> position % kTileRowCount;
        lanes != 0) {
      position += std::countr_zero(lanes);
      break;
    }
  }
  return std::min(position, end) - begin;
}

bool FilterPlan::accepts_row(SearchRow row, WorkCost& cost) {
  const WorkCost initial_cost = cost;
  const bool is_accepted = search_.filter->accepts_row(row, cost);
  rejected_test_cost_ += is_accepted ? WorkCost::zero() : cost - initial_cost + round_cost(kTestedRowNs);
  return is_accepted;
}

}  // namespace driftless
