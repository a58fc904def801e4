#include "search/coordinator.h"

#include <algorithm>

#include "common/hash.h"
#include "search/floor_check.h"
#include "search/scan_plan.h"

namespace driftless {
namespace {

// A scan leaves the remaining time divided by this to the fetch.
constexpr int kFetchReserveDivisor = 6;

// Returns the time since the previous call for the same search.
Duration end_stage(TimePoint now, TimePoint& stage_start_time) {
  return now - std::exchange(stage_start_time, now);
}

}  // namespace

SearchCoordinator::SearchCoordinator(const SearchOptions& options)
    : options_(options), chooser_(options.objective), calls_(options, chooser_, actions_), queue_(options) {}

SearchId SearchCoordinator::submit(TimePoint now, SearchJob job, FloorState floor_state) {
  const SearchId id{++submitted_count_};
  next_check_time_ =
      std::min({next_check_time_, job.deadline, now + options_.objective.get_check_interval()});
  ScanLimits limits = plan_scan(job);
  searches_.emplace(id, Search{std::make_shared<const SearchJob>(std::move(job)),
                               std::move(limits),
                               now,
                               {},
                               floor_state == FloorState::kUnconfirmed});
  queue_.add_search(now, id, searches_.at(id).job);
  return id;
}

bool SearchCoordinator::confirm_floors(TimePoint now, SearchId id, EpochFloorsPointer floors) {
  finish_rounds(now);
  const auto entry = searches_.find(id);
  Round* round = calls_.find_round(id);
  if (entry == searches_.end() || (round != nullptr && round->kind != RoundKind::kScan)) {
    return false;
  }
  Search& search = entry->second;
  search.awaits_floors = false;
  const std::vector<ShardId> raised_shards = list_raised_shards(*search.job->epoch_floors, floors.get());
  if (!raised_shards.empty()) {
    auto job = std::make_shared<SearchJob>(*search.job);
    job->epoch_floors = std::move(floors);
    search.job = std::move(job);
  }
  if (round != nullptr) {
    round->plan.job = search.job;
    calls_.release_round(now, *round, raised_shards);
  }
  return true;
}

std::vector<SearchAction> SearchCoordinator::poll(TimePoint now) {
  if (now >= next_check_time_) {
    check_timers(now);
  }
  do {
    finish_rounds(now);
    while (auto batch = queue_.take_due_batch(now, calls_.is_idle())) {
      send_batch(now, std::move(*batch));
    }
    calls_.send_requests(now);
  } while (calls_.has_finished_rounds());
  return std::exchange(actions_, {});
}

TimePoint SearchCoordinator::get_wakeup_time() const {
  return std::min({searches_.empty() ? TimePoint::max() : next_check_time_,
                   queue_.get_due_time(calls_.is_idle()), calls_.get_late_send_time()});
}

void SearchCoordinator::check_timers(TimePoint now) {
  calls_.check_timers(now);
  finish_rounds(now);
  next_check_time_ = now + options_.objective.get_check_interval();
  for (auto entry = searches_.begin(); entry != searches_.end();) {
    const auto& [id, search] = *entry++;
    if (search.job->request->cancellation.stop_requested()) {
      finish_search(id, make_error(ErrorCode::kTimeout, "the client has disconnected"));
    } else if (now >= search.job->deadline) {
      finish_search(id, make_error(ErrorCode::kOverloaded, "the search cannot end within timeout_ms={}",
                                   search.job->request->timeout.count()));
    } else {
      next_check_time_ = std::min(next_check_time_, search.job->deadline);
    }
  }
}

void SearchCoordinator::send_batch(TimePoint now, Batch batch) {
  std::erase_if(batch.searches, [this](SearchId id) { return !searches_.contains(id); });
  if (batch.searches.empty()) {
    return;
  }
  const BatchTargets targets = select_nodes(now, chooser_, *batch.job, batch.searches.size());
  Duration node_latency = Duration::max();
  for (const BatchTargets::Target& target : targets.targets) {
    node_latency =
        std::min(node_latency, chooser_.get_load(*batch.job->routes, target.node).get_mean_latency());
  }
  start_scans(now, batch, targets);
  queue_.record_requests(now, targets.targets.size(), calls_.take_backlog_count(targets.targets.size()),
                         node_latency);
}

void SearchCoordinator::start_scans(TimePoint now, const Batch& batch, const BatchTargets& targets) {
  std::vector<Round*> rounds;
  for (const SearchId id : batch.searches) {
    Search& search = searches_.at(id);
    search.result.answer.times.batch += end_stage(now, search.stage_start_time);
    const TimePoint deadline = search.job->deadline - (search.job->deadline - now) / kFetchReserveDivisor;
    rounds.push_back(&calls_.add_round({.search = id,
                                        .plan = {search.job, search.limits, deadline},
                                        .coverage = ShardCoverage(batch.job->routes, targets.all_sets),
                                        .start_time = now,
                                        .is_confirmed = search.result.is_confirmed,
                                        .awaits_floors = search.awaits_floors}));
  }
  send_first_requests(now, calls_, targets, rounds);
}

void SearchCoordinator::finish_rounds(TimePoint now) {
  for (Round& round : calls_.take_finished_rounds()) {
    Search& search = searches_.at(round.search);
    if (round.kind == RoundKind::kScan) {
      finish_scan(now, search, round);
    } else {
      finish_fetch(now, search, round);
    }
  }
}

void SearchCoordinator::finish_scan(TimePoint now, Search& search, Round& round) {
  if (!round.status) {
    finish_search(round.search, round.status);
    return;
  }
  const SearchJob& job = *search.job;
  UnverifiedAnswer& result = search.result;
  SearchAnswer& answer = result.answer;
  answer.times.scan += end_stage(now, search.stage_start_time);
  answer.times.node += round.max_node_time;
  result.is_confirmed = round.is_confirmed;
  std::vector<SearchHit> members = merge_member_hits(*job.request, round.coverage.get_hit_lists());
  std::vector<SearchHit> hits = merge_hits(job, round.coverage.get_hit_lists());
  // With collapse by text, each list has all that can win.
  if (round.threshold && !job.request->collapse &&
      (hits.size() < job.request->k || round.threshold->precedes(hits.back()))) {
    Result<ScanLimits> limits = plan_repeated_scan(job, search.limits, hits);
    if (!limits) {
      finish_search(round.search, tl::unexpected(limits.error()));
      return;
    }
    search.limits = std::move(*limits);
    answer.times.has_repeated_scan = true;
    queue_.add_search(now, round.search, search.job);
    return;
  }
  result.routes = round.coverage.get_routes();
  answer.hits = std::move(hits);
  std::ranges::move(members, std::back_inserter(answer.hits));
  answer.space = job.space;
  answer.shard_count = result.routes->shard_map.get_shards().size();
  answer.excluded = std::move(round.exclusions);
  complete_texts(now, round.search, search);
}

void SearchCoordinator::complete_texts(TimePoint now, SearchId id, Search& search) {
  const SearchJob& job = *search.job;
  const RouteTablePointer& routes = search.result.routes;
  const std::vector<SearchHit>& hits = search.result.answer.hits;
  std::vector<FetchedText> texts;
  for (size_t index = 0; index < hits.size(); ++index) {
    if (hits[index].text.empty()) {
      texts.push_back(
          {{routes->find_shard(hits[index].id), hits[index].version, hash_bytes(hits[index].id)}, index});
    }
  }
  if (texts.empty()) {
    finish_search(id, {});
    return;
  }
  auto groups = std::make_shared<ShardSetList>();
  for (const FetchedText& text : texts) {
    groups->push_back(routes->get_group(text.reference.shard));
  }
  std::ranges::sort(*groups);
  groups->erase(std::ranges::unique(*groups).begin(), groups->end());
  Round& round = calls_.add_round({id,
                                   RoundKind::kFetch,
                                   {search.job, search.limits, job.deadline},
                                   ShardCoverage(routes, std::move(groups)),
                                   now,
                                   std::move(texts)});
  std::ranges::for_each(round.coverage.get_sets(),
                        std::bind_front(&ShardCoverage::watch_set, &round.coverage));
}

void SearchCoordinator::finish_fetch(TimePoint now, Search& search, Round& round) {
  search.result.answer.times.fetch += end_stage(now, search.stage_start_time);
  for (FetchedText& text : round.texts) {
    SearchHit& hit = search.result.answer.hits[text.hit_index];
    hit.text = SharedText(std::move(text.content.text));
    hit.metadata = SharedText(std::move(text.content.metadata));
  }
  if (!round.status) {
    finish_search(round.search, round.status);
  } else if (!round.exclusions.empty()) {
    finish_search(round.search,
                  make_error(ErrorCode::kUnavailable, "no replica returned the text of a scanned version"));
  } else {
    complete_texts(now, round.search, search);
  }
}

void SearchCoordinator::finish_search(SearchId id, const Status& status) {
  calls_.cancel_round(id);
  const auto entry = searches_.extract(id);
  actions_.emplace_back(FinishSearch{id, status.map([&] { return std::move(entry.mapped().result); })});
}

}  // namespace driftless
