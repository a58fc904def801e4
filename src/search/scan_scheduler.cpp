#include "search/scan_scheduler.h"

#include <algorithm>
#include <bit>

#include "search/scan_plan.h"

namespace driftless {

void ScanScheduler::submit(TimePoint now, SearchId id, const SearchJobPointer& job) {
  budget_.record_search();
  start_scan(now, id,
             plan_scan(now, job, chooser_.get_choice(job->get_scan_routes()), chooser_.is_fetch_preferred()));
}

void ScanScheduler::start_scan(TimePoint now, SearchId id, ScanPlan plan) {
  if (plan.job->slice && waiting_searches_.empty()) {
    next_batch_time_ = now + options_.get_turn_duration() + options_.objective.get_turn_margin();
  }
  const RouteTable& routes = plan.job->get_scan_routes();
  const size_t shard_count = plan.job->slice ? plan.job->slice->shards->size() : routes.shards.size();
  ScanRound round(*plan.job, shard_count);
  scans_.emplace(id, Scan{id, std::move(plan), std::move(round)});
  waiting_searches_.push_back(id);
}

void ScanScheduler::cancel_search(SearchId id) {
  const auto scan = scans_.extract(id);
  if (!scan) {
    return;
  }
  std::erase(waiting_searches_, id);
  queued_retries_.erase(id);
  visit_open_queries(scan.mapped(), [this](CallId call_id, Call& call, uint32_t query_index) {
    close_query(call, call.queries[query_index]);
    queued_cancellations_.try_emplace(call_id, CancelScan{call_id, call.peer.address})
        .first->second.query_indexes.push_back(query_index);
  });
}

void ScanScheduler::visit_open_queries(const Scan& scan,
                                       absl::FunctionRef<void(CallId, Call&, uint32_t query_index)> visit) {
  if (scan.open_query_count == 0) {
    return;
  }
  for (const auto& [call_id, query_index] : scan.query_locations) {
    if (const auto call = calls_.find(call_id);
        call != calls_.end() && call->second.queries[query_index].scan != nullptr) {
      visit(call_id, call->second, query_index);
    }
  }
}

ScanScheduler::Scan& ScanScheduler::close_query(Call& call, Query& query) {
  call.load->release_units(call.shards.size());
  --query.scan->open_query_count;
  return *std::exchange(query.scan, nullptr);
}

void ScanScheduler::receive_replies(TimePoint now, CallId call_id, std::vector<QueryReply> replies) {
  Call& call = calls_.at(call_id);
  call.load->record_message(now);
  for (QueryReply& reply : replies) {
    if (call.queries.at(reply.query_index).scan != nullptr) {
      receive_reply(now, call, std::move(reply));
    }
  }
}

void ScanScheduler::receive_reply(TimePoint now, Call& call, QueryReply reply) {
  Scan& scan = close_query(call, call.queries[reply.query_index]);
  const Status status = !reply.rejection.empty()
                            ? make_error(ErrorCode::kInvalidArgument, "{}", reply.rejection)
                            : scan.plan.job->request->reserve_memory(count_hit_bytes(reply.hits));
  if (!status) {
    fail_scan(scan.id, status.error());
    return;
  }
  if (reply.excluded.size() < call.shards.size()) {
    call.load->record_latency(now, call.request, call.shards.size());
    chooser_.record_reply(now, now - call.request.send_time, call.shards.size(), reply.shard_row_count);
  }
  const RouteTable& routes = scan.plan.job->get_scan_routes();
  for (const ShardExclusion& refusal : reply.excluded) {
    if (!routes.is_aggregation_tier || !scan.plan.job->routes->get_route(refusal.shard).expected_exclusion) {
      chooser_.record_refusal(now, refusal.shard, call.peer);
    }
  }
  if (!routes.is_aggregation_tier) {
    for (SearchHit& hit : reply.hits) {
      hit.replica_index =
          std::countr_zero(routes.get_route(routes.find_shard(hit.id)).get_replica_bit(call.node));
    }
  }
  const ScanPlan& plan = (*call.plans)[reply.query_index];
  HitList list{std::move(reply.hits), plan.k, plan.max_distance};
  advance_scan(now, scan, scan.round.record_reply(call.node, call.shards, std::move(list), reply.excluded));
}

void ScanScheduler::record_timing(TimePoint now, CallId call_id, PeerTiming timing) {
  const Call& call = calls_.at(call_id);
  chooser_.record_round_trip(now - call.request.send_time - timing.elapsed);
  if (!call.plans->empty() && call.plans->front().job->get_scan_routes().is_aggregation_tier) {
    chooser_.get_turn_clock().record_arrival(call.peer, call.request.send_time, timing.arrival_time);
  }
}

void ScanScheduler::end_call(TimePoint now, CallId call_id, const Status& status) {
  Call call = std::move(calls_.extract(call_id).mapped());
  queued_cancellations_.erase(call_id);
  call.load->record_end(now, status);
  for (Query& query : call.queries) {
    if (query.scan != nullptr) {
      Scan& scan = close_query(call, query);
      advance_scan(now, scan,
                   scan.round.record_failure(call.node, call.shards,
                                             status ? ErrorCode::kUnavailable : status.error().code));
    }
  }
}

void ScanScheduler::advance_scan(TimePoint now, Scan& scan, std::span<const ShardId> unserved_shards) {
  if (scan.round.get_open_count() == 0) {
    finish_scan(now, scan);
    return;
  }
  queue_retry(scan.id, unserved_shards);
  const double open_share = scan.compute_share(scan.round.get_open_count());
  if (!scan.median_latency && open_share <= 0.5) {
    scan.median_latency = now - *scan.batch_time;
  }
}

void ScanScheduler::report_likely_winners(Scan& scan) {
  if (scan.plan.job->request->is_collapsed()) {
    return;
  }
  LikelyWinners event{scan.id};
  for (const SearchHit* hit : select_best_hits(scan.round.get_hit_lists(), scan.plan.job->get_text_count())) {
    if (hit->text.empty()) {
      event.hits.push_back(*hit);
    }
  }
  events_.likely_winners.push_back(std::move(event));
}

void ScanScheduler::finish_scan(TimePoint now, Scan& scan) {
  const SearchId id = scan.id;
  visit_open_queries(scan, [&](CallId /*call_id*/, Call& call, uint32_t /*query_index*/) {
    scan.round.track_request(call.node, call.shards);
    // The age of an unanswered query is a lower bound, so a short deadline says nothing about the peer.
    if (now - call.request.send_time > call.load->get_mean_latency()) {
      call.load->record_latency(now, call.request, call.shards.size());
    }
  });
  std::vector<ShardExclusion> exclusions = scan.round.list_exclusions();
  for (ShardExclusion& exclusion : exclusions) {
    if (may_exclude(now, scan, exclusion.shard)) {
      continue;
    }
    if (!scan.plan.job->slice || exclusion.reason == proto::EXCLUSION_OVERLOADED) {
      fail_scan(id, make_overload_error(exclusion.shard));
      return;
    }
    exclusion.reason = proto::EXCLUSION_DELAYED;  // The requesting gateway decides.
  }
  std::optional<std::vector<SearchHit>> hits = merge_hits(scan.plan, scan.round.get_hit_lists());
  if (!hits) {
    Result<ScanPlan> plan = plan_repeated_scan(now, scan.plan);
    if (!plan) {
      fail_scan(id, plan.error());
      return;
    }
    cancel_search(id);
    start_scan(now, id, std::move(*plan));
    return;
  }
  const SearchJob& job = *scan.plan.job;
  events_.outcomes.push_back(
      {id,
       SearchAnswer{std::move(*hits), job.space, static_cast<uint32_t>(job.routes->shards.size()),
                    std::move(exclusions)},
       *scan.batch_time});
  cancel_search(id);
}

bool ScanScheduler::may_exclude(TimePoint now, const Scan& scan, ShardId shard) {
  return scan.round.may_exclude(
      shard, chooser_.find_replicas(now, scan.plan.job->get_scan_routes(), shard, &PeerLoad::is_down));
}

void ScanScheduler::fail_scan(SearchId id, Error error) {
  events_.outcomes.push_back({id, tl::unexpected(std::move(error))});
  cancel_search(id);
}

void ScanScheduler::check_timers(TimePoint now) {
  budget_.record_check();
  for (auto entry = scans_.begin(); entry != scans_.end();) {
    auto& [id, scan] = *entry++;
    for (const ShardId shard : scan.suspect_shards) {
      const RouteTable& routes = scan.plan.job->get_scan_routes();
      if (routes.get_route(shard).expected_exclusion == proto::EXCLUSION_UNREACHABLE
              ? chooser_.is_majority_down(now, routes, shard)
              : may_exclude(now, scan, shard) &&
                    scan.round.have_others_refused(
                        shard, chooser_.find_replicas(now, routes, shard, &PeerLoad::is_stalled))) {
        scan.round.close_shard(shard);
      }
    }
    if (scan.batch_time && (now >= scan.plan.deadline || scan.round.get_open_count() == 0)) {
      finish_scan(now, scan);
    } else if (now >= scan.backoff_end_time) {
      queue_retry(id, std::exchange(scan.backoff_shards, {}));
    }
  }
  for (auto& [call_id, call] : calls_) {
    hedge_call(now, call);
  }
}

void ScanScheduler::send_requests(TimePoint now) {
  if (now >= get_next_batch_time()) {
    send_batches(now);
  }
  send_retries(now);
  for (NodeRoute& peer : chooser_.take_probe_targets()) {
    start_call(now, {.peer = std::move(peer), .plans = std::make_shared<std::vector<ScanPlan>>()}, {},
               CallPurpose::kProbe);
  }
  for (auto& [call_id, cancellation] : std::exchange(queued_cancellations_, {})) {
    outbox_.actions.emplace_back(std::move(cancellation));
  }
}

}  // namespace driftless
