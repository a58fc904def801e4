// Parses long filters on a thread of its own. Parsing cannot be split into steps, and normalizing 2 MiB of
// Unicode values takes some 100 ms, for which a scan thread would answer no other search.
#pragma once

#include "common/concurrency/thread_pool.h"
#include "index/query.h"
#include "query/filter_cost.h"

namespace driftless {

// Sets query.filter from query.filter_text, unless it is set or there is no text.
[[nodiscard]] Status parse_query_filter(IndexQuery& query);

// Thread-safe.
class FilterParser {
 public:
  // Also true if the filter refers to walls that the node has yet to receive or compile.
  static bool has_long_unparsed_filter(const IndexQuery& query);

  // on_parsed runs exactly once, on any thread, and gets the query with its filter set.
  void submit_query(IndexQuery query, TimePoint deadline, Callback<void(Result<IndexQuery>)> on_parsed);
  // Fails the waiting queries and all later ones.
  void stop() {
    wall_pool_.stop();
    pool_.stop();
  }

 private:
  ThreadPool pool_{"filter-parser", 1, lower_thread_priority};
  ThreadPool wall_pool_{"wall-waiter", 1};  // For short filters, which must not wait behind long ones.
};

}  // namespace driftless
