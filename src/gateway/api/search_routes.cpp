#include "common/json.h"
#include "gateway/api/routes.h"
#include "gateway/api/search_json.h"
#include "gateway/search_service.h"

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

void handle_search(const GatewayContext& context, SearchService& search_service, ApiRequest request,
                   HttpResponder respond) {
  const TimePoint start_time = Clock::now();
  Result<SearchRequest> search = parse_search_request(request.http.body, request.caller.mandatory_filter);
  if (!search) {
    respond(make_error_response(search.error()));
    return;
  }
  if (request.caller.audit) {
    request.caller.audit->add_string("query", search->query);
  }
  search->cancellation = request.http.disconnect;
  search->memory = request.http.response_memory;
  search_service.search(
      *context.http_loops[request.loop_index], std::move(*search),
      [start_time, memory = request.http.response_memory, caller = std::move(request.caller),
       respond = std::move(respond)](Result<SearchAnswer> result) mutable {
        respond(make_json_response(result.and_then([&](const SearchAnswer& answer) {
          if (caller.audit) {
            audit_answer(*caller.audit, answer);
          }
          return format_search_answer(answer, Clock::now() - start_time, caller.may_see_versions(), *memory);
        })));
      });
}

}  // namespace

void add_search_routes(Router& router, const GatewayContext& context, SearchService& search_service) {
  router.add_route({"POST", "/v1/search", Role::kRead,
                    std::bind_front(handle_search, std::cref(context), std::ref(search_service))});
}

}  // namespace driftless
