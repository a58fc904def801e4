// Decides which searches share their requests, and when those are sent.
#pragma once

#include <vector>

#include "search/search_messages.h"
#include "search/search_options.h"

namespace driftless {

struct Batch {
  SearchJobPointer job;            // Of the last search, whose routes are the newest.
  std::vector<SearchId> searches;  // Some may have ended.
  size_t request_bytes = 0;
  TimePoint start_time;
};

// Batches keep a least interval, unless the gateway is idle.
class BatchQueue {
 public:
  explicit BatchQueue(const SearchOptions& options) : options_(options) {}

  void add_search(TimePoint now, SearchId id, const SearchJobPointer& job);
  // is_idle tells that no request is waiting for a reply.
  std::optional<Batch> take_due_batch(TimePoint now, bool is_idle);
  TimePoint get_due_time(bool is_idle) const;
  // The next batch follows after an interval that grows with the backlog, which includes this batch.
  void record_requests(TimePoint now, size_t request_count, size_t unanswered_request_count,
                       Duration node_latency);

 private:
  const SearchOptions options_;
  std::vector<Batch> batches_;  // The oldest first.
  TimePoint last_send_time_;
  Duration interval_{};
};

}  // namespace driftless
