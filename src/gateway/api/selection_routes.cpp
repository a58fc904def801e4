// The routes that select passages by a filter: count, list and delete.
#include <fmt/format.h>

#include "common/json.h"
#include "gateway/api/count_request.h"
#include "gateway/api/json_routes.h"
#include "gateway/api/passage_page_json.h"
#include "gateway/api/routes.h"
#include "gateway/api/selection_request.h"
#include "gateway/documents/filtered_delete.h"
#include "gateway/selection/passage_listing.h"
#include "words/text/characters.h"

namespace driftless {
namespace {

constexpr auto kListFields =
    std::to_array<std::string_view>({"filter", "contains", "excludes", "match", "limit", "cursor"});
constexpr auto kDeleteFields = std::to_array<std::string_view>({"filter", "dry_run", "confirm"});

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

Task<Result<std::string>> serve_delete(const GatewayContext& context, const ApiRequest& request) {
  const Result<Selection> selection = co_await parse_change(context, request, kDeleteFields);
  if (!selection) {
    co_return tl::unexpected(selection.error());
  }
  if (const auto reply = co_await review_change(context, request, *selection, nullptr, "deleted_count");
      !reply || *reply) {
    co_return reply.map([](const std::optional<std::string>& dry_run_reply) { return *dry_run_reply; });
  }
  ChangeAudit deletions(request, "deleted_ids");
  const Result<uint64_t> deleted_count =
      co_await delete_targets(context, request, selection->change_id, *selection->targets, deletions);
  deletions.finish_audit();
  co_return deleted_count.map([](uint64_t count) { return fmt::format(R"({{"deleted_count":{}}})", count); });
}

}  // namespace

void add_selection_routes(Router& router, const GatewayContext& context) {
  get_word_characters();  // Builds the table before a request waits for it.
  add_json_route(router, context, {"POST", "/v1/count", Role::kRead}, serve_count);
  add_json_route(router, context, {"POST", "/v1/list", Role::kRead}, serve_list);
  add_json_route(router, context, {"POST", "/v1/delete", Role::kWrite}, serve_delete);
}

}  // namespace driftless
