#include "search/coordinator.h"

#include <algorithm>

namespace driftless {
namespace {

std::span<SearchHit> select_text_hits(const SearchJob& job, std::vector<SearchHit>& hits) {
  return std::span(hits).first(std::min<size_t>(job.get_text_count(), hits.size()));
}

}  // namespace

SearchCoordinator::SearchCoordinator(const SearchOptions& options)
    : objective_(options.objective), scans_(options, outbox_), texts_(options, outbox_) {}

SearchId SearchCoordinator::submit(TimePoint now, SearchJob job) {
  const SearchId id{++submitted_count_};
  next_check_time_ = std::min({next_check_time_, job.deadline, now + objective_.get_min_hedge_delay()});
  const auto shared_job = std::make_shared<const SearchJob>(std::move(job));
  searches_.emplace(id, Search{shared_job, {.submitted = now}, shared_job->slice.has_value()});
  scans_.submit(now, id, shared_job);
  return id;
}

void SearchCoordinator::receive_scan_replies(TimePoint now, CallId call, std::vector<QueryReply> replies) {
  scans_.receive_replies(now, call, std::move(replies));
  apply_scan_events(now);
}

void SearchCoordinator::end_scan(TimePoint now, CallId call, const Status& status) {
  scans_.end_call(now, call, status);
  apply_scan_events(now);
}

void SearchCoordinator::receive_texts(TimePoint now, CallId call, Result<std::vector<PassageText>> texts) {
  for (const SearchId id : texts_.receive_texts(now, call, std::move(texts))) {
    finish_if_complete(id);
  }
}

void SearchCoordinator::receive_confirmation(std::span<const SearchId> searches, const Status& status) {
  for (const SearchId id : searches) {
    const auto entry = searches_.find(id);
    if (entry == searches_.end() || std::exchange(entry->second.is_confirmed, true)) {
      continue;
    }
    if (status) {
      finish_if_complete(id);
    } else {
      finish_search(id, make_error(ErrorCode::kUnavailable, "{}", status.error().message));
    }
  }
}

std::vector<SearchAction> SearchCoordinator::poll(TimePoint now) {
  if (now >= next_check_time_) {
    check_timers(now);
  }
  scans_.send_requests(now);
  apply_scan_events(now);
  texts_.send_requests(now);
  return std::exchange(outbox_.actions, {});
}

TimePoint SearchCoordinator::get_wakeup_time() const {
  return searches_.empty() ? TimePoint::max() : std::min(next_check_time_, scans_.get_next_batch_time());
}

void SearchCoordinator::check_timers(TimePoint now) {
  scans_.check_timers(now);
  apply_scan_events(now);
  texts_.check_timers(now);
  next_check_time_ = now + objective_.get_check_interval();
  for (auto entry = searches_.begin(); entry != searches_.end();) {
    auto& [id, search] = *entry++;
    if (search.job->request->cancellation.stop_requested()) {
      finish_search(id, make_error(ErrorCode::kTimeout, "the client has disconnected"));
    } else if (search.job->slice && search.answer &&
               now - search.times.scanned >= search.job->deadline - now) {
      // The requesting gateway fetches the texts that it needs.
      finish_search(id, std::move(*search.answer));
    } else if (now >= search.job->deadline) {
      finish_search(id, make_error(ErrorCode::kOverloaded, "timeout_ms={} passed before the end of the {}",
                                   search.job->request->timeout.count(),
                                   !search.answer        ? "scan"
                                   : search.is_confirmed ? "fetch"
                                                         : "confirmation of the query's code"));
    } else {
      next_check_time_ = std::min(next_check_time_, search.job->deadline);
    }
  }
}

void SearchCoordinator::apply_scan_events(TimePoint now) {
  ScanEvents events = scans_.take_events();
  for (const auto& [id, hits] : events.likely_winners) {
    if (const auto entry = searches_.find(id); entry != searches_.end()) {
      texts_.request_texts(id, entry->second.job, hits);
    }
  }
  for (ScanOutcome& outcome : events.outcomes) {
    apply_scan_outcome(now, std::move(outcome));
  }
}

void SearchCoordinator::apply_scan_outcome(TimePoint now, ScanOutcome outcome) {
  const SearchId id = outcome.search;
  if (!outcome.answer) {
    finish_search(id, std::move(outcome.answer));
    return;
  }
  Search& search = searches_.at(id);
  search.times.batched = outcome.batch_time;
  search.times.scanned = now;
  search.answer = std::move(*outcome.answer);
  texts_.request_texts(id, search.job, select_text_hits(*search.job, search.answer->hits));
  finish_if_complete(id);
}

void SearchCoordinator::finish_if_complete(SearchId id) {
  Search& search = searches_.at(id);
  if (!search.answer || !search.is_confirmed) {
    return;
  }
  const Result<bool> is_complete = texts_.fill_texts(id, select_text_hits(*search.job, search.answer->hits));
  if (!is_complete && !search.job->slice) {
    finish_search(id, tl::unexpected(is_complete.error()));
  } else if (is_complete.value_or(true)) {
    finish_search(id, std::move(*search.answer));
  }
}

void SearchCoordinator::finish_search(SearchId id, Result<SearchAnswer> answer) {
  scans_.cancel_search(id);
  texts_.remove_search(id);
  outbox_.actions.emplace_back(FinishSearch{id, std::move(answer), searches_.extract(id).mapped().times});
}

}  // namespace driftless
