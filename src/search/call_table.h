// The rounds in progress and their calls to peers. Rounds share calls, but each ends by itself.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <map>
#include <set>

#include "search/retry_policy.h"

namespace driftless {

// A request to one peer, for the same shards in several rounds.
struct ScanCall {
  NodeRoute peer;
  uint32_t node = 0;  // Its index in the routes of the rounds. A ping has none.
  ShardSetList sets;  // Of message.shards.
  SendScan message;   // CallTable sets its ID, address and timeout.
};

class CallTable {
 public:
  // The arguments must outlive the table.
  CallTable(const SearchOptions& options, ReplicaChooser& chooser, std::vector<SearchAction>& actions);

  // A search has one round at a time. The reference is valid until the round ends.
  Round& add_round(Round round);
  // Forgets the search's round, if it has one, and cancels its queries.
  void cancel_round(SearchId search);
  // Returns null if the search has none.
  Round* find_round(SearchId search);
  // Ends Round::awaits_floors. The ascending raised_shards are scanned again, with the round's present job.
  void release_round(TimePoint now, Round& round, std::span<const ShardId> raised_shards);
  bool is_idle() const { return rounds_.empty(); }
  bool has_finished_rounds() const { return !finished_rounds_.empty(); }
  std::vector<Round> take_finished_rounds() { return std::exchange(finished_rounds_, {}); }

  // The message has one plan for each round.
  void start_scan(TimePoint now, ScanCall call, std::span<Round* const> rounds);
  void receive_replies(TimePoint now, CallId call_id, ScanReplies message);
  void receive_texts(TimePoint now, CallId call_id, Result<std::vector<PassageText>> texts);
  void end_call(TimePoint now, CallId call_id, const Status& status);

  // Ends the rounds that have reached their deadline, and marks the thresholds, hedges and retries that are
  // due.
  void check_timers(TimePoint now);
  // Sends the requests for watched shards, unless it is too early, and all pings and updates.
  void send_requests(TimePoint now);

  // Hedges, retries and fetches wait by their own backlog, as batches do, and those that wait share messages.
  TimePoint get_late_send_time() const;
  // Call it after each batch. Counts the first requests of which no query has ended, so an expensive query is
  // no backlog, and the fetches that the batch is expected to cause: as many as since the previous one.
  size_t take_backlog_count(size_t batch_request_count) {
    return unanswered_counts_[to_underlying(Backlog::kFirst)] +
           std::min(batch_request_count, std::exchange(recent_fetch_count_, 0));
  }
  // Applies plan_call for a peer with shard_count of the shards.
  void limit_plans(std::span<ScanPlan> plans, const RouteTable& routes, size_t shard_count) const;

 private:
  enum class Backlog : uint8_t { kFirst, kRetry, kFetch };

  struct Query {
    Round* round = nullptr;  // In rounds_. Null once the query is closed.
    bool is_hedged = false;
    bool has_late_threshold = false;
    // In a fetch: its own shards, and its indexes into Round::texts.
    ShardSetList sets;
    std::vector<size_t> text_indexes;
  };
  struct Call {
    NodeRoute peer;
    uint32_t node = 0;     // Its index in the routes of the rounds. A ping has none.
    bool is_scan = false;  // Only scans count toward the peer's load and latency.
    bool is_large_fetch = false;
    std::optional<Backlog> backlog;  // That to which the call adds, until one of its queries ends.
    ShardSetList sets;
    ShardList shards;  // Of those sets. Null in a fetch.
    std::shared_ptr<const std::vector<ScanPlan>> plans;
    std::vector<Query> queries;
    PeerLoad* load = nullptr;
    PeerLoad::Request request;
    TimePoint deadline;

    std::span<const ShardSetId> get_sets(const Query& query) const { return shards ? sets : query.sets; }
    size_t get_query_unit_count() const { return is_scan ? shards->size() : 0; }
  };
  // The requests of several rounds that will share a call.
  struct LateCall {
    NodeRoute peer;
    uint32_t node = 0;
    std::vector<Query> queries;
  };

  // Call it first for each event.
  void detect_own_stall(TimePoint now);
  std::vector<LateCall> collect_late_calls(TimePoint now, RoundKind kind);
  void mark_changed(const Round& round) { changed_rounds_[to_underlying(round.kind)].insert(round.search); }
  void start_retry(TimePoint now, LateCall call);
  void start_fetch(TimePoint now, LateCall call);
  // Returns the call's ID and timeout.
  std::pair<CallId, Duration> open_call(TimePoint now, Call call);
  Round& close_query(Call& call, Query& query);
  void receive_reply(TimePoint now, Call& call, QueryReply reply);
  void record_refusals(TimePoint now, const Call& call, const RouteTable& routes, const QueryReply& reply);
  void advance_round(TimePoint now, Round& round);
  void finish_round(TimePoint now, Round& round);
  void add_late_threshold(TimePoint now, CallId call_id, const Call& call, Query& query);
  UpdateScan& find_or_add_update(CallId call_id, const Call& call);
  void hedge_query(TimePoint now, const Call& call, Query& query);
  void cancel_query(CallId call_id, Call& call, uint32_t query_index);
  void cancel_queries(const Round& round);
  void visit_open_queries(const Round& round,
                          absl::FunctionRef<void(CallId, Call&, uint32_t query_index)> visit);

  const SearchOptions options_;
  const LatencyObjective objective_;
  ReplicaChooser& chooser_;
  std::vector<SearchAction>& actions_;
  RetryPolicy policy_;
  std::map<SearchId, Round> rounds_;
  std::map<CallId, Call> calls_;
  uint64_t call_count_ = 0;
  std::array<size_t, 3> unanswered_counts_{};   // By Backlog.
  std::array<TimePoint, 2> late_send_times_{};  // By RoundKind.
  size_t recent_fetch_count_ = 0;
  TimePoint last_event_time_;
  // By RoundKind: those whose watched shards need a decision.
  std::array<std::set<SearchId>, 2> changed_rounds_;
  std::map<CallId, UpdateScan> updates_;
  absl::flat_hash_map<std::string, size_t> large_fetch_counts_;  // The open ones, by peer name.
  std::vector<Round> finished_rounds_;
};

}  // namespace driftless
