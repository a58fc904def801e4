// Rations the scan threads' time among the searches that have exceeded their allowance.
#pragma once

#include <vector>

#include "common/concurrency/token_bucket.h"
#include "common/result.h"
#include "common/types.h"
#include "index/work_cost.h"

namespace driftless {

struct SearchAccount {
  bool is_expensive() const { return cost > allowance; }

  WorkCost allowance{};
  WorkCost cost{};          // So far.
  bool is_runnable = true;  // Only an expensive search can be suspended.
  bool has_run = false;
};

// Beside ordinary searches, the expensive ones run one at a time, on a share of the threads that lengthens
// the others' pass by about a tenth. Not thread-safe.
class ExpensiveLane {
 public:
  explicit ExpensiveLane(size_t thread_count);

  // Fails with kOverloaded if there are too many. The account has to be removed even then.
  Status add_account(SearchAccount& account);
  void remove_account(const SearchAccount& account) { std::erase(accounts_, &account); }
  size_t get_account_count() const { return accounts_.size(); }

  // Sets is_runnable in each account.
  void select_runnable_accounts(TimePoint now, size_t ordinary_count);
  // Call it only for work that competed with ordinary searches.
  void spend_budget(WorkCost cost) { budget_.spend_tokens(std::chrono::duration<double>(cost).count()); }

 private:
  const size_t thread_count_;
  std::vector<SearchAccount*> accounts_;              // The oldest first.
  std::vector<std::pair<WorkCost, size_t>> ranking_;  // Each account's priority and index.
  TokenBucket budget_;                                // A token is a second of work.
  TimePoint contention_end_time_;
};

}  // namespace driftless
