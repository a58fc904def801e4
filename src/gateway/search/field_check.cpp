#include "gateway/search/field_check.h"

#include "common/text.h"
#include "gateway/schema/field_existence.h"
#include "gateway/schema/schema_cache.h"
#include "schema/passage.h"

namespace driftless {
namespace {

constexpr size_t kMaxRunningCheckCount = 256;
constexpr size_t kMaxQuotedNameBytes = 80;

bool has_scalar_value(const SearchHit& hit, const UndeclaredField& field) {
  const boost::json::object metadata = parse_metadata(hit.metadata.view());
  const boost::json::value* value = metadata.if_contains(field.name);
  return value != nullptr &&
         (value->is_number() || value->is_bool() || (value->is_string() && !is_blank(value->get_string())));
}

Status make_delay_error(ErrorCode code, const UndeclaredField& field) {
  return make_error(
      code, "the check that some passage has the undeclared field \"{}\" cannot end within timeout_ms",
      abbreviate_text(field.name, kMaxQuotedNameBytes));
}

}  // namespace

Task<Status> SearchFieldCheck::check_fields(const std::vector<UndeclaredField>& fields,
                                            std::span<const SearchHit> hits, TimePoint deadline) {
  for (const UndeclaredField& field : fields) {
    if (!hits.empty() && has_scalar_value(hits.front(), field)) {
      context_.schema_cache.add_known_field(field.format_existence_filter());
      continue;
    }
    const Status status = co_await await_callback<Status>([&](Callback<void(Status)> on_done) {
      // Both calls run on the cluster loop, and the first one counts.
      const Waiter waiter =
          [callback = std::make_shared<Callback<void(Status)>>(std::move(on_done))](Status result) {
            if (*callback) {
              std::exchange(*callback, nullptr)(std::move(result));
            }
          };
      context_.cluster_loop.post_after(
          deadline - Clock::now(), std::bind_front(waiter, make_delay_error(ErrorCode::kUnavailable, field)));
      add_waiter(field, waiter);
    });
    if (!status) {
      co_return status;
    }
  }
  co_return Status();
}

void SearchFieldCheck::add_waiter(const UndeclaredField& field, Waiter waiter) {
  const std::string filter = field.format_existence_filter();
  const MutexLock lock(mutex_);
  if (!waiters_.contains(filter) && waiters_.size() >= kMaxRunningCheckCount) {
    context_.cluster_loop.post(
        std::bind_front(std::move(waiter), make_delay_error(ErrorCode::kOverloaded, field)));
    return;
  }
  const auto [entry, is_new] = waiters_.try_emplace(filter);
  entry->second.push_back(std::move(waiter));
  if (is_new) {
    context_.cluster_loop.post([this, field] { spawn_task(context_.cluster_loop, run_checks(field)); });
  }
}

std::vector<SearchFieldCheck::Waiter> SearchFieldCheck::take_waiters(const std::string& existence_filter) {
  const MutexLock lock(mutex_);
  std::vector<Waiter> waiters = std::exchange(waiters_.at(existence_filter), {});
  if (waiters.empty()) {
    waiters_.erase(existence_filter);
  }
  return waiters;
}

Task<> SearchFieldCheck::run_checks(UndeclaredField field) {
  const std::string filter = field.format_existence_filter();
  const std::vector<UndeclaredField> fields{std::move(field)};
  for (std::vector<Waiter> waiters = take_waiters(filter); !waiters.empty(); waiters = take_waiters(filter)) {
    Task<Status> check = check_fields_exist(context_, list_unknown_fields(context_, fields));
    const Status status = co_await std::move(check);
    for (const Waiter& waiter : waiters) {
      waiter(status || status.error().code == ErrorCode::kInvalidArgument ? status : Status());
    }
  }
}

}  // namespace driftless
