#include "index/attributes/table_batch.h"

#include <numeric>

namespace driftless {
namespace {

constexpr WorkCost kTableCost{100};
constexpr WorkCost kIntervalCost{150};
constexpr WorkCost kPostingCost{1};
constexpr WorkCost kOrdinalTestCost{5};

// The interval of one value ends in the block where it begins, or in the next.
bool needs_end_search(const AttributeInterval& interval) {
  return !interval.end.starts_with(interval.begin);
}

// A radix sort, because comparing random runs mispredicts every second branch.
void sort_runs(std::span<uint16_t> runs, std::vector<uint16_t>& buffer) {
  constexpr size_t kMinRadixSortedCount = 20;
  if (runs.size() < kMinRadixSortedCount) {
    std::ranges::sort(runs);
    return;
  }
  if (std::ranges::is_sorted(runs)) {
    return;
  }
  buffer.resize(std::max(buffer.size(), runs.size()));
  std::span<uint16_t> source = runs;
  std::span<uint16_t> target = std::span(buffer).first(runs.size());
  for (const int shift : {0, 8}) {
    std::array<uint32_t, 256> offsets{};
    for (const uint16_t run : source) {
      ++offsets[run >> shift & 0xFF];
    }
    std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
    for (const uint16_t run : source) {
      target[offsets[run >> shift & 0xFF]++] = run;
    }
    std::swap(source, target);
  }
}

}  // namespace

void TableBatch::find_ranges(const Condition& condition, WorkCost& cost) {
  searches_.clear();
  ranges_.clear();
  for (Member& member : members_) {
    const AttributeDictionary& dictionary = member.table->dictionary_;
    member.fields = dictionary.find_fields(condition.fields);
    member.first_search = searches_.size();
    for (uint32_t field = member.fields.begin; field < member.fields.end; ++field) {
      for (const AttributeInterval& interval : condition.intervals) {
        searches_.emplace_back(dictionary, field, interval.begin);
        if (needs_end_search(interval)) {
          searches_.emplace_back(dictionary, field, interval.end);
        }
      }
    }
  }
  for (bool is_searching = true; std::exchange(is_searching, false);) {
    for (AttributeDictionary::BlockSearch& search : searches_) {
      is_searching |= search.advance_search();
    }
  }
  std::ranges::for_each(searches_, &AttributeDictionary::BlockSearch::prefetch_entries);
  for (Member& member : members_) {
    member.range_indexes.begin = ranges_.size();
    const AttributeDictionary::BlockSearch* search = searches_.data() + member.first_search;
    for (uint32_t field = member.fields.begin; field < member.fields.end; ++field) {
      for (const AttributeInterval& interval : condition.intervals) {
        const auto* end_search = search + (needs_end_search(interval) ? 1 : 0);
        member.table->dictionary_.find_searched_attributes(field, interval, *search, *end_search, ranges_);
        search = end_search + 1;
      }
    }
    member.range_indexes.end = ranges_.size();
  }
  cost += kTableCost * members_.size() + kIntervalCost * searches_.size();
}

size_t TableBatch::look_up_condition(std::span<const AttributeTable* const> tables,
                                     const Condition& condition, WorkCost& cost) {
  members_.clear();
  for (const AttributeTable* table : tables) {
    table->dictionary_.prefetch_fields();
    members_.push_back({table, members_.size()});
  }
  find_ranges(condition, cost);
  std::erase_if(members_, [](const Member& member) { return member.range_indexes.get_size() == 0; });
  size_t run_count = 0;
  for (const Member& member : members_) {
    for (const AttributeRange& range : get_ranges(member)) {
      member.table->prefetch_postings(range);
      run_count += member.table->has_bitmap(range) ? member.table->get_runs().get_run_count()
                                                   : range.postings.get_size();
    }
  }
  return run_count;
}

void TableBatch::select_runs(WorkCost& cost) {
  runs_.clear();
  for (Member& member : members_) {
    const AttributeTable& table = *member.table;
    const std::span<const AttributeRange> ranges = get_ranges(member);
    member.run_indexes.begin = runs_.size();
    // A bitmap also removes the duplicates of a run that has several of the attributes.
    if (std::ranges::any_of(ranges, std::bind_front(&AttributeTable::has_bitmap, &table)) ||
        ((ranges.size() > 1 || ranges.front().ordinals.get_size() > 1) &&
         table.create_reader(member.fields).may_have_several_attributes())) {
      RowBitmap bitmap(table.get_runs().get_run_count());
      for (const AttributeRange& range : ranges) {
        table.insert_runs(range, bitmap);
      }
      bitmap.visit_rows([&](uint32_t run) { runs_.push_back(run); });
    } else {
      for (const AttributeRange& range : ranges) {
        runs_.insert(runs_.end(), table.postings_.begin() + range.postings.begin,
                     table.postings_.begin() + range.postings.end);
      }
    }
    member.run_indexes.end = runs_.size();
  }
  cost += kPostingCost * runs_.size();
}

void TableBatch::retain_runs(const Condition& condition, WorkCost& cost) {
  for (const Member& member : members_) {
    member.table->run_ordinals_.prefetch_columns();
  }
  find_ranges(condition, cost);
  const auto prefetch_ordinals = [&](const Member& member) {
    const RunOrdinals::Reader reader = member.table->create_reader(member.fields);
    for (const uint16_t run : get_runs(member)) {
      reader.prefetch_run(run);
    }
  };
  // The prefetches run ahead by about this many runs, so that their lines stay in the first-level cache.
  constexpr uint32_t kPrefetchedRunCount = 128;
  auto next_prefetched = members_.begin();
  for (Member& member : members_) {
    for (; next_prefetched != members_.end() &&
           next_prefetched->run_indexes.begin <= member.run_indexes.begin + kPrefetchedRunCount;
         ++next_prefetched) {
      prefetch_ordinals(*next_prefetched);
    }
    const RunOrdinals::Reader reader = member.table->create_reader(member.fields);
    const std::span<const AttributeRange> ranges = get_ranges(member);
    const std::span<uint16_t> runs = get_runs(member);
    uint32_t retained_count = 0;
    for (const uint16_t run : runs) {
      bool has_match = false;
      reader.visit_ordinals(run, [&](uint32_t ordinal) { has_match |= contains_ordinal(ranges, ordinal); });
      runs[retained_count] = run;
      retained_count += has_match != condition.negated ? 1 : 0;
    }
    cost += kOrdinalTestCost * runs.size();
    member.run_indexes.end = member.run_indexes.begin + retained_count;
  }
  std::erase_if(members_, [](const Member& member) { return member.run_indexes.get_size() == 0; });
}

void TableBatch::visit_runs(absl::FunctionRef<void(size_t, std::span<const uint16_t>)> visit) {
  for (const Member& member : members_) {
    sort_runs(get_runs(member), sort_buffer_);
    visit(member.table_index, get_runs(member));
  }
}

}  // namespace driftless
