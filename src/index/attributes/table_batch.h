// Evaluates a narrow filter on several attribute tables, with lists of runs instead of bitmaps.
//
// One table costs a chain of dependent cache misses and little else. So each step runs for all tables before
// the next, and prefetches what that one reads.
#pragma once

#include "index/attributes/attribute_table.h"

namespace driftless {

// Not thread-safe. It reuses its buffers.
class TableBatch {
 public:
  // The tables are not damaged, and outlive the next call. Returns how many runs select_runs() will list at
  // most. condition is not negated.
  size_t look_up_condition(std::span<const AttributeTable* const> tables, const Condition& condition,
                           WorkCost& cost);
  // Selects the runs that satisfy that condition.
  void select_runs(WorkCost& cost);
  // Keeps the selected runs that satisfy a further condition.
  void retain_runs(const Condition& condition, WorkCost& cost);

  // table_index refers to the argument of look_up_condition(). The runs are distinct, and ascend.
  void visit_runs(absl::FunctionRef<void(size_t table_index, std::span<const uint16_t> runs)> visit);

 private:
  // A table that may still have accepted runs.
  struct Member {
    const AttributeTable* table = nullptr;
    size_t table_index = 0;
    OrdinalRange fields;         // Of the current condition, like the next two.
    size_t first_search = 0;     // In searches_.
    OrdinalRange range_indexes;  // In ranges_.
    OrdinalRange run_indexes;    // In runs_.
  };

  void find_ranges(const Condition& condition, WorkCost& cost);
  std::span<const AttributeRange> get_ranges(const Member& member) const {
    return std::span(ranges_).subspan(member.range_indexes.begin, member.range_indexes.get_size());
  }
  std::span<uint16_t> get_runs(const Member& member) {
    return std::span(runs_).subspan(member.run_indexes.begin, member.run_indexes.get_size());
  }

  std::vector<Member> members_;
  std::vector<AttributeDictionary::BlockSearch> searches_;
  std::vector<AttributeRange> ranges_;
  std::vector<uint16_t> runs_;
  std::vector<uint16_t> sort_buffer_;
};

}  // namespace driftless
