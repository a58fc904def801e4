#include "search/call_table.h"

#include <algorithm>
#include <functional>
#include <tuple>

#include "search/scan_plan.h"

namespace driftless {
namespace {

// A reply has a limited size, so this bounds the bytes that a scan's reply may queue behind.
constexpr size_t kMaxLargeFetchesPerPeer = 8;

// Until a request has taken this many times as long as most others, its reply is probably on its way.
constexpr double kLateThresholdRatio = 1.2;
// A node whose last request took less than this part of a round's median latency has no queue. If its reply
// is late, the network has delayed it, and would delay a threshold too.
constexpr double kMinQueuedNodeRatio = 0.5;

void lower_threshold(std::optional<HitPosition>& threshold, uint32_t distance, const std::string& id) {
  if (!threshold || std::tie(distance, id) < std::tie(threshold->distance, threshold->id)) {
    threshold = {distance, id};
  }
}

// Records the position up to which a reply to `limits` is complete.
void record_threshold(Round& round, const ScanLimits& limits, const QueryReply& reply) {
  const std::span hits(reply.hits.begin(),
                       std::ranges::partition_point(reply.hits, std::not_fn(&SearchHit::is_member)));
  if (hits.size() >= limits.k) {
    lower_threshold(round.threshold, hits.back().distance, hits.back().id);
  }
  for (const std::optional<HitPosition>* threshold : {&limits.threshold, &reply.threshold}) {
    if (*threshold) {
      lower_threshold(round.threshold, (*threshold)->distance, (*threshold)->id);
    }
  }
}

// No hit after the k-th of the replies so far can win.
std::optional<HitPosition> find_kth_position(Round& round) {
  return round.plan.job->request->is_collapsed()
             ? std::nullopt
             : find_position(round.coverage.get_hit_lists(), round.plan.limits.k);
}

// Such a threshold comes from other replies, so a late one would be little lower.
bool has_proven_threshold(const ScanPlan& plan) {
  return plan.limits.threshold && plan.limits.threshold->distance != plan.job->guessed_max_distance;
}

bool is_large_fetch(const Round& round) {
  return round.kind == RoundKind::kFetch && round.plan.limits.k > kMaxOrdinaryK;
}

}  // namespace

CallTable::CallTable(const SearchOptions& options, ReplicaChooser& chooser,
                     std::vector<SearchAction>& actions)
    : options_(options),
      objective_(options.objective),
      chooser_(chooser),
      actions_(actions),
      policy_(options, chooser) {}

// While a round is open, check_timers runs in each check interval, and otherwise a call ends by its timeout.
// If either is overdue, this process was paused or starved, and the peers' replies may be waiting in its
// sockets.
void CallTable::detect_own_stall(TimePoint now) {
  const Duration gap = now - std::exchange(last_event_time_, now);
  const auto is_overdue = [&](const auto& entry) { return now - entry.second.deadline > objective_.latency; };
  if (gap > objective_.latency && (!rounds_.empty() || std::ranges::any_of(calls_, is_overdue))) {
    chooser_.record_own_stall(now, gap);
  }
}

Round& CallTable::add_round(Round round) {
  detect_own_stall(round.start_time);
  policy_.record_search();
  mark_changed(round);
  return rounds_.emplace(round.search, std::move(round)).first->second;
}

void CallTable::cancel_round(SearchId search) {
  if (const auto entry = rounds_.extract(search)) {
    cancel_queries(entry.mapped());
  }
}

Round* CallTable::find_round(SearchId search) {
  const auto entry = rounds_.find(search);
  return entry == rounds_.end() ? nullptr : &entry->second;
}

void CallTable::release_round(TimePoint now, Round& round, std::span<const ShardId> raised_shards) {
  round.awaits_floors = false;
  if (!raised_shards.empty()) {
    visit_open_queries(round, [&](CallId call_id, Call& call, uint32_t query_index) {
      if (round.get_routes().has_any_shard(call.sets, raised_shards)) {
        cancel_query(call_id, call, query_index);
        round.coverage.record_cancellation(call.node, call.sets);
      }
    });
    // A threshold that came from such a list stays in Round::threshold, so the merge checks it like a guess.
    round.coverage.discard_lists(raised_shards);
  }
  advance_round(now, round);
}

void CallTable::cancel_query(CallId call_id, Call& call, uint32_t query_index) {
  close_query(call, call.queries[query_index]);
  if (call.is_scan) {
    find_or_add_update(call_id, call).cancelled_indexes.push_back(query_index);
  }
}

void CallTable::cancel_queries(const Round& round) {
  changed_rounds_[to_underlying(round.kind)].erase(round.search);
  visit_open_queries(round, std::bind_front(&CallTable::cancel_query, this));
}

UpdateScan& CallTable::find_or_add_update(CallId call_id, const Call& call) {
  return updates_.try_emplace(call_id, UpdateScan{call_id, call.peer.address}).first->second;
}

void CallTable::visit_open_queries(const Round& round,
                                   absl::FunctionRef<void(CallId, Call&, uint32_t query_index)> visit) {
  for (const auto& [call_id, query_index] : round.query_locations) {
    if (round.open_query_count == 0) {
      break;
    }
    if (const auto call = calls_.find(call_id);
        call != calls_.end() && call->second.queries[query_index].round != nullptr) {
      visit(call_id, call->second, query_index);
    }
  }
}

// A call outlasts the deadlines of its searches, so a client's short timeout is no failure of the peer.
std::pair<CallId, Duration> CallTable::open_call(TimePoint now, Call call) {
  const CallId call_id{++call_count_};
  Duration timeout = objective_.get_failure_timeout();
  for (uint32_t index = 0; const Query& query : call.queries) {
    query.round->query_locations.emplace_back(call_id, index++);
    ++query.round->open_query_count;
    query.round->coverage.record_request(call.node, call.get_sets(query));
    timeout = std::max(timeout, query.round->plan.job->deadline - now);
  }
  if (call.backlog) {
    ++unanswered_counts_[to_underlying(*call.backlog)];
  }
  call.deadline = now + timeout;
  call.load = !call.queries.empty() ? &chooser_.get_load(call.queries.front().round->get_routes(), call.node)
                                    : &chooser_.get_load(call.peer);
  call.request = call.load->record_request(now, call.get_query_unit_count() * call.queries.size());
  calls_.emplace(call_id, std::move(call));
  return {call_id, timeout};
}

void CallTable::start_scan(TimePoint now, ScanCall call, std::span<Round* const> rounds) {
  SendScan& message = call.message;
  message.address = call.peer.address;
  std::vector<Query> queries(rounds.size());
  std::ranges::transform(rounds, queries.begin(), [](Round* round) { return Query{round}; });
  const Backlog backlog = message.purpose == CallPurpose::kScan ? Backlog::kFirst : Backlog::kRetry;
  std::tie(message.call, message.timeout) =
      open_call(now, {.peer = std::move(call.peer),
                      .node = call.node,
                      .is_scan = message.purpose != CallPurpose::kPing,
                      .backlog = rounds.empty() ? std::nullopt : std::optional(backlog),
                      .sets = std::move(call.sets),
                      .shards = message.shards,
                      .plans = message.plans,
                      .queries = std::move(queries)});
  actions_.emplace_back(std::move(message));
}

Round& CallTable::close_query(Call& call, Query& query) {
  call.load->release_units(call.get_query_unit_count());
  if (const std::optional<Backlog> backlog = std::exchange(call.backlog, std::nullopt)) {
    --unanswered_counts_[to_underlying(*backlog)];
  }
  --query.round->open_query_count;
  return *std::exchange(query.round, nullptr);
}

void CallTable::receive_replies(TimePoint now, CallId call_id, ScanReplies message) {
  detect_own_stall(now);
  Call& call = calls_.at(call_id);
  call.load->record_message(now);
  if (call.is_scan) {
    call.load->record_node_time(message.elapsed);
  }
  for (QueryReply& reply : message.replies) {
    if (Round* round = call.queries.at(reply.query_index).round) {
      round->max_node_time =
          std::max(round->max_node_time, RetryPolicy::limit_node_time(*round, call.sets, message.elapsed));
      receive_reply(now, call, std::move(reply));
    }
  }
}

void CallTable::receive_reply(TimePoint now, Call& call, QueryReply reply) {
  Round& round = close_query(call, call.queries[reply.query_index]);
  round.status = reply.rejection.empty()
                     ? round.plan.job->request->reserve_memory(count_hit_bytes(reply.hits))
                     : make_error(ErrorCode::kInvalidArgument, "{}", reply.rejection);
  round.is_confirmed |= reply.is_confirmed;
  if (call.is_scan && reply.excluded.size() < call.shards->size()) {
    call.load->record_latency(now, call.request, call.shards->size());
    record_threshold(round, (*call.plans)[reply.query_index].limits, reply);
  }
  call.load->record_outcome(std::ranges::any_of(reply.excluded, is_caused_by_load, &ShardExclusion::reason));
  record_refusals(now, call, round.get_routes(), reply);
  for (SearchHit& hit : reply.hits) {
    hit.node = call.node;
  }
  round.coverage.record_reply(call.node, call.sets, std::move(reply.hits), reply.excluded);
  advance_round(now, round);
}

void CallTable::record_refusals(TimePoint now, const Call& call, const RouteTable& routes,
                                const QueryReply& reply) {
  std::optional<ShardSetId> last_group;
  for (const ShardExclusion& refusal : reply.excluded) {
    if (to_underlying(refusal.shard) < routes.shards.size() &&
        std::exchange(last_group, routes.get_group(refusal.shard)) != routes.get_group(refusal.shard)) {
      chooser_.record_refusal(now, routes, refusal.shard, call.node);
    }
  }
}

void CallTable::receive_texts(TimePoint now, CallId call_id, Result<std::vector<PassageText>> texts) {
  detect_own_stall(now);
  Call& call = calls_.at(call_id);
  size_t first_index = 0;
  for (Query& query : texts ? std::span(call.queries) : std::span<Query>()) {
    size_t index = std::exchange(first_index, first_index + query.text_indexes.size());
    if (query.round == nullptr) {
      continue;
    }
    Round& round = close_query(call, query);
    std::vector<ShardExclusion> refusals;
    for (const size_t text_index : query.text_indexes) {
      FetchedText& target = round.texts[text_index];
      if (index >= texts->size() || !round.status) {
        break;  // The reply has ended early. A further round fetches the rest.
      }
      if (PassageText& content = (*texts)[index++]; content.text.empty()) {
        refusals.push_back({target.reference.shard, proto::EXCLUSION_UNVERIFIED});
      } else if (target.content.text.empty()) {
        round.status = round.plan.job->request->reserve_memory(content.text.size() + content.metadata.size());
        target.content = std::move(content);
      }
    }
    round.coverage.record_reply(call.node, query.sets, {}, refusals);
    advance_round(now, round);
  }
  end_call(now, call_id, texts.map([](const auto& /*texts*/) {}));
}

void CallTable::end_call(TimePoint now, CallId call_id, const Status& status) {
  detect_own_stall(now);
  Call call = std::move(calls_.extract(call_id).mapped());
  updates_.erase(call_id);
  call.load->record_end(now, status);
  if (call.is_large_fetch) {
    --large_fetch_counts_[call.peer.name];
  }
  for (Query& query : call.queries) {
    if (query.round != nullptr) {
      Round& round = close_query(call, query);
      round.coverage.record_failure(call.node, call.get_sets(query),
                                    status ? ErrorCode::kUnavailable : status.error().code);
      advance_round(now, round);
    }
  }
}

void CallTable::advance_round(TimePoint now, Round& round) {
  const double open_share = round.compute_work_share(round.coverage.get_open_count());
  if (round.is_finished()) {
    finish_round(now, round);
    return;
  }
  if (!round.median_latency && open_share <= 0.5) {
    round.median_latency = now - round.start_time;
  }
  if (!round.coverage.list_watched_sets().empty()) {
    mark_changed(round);
  }
}

void CallTable::finish_round(TimePoint now, Round& round) {
  visit_open_queries(round, [now](CallId /*call_id*/, Call& call, uint32_t /*query_index*/) {
    // The age of an unanswered query is a lower bound, so a short deadline says nothing about the peer.
    // Neither does a pause, once that is over.
    if (call.is_scan && now - call.request.send_time > call.load->get_mean_latency() &&
        !call.load->has_missed_ping(now)) {
      call.load->record_latency(now, call.request, call.shards->size());
    }
  });
  if (round.status) {
    policy_.exclude_unserved_shards(now, round);
  }
  auto entry = rounds_.extract(round.search);
  cancel_queries(entry.mapped());
  finished_rounds_.push_back(std::move(entry.mapped()));
}

void CallTable::check_timers(TimePoint now) {
  detect_own_stall(now);
  policy_.record_check();
  for (auto entry = rounds_.begin(); entry != rounds_.end();) {
    Round& round = (entry++)->second;
    if (now >= round.plan.deadline) {
      finish_round(now, round);
    } else if (!round.coverage.list_watched_sets().empty()) {
      mark_changed(round);
    }
  }
  for (auto& [call_id, call] : calls_) {
    if (now - call.request.send_time < policy_.get_min_hedge_delay()) {
      continue;
    }
    chooser_.schedule_ping(now, call.peer, *call.load);
    for (Query& query : call.queries) {
      if (query.round != nullptr) {
        add_late_threshold(now, call_id, call, query);
        hedge_query(now, call, query);
      }
    }
  }
}

// A node that is slower than most may not have begun the query, which costs much less with a threshold. So
// the slowest group of nodes gets cheaper work as its queue grows.
void CallTable::add_late_threshold(TimePoint now, CallId call_id, const Call& call, Query& query) {
  Round& round = *query.round;
  const auto query_index = static_cast<uint32_t>(&query - call.queries.data());
  if (!call.is_scan || !round.median_latency || query.has_late_threshold ||
      now - round.start_time < kLateThresholdRatio * *round.median_latency ||
      call.load->get_last_node_time() < kMinQueuedNodeRatio * *round.median_latency ||
      has_proven_threshold((*call.plans)[query_index])) {
    return;
  }
  if (!round.late_threshold) {
    round.late_threshold = find_kth_position(round);
  }
  if (const std::optional<HitPosition>& position = round.late_threshold) {
    query.has_late_threshold = true;
    lower_threshold(round.threshold, position->distance, position->id);
    find_or_add_update(call_id, call).thresholds.push_back({query_index, position->distance});
  }
}

void CallTable::hedge_query(TimePoint now, const Call& call, Query& query) {
  Round* round = query.round;
  const ShardSetList sets = policy_.select_hedged_sets(
      now, *round,
      {*call.load, call.request.send_time, call.get_sets(query), call.queries.size(), query.is_hedged});
  if (sets.empty()) {
    return;
  }
  query.is_hedged = true;
  std::ranges::for_each(sets, std::bind_front(&ShardCoverage::watch_set, &round->coverage));
  mark_changed(*round);
}

TimePoint CallTable::get_late_send_time() const {
  TimePoint time = TimePoint::max();
  for (size_t kind = 0; kind < changed_rounds_.size(); ++kind) {
    time = changed_rounds_[kind].empty() ? time : std::min(time, late_send_times_[kind]);
  }
  return time;
}

void CallTable::limit_plans(std::span<ScanPlan> plans, const RouteTable& routes, size_t shard_count) const {
  plan_call(plans, routes.compute_share(shard_count), options_.max_spare_text_count);
}

void CallTable::send_requests(TimePoint now) {
  for (const RoundKind kind : {RoundKind::kScan, RoundKind::kFetch}) {
    const bool is_fetch = kind == RoundKind::kFetch;
    TimePoint& send_time = late_send_times_[to_underlying(kind)];
    for (LateCall& call : now < send_time ? std::vector<LateCall>() : collect_late_calls(now, kind)) {
      is_fetch ? start_fetch(now, std::move(call)) : start_retry(now, std::move(call));
      send_time = now + options_.compute_backlog_delay(
                            unanswered_counts_[to_underlying(is_fetch ? Backlog::kFetch : Backlog::kRetry)]);
    }
  }
  for (NodeRoute& peer : chooser_.take_ping_targets()) {
    start_scan(now,
               {.peer = std::move(peer),
                .message = {.purpose = CallPurpose::kPing,
                            .shards = std::make_shared<std::vector<ShardId>>(),
                            .plans = std::make_shared<std::vector<ScanPlan>>()}},
               {});
  }
  for (auto& [call_id, update] : std::exchange(updates_, {})) {
    actions_.emplace_back(std::move(update));
  }
}

std::vector<CallTable::LateCall> CallTable::collect_late_calls(TimePoint now, RoundKind kind) {
  std::vector<LateCall> calls;
  // The queries of a scan call have the same shards. The key of a fetch has none.
  std::map<std::tuple<const RouteTable*, SpaceId, uint32_t, ShardSetList>, size_t> call_indexes;
  for (const SearchId search : std::exchange(changed_rounds_[to_underlying(kind)], {})) {
    Round& round = rounds_.at(search);
    const std::vector<ShardCandidates> requests = policy_.select_requests(now, round);
    if (round.is_finished()) {
      finish_round(now, round);
      continue;
    }
    const RouteTable& routes = round.get_routes();
    const bool is_fetch = round.kind == RoundKind::kFetch;
    for (auto& [node, sets] : chooser_.assign_shards(now, routes, requests, 1)) {
      const NodeRoute& peer = routes.nodes[node];
      if (is_large_fetch(round)) {
        if (size_t& open_count = large_fetch_counts_[peer.name]; open_count < kMaxLargeFetchesPerPeer) {
          ++open_count;
          calls.push_back({peer, node, {Query{.round = &round, .sets = std::move(sets)}}});
        }
        continue;
      }
      size_t& index =
          call_indexes
              .try_emplace({&routes, round.plan.job->space, node, is_fetch ? ShardSetList() : sets},
                           calls.size())
              .first->second;
      if (index == calls.size() || calls[index].queries.size() >= kMaxCallQueryCount) {
        index = calls.size();
        calls.push_back({peer, node});
      }
      calls[index].queries.push_back({.round = &round, .sets = std::move(sets)});
    }
  }
  return calls;
}

void CallTable::start_retry(TimePoint now, LateCall call) {
  const ShardSetList& sets = call.queries.front().sets;
  SendScan message{.purpose = CallPurpose::kRetry,
                   .shards = call.queries.front().round->get_routes().list_shards(sets)};
  std::vector<ScanPlan> plans;
  std::vector<Round*> rounds;
  for (const Query& query : call.queries) {
    Round& round = *rounds.emplace_back(query.round);
    message.search_age =
        plans.empty() ? now - round.start_time : std::min(message.search_age, now - round.start_time);
    if (!round.is_confirmed) {
      message.witnessed_indexes.push_back(plans.size());
    }
    ScanLimits& limits = plans.emplace_back(round.plan).limits;
    if (const std::optional<HitPosition> position = find_kth_position(round)) {
      lower_threshold(limits.threshold, position->distance, position->id);
    }
  }
  limit_plans(plans, rounds.front()->get_routes(), message.shards->size());
  message.plans = std::make_shared<const std::vector<ScanPlan>>(std::move(plans));
  start_scan(now, {std::move(call.peer), call.node, sets, std::move(message)}, rounds);
}

void CallTable::start_fetch(TimePoint now, LateCall call) {
  ++recent_fetch_count_;
  SendFetch message{.address = call.peer.address};
  for (Query& query : call.queries) {
    const RouteTable& routes = query.round->get_routes();
    const auto is_requested = [&](ShardId shard) {
      return std::ranges::count(query.sets, routes.get_group(shard)) != 0 ||
             std::ranges::count(query.sets, routes.get_single_set(shard)) != 0;
    };
    for (size_t index = 0; index < query.round->texts.size(); ++index) {
      const FetchedText& text = query.round->texts[index];
      if (text.content.text.empty() && is_requested(text.reference.shard)) {
        query.text_indexes.push_back(index);
        message.references.push_back(text.reference);
      }
    }
  }
  std::tie(message.call, message.timeout) =
      open_call(now, {.peer = std::move(call.peer),
                      .node = call.node,
                      .is_large_fetch = is_large_fetch(*call.queries.front().round),
                      .backlog = Backlog::kFetch,
                      .queries = std::move(call.queries)});
  actions_.emplace_back(std::move(message));
}

}  // namespace driftless
