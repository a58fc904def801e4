#include "common/json.h"
#include "gateway/api/migration_guard.h"
#include "gateway/api/routes.h"
#include "gateway/api/search_json.h"
#include "gateway/schema/field_existence.h"
#include "gateway/schema/schema_access.h"
#include "gateway/search/field_check.h"
#include "gateway/search/search_metrics.h"
#include "gateway/search/search_service.h"
#include "query/filter_cost.h"

namespace driftless {
namespace {

void audit_answer(AuditRecord& audit, const SearchAnswer& answer) {
  std::string ids = "[";
  for (const SearchHit& hit : answer.hits) {
    ids += ids.size() == 1 ? "" : ",";
    append_json_string(ids, hit.id);
  }
  audit.add_string("space", format_space_id(answer.space));
  audit.add_json("partial", answer.excluded.empty() ? "false" : "true");
  audit.add_json("ids", ids + ']');
}

// Searches under the binder's schema, and sets timeout to that of the request.
Task<Result<SearchAnswer>> attempt_search(const GatewayContext& context, SearchService& search_service,
                                          ApiRequest& request, FilterBinder& binder, bool is_retry,
                                          Duration& timeout) {
  const Caller& caller = request.caller;
  Result<SearchRequest> search =
      co_await run_request_parser(context, estimate_search_bytes(request.http.body), [&] {
        return parse_date_order(join_header_values(request.http.headers, kDateOrderHeader))
            .and_then([&](const DateOrderRules& date_order) {
              return parse_search_request(request.http.body, caller.mandatory_filter, binder, date_order);
            });
      });
  if (!search) {
    co_return tl::unexpected(search.error());
  }
  if (caller.audit && !is_retry) {
    caller.audit->add_string("query", search->query);
  }
  if (const Status status = check_phrases_are_decidable(context, search->filter); !status) {
    co_return tl::unexpected(status.error());
  }
  timeout = search->timeout;
  search->is_batch |= caller.has_batch_priority;
  search->cancellation = request.http.disconnect;
  search->memory = request.http.response_memory;
  if (!binder.has_used_schema()) {
    std::ignore = HttpRequest(std::move(request.http));  // Frees it while it is in the processor's cache.
  }
  co_return co_await search_service.search(std::move(*search));
}

// The shards reject a search under an old schema, so the cached one serves until a search fails.
Task<Result<SearchAnswer>> search_with_schema(const GatewayContext& context, SearchService& search_service,
                                              SearchFieldCheck& field_check, ApiRequest& request) {
  const TimePoint start_time = Clock::now();
  Duration timeout{};
  FilterBinder binder(context.schema_cache.get_schema());
  for (bool is_retry = false;; is_retry = true) {
    Result<SearchAnswer> answer =
        co_await attempt_search(context, search_service, request, binder, is_retry, timeout);
    if (answer) {
      // An excluded shard may have the field.
      const std::vector<UndeclaredField> fields =
          list_unknown_fields(context, binder.get_undeclared_fields());
      if (fields.empty() || !answer->excluded.empty() || !request.caller.mandatory_filter.empty()) {
        co_return answer;
      }
      const Status status = co_await field_check.check_fields(fields, answer->hits, start_time + timeout);
      co_return status.map([&] { return std::move(*answer); });
    }
    if (answer.error().code != ErrorCode::kInvalidArgument || !binder.has_used_schema() ||
        !context.topology_source.get_topology()) {
      co_return answer;
    }
    const SchemaPointer used_schema = binder.get_schema();
    if (context.schema_cache.get_schema() == used_schema) {
      std::ignore = co_await run_on_cluster_loop(context, refresh_schema(context));
    }
    binder = FilterBinder(context.schema_cache.get_schema());
    if (binder.get_schema() == used_schema) {
      answer.error().code = answer.error().message == kOldSchemaRejection ? ErrorCode::kUnavailable
                                                                          : ErrorCode::kInvalidArgument;
      co_return answer;
    }
  }
}

Task<HttpResponse> handle_search(const GatewayContext& context, SearchService& search_service,
                                 const std::shared_ptr<SearchFieldCheck>& field_check, ApiRequest request) {
  const TimePoint start_time = Clock::now();
  const Caller& caller = request.caller;
  const std::shared_ptr<MemoryReservation> memory = request.http.response_memory;
  const Result<SearchAnswer> answer =
      co_await search_with_schema(context, search_service, *field_check, request);
  if (!answer) {
    co_return make_error_response(answer.error());
  }
  if (caller.audit) {
    audit_answer(*caller.audit, *answer);
  }
  co_return co_await run_sized_work(context, count_hit_bytes(answer->hits), [&] {
    HttpResponse response = make_json_response(
        format_search_answer(*answer, Clock::now() - start_time, caller.may_see_versions(), *memory));
    response.headers.emplace_back("Server-Timing", format_server_timing(answer->times));
    return response;
  });
}

}  // namespace

void add_search_routes(Router& router, const GatewayContext& context, SearchService& search_service) {
  // A sync of the audit log on a busy disk would exceed the latency objective.
  router.add_route({"POST", "/v1/search", Role::kRead,
                    std::bind_front(handle_search, std::cref(context), std::ref(search_service),
                                    std::make_shared<SearchFieldCheck>(context)),
                    kMaxJsonBodyBytes, AuditDurability::kWritten, RoutePriority::kLatencyCritical});
}

}  // namespace driftless
