// Gets one scan reply for each shard of each search: batches, hedges, retries and cancels the calls.
// Searches share calls, but each ends by itself.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <vector>

#include "search/retry_budget.h"
#include "search/scan_round.h"

namespace driftless {

struct ScanOutcome {
  SearchId search{};
  Result<SearchAnswer> answer;
  TimePoint batch_time;
};

// The scan waits for a further replica, but the texts of these hits will probably be needed.
struct LikelyWinners {
  SearchId search{};
  std::vector<SearchHit> hits;
};

struct ScanEvents {
  std::vector<LikelyWinners> likely_winners;
  std::vector<ScanOutcome> outcomes;
};

class ScanScheduler {
 public:
  ScanScheduler(const SearchOptions& options, SearchOutbox& outbox)
      : options_(options), outbox_(outbox), chooser_(options), budget_(options) {}

  // Leads to one ScanOutcome, unless the search is cancelled.
  void submit(TimePoint now, SearchId id, const SearchJobPointer& job);
  // Does nothing after the search's outcome.
  void cancel_search(SearchId id);
  void receive_replies(TimePoint now, CallId call_id, std::vector<QueryReply> replies);
  void record_timing(TimePoint now, CallId call_id, PeerTiming timing);
  void end_call(TimePoint now, CallId call_id, const Status& status);

  // Ends the scans that have reached their deadline, and queues the hedges and retries that are due.
  void check_timers(TimePoint now);
  // Sends the next batch if it is due, and everything that is queued.
  void send_requests(TimePoint now);
  TimePoint get_next_batch_time() const {
    return waiting_searches_.empty() ? TimePoint::max() : next_batch_time_;
  }
  ScanEvents take_events() { return std::exchange(events_, {}); }

 private:
  enum class HedgeReason { kDeadline, kSilence, kStraggler };
  struct Scan;
  struct Query {
    Scan* scan = nullptr;  // In scans_. Null once the query is closed.
    bool is_hedged = false;
  };
  struct Call {
    NodeRoute peer;
    uint32_t node = 0;  // The peer's index in the scan routes of the queries.
    std::vector<ShardId> shards;
    std::shared_ptr<const std::vector<ScanPlan>> plans;
    std::vector<Query> queries;
    PeerLoad* load = nullptr;
    PeerLoad::Request request;
  };
  struct Scan {
    SearchId id{};
    ScanPlan plan;
    ScanRound round;
    std::optional<TimePoint> batch_time;     // Unset while it waits for a batch.
    std::optional<Duration> median_latency;  // Until half of the shards had answered.
    std::vector<std::pair<CallId, uint32_t>> query_locations;
    size_t open_query_count = 0;
    std::vector<ShardId> backoff_shards;  // Retried at backoff_end_time.
    TimePoint backoff_end_time;
    // Those that the controller expects to be excluded.
    std::vector<ShardId> suspect_shards;

    // Returns the fraction of the search's work that shard_count shards are.
    double compute_share(size_t shard_count) const {
      return static_cast<double>(shard_count) / static_cast<double>(round.get_shard_count());
    }
  };

  // scan_scheduler.cpp: replies, and the end of a scan.
  void start_scan(TimePoint now, SearchId id, ScanPlan plan);
  void receive_reply(TimePoint now, Call& call, QueryReply reply);
  void visit_open_queries(const Scan& scan,
                          absl::FunctionRef<void(CallId, Call&, uint32_t query_index)> visit);
  // Returns the query's scan.
  static Scan& close_query(Call& call, Query& query);
  void advance_scan(TimePoint now, Scan& scan, std::span<const ShardId> unserved_shards);
  void report_likely_winners(Scan& scan);
  void finish_scan(TimePoint now, Scan& scan);
  bool may_exclude(TimePoint now, const Scan& scan, ShardId shard);
  void fail_scan(SearchId id, Error error);

  // scan_batching.cpp: the first requests.
  void send_batches(TimePoint now);
  // Returns the least time until the next batch.
  Duration send_batch(TimePoint now, std::span<Scan* const> scans);
  Duration compute_batch_interval(const SearchJob& job, std::span<const NodeAssignment> assignments);
  // Returns the shards that take the ordinary path, and defers the others in all the searches.
  std::vector<ShardCandidates> select_healthy_shards(TimePoint now, std::span<Scan* const> scans);
  void start_call(TimePoint now, Call call, std::span<Scan* const> scans, CallPurpose purpose);
  Duration compute_call_timeout(TimePoint now, std::span<const ScanPlan> plans) const;

  // scan_retries.cpp: the later requests.
  void hedge_call(TimePoint now, Call& call);
  bool should_hedge(TimePoint now, const Call& call, const Scan& scan, Duration alternative_latency);
  std::optional<HedgeReason> find_hedge_reason(TimePoint now, const Call& call, const Scan& scan,
                                               Duration alternative_latency) const;
  void queue_retry(SearchId id, std::span<const ShardId> shards);
  void send_retries(TimePoint now);
  // Returns the shards to request now. Each of the others is left to an open request, postponed or closed.
  [[nodiscard]] Result<std::vector<ShardCandidates>> select_retried_shards(TimePoint now, Scan& scan,
                                                                           std::vector<ShardId> shards);

  const SearchOptions options_;
  SearchOutbox& outbox_;
  ReplicaChooser chooser_;
  RetryBudget budget_;
  std::map<SearchId, Scan> scans_;
  std::map<CallId, Call> calls_;
  std::vector<SearchId> waiting_searches_;
  TimePoint next_batch_time_;
  std::map<SearchId, std::vector<ShardId>> queued_retries_;
  std::map<CallId, CancelScan> queued_cancellations_;
  ScanEvents events_;
};

}  // namespace driftless
