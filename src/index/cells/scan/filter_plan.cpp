#include "index/cells/scan/filter_plan.h"

#include <cmath>

namespace driftless {
namespace {

// The costs of applying a condition to a block.
constexpr double kConditionNs = 80;
constexpr double kRangeNs = 40;
constexpr double kListedPositionNs = 0.5;
constexpr double kMaskTileNs = 0.2;
constexpr double kBitmapLineNs = 6;

// What a search saves by removing candidates. Before stage 1, these are means over all tiles or cell ranges
// of a partition: for bounding their groups, and for listing the tiles that pass.
constexpr double kUnboundedTileNs = 2;
constexpr double kRangeGroupNs = 15;
constexpr double kListedTileNs = 2;
// A condition that saves this much more is probably applied after stage 2, and so is prefetched too.
constexpr double kPrefetchTileNs = 4;
constexpr double kSeedTileRowsNs = 120;
// After stage 2, for a tile and for its rows; after stage 3, for a row; and after stage 4.
constexpr double kSelectedTileNs = 50;
constexpr double kSelectedTileRowsNs = 30;
constexpr double kSelectedRowNs = 60;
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
// A DirectScan is faster than the kernels up to this share of a layout's rows, plus kMinDirectRowCount, and
// for a conjunction up to the second. Up to the third share, the slots of a conjunction's runs make masks
// faster than its conditions do. journal/filters-by-document.md and node-processor-time.md have the
// measurements.
constexpr double kMaxDirectShare = 0.0005;
constexpr double kMaxDirectConjunctionShare = 0.001;
constexpr double kMaxSlotFilterShare = 0.003;
constexpr double kMinDirectRowCount = 100;
// A filter counts as a conjunction if its first condition keeps this many times the rows that all keep. Its
// masks then read far more positions than they keep.
constexpr double kMinConjunctionRatio = 4;

WorkCost round_cost(double nanoseconds) {
  return WorkCost(std::llround(nanoseconds));
}

double estimate_condition_ns(const IndexedCondition& condition, size_t block_tile_count, size_t tile_count) {
  const auto block_tiles = static_cast<double>(block_tile_count);
  const auto tiles = static_cast<double>(tile_count);
  const size_t bitmap_count = condition.bitmaps.size() + (condition.bins.is_negated ? 1 : 0);
  const double position_count = condition.listed_count_per_tile * block_tiles;
  return kConditionNs + kRangeNs * static_cast<double>(condition.bins.ranges.size()) +
         kListedPositionNs * position_count + kMaskTileNs * block_tiles +
         kBitmapLineNs * static_cast<double>(bitmap_count) * std::min(tiles, block_tiles / kLineTileCount);
}

size_t count_scanned_tiles(const PartitionScan& scan) {
  return std::min<size_t>(scan.partition->tile_count, kWordTileCount * std::popcount(scan.word_mask));
}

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

FilterPlan::FilterPlan(Search& search) : search_(search) {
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
    for (double share = 1; PlannedCondition & planned : layout.conditions) {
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
    layouts_[index].slot_filter.emplace(get_cell_layout(layout.view->layout),
                                        list_accepted_runs(layout, filter));
  }
  cost += round_cost(kLocatedRowNs * accepted_count);
}

void FilterPlan::select_runs(WorkCost& cost) {
  for (size_t index = 0; index < layouts_.size(); ++index) {
    LayoutPlan& plan = layouts_[index];
    plan.direct_runs.reset();
    if (plan.is_empty || plan.conditions.empty() || !plan.index->has_runs() ||
        search_.filter->has_all_bitmaps()) {
      continue;
    }
    const CellLayout& layout = get_cell_layout(search_.layouts[index].view->layout);
    const auto row_count = static_cast<double>(layout.row_count);
    const bool is_conjunction =
        plan.conditions.front().kept_row_share > kMinConjunctionRatio * plan.conditions.back().kept_row_share;
    const double max_direct_count =
        (is_conjunction ? kMaxDirectConjunctionShare : kMaxDirectShare) * row_count + kMinDirectRowCount;
    const double max_listed_count =
        std::max(max_direct_count, is_conjunction ? kMaxSlotFilterShare * row_count : 0);
    if (plan.conditions.back().kept_row_share * row_count > max_listed_count) {
      continue;
    }
    absl::InlinedVector<const IndexedCondition*, kMaxPlannedConditionCount> conditions;
    for (const PlannedCondition& planned : plan.conditions) {
      conditions.push_back(&planned.condition);
      cost += round_cost(plan.index->get_run_share() *
                         estimate_condition_ns(planned.condition, layout.row_count / kTileRowCount,
                                               layout.row_count / kTileRowCount));
    }
    std::optional<std::vector<RowRun>> runs =
        plan.index->select_runs(conditions, static_cast<size_t>(2 * max_listed_count));
    if (!runs) {
      continue;
    }
    if (const auto count = static_cast<double>(count_run_rows(*runs)); count <= max_direct_count) {
      plan.direct_runs = std::move(runs);
    } else if (is_conjunction) {
      plan.slot_filter.emplace(layout, *runs);
      cost += round_cost(kLocatedRowNs * count);
    }
  }
}

const std::vector<RowRun>* FilterPlan::find_direct_runs(size_t layout_index) const {
  const std::optional<std::vector<RowRun>>& runs = layouts_[layout_index].direct_runs;
  return runs ? &*runs : nullptr;
}

bool FilterPlan::may_have_rows(size_t layout_index, const Partition& partition) const {
  const LayoutPlan& layout = layouts_[layout_index];
  return !layout.is_empty && (!layout.slot_filter ||
                              !layout.slot_filter->get_slots(partition, 0, partition.count_words()).empty());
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

bool FilterPlan::restrict_block(const LayoutPlan& layout, size_t block, Savings savings, BlockMask& mask,
                                WorkCost& cost) {
  const size_t first_index = mask.applied_count;
  size_t tile_count = mask.count_tiles();
  mask.applied_count = choose_condition_count(layout, block, first_index, tile_count, savings);
  for (size_t index = first_index; index < mask.applied_count && tile_count > 0; ++index) {
    const IndexedCondition& condition = layout.conditions[index].condition;
    cost += round_cost(estimate_condition_ns(condition, layout.index->get_tile_count(block), tile_count));
    layout.index->apply_condition(condition, block, mask);
    tile_count = mask.count_tiles();
  }
  return mask.applied_count > first_index;
}

void FilterPlan::prefetch_partitions(std::span<const PartitionScan> scans) const {
  for (const PartitionScan& scan : scans) {
    const LayoutPlan& layout = layouts_[scan.layout_index];
    if (layout.slot_filter) {
      continue;
    }
    Savings savings = estimate_initial_savings(scan);
    savings.tile_ns += kPrefetchTileNs * static_cast<double>(count_scanned_tiles(scan));
    const size_t count =
        choose_condition_count(layout, scan.partition_index, 0, count_scanned_tiles(scan), savings);
    for (const PlannedCondition& planned : std::span(layout.conditions).first(count)) {
      layout.index->prefetch_condition(planned.condition, scan.partition_index);
    }
  }
}

void FilterPlan::restrict_partitions(std::span<PartitionScan> scans, bool is_seeding,
                                     CellWorkspace& workspace, WorkCost& cost) const {
  for (size_t index = 0; PartitionScan & scan : scans) {
    const LayoutPlan& layout = layouts_[scan.layout_index];
    BlockMask& mask = workspace.masks[index++];
    mask.reset_tiles(scan.partition->tile_count);
    mask.retain_words(scan.word_mask);
    if (layout.slot_filter) {
      const std::span<const Slot> slots = layout.slot_filter->get_slots(
          *scan.partition, std::countr_zero(scan.word_mask), std::bit_width(scan.word_mask));
      cost += round_cost(kConditionNs + kListedPositionNs * static_cast<double>(slots.size()));
      mask.retain_positions({&slots, 1});
      mask.applied_count = layout.conditions.size();
    } else {
      Savings savings = estimate_initial_savings(scan);
      savings.row_ns = is_seeding ? kSeedTileRowsNs * static_cast<double>(count_scanned_tiles(scan)) : 0;
      restrict_block(layout, scan.partition_index, savings, mask, cost);
    }
    scan.word_mask = mask.get_words();
  }
}

void FilterPlan::restrict_tiles(CellWorkspace& workspace, WorkCost& cost) const {
  using GroupCandidate = CellWorkspace::GroupCandidate;
  const auto get_word = [&](const GroupCandidate& group) -> auto& {
    return workspace.words[group.word_index];
  };
  const auto restrict_groups = [&](std::span<GroupCandidate> groups) {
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
    if (restrict_block(layout, scan.partition_index,
                       {.tile_ns = kSelectedTileNs * tile_count, .row_ns = kSelectedTileRowsNs * tile_count},
                       mask, cost)) {
      for (GroupCandidate& group : groups) {
        group.lanes &= mask.tiles[get_word(group).word] >> group.first_tile;
      }
    }
  };
  visit_groups(
      std::span(workspace.groups.data(), workspace.group_count),
      [&](const GroupCandidate& group) { return get_word(group).scan; }, restrict_groups);
}

void FilterPlan::restrict_rows(std::span<const PartitionScan> scans, CellWorkspace& workspace,
                               std::vector<RowCandidates>& rows, WorkCost& cost) const {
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
    if (restrict_block(layout, scan.partition_index, {.row_ns = kSelectedRowNs * row_count}, mask, cost)) {
      for (RowCandidates& tile : tiles) {
        tile.lanes &= mask.get_lanes(tile.tile);
      }
    }
  });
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
    restrict_block(layout, block, {.row_ns = kTestedRowNs * test_count}, *mask, cost);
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
