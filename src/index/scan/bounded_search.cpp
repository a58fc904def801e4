#include "index/scan/bounded_search.h"

#include "index/scan/scan_workspace.h"
#include "index/scan/search.h"

namespace driftless {

std::optional<BoundedResult> bound_last_distance(IndexQuery query, const SearchScope& scope,
                                                 WorkCost max_cost) {
  thread_local const auto workspace =
      std::make_unique<ScanWorkspace>(get_supported_instruction_sets().back());
  const std::unique_ptr<Search> search = Search::create(std::move(query), scope);
  search->is_bounded = true;
  const int32_t initial_distance = search->collector.get_max_distance();
  for (WorkCost cost{}; !search->error && search->needs_step() && cost < max_cost;) {
    search->run_step(cost, max_cost, *workspace);
  }
  const int32_t distance = search->collector.get_max_distance();
  if (search->error || distance == initial_distance) {
    return std::nullopt;
  }
  return BoundedResult{static_cast<uint32_t>(distance), search->collector.make_hits().value_or(IndexHits())};
}

}  // namespace driftless
