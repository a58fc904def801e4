#include "gateway/selection/passage_highlights.h"

#include <algorithm>

#include "common/concurrency/concurrent_tasks.h"
#include "common/passages/document_id.h"
#include "gateway/api/router.h"
#include "gateway/schema/schema_access.h"
#include "gateway/selection/passage_fetch.h"
#include "gateway/selection/shard_selection.h"
#include "words/text/highlighter.h"

namespace driftless {
namespace {

// The passages whose successors are in memory at once.
constexpr size_t kMaxContinuationCount = 64;
// The successors that one round reads for one passage.
constexpr size_t kMaxRoundSuccessorCount = 16;
constexpr size_t kMaxHighlightAttemptCount = 16;

// A passage whose highlights may depend on the following ones.
struct Continuation {
  size_t passage_index = 0;
  PassageLocation location;
  std::vector<std::string> successors;
  std::vector<Version> versions;  // Of the successors, and 0 for the first absent or hidden one.
  bool is_complete = false;       // No further successor exists or is needed.
};

// Doubles the number of successors, and then checks that the passage still has stored_text. It reads them by
// ID, because a page of a document needs the digest of all its passages.
Task<Status> read_successors(const GatewayContext& context, std::string_view stored_text,
                             const Caller& caller, TimePoint deadline, Continuation& continuation) {
  const PassageLocation location = continuation.location;
  const size_t known_count = continuation.successors.size();
  std::vector<proto::GetResponse> replies(std::clamp<size_t>(known_count, 1, kMaxRoundSuccessorCount));
  const IndexedTask read_successor = [&](size_t index) -> Task<Status> {
    const std::string id =
        format_passage_id({location.document_id, location.index + known_count + index + 1});
    Result<proto::GetResponse> reply = co_await fetch_passage(context, id, deadline);
    if (reply && caller.may_see_metadata(id, reply->passage().metadata())) {
      replies[index] = std::move(*reply);
    }
    co_return reply.map([](const proto::GetResponse& /*response*/) {});
  };
  const Status status = co_await run_concurrently(replies.size(), replies.size(), read_successor);
  if (!status) {
    co_return status;
  }
  for (proto::GetResponse& reply : replies) {
    continuation.versions.push_back(reply.passage().version());
    if (!reply.has_passage()) {
      continuation.is_complete = true;
      break;
    }
    continuation.successors.push_back(std::move(*reply.mutable_passage()->mutable_text()));
  }
  const Result<proto::GetResponse> current =
      co_await fetch_passage(context, format_passage_id(location), deadline);
  co_return current.and_then([&](const proto::GetResponse& reply) -> Status {
    if (reply.passage().text() != stored_text) {
      return make_error(ErrorCode::kConflict, "a passage has changed since its selection");
    }
    return {};
  });
}

// Returns whether attempts has the versions of all successors already. Those were then current at the
// selection.
bool record_successors(const Continuation& continuation, HighlightAttempts& attempts) {
  bool are_known = true;
  PassageLocation location = continuation.location;
  for (const Version version : continuation.versions) {
    ++location.index;
    are_known &= !attempts.known_successors.emplace(format_passage_id(location), version).second;
  }
  return are_known;
}

}  // namespace

Task<Result<std::vector<std::string>>> highlight_passages(const GatewayContext& context,
                                                          Highlighter& highlighter,
                                                          std::span<const HighlightedPassage> passages,
                                                          const Caller& caller, TimePoint deadline,
                                                          HighlightAttempts& attempts) {
  ++attempts.count;
  bool are_successors_known = true;
  std::vector<std::string> results(passages.size());
  std::vector<Continuation> continuations;
  const auto update_result = [&](Continuation& continuation) {
    const size_t index = continuation.passage_index;
    return highlighter.find_highlights(passages[index].stored_text, continuation.successors)
        .map([&](const Highlights& highlights) {
          results[index] = format_highlights(highlights.ranges);
          continuation.is_complete |= !highlights.depends_on_successor;
          // A write of a successor alone may have removed the phrase for which the passage was selected.
          if (continuation.is_complete && highlights.ranges.empty()) {
            are_successors_known &= record_successors(continuation, attempts);
          }
        });
  };
  size_t next_index = 0;
  const auto update_results = [&]() -> Status {
    for (Continuation& continuation : continuations) {
      DRIFTLESS_RETURN_IF_ERROR(update_result(continuation));
    }
    std::erase_if(continuations, [](const Continuation& continuation) { return continuation.is_complete; });
    for (; next_index < passages.size() && continuations.size() < kMaxContinuationCount; ++next_index) {
      const std::optional<PassageLocation> location = parse_passage_id(passages[next_index].id);
      Continuation continuation{.passage_index = next_index,
                                .location = location.value_or(PassageLocation()),
                                .is_complete = !location};
      DRIFTLESS_RETURN_IF_ERROR(update_result(continuation));
      if (!continuation.is_complete) {
        continuations.push_back(std::move(continuation));
      }
    }
    return {};
  };
  const IndexedTask read_continuation = [&](size_t index) {
    Continuation& continuation = continuations[index];
    return read_successors(context, passages[continuation.passage_index].stored_text, caller, deadline,
                           continuation);
  };
  Status status = co_await run_sized_work(context, SIZE_MAX, update_results);
  while (status && !continuations.empty()) {
    status = co_await run_on_cluster_loop(
        context, run_concurrently(continuations.size(), kMaxConcurrentReadCount, read_continuation));
    if (status) {
      status = co_await run_sized_work(context, SIZE_MAX, update_results);
    }
  }
  if (status && !are_successors_known) {
    status = make_error(ErrorCode::kConflict, "a successor may have changed since the selection");
  }
  if (!status && status.error().code == ErrorCode::kConflict && attempts.count == kMaxHighlightAttemptCount) {
    status = make_error(ErrorCode::kUnavailable,
                        "writes kept changing the highlighted passages for {} attempts", attempts.count);
  }
  co_return status.map([&] { return std::move(results); });
}

}  // namespace driftless
