// The routes that select passages by a filter: count, list, update and delete.
#include <fmt/format.h>

#include "common/json.h"
#include "gateway/api/change_request.h"
#include "gateway/api/count_request.h"
#include "gateway/api/json_routes.h"
#include "gateway/api/passage_page_json.h"
#include "gateway/api/routes.h"
#include "gateway/api/selection_request.h"
#include "gateway/selection/passage_listing.h"
#include "words/text/characters.h"

namespace driftless {
namespace {

constexpr auto kListFields =
    std::to_array<std::string_view>({"filter", "contains", "excludes", "match", "scope", "limit", "cursor"});

Task<Result<std::string>> serve_list(const GatewayContext& context, const ApiRequest& request) {
  const Result<Selection> selection = co_await parse_selection(context, request, kListFields);
  if (!selection) {
    co_return tl::unexpected(selection.error());
  }
  MemoryReservation& memory = *request.http.response_memory;
  const auto page =
      co_await list_passages(context, selection->filter, selection->after_id, selection->limit, memory);
  if (!page) {
    co_return tl::unexpected(page.error());
  }
  const std::string next_cursor =
      page->is_last ? "null" : fmt::format(R"("{}")", format_list_cursor(page->passages.back().id()));
  co_return co_await run_sized_work(context, memory.get_byte_count(), [&] {
    return format_passage_page(*page, request.caller, context.topology_source.get_shard_map(),
                               R"("next_cursor":)" + next_cursor);
  });
}

}  // namespace

void add_selection_routes(Router& router, const GatewayContext& context) {
  get_word_characters();  // Builds the table before a request waits for it.
  add_json_route(router, context, {"POST", "/v1/count", Role::kRead}, serve_count);
  add_json_route(router, context, {"POST", "/v1/list", Role::kRead}, serve_list);
  add_json_route(router, context, {"POST", "/v1/delete", Role::kWrite}, serve_delete);
  add_json_route(router, context, {"POST", "/v1/update", Role::kWrite}, serve_update);
}

}  // namespace driftless
