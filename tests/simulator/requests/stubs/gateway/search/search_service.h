// Replaces what group_expansion.cpp uses of the gateway.
#pragma once

#include <functional>

#include "common/concurrency/coroutine.h"
#include "search/search_types.h"

namespace driftless {

struct GatewayContext {};

template <typename Work>
Task<std::invoke_result_t<Work>> run_request_parser(const GatewayContext& /*context*/, size_t /*body_bytes*/,
                                                    Work work) {
  co_return work();
}

class SearchService {
 public:
  using Handler = std::function<SearchAnswer(const SearchRequest&)>;

  explicit SearchService(Handler handler) : handler_(std::move(handler)) {}

  Task<Result<SearchAnswer>> search(SearchRequest request) { co_return handler_(request); }

 private:
  Handler handler_;
};

}  // namespace driftless
