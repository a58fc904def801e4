// Answers searches: embeds the query, has it batched, verifies the winners, and repeats after a mismatch.
#pragma once

#include <memory>

#include "gateway/admission_control.h"
#include "gateway/search_batcher.h"

namespace driftless {

class SearchService {
 public:
  SearchService(const GatewayContext& context, const SearchOptions& options);

  // Call it on loop. on_answer runs there or on a worker. Fails with kOverloaded, kTimeout, or kUnavailable,
  // which is also the result of a partial answer unless the request allows one, and with kConflict for a
  // cursor from another space.
  void search(EventLoop& loop, SearchRequest request, Callback<void(Result<SearchAnswer>)> on_answer);

 private:
  struct Operation;
  using OperationPointer = std::unique_ptr<Operation>;

  void start_attempt(OperationPointer operation);
  void receive_answer(OperationPointer operation, Result<UnverifiedAnswer> result);
  void verify_winners(OperationPointer operation, UnverifiedAnswer result);
  void report_mismatches(OperationPointer operation, const UnverifiedAnswer& result,
                         std::span<const SearchHit* const> mismatches);
  void retry(OperationPointer operation, const Error& cause);
  void complete(OperationPointer operation, Result<SearchAnswer> answer);

  const GatewayContext& context_;
  SearchBatcher batcher_;
  AdmissionControl admission_control_;
};

}  // namespace driftless
