// Checks, within a search's deadline, that the undeclared fields of its filter exist.
#pragma once

#include <map>

#include "common/concurrency/mutex.h"
#include "gateway/gateway_context.h"
#include "query/filter_binding.h"
#include "search/search_types.h"

namespace driftless {

// A check may visit every shard, so concurrent searches share one for each field. Thread-safe.
class SearchFieldCheck {
 public:
  explicit SearchFieldCheck(const GatewayContext& context) : context_(context) {}

  // Fails with kInvalidArgument if no passage has one of the fields, and with kOverloaded at the deadline.
  // The check then continues, so that a retry finds its result. A field passes if a shard that may have it
  // cannot answer.
  Task<Status> check_fields(const std::vector<UndeclaredField>& fields, std::span<const SearchHit> hits,
                            TimePoint deadline);

 private:
  using Waiter = std::function<void(Status)>;

  void add_waiter(const UndeclaredField& field, Waiter waiter);
  // Returns those that have been added since the last call. Without any, the field's entry ends.
  std::vector<Waiter> take_waiters(const std::string& existence_filter);
  Task<> run_checks(UndeclaredField field);

  const GatewayContext& context_;
  Mutex mutex_;
  // By existence filter, for each field with a running check. These wait for the next check, since the
  // running one may miss a write that preceded their search.
  std::map<std::string, std::vector<Waiter>> waiters_ GUARDED_BY(mutex_);
};

}  // namespace driftless
