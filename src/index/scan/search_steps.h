// The work that a search shares with no other: planning, filtering, seeding, and its backlog.
#pragma once

#include "index/scan/scan_workspace.h"

namespace driftless {

// Neither function may overlap a step of the same search. Both may overlap its shared tasks.
bool needs_search_step(const Search& search);
// Works until share is exhausted or needs_search_step() is false.
void run_search_step(SearchShare& share, ScanWorkspace& workspace);

}  // namespace driftless
