// Evaluates a filter once for all searches of a round that use it.
#pragma once

#include "index/scan/search.h"

namespace driftless {

struct FilterGroup {
  const Filter* filter = nullptr;
  std::vector<Search*> searches;
  AcceptedRows accepted_rows;
};

// Points the searches to the rows that the filter accepts. If those are few, it completes the searches
// instead, by comparing just these rows.
void apply_filter(FilterGroup& group, ScanWorkspace& workspace);

}  // namespace driftless
