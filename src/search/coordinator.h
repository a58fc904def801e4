// The state machine that runs embedded searches. It has no I/O, clock or thread. A gateway
// drives it with sockets, and the latency simulator with a model of them.
//
// A search waits for a batch, and then passes through rounds. The scan returns the best hits,
// and is repeated if a guessed limit was too tight. A fetch follows if a winner lacks its text.
#pragma once

#include <map>

#include "search/batch_queue.h"
#include "search/fan_out.h"

namespace driftless {

enum class FloorState : uint8_t {
  kFinal,        // The job has no floors, or confirmed ones.
  kUnconfirmed,  // The scan stays open until confirm_floors.
};

// Deterministic. Call poll after any number of the other calls, and at get_wakeup_time().
class SearchCoordinator {
 public:
  explicit SearchCoordinator(const SearchOptions& options);

  // Leads to one FinishSearch, by the job's deadline or soon after its request's cancellation.
  SearchId submit(TimePoint now, SearchJob job, FloorState floor_state = FloorState::kFinal);
  // Makes the next poll finish the search with kTimeout, unless it has finished.
  void cancel(SearchId id) {
    if (searches_.contains(id)) {
      finish_search(id, make_error(ErrorCode::kTimeout, "the search was cancelled"));
    }
  }

  // Ends FloorState::kUnconfirmed. The search repeats its scans of list_raised_shards() with `floors`.
  // Returns false if the scan has ended nonetheless, as at its deadline.
  [[nodiscard]] bool confirm_floors(TimePoint now, SearchId id, EpochFloorsPointer floors);

  void receive_scan_replies(TimePoint now, CallId call, ScanReplies replies) {
    calls_.receive_replies(now, call, std::move(replies));
  }
  void end_scan(TimePoint now, CallId call, const Status& status) { calls_.end_call(now, call, status); }
  // texts has an element for each of the call's first references.
  void receive_texts(TimePoint now, CallId call, Result<std::vector<PassageText>> texts) {
    calls_.receive_texts(now, call, std::move(texts));
  }

  [[nodiscard]] std::vector<SearchAction> poll(TimePoint now);
  // Returns TimePoint::max() if no search is running.
  TimePoint get_wakeup_time() const;

 private:
  struct Search {
    SearchJobPointer job;
    ScanLimits limits;
    TimePoint stage_start_time;
    UnverifiedAnswer result;
    bool awaits_floors = false;
  };

  void check_timers(TimePoint now);
  void send_batch(TimePoint now, Batch batch);
  void start_scans(TimePoint now, const Batch& batch, const BatchTargets& targets);

  void finish_rounds(TimePoint now);
  void finish_scan(TimePoint now, Search& search, Round& round);
  void finish_fetch(TimePoint now, Search& search, Round& round);
  // Fetches the texts that the hits lack, or finishes the search.
  void complete_texts(TimePoint now, SearchId id, Search& search);
  void finish_search(SearchId id, const Status& status);

  const SearchOptions options_;
  std::vector<SearchAction> actions_;
  ReplicaChooser chooser_;
  CallTable calls_;
  BatchQueue queue_;
  std::map<SearchId, Search> searches_;
  uint64_t submitted_count_ = 0;
  TimePoint next_check_time_ = TimePoint::max();
};

}  // namespace driftless
