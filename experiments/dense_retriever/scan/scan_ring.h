// The circular order in which the shared scan visits all layouts and uncovered rows of a node.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <vector>

#include "index/dense/scan/dense_search.h"

namespace driftless {

struct ScheduledSearch;

// Consecutive clusters of one layout, or rows of one segment, and the searches that visit them together.
struct Sector {
  struct Member {
    ScheduledSearch* search;
    size_t source_index;  // In Search::layouts, or in Search::first_uncovered_rows.
  };

  bool is_layout = false;
  size_t begin = 0;
  size_t end = 0;
  std::vector<Member> members;
};

// A search joins at the cursor, and so has seen all its rows after one rotation. Not thread-safe.
class ScanRing {
 public:
  bool is_empty() const { return sources_.empty(); }
  // Returns the number of sectors that search has to visit.
  size_t add_search(ScheduledSearch* owner, const DenseSearch& search);
  // Returns the number of sectors that it has not visited.
  size_t remove_search(const ScheduledSearch* owner);

  // Moves the cursor past the next sector that a runnable search has yet to visit, and sets sector to it.
  // Returns false if there is none. Other searches visit that sector in a later rotation.
  bool take_sector(absl::FunctionRef<bool(const ScheduledSearch*)> is_runnable, Sector& sector);

 private:
  // A layout, or a segment from one row on.
  struct SourceKey {
    uintptr_t address = 0;
    uint32_t first_row = 0;
    auto operator<=>(const SourceKey&) const = default;
  };

  struct Visitor {
    Sector::Member member;
    uint64_t unvisited_sectors;  // One bit each. Never zero.
  };

  struct Source {
    const DenseLayout* layout = nullptr;
    std::vector<Visitor> visitors;  // Never empty.
  };

  std::map<SourceKey, Source> sources_;
  SourceKey cursor_source_;
  uint64_t sectors_after_cursor_ = 0;  // Of that source, one bit each.
};

}  // namespace driftless
