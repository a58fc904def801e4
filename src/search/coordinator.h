// The state machine that runs embedded searches: batch, scan, merge and fetch. It has no I/O, clock or
// thread. Gateways and aggregators drive it with sockets, and the latency simulator with a model of them.
#pragma once

#include <map>

#include "search/scan_scheduler.h"
#include "search/text_fetcher.h"

namespace driftless {

// Deterministic. Call poll after any number of the other calls, and at get_wakeup_time().
class SearchCoordinator {
 public:
  explicit SearchCoordinator(const SearchOptions& options);

  // Leads to one FinishSearch, by the job's deadline or soon after its request's cancellation.
  SearchId submit(TimePoint now, SearchJob job);

  void receive_scan_replies(TimePoint now, CallId call, std::vector<QueryReply> replies);
  // Call it for each reply, before end_scan.
  void record_timing(TimePoint now, CallId call, PeerTiming timing) {
    scans_.record_timing(now, call, timing);
  }
  void end_scan(TimePoint now, CallId call, const Status& status);
  // texts has an element for each of the call's first references.
  void receive_texts(TimePoint now, CallId call, Result<std::vector<PassageText>> texts);
  void receive_confirmation(std::span<const SearchId> searches, const Status& status);

  [[nodiscard]] std::vector<SearchAction> poll(TimePoint now);
  // Returns TimePoint::max() if no search is running.
  TimePoint get_wakeup_time() const;

 private:
  struct Search {
    SearchJobPointer job;
    SearchTimes times;
    bool is_confirmed = false;
    std::optional<SearchAnswer> answer;  // Set by the scan. Its hits may lack texts.
  };

  void check_timers(TimePoint now);
  void apply_scan_events(TimePoint now);
  void apply_scan_outcome(TimePoint now, ScanOutcome outcome);
  void finish_if_complete(SearchId id);
  void finish_search(SearchId id, Result<SearchAnswer> answer);

  const LatencyObjective objective_;
  SearchOutbox outbox_;
  ScanScheduler scans_;
  TextFetcher texts_;
  std::map<SearchId, Search> searches_;
  uint64_t submitted_count_ = 0;
  TimePoint next_check_time_ = TimePoint::max();
};

}  // namespace driftless
