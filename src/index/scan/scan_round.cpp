#include "index/scan/scan_round.h"

#include <ranges>

#include "index/scan/seeding.h"

namespace driftless {
namespace {

constexpr size_t kTaskClusterCount = 8;
// Seeding fewer searches per task spreads a small round over the threads.
constexpr size_t kMinSeedingTaskCount = 8;
constexpr size_t kMinSeedingSearchCount = 4;

}  // namespace

ScanRound::ScanRound(std::vector<Submission> submissions, const Kernels& kernels)
    : submissions_(std::move(submissions)), kernels_(kernels) {
  for (const Submission& submission : submissions_) {
    for (const IndexQuery& query : submission.queries) {
      searches_.emplace_back(query, submission.snapshots);
    }
  }
}

std::vector<ScanTask> ScanRound::plan_next_phase() {
  constexpr std::array<void (ScanRound::*)(std::vector<ScanTask>&), kPhaseCount> kPlanners = {
      &ScanRound::plan_filtering, &ScanRound::plan_seeding, &ScanRound::plan_scanning};
  std::vector<ScanTask> tasks;
  while (tasks.empty() && next_phase_ < kPhaseCount) {
    (this->*kPlanners[next_phase_++])(tasks);
  }
  return tasks;
}

void ScanRound::plan_filtering(std::vector<ScanTask>& tasks) {
  for (Search& search : searches_) {
    const Filter* filter = search.query.filter.get();
    if (filter == nullptr || filter->conditions.empty()) {
      continue;
    }
    const auto group = std::ranges::find_if(filter_groups_, [&](const FilterGroup& other) {
      return other.filter == filter || *other.filter == *filter;
    });
    (group != filter_groups_.end() ? *group : filter_groups_.emplace_back(FilterGroup{filter}))
        .searches.push_back(&search);
  }
  for (FilterGroup& group : filter_groups_) {
    tasks.emplace_back([&group](ScanWorkspace& workspace) { apply_filter(group, workspace); });
  }
}

void ScanRound::plan_seeding(std::vector<ScanTask>& tasks) {
  const auto has_layouts = [](const IndexSnapshotPointer& snapshot) {
    return !snapshot->get_layouts().empty();
  };
  for (Search& search : searches_) {
    if (search.method == SearchMethod::kPruned && std::ranges::any_of(search.snapshots, has_layouts)) {
      pruned_searches_.push_back(&search);
    }
  }
  const size_t max_count =
      std::clamp(pruned_searches_.size() / kMinSeedingTaskCount, kMinSeedingSearchCount, kLaneCount);
  for (std::span<Search* const> remaining = pruned_searches_; !remaining.empty();) {
    size_t count = 1;
    while (count < std::min(max_count, remaining.size()) &&
           std::ranges::equal(remaining[count]->snapshots, remaining.front()->snapshots)) {
      ++count;
    }
    tasks.emplace_back([searches = remaining.first(count)](ScanWorkspace& workspace) {
      seed_searches(searches, workspace);
    });
    remaining = remaining.subspan(count);
  }
}

void ScanRound::join_scans(Search& search, const IndexSnapshot& snapshot) {
  RowPosition scan_begin = 0;
  if (search.method == SearchMethod::kPruned) {
    for (const LayoutView& view : snapshot.get_layouts()) {
      std::unique_ptr<LayoutScan>& scan = layout_scans_[view.layout.get()];
      if (!scan) {
        scan = std::make_unique<LayoutScan>();
      }
      scan->add_search(search, view);
      scan_begin = view.layout->positions.end;
    }
  }
  for (const SegmentView& view : std::views::reverse(snapshot.get_segments())) {
    const uint32_t first_row = find_row(view, scan_begin);
    if (first_row == view.row_count) {
      break;
    }
    segment_scans_.try_emplace({view.segment.get(), first_row}, first_row)
        .first->second.add_search(search, view);
  }
}

// The clusters that are near to some search come first, because they tighten its maximum distance.
void ScanRound::order_cluster_visits() {
  absl::flat_hash_map<const Cluster*, size_t> ranks;
  for (const Search* search : pruned_searches_) {
    for (size_t rank = 0; rank < search->nearest_clusters.size(); ++rank) {
      size_t& best_rank = ranks.try_emplace(search->nearest_clusters[rank], rank).first->second;
      best_rank = std::min(best_rank, rank);
    }
  }
  std::vector<ClusterVisit> other_visits;
  for (const auto& [layout, scan] : layout_scans_) {
    for (const Cluster& cluster : layout->clusters) {
      if (const auto rank = ranks.find(&cluster); rank != ranks.end()) {
        cluster_visits_.push_back({rank->second, scan.get(), &cluster});
      } else {
        other_visits.push_back({0, scan.get(), &cluster});
      }
    }
  }
  std::ranges::sort(cluster_visits_, {}, &ClusterVisit::rank);
  cluster_visits_.insert(cluster_visits_.end(), other_visits.begin(), other_visits.end());
}

void ScanRound::plan_scanning(std::vector<ScanTask>& tasks) {
  choose_search_methods(pruned_searches_, kernels_);
  for (Search& search : searches_) {
    if (search.method != SearchMethod::kListed) {
      for (const IndexSnapshotPointer& snapshot : search.snapshots) {
        join_scans(search, *snapshot);
      }
    }
  }
  // The longest tasks go first, so that the threads finish together.
  for (const auto& [key, scan] : segment_scans_) {
    tasks.emplace_back([&scan = scan](ScanWorkspace& workspace) { scan.run(workspace); });
  }
  order_cluster_visits();
  for (size_t first = 0; first < cluster_visits_.size(); first += kTaskClusterCount) {
    const auto visits = std::span(cluster_visits_)
                            .subspan(first, std::min(kTaskClusterCount, cluster_visits_.size() - first));
    tasks.emplace_back([visits](ScanWorkspace& workspace) {
      for (size_t index = 0; index < visits.size(); ++index) {
        const Cluster* upcoming = index + 1 < visits.size() ? visits[index + 1].cluster : nullptr;
        visits[index].scan->scan_cluster(*visits[index].cluster, upcoming, workspace);
      }
    });
  }
}

void ScanRound::deliver_results() {
  auto search = searches_.begin();
  for (Submission& submission : submissions_) {
    std::vector<IndexHits> results(submission.queries.size());
    for (IndexHits& hits : results) {
      hits = (search++)->collector.make_hits();
    }
    submission.on_result(std::move(results));
  }
}

}  // namespace driftless
