// The routes that select passages by a filter: count, list, update and delete.
#include <fmt/format.h>

#include "common/json.h"
#include "gateway/api/change_request.h"
#include "gateway/api/count_request.h"
#include "gateway/api/json_routes.h"
#include "gateway/api/passage_page_json.h"
#include "gateway/api/routes.h"
#include "gateway/api/selection_request.h"
#include "gateway/selection/passage_highlights.h"
#include "gateway/selection/passage_listing.h"
#include "gateway/selection/shard_selection.h"
#include "gateway/write/request_records.h"
#include "words/text/characters.h"
#include "words/text/highlighter.h"
#include "words/text_conditions.h"

namespace driftless {
namespace {

constexpr uint32_t kDefaultListLimit = 100;
constexpr auto kListFields = std::to_array<std::string_view>(
    {"filter", "contains", "excludes", "match", "scope", "sort", "highlight", "limit", "cursor"});

Task<Result<std::vector<std::string>>> highlight_page(const GatewayContext& context,
                                                      const Selection& selection, const PassagePage& page,
                                                      const Caller& caller, HighlightAttempts& attempts) {
  Highlighter highlighter(read_text_conditions(selection.filter), "");
  std::vector<HighlightedPassage> passages;
  passages.reserve(page.passages.size());
  for (const proto::StoredPassage& passage : page.passages) {
    passages.push_back({passage.id(), passage.text()});
  }
  co_return co_await highlight_passages(context, highlighter, passages, caller,
                                        Clock::now() + kShardReadTimeout, attempts);
}

Result<std::string> format_list_page(const Selection& selection, const PassagePage& page,
                                     const Caller& caller, const ShardMap& shard_map,
                                     const std::vector<std::string>& highlights) {
  const std::string next_cursor =
      format_next_cursor(selection, page.is_last ? "" : page.positions[page.passages.size() - 1]);
  return format_passage_page(page, caller, shard_map, R"("next_cursor":)" + next_cursor, highlights);
}

Task<Result<std::string>> serve_list(const GatewayContext& context, const ApiRequest& request) {
  const Result<Selection> selection = co_await parse_selection(context, request, kListFields);
  if (!selection) {
    co_return tl::unexpected(selection.error());
  }
  const Result<uint32_t> limit = parse_page_limit(*selection, kDefaultListLimit, kMaxResultCount);
  const Result<std::string> position =
      limit.and_then([&](uint32_t /*limit*/) { return parse_page_cursor(*selection); });
  if (!position) {
    co_return tl::unexpected(position.error());
  }
  MemoryReservation& memory = *request.http.response_memory;
  const size_t initial_bytes = memory.get_byte_count();
  Result<PassagePage> page;
  Result<std::vector<std::string>> highlights;
  HighlightAttempts attempts;
  do {
    memory.resize(initial_bytes);
    page = co_await list_passages(context, selection->filter, *position, *limit, memory, selection->order);
    if (!page) {
      co_return tl::unexpected(page.error());
    }
    if (selection->has_highlights) {
      highlights = co_await highlight_page(context, *selection, *page, request.caller, attempts);
    }
  } while (!highlights && highlights.error().code == ErrorCode::kConflict);
  if (!highlights) {
    co_return tl::unexpected(highlights.error());
  }
  co_return co_await run_sized_work(context, memory.get_byte_count(), [&] {
    return format_list_page(*selection, *page, request.caller, context.topology_source.get_shard_map(),
                            *highlights);
  });
}

template <JsonRouteHandler ServeChange>
Task<Result<std::string>> serve_unless_legacy_retry(const GatewayContext& context,
                                                    const ApiRequest& request) {
  const Status status = co_await refuse_legacy_retry(context, request, LegacyRoute::kFilterChange);
  if (!status) {
    co_return tl::unexpected(status.error());
  }
  co_return co_await ServeChange(context, request);
}

}  // namespace

void add_selection_routes(Router& router, const GatewayContext& context) {
  get_word_characters();  // Builds the table before a request waits for it.
  add_json_route(router, context, {"POST", "/v1/count", Role::kRead}, serve_count);
  add_json_route(router, context, {"POST", "/v1/list", Role::kRead}, serve_list);
  add_json_route(router, context,
                 {.method = "POST", .path = "/v1/delete", .role = Role::kWrite, .is_cancellable = true},
                 serve_unless_legacy_retry<serve_delete>);
  add_json_route(router, context,
                 {.method = "POST", .path = "/v1/update", .role = Role::kWrite, .is_cancellable = true},
                 serve_unless_legacy_retry<serve_update>);
}

}  // namespace driftless
