#include "index/scan/expensive_lane.h"

#include <algorithm>

namespace driftless {
namespace {

using std::chrono::milliseconds;

constexpr size_t kMaxAccountCount = 256;
// The threads' spare time goes into more passes, which cost as much as this many searches each.
constexpr double kSearchesPerPass = 16;
constexpr double kSpareTimeShare = 0.1;
constexpr double kMaxBudgetSeconds = 0.004;
// The searches that run at once, beside ordinary ones and without them. Several would end together, and their
// texts would occupy all threads that read texts.
constexpr size_t kContendedRunnableCount = 1;
constexpr size_t kUncontendedRunnableCount = 48;
constexpr Duration kContentionDuration = milliseconds(200);  // After the last ordinary search.
// A running search is preempted only by one that has cost this many times less. Equal searches that
// alternated would all miss their deadlines under overload.
constexpr int kPreemptionCostRatio = 4;

}  // namespace

ExpensiveLane::ExpensiveLane(size_t thread_count) : thread_count_(thread_count), budget_(kMaxBudgetSeconds) {}

Status ExpensiveLane::add_account(SearchAccount& account) {
  accounts_.push_back(&account);
  if (accounts_.size() > kMaxAccountCount) {
    return make_error(ErrorCode::kOverloaded, "{} expensive searches are already active", kMaxAccountCount);
  }
  return {};
}

void ExpensiveLane::select_runnable_accounts(TimePoint now, size_t ordinary_count) {
  const double spare_thread_count = static_cast<double>(thread_count_) * kSearchesPerPass /
                                    (kSearchesPerPass + static_cast<double>(ordinary_count));
  budget_.refill(now, spare_thread_count * kSpareTimeShare);
  if (ordinary_count > 0) {
    contention_end_time_ = now + kContentionDuration;
  }
  ranking_.clear();
  for (SearchAccount* account : accounts_) {
    account->is_runnable = false;
    ranking_.emplace_back(account->cost / (account->has_run ? kPreemptionCostRatio : 1), ranking_.size());
  }
  if (ordinary_count > 0 && budget_.get_token_count() <= 0) {
    return;
  }
  const size_t count = std::min(
      ranking_.size(), now < contention_end_time_ ? kContendedRunnableCount : kUncontendedRunnableCount);
  std::ranges::nth_element(ranking_, ranking_.begin() + static_cast<ptrdiff_t>(count));
  for (size_t rank = 0; rank < count; ++rank) {
    SearchAccount& account = *accounts_[ranking_[rank].second];
    account.is_runnable = account.has_run = true;
  }
}

}  // namespace driftless
