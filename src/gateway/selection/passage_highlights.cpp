#include "gateway/selection/passage_highlights.h"

#include <algorithm>

#include "common/concurrency/concurrent_tasks.h"
#include "common/limits.h"
#include "common/passages/document_id.h"
#include "gateway/schema/schema_access.h"
#include "gateway/selection/passage_fetch.h"
#include "gateway/selection/shard_selection.h"
#include "words/text/highlighter.h"

namespace driftless {
namespace {

// The passages whose successors are in memory at once.
constexpr size_t kMaxContinuationCount = 64;

// A passage whose highlights may depend on the following ones.
struct Continuation {
  size_t passage_index = 0;
  PassageLocation location;
  std::vector<std::string> successors;
  bool is_complete = false;  // No further successor exists or is needed.
};

// Doubles the number of successors. The first read includes the passage itself, to notice an amendment.
Task<Status> read_successors(const GatewayContext& context, std::string_view stored_text,
                             const std::string& access_filter, Continuation& continuation) {
  const auto& [document_id, first_index] = continuation.location;
  std::vector<std::string>& successors = continuation.successors;
  const size_t known_count = successors.size();
  proto::DocumentPageRequest request;
  request.set_document_id(std::string(document_id));
  request.set_start_index(known_count == 0 ? first_index : first_index + known_count + 1);
  request.set_limit(std::clamp<size_t>(known_count, 2, kMaxResultCount));
  request.set_access_filter(access_filter);
  Result<proto::DocumentPageResponse> page = co_await read_document_page(context, request);
  if (!page) {
    co_return tl::unexpected(page.error());
  }
  uint64_t index = request.start_index();
  for (proto::StoredPassage& passage : *page->mutable_passages()) {
    if (passage.id() != format_passage_id({document_id, index}) ||
        (index == first_index && passage.text() != stored_text)) {
      break;
    }
    if (index++ != first_index) {
      successors.push_back(std::move(*passage.mutable_text()));
    }
  }
  continuation.is_complete = successors.size() == known_count;
  co_return Status();
}

}  // namespace

Task<Result<std::vector<std::string>>> highlight_passages(const GatewayContext& context,
                                                          Highlighter& highlighter,
                                                          std::span<const HighlightedPassage> passages,
                                                          const std::string& access_filter) {
  std::vector<std::string> results(passages.size());
  std::vector<Continuation> continuations;
  const auto update_result = [&](Continuation& continuation) {
    const size_t index = continuation.passage_index;
    return highlighter.find_highlights(passages[index].stored_text, continuation.successors)
        .map([&](const Highlights& highlights) {
          results[index] = format_highlights(highlights.ranges);
          continuation.is_complete |= !highlights.depends_on_successor;
        });
  };
  size_t next_index = 0;
  const auto update_results = [&]() -> Status {
    for (Continuation& continuation : continuations) {
      DRIFTLESS_RETURN_IF_ERROR(continuation.is_complete ? Status() : update_result(continuation));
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
    return read_successors(context, passages[continuation.passage_index].stored_text, access_filter,
                           continuation);
  };
  while (true) {
    Status status = co_await run_sized_work(context, SIZE_MAX, update_results);
    if (!status || continuations.empty()) {
      co_return status.map([&] { return std::move(results); });
    }
    status = co_await run_on_cluster_loop(
        context, run_concurrently(continuations.size(), kMaxConcurrentReadCount, read_continuation));
    if (!status) {
      co_return tl::unexpected(status.error());
    }
  }
}

}  // namespace driftless
