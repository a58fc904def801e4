#include "index/scan/cohort.h"

#include "index/scan/seeding.h"

namespace driftless {

Cohort::Cohort(std::vector<Submission> submissions) : submissions_(std::move(submissions)) {
  for (const Submission& submission : submissions_) {
    size_t row_count = 0;
    bool has_layouts = false;
    for (const IndexSnapshotPointer& snapshot : submission.snapshots) {
      row_count += snapshot->get_row_count();
      has_layouts |= !snapshot->get_layouts().empty();
    }
    max_row_count_ = std::max(max_row_count_, row_count);
    for (const IndexQuery& query : submission.queries) {
      searches_.emplace_back(query, submission.snapshots).method =
          has_layouts ? SearchMethod::kPruned : SearchMethod::kExhaustive;
    }
  }
}

ScanTasks Cohort::plan_filtering() {
  for (Search& search : searches_) {
    const Filter* filter = search.query.filter.get();
    if (filter == nullptr || filter->conditions.empty()) {
      continue;
    }
    auto group = std::ranges::find_if(filter_groups_, [&](const FilterGroup& other) {
      return other.filter == filter || *other.filter == *filter;
    });
    if (group == filter_groups_.end()) {
      group = filter_groups_.insert(group, {filter});
    }
    group->searches.push_back(&search);
  }
  ScanTasks tasks;
  for (FilterGroup& group : filter_groups_) {
    tasks.emplace_back([&group](ScanWorkspace& workspace) { apply_filter(group, workspace); });
  }
  return tasks;
}

ScanTasks Cohort::plan_seeding() {
  for (Search& search : searches_) {
    if (search.method == SearchMethod::kPruned) {
      seeded_searches_.push_back(&search);
    }
  }
  ScanTasks tasks;
  for (std::span<Search* const> remaining = seeded_searches_; !remaining.empty();) {
    size_t count = 1;
    while (count < std::min(kLaneCount, remaining.size()) &&
           std::ranges::equal(remaining[count]->snapshots, remaining.front()->snapshots)) {
      ++count;
    }
    tasks.emplace_back([searches = remaining.first(count)](ScanWorkspace& workspace) {
      seed_searches(searches, workspace);
    });
    remaining = remaining.subspan(count);
  }
  return tasks;
}

void Cohort::deliver_results() {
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
