#include "common/json.h"
#include "common/passages/filter_cost.h"
#include "gateway/api/routes.h"
#include "gateway/api/search_json.h"
#include "gateway/search/search_service.h"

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

Task<HttpResponse> handle_search(const GatewayContext& context, SearchService& search_service,
                                 ApiRequest request) {
  const TimePoint start_time = Clock::now();
  const Caller& caller = request.caller;
  Result<SearchRequest> search =
      co_await run_request_parser(context, estimate_search_bytes(request.http.body), [&] {
        return parse_date_order(join_header_values(request.http.headers, kDateOrderHeader))
            .and_then([&](const DateOrderRules& date_order) {
              return parse_search_request(request.http.body, caller.mandatory_filter, date_order);
            });
      });
  if (!search) {
    co_return make_error_response(search.error());
  }
  if (caller.audit) {
    caller.audit->add_string("query", search->query);
  }
  search->cancellation = std::move(request.http.disconnect);
  const std::shared_ptr<MemoryReservation> memory = search->memory = std::move(request.http.response_memory);
  std::ignore = HttpRequest(std::move(request.http));  // Frees it while it is in the processor's cache.
  const Result<SearchAnswer> answer = co_await search_service.search(std::move(*search));
  if (!answer) {
    co_return make_error_response(answer.error());
  }
  if (caller.audit) {
    audit_answer(*caller.audit, *answer);
  }
  co_return co_await run_sized_work(context, count_hit_bytes(answer->hits), [&] {
    return make_json_response(
        format_search_answer(*answer, Clock::now() - start_time, caller.may_see_versions(), *memory));
  });
}

}  // namespace

void add_search_routes(Router& router, const GatewayContext& context, SearchService& search_service) {
  // A sync of the audit log on a busy disk would exceed the latency objective.
  router.add_route({"POST", "/v1/search", Role::kRead,
                    std::bind_front(handle_search, std::cref(context), std::ref(search_service)),
                    kMaxJsonBodyBytes, AuditDurability::kWritten, RoutePriority::kLatencyCritical});
}

}  // namespace driftless
