#include "gateway/search_batcher.h"

#include <algorithm>
#include <numeric>

#include "gateway/read_rounds.h"
#include "gateway/stage_metrics.h"

namespace driftless {
namespace {

constexpr std::chrono::microseconds kBaseTick{500};
// The part of a search's remaining time that a slow scan leaves to the fetch: a quarter, up to this much.
constexpr std::chrono::milliseconds kMaxFetchReserve{100};
// A hedge to another aggregator costs a batch on each of the slice's nodes.
constexpr double kAggregatorHedgeCost = 20;

// Returns how many of the searches, which are sorted by deadline, can share a batch with the first.
size_t count_compatible_searches(std::span<const EmbeddedSearch> searches) {
  const EmbeddedSearch& first = searches.front();
  BatchLimit limit({&first.plan, 1}, first.deadline);
  size_t count = 1;
  while (count < searches.size() && !first.is_direct && !searches[count].is_direct &&
         searches[count].space == first.space &&
         limit.try_add({&searches[count].plan, 1}, searches[count].deadline)) {
    ++count;
  }
  return count;
}

}  // namespace

struct SearchBatcher::Batch {
  std::vector<EmbeddedSearch> searches;  // Sorted by deadline.
  TopologyPointer topology;
  ScanOutcome scan;
  std::optional<Status> confirmation;
  std::vector<bool> awaits_fetch;  // Per search: whether the fetch has pointers to its hits.
  std::optional<Status> fetch;

  TimePoint get_deadline() const { return searches.front().deadline; }
};

SearchBatcher::SearchBatcher(const GatewayContext& context, const SearchOptions& options)
    : context_(context),
      replica_choice_(options.replica_choice),
      aggregator_hedge_policy_(options.hedge_budget_ratio / kAggregatorHedgeCost),
      scan_hedge_policy_(options.hedge_budget_ratio),
      fetch_hedge_policy_(options.hedge_budget_ratio),
      queue_(context.cluster_loop, options.tick, kBaseTick,
             std::bind_front(&SearchBatcher::flush_searches, this)) {}

void SearchBatcher::submit(EmbeddedSearch search) {
  queue_.push(std::move(search));
}

void SearchBatcher::flush_searches(std::vector<EmbeddedSearch> searches) {
  const TopologyPointer topology = context_.topology_source.get_topology().value();
  std::ranges::sort(searches, {}, &EmbeddedSearch::deadline);
  for (std::span remaining(searches); !remaining.empty();) {
    const auto batch = remaining.first(count_compatible_searches(remaining));
    start_batch({std::make_move_iterator(batch.begin()), std::make_move_iterator(batch.end())}, topology);
    remaining = remaining.subspan(batch.size());
  }
}

void SearchBatcher::start_batch(std::vector<EmbeddedSearch> searches, const TopologyPointer& topology) {
  const auto batch = std::make_shared<Batch>(Batch{.searches = std::move(searches), .topology = topology});
  const TimePoint start_time = Clock::now();
  const Duration remaining = batch->get_deadline() - start_time;
  if (remaining <= Duration::zero()) {
    for (EmbeddedSearch& search : batch->searches) {
      search.on_answer(make_error(ErrorCode::kTimeout, "the deadline passed before the scan"));
    }
    return;
  }
  count_search_batch(batch->searches.size());
  const EmbeddedSearch& first = batch->searches.front();
  ScanTask task{.space = first.space,
                .shards = std::vector<uint32_t>(topology->shards.size()),
                .avoided_replicas = first.avoided_replicas};
  std::iota(task.shards.begin(), task.shards.end(), 0);
  for (const EmbeddedSearch& search : batch->searches) {
    observe_stage(SearchStage::kTick, search.submission_time);
    task.plans.push_back(search.plan);
  }
  const TimePoint scan_deadline = batch->get_deadline() - std::min<Duration>(remaining / 4, kMaxFetchReserve);
  const bool is_aggregated = topology->aggregation_tier && !first.is_direct;
  // An aggregator has its own tick for the shards that it scans.
  const size_t direct_shard_count = is_aggregated ? 0 : task.shards.size();
  scan_shards({context_.cluster_loop, context_.read_client,
               is_aggregated ? aggregator_hedge_policy_ : scan_hedge_policy_,
               is_aggregated ? topology->aggregation_tier : topology, scan_deadline, replica_choice_},
              std::move(task), [this, batch, start_time, direct_shard_count](ScanOutcome outcome) {
                observe_stage(SearchStage::kScan, start_time);
                queue_.record_batch(outcome.request_count, direct_shard_count, Clock::now() - start_time);
                batch->scan = std::move(outcome);
                repeat_truncated_searches(*batch);
                fetch_winners(batch);
              });
  confirm_codes(batch);
}

void SearchBatcher::confirm_codes(const std::shared_ptr<Batch>& batch) {
  std::vector<std::string> texts;
  std::vector<Code> codes;
  for (const EmbeddedSearch& search : batch->searches) {
    texts.push_back(search.plan.request->query);
    codes.push_back(search.plan.code);
  }
  const TimePoint start_time = Clock::now();
  context_.drift.confirm_codes(
      context_.cluster_loop, context_.read_client, batch->searches.front().space, std::move(texts), codes,
      batch->get_deadline() - start_time, [this, batch, start_time](Status status) {
        context_.cluster_loop.dispatch([batch, start_time, status = std::move(status)] {
          observe_stage(SearchStage::kConfirm, start_time);
          batch->confirmation = status;
          deliver_answers(*batch);
        });
      });
}

void SearchBatcher::repeat_truncated_searches(Batch& batch) {
  for (size_t index = 0; index < batch.searches.size(); ++index) {
    if (batch.scan.results[index].is_complete) {
      continue;
    }
    EmbeddedSearch& search = batch.searches[index];
    if (batch.scan.results[index].has_too_many_ties || !widen_scan(search.plan)) {
      search.on_answer(tl::unexpected(make_tie_error()));
    } else {
      search.submission_time = Clock::now();
      submit(std::move(search));
    }
  }
}

void SearchBatcher::fetch_winners(const std::shared_ptr<Batch>& batch) {
  std::vector<SearchHit*> winners;
  for (MergedHits& result : batch->scan.results) {
    const size_t previous_count = winners.size();
    for (SearchHit& hit : result.hits) {
      if (hit.text.empty()) {
        winners.push_back(&hit);
      }
    }
    batch->awaits_fetch.push_back(winners.size() != previous_count);
  }
  if (!winners.empty()) {
    // The search is answered only after the round, so its reservation can cover the whole batch.
    const auto first_index = std::ranges::find(batch->awaits_fetch, true) - batch->awaits_fetch.begin();
    fetch_hits({context_.cluster_loop, context_.read_client, fetch_hedge_policy_, batch->topology,
                batch->get_deadline()},
               winners, batch->searches[first_index].plan.request->memory.get(),
               [batch, start_time = Clock::now()](const Status& status) {
                 observe_stage(SearchStage::kFetch, start_time);
                 batch->fetch = status;
                 deliver_answers(*batch);
               });
  }
  deliver_answers(*batch);
}

void SearchBatcher::deliver_answers(Batch& batch) {
  if (!batch.confirmation) {
    return;
  }
  for (size_t index = 0; index < batch.scan.results.size(); ++index) {
    EmbeddedSearch& search = batch.searches[index];
    MergedHits& result = batch.scan.results[index];
    if (!result.is_complete || !search.on_answer || (!batch.fetch && batch.awaits_fetch[index])) {
      continue;
    }
    auto on_answer = std::exchange(search.on_answer, nullptr);
    if (!*batch.confirmation) {
      on_answer(tl::unexpected(batch.confirmation->error()));
    } else if (batch.awaits_fetch[index] && !*batch.fetch) {
      on_answer(tl::unexpected(batch.fetch->error()));
    } else if (std::ranges::any_of(result.hits, &std::string::empty, &SearchHit::text)) {
      on_answer(make_error(ErrorCode::kConflict, "no replica returned the text of a scanned version"));
    } else {
      const auto shard_count = static_cast<uint32_t>(batch.topology->shards.size());
      on_answer(UnverifiedAnswer{{std::move(result.hits), search.space, shard_count, batch.scan.excluded},
                                 batch.topology});
    }
  }
}

}  // namespace driftless
