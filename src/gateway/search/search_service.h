// Answers searches: admits and embeds the query, has the coordinator find the hits, and verifies them.
#pragma once

#include "common/concurrency/coroutine.h"
#include "gateway/gateway_context.h"
#include "gateway/search/search_admission.h"
#include "gateway/search/search_driver.h"

namespace driftless {

class SearchSample;

class SearchService {
 public:
  SearchService(const GatewayContext& context, const RpcCredentials& credentials,
                const SearchOptions& options, std::span<const std::unique_ptr<EventLoop>> loops,
                SearchSample& sample);

  // Runs on any loop. Fails with kOverloaded, kTimeout, or kUnavailable, which is also the result of a
  // partial answer unless the request allows one, and with kConflict for a cursor from another space.
  Task<Result<SearchAnswer>> search(SearchRequest request);
  // Call it after the loops have stopped.
  void stop() {
    driver_.stop();
    batch_driver_.stop();
    verifiers_.stop();
    batch_verifiers_.stop();
  }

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

  const GatewayContext& context_;
  SearchSample& sample_;
  const LatencyObjective objective_;
  // Batch searches share no connection, batch, retry budget or latency estimate with interactive ones.
  // Both run on the search loop.
  SearchDriver driver_;
  SearchDriver batch_driver_;
  SearchAdmission admission_;
  // The admission limits bound their queues.
  ThreadPool verifiers_;
  ThreadPool batch_verifiers_;
};

}  // namespace driftless
