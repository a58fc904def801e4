// Answers searches: admits and embeds the query, has the coordinator find the hits, and verifies them.
#pragma once

#include "common/concurrency/coroutine.h"
#include "common/concurrency/mutex.h"
#include "gateway/gateway_context.h"
#include "gateway/search/search_driver.h"
#include "search/admission_control.h"

namespace driftless {

class SearchService {
 public:
  SearchService(const GatewayContext& context, const SearchOptions& options, size_t verifier_count);

  // Runs on any loop. Fails with kOverloaded, kTimeout, or kUnavailable, which is also the result of a
  // partial answer unless the request allows one, and with kConflict for a cursor from another space.
  Task<Result<SearchAnswer>> search(SearchRequest request);
  // Call it after the loops have stopped.
  void stop() { verifiers_.stop(); }

 private:
  Task<Result<SearchAnswer>> search_with_retries(std::shared_ptr<const SearchRequest> request,
                                                 TimePoint deadline);
  // After a wrong distance, it changes job so that the next attempt avoids the replica.
  Task<Result<SearchAnswer>> attempt_search(SearchJob& job);
  // Checks the hits, and re-ranks them if the request asks for that.
  Task<Status> verify_answer(SearchJob& job, SearchAnswer& answer);
  // Has another process check the query's vector, if no node has done so during the scan.
  Task<Status> confirm_vector(const SearchJob& job);
  // Sets the job's routes, space and vector.
  [[nodiscard]] Status embed_query(SearchJob& job) const;
  [[nodiscard]] Status admit_search(uint32_t k);
  void record_result(uint32_t k, const Result<SearchAnswer>& answer, TimePoint start_time);

  const GatewayContext& context_;
  const LatencyObjective objective_;
  SearchDriver driver_;  // Runs on the cluster loop.
  Mutex mutex_;
  // Searches for many hits have a limit of their own, so that they cannot cause the refusal of ordinary ones.
  AdmissionControl ordinary_admission_ GUARDED_BY(mutex_);
  AdmissionControl large_admission_ GUARDED_BY(mutex_);
  ThreadPool verifiers_;  // The admission limits bound its queue.
};

}  // namespace driftless
