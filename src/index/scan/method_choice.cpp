#include "index/scan/method_choice.h"

#include <algorithm>

namespace driftless {
namespace {

// Costs in nanoseconds per row.
// Reading a code from memory takes 10, but a pass lasts until the last search that joined it has finished.
constexpr double kPassNs = 18;
constexpr double kRunningPassNs = 11;    // If that pass is under way anyway.
constexpr double kFirstStagePassNs = 4;  // Reading the sketches that even easy searches need.
constexpr double kLaterStagePassNs = 9;  // Reading all others.
constexpr double kCandidateNs = 35;      // Comparing a candidate.
// In comparisons: the least median cost of pruned searches at which all of them are scanned instead.
constexpr double kMinReplacedCost = 0.7;

// In nanoseconds per row, as measured: running all stages costs about 1.6 comparisons, and an easy search
// 0.35.
double estimate_pruned_cost(const Search& search, const Kernels& kernels) {
  return search.candidate_share * kCandidateNs + (0.35 + 1.25 * search.stage_share) * kernels.comparison_ns;
}

// Returns how many of the hardest searches should share a pass over all codes.
size_t count_exhaustive_searches(std::span<Search* const> hardest_first, const Kernels& kernels) {
  size_t best_count = 0;
  double best_saving = 0;
  double pruned_cost = 0;
  double comparison_cost = 0;
  double max_stage_share = 0;
  bool is_pass_running = false;
  for (size_t count = 0; const Search* search : hardest_first) {
    const double cost = estimate_pruned_cost(*search, kernels);
    pruned_cost += cost;
    comparison_cost = static_cast<double>(get_panel_count(++count) * kLaneCount) * kernels.comparison_ns;
    max_stage_share = std::max(max_stage_share, search->stage_share);
    is_pass_running |= search->method == SearchMethod::kExhaustive;
    // Beside the pass over the sketches, this one delays all other searches. A cheap search would get a free
    // lane, but prolong it.
    if (const double saving = pruned_cost - kPassNs - comparison_cost;
        saving > best_saving && cost > kernels.comparison_ns) {
      best_saving = saving;
      best_count = count;
    }
  }
  // It can also replace that pass. A change costs both for a while, so it has to suit most searches.
  const double saving = pruned_cost + kFirstStagePassNs + max_stage_share * kLaterStagePassNs -
                        std::max(is_pass_running ? kRunningPassNs : kPassNs, comparison_cost);
  const bool are_most_hard =
      !hardest_first.empty() && estimate_pruned_cost(*hardest_first[hardest_first.size() / 2], kernels) >
                                    kMinReplacedCost * kernels.comparison_ns;
  return are_most_hard && saving > best_saving ? hardest_first.size() : best_count;
}

}  // namespace

void choose_search_methods(std::span<Search* const> new_searches, std::span<Search* const> running_searches,
                           const Kernels& kernels) {
  std::vector<Search*> hardest_first;
  for (const std::span<Search* const> searches : {new_searches, running_searches}) {
    std::ranges::copy_if(searches, std::back_inserter(hardest_first),
                         [](const Search* search) { return search->is_seeded; });
  }
  std::ranges::sort(hardest_first, std::greater(),
                    [&](const Search* search) { return estimate_pruned_cost(*search, kernels); });
  const size_t count = count_exhaustive_searches(hardest_first, kernels);
  for (Search* search : std::span(hardest_first).first(count)) {
    if (std::ranges::count(new_searches, search) > 0) {
      search->method = SearchMethod::kExhaustive;
    }
  }
}

}  // namespace driftless
