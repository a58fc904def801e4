#include <numeric>

#include "access/wall_reference.h"
#include "common/concurrency/concurrent_tasks.h"
#include "common/json.h"
#include "common/text.h"
#include "gateway/api/migration_guard.h"
#include "gateway/api/routes.h"
#include "gateway/api/search_json.h"
#include "gateway/schema/field_existence.h"
#include "gateway/schema/schema_access.h"
#include "gateway/search/field_check.h"
#include "gateway/search/group_expansion.h"
#include "gateway/search/search_metrics.h"
#include "gateway/search/search_service.h"
#include "gateway/selection/change_audit.h"
#include "gateway/selection/passage_highlights.h"
#include "query/filter_cost.h"
#include "security/rate_limiter.h"
#include "words/text/highlighter.h"
#include "words/text_conditions.h"

namespace driftless {
namespace {

// The searches of one POST /v1/searches that run at once.
constexpr size_t kMaxConcurrentSearchCount = 32;
// Its answers stay within this, unless there is only one.
constexpr size_t kMaxSearchListBytes = size_t{128} << 20;

// One search of a request.
struct SearchCall {
  const Caller& caller;
  std::string body;
  std::string_view date_order;
  std::stop_token disconnect;
  std::shared_ptr<MemoryReservation> memory;

  // These are set once the body has been parsed.
  std::string audited_query;
  HitFields fields;
  Duration timeout{};
  std::vector<std::string> highlights;  // Parallel to the hits, if the search asks for them.
};

std::string format_hit_ids(const SearchAnswer& answer) {
  std::string ids = "[";
  for (const SearchHit& hit : answer.hits) {
    ids += ids.size() == 1 ? "" : ",";
    append_json_string(ids, hit.id);
  }
  return ids + ']';
}

void audit_search(AuditRecord& audit, const SearchCall& call, const Result<SearchAnswer>& answer) {
  if (!call.audited_query.empty()) {
    audit.add_string("query", call.audited_query);
  }
  if (answer) {
    audit.add_string("space", format_space_id(answer->space));
    audit.add_json("partial", answer->excluded.empty() ? "false" : "true");
    audit.add_json("ids", format_hit_ids(*answer));
  }
}

// Returns an element of the audit line's list "searches".
std::string format_audit_entry(size_t index, const SearchCall& call, const Result<SearchAnswer>& answer) {
  std::string entry = fmt::format(R"({{"index":{},"query":)", index);
  append_json_string(entry, call.audited_query);
  if (!answer) {
    append_json_string(entry += R"(,"error":)", make_printable(answer.error().message));
    return entry + '}';
  }
  return fmt::format(R"({},"space":"{}","partial":{},"ids":{}}})", entry, format_space_id(answer->space),
                     !answer->excluded.empty(), format_hit_ids(*answer));
}

// Returns an element of "results": the body of the error's response, and its status.
std::string format_error_result(const Error& error) {
  const HttpResponse response = make_error_response(error);
  return fmt::format(R"({{"status":{},{})", response.status, std::string_view(response.body).substr(1));
}

class SearchHandler {
 public:
  SearchHandler(const GatewayContext& context, SearchService& search_service)
      : context_(context), search_service_(search_service), field_check_(context) {}

  Task<HttpResponse> handle_search(ApiRequest request) {
    const TimePoint start_time = Clock::now();
    const std::string date_order = join_header_values(request.http.headers, kDateOrderHeader);
    SearchCall call{request.caller, std::move(request.http.body), date_order, request.http.disconnect,
                    request.http.response_memory};
    std::ignore = HttpRequest(std::move(request.http));  // Frees it while it is in the processor's cache.
    const Result<SearchAnswer> answer = co_await search_with_schema(call);
    if (request.caller.audit) {
      audit_search(*request.caller.audit, call, answer);
    }
    if (!answer) {
      co_return make_error_response(answer.error());
    }
    Result<std::string> body = co_await format_answer(call, *answer, start_time);
    HttpResponse response = make_json_response(std::move(body));
    response.headers.emplace_back("Server-Timing", format_server_timing(answer->times));
    co_return response;
  }

  Task<HttpResponse> handle_search_list(ApiRequest request) {
    const Caller& caller = request.caller;
    Result<std::vector<std::string>> bodies = co_await run_request_parser(
        context_, request.http.body.size(), [&] { return split_search_list(request.http.body); });
    if (!bodies) {
      co_return make_error_response(bodies.error());
    }
    if (caller.rate_limiter && !bodies->empty()) {
      caller.rate_limiter->charge_requests(bodies->size() - 1);
    }
    const std::string date_order = join_header_values(request.http.headers, kDateOrderHeader);
    MemoryReservation& memory = *request.http.response_memory;
    ChangeAudit audit(request, "searches");
    std::vector<std::string> results(bodies->size());
    const std::string overflow_result = format_error_result(
        {ErrorCode::kOverloaded,
         fmt::format("the results of this request exceed {} bytes (128 MiB): repeat this search in another",
                     kMaxSearchListBytes)});
    size_t answer_bytes = 0;
    bool is_full = false;
    const IndexedTask run_search = [&](size_t index) -> Task<Status> {
      if (is_full) {
        results[index] = overflow_result;
        co_return Status();
      }
      const TimePoint start_time = Clock::now();
      SearchCall call{caller, std::move((*bodies)[index]), date_order, request.http.disconnect,
                      memory.create_sibling()};
      const Result<SearchAnswer> answer = co_await search_with_schema(call);
      Result<std::string> result = answer.map([](const SearchAnswer&) { return std::string(); });
      if (answer) {
        result = co_await format_answer(call, *answer, start_time);
      }
      if (call.disconnect.stop_requested()) {
        co_return make_error(ErrorCode::kTimeout, "the client has disconnected");
      }
      // The router repeats the whole request.
      if (!result && mentions_skipped_walls(result.error().message)) {
        co_return tl::unexpected(result.error());
      }
      if (result && answer_bytes != 0 && answer_bytes + result->size() > kMaxSearchListBytes) {
        is_full = true;
        results[index] = overflow_result;
        co_return Status();
      }
      answer_bytes += result ? result->size() : 0;
      results[index] = result ? std::move(*result) : format_error_result(result.error());
      // An answer takes over its search's share of the budget, and an error is small.
      call.memory->resize(0);
      memory.resize(memory.get_byte_count() + results[index].size());
      co_return caller.audit ? audit.record_json(format_audit_entry(index, call, answer)) : Status();
    };
    const Status status = co_await run_concurrently(results.size(), kMaxConcurrentSearchCount, run_search);
    audit.finish_audit();
    if (!status) {
      co_return make_error_response(status.error());
    }
    co_return co_await run_sized_work(context_, memory.get_byte_count(), [&] {
      std::string body = R"({"results":[)";
      body.reserve(
          std::accumulate(results.begin(), results.end(), body.size() + 2,
                          [](size_t size, const std::string& result) { return size + result.size() + 1; }));
      for (std::string& result : results) {
        body.append(&result == results.data() ? "" : ",").append(std::exchange(result, {}));
      }
      return make_json_response(std::move(body += "]}"));
    });
  }

 private:
  Task<Result<std::string>> format_answer(const SearchCall& call, const SearchAnswer& answer,
                                          TimePoint start_time) {
    co_return co_await run_sized_work(context_, count_hit_bytes(answer.hits), [&] {
      return format_search_answer(
          answer, {call.fields, call.caller.may_see_versions(), Clock::now() - start_time, call.highlights},
          *call.memory);
    });
  }

  Task<Result<SearchAnswer>> search_hits(const SchemaPointer& schema, SearchRequest request) {
    if (request.hits_per_group != 0) {
      return search_groups(context_, search_service_, schema, std::move(request));
    }
    return search_service_.search(std::move(request));
  }

  // Sets call.highlights. Repeats the search if a write comes between it and the reads for the highlights.
  Task<Result<SearchAnswer>> search_with_highlights(SearchCall& call, SchemaPointer schema,
                                                    SearchRequest request) {
    const TimePoint start_time = Clock::now();
    const TimePoint refusal_time = start_time + Duration(call.timeout) * 5 / 6;
    HighlightAttempts attempts;
    while (true) {
      Result<SearchAnswer> answer = co_await search_hits(schema, request);
      if (!answer) {
        co_return answer;
      }
      std::vector<HighlightedPassage> passages;
      passages.reserve(answer->hits.size());
      for (const SearchHit& hit : answer->hits) {
        passages.push_back({hit.id, hit.text.view()});
      }
      Highlighter highlighter(read_text_conditions(request.filter), request.query);
      Result<std::vector<std::string>> highlights =
          co_await highlight_passages(context_, highlighter, passages, call.caller, refusal_time, attempts);
      if (highlights) {
        call.highlights = std::move(*highlights);
        co_return answer;
      }
      const TimePoint now = Clock::now();
      if (now >= refusal_time && highlights.error().code != ErrorCode::kInvalidArgument) {
        co_return make_error(ErrorCode::kOverloaded,
                             "the reads for the highlights cannot end within timeout_ms={}",
                             std::chrono::ceil<std::chrono::milliseconds>(call.timeout).count());
      }
      if (highlights.error().code != ErrorCode::kConflict) {
        co_return tl::unexpected(highlights.error());
      }
      request.client_timeout = request.client_timeout.value_or(request.timeout);
      request.timeout = std::chrono::ceil<std::chrono::milliseconds>(start_time + call.timeout - now);
      call.memory->resize(0);
    }
  }

  // Searches under the binder's schema.
  Task<Result<SearchAnswer>> attempt_search(SearchCall& call, FilterBinder& binder) {
    Result<ApiSearch> search = co_await run_request_parser(context_, estimate_search_bytes(call.body), [&] {
      return parse_date_order(call.date_order).and_then([&](const DateOrderRules& date_order) {
        return parse_search_request(call.body, call.caller.mandatory_filter, binder, date_order);
      });
    });
    if (!search) {
      co_return tl::unexpected(search.error());
    }
    SearchRequest& request = search->request;
    call.audited_query = call.caller.audit ? request.query : "";
    call.fields = search->fields;
    call.timeout = request.timeout;
    if (const Status status = check_phrases_are_decidable(context_, request.filter); !status) {
      co_return tl::unexpected(status.error());
    }
    request.is_batch |= call.caller.has_batch_priority;
    request.cancellation = call.disconnect;
    request.memory = call.memory;
    if (!binder.has_used_schema()) {
      std::ignore = std::string(std::move(call.body));
    }
    if (search->has_highlights) {
      co_return co_await search_with_highlights(call, binder.get_schema(), std::move(request));
    }
    co_return co_await search_hits(binder.get_schema(), std::move(request));
  }

  // The shards reject a search under an old schema, so the cached one serves until a search fails.
  Task<Result<SearchAnswer>> search_with_schema(SearchCall& call) {
    const TimePoint start_time = Clock::now();
    FilterBinder binder(context_.schema_cache.get_schema());
    while (true) {
      Result<SearchAnswer> answer = co_await attempt_search(call, binder);
      if (answer) {
        // An excluded shard may have the field.
        const std::vector<UndeclaredField> fields =
            list_unknown_fields(context_, binder.get_undeclared_fields());
        if (fields.empty() || !answer->excluded.empty() || !call.caller.mandatory_filter.empty()) {
          co_return answer;
        }
        const Status status =
            co_await field_check_.check_fields(fields, answer->hits, start_time + call.timeout);
        co_return status.map([&] { return std::move(*answer); });
      }
      if (answer.error().code != ErrorCode::kInvalidArgument || !binder.has_used_schema() ||
          !context_.topology_source.get_topology()) {
        co_return answer;
      }
      const SchemaPointer used_schema = binder.get_schema();
      if (context_.schema_cache.get_schema() == used_schema) {
        std::ignore = co_await run_on_cluster_loop(context_, refresh_schema(context_));
      }
      binder = FilterBinder(context_.schema_cache.get_schema());
      if (binder.get_schema() == used_schema) {
        answer.error().code = answer.error().message == kOldSchemaRejection ? ErrorCode::kUnavailable
                                                                            : ErrorCode::kInvalidArgument;
        co_return answer;
      }
    }
  }

  const GatewayContext& context_;
  SearchService& search_service_;
  SearchFieldCheck field_check_;
};

}  // namespace

void add_search_routes(Router& router, const GatewayContext& context, SearchService& search_service) {
  const auto handler = std::make_shared<SearchHandler>(context, search_service);
  // A sync of the audit log on a busy disk would exceed the latency objective.
  router.add_route({"POST", "/v1/search", Role::kRead,
                    std::bind_front(&SearchHandler::handle_search, handler), kMaxJsonBodyBytes,
                    AuditDurability::kWritten, RoutePriority::kLatencyCritical});
  router.add_route({"POST", "/v1/searches", Role::kRead,
                    std::bind_front(&SearchHandler::handle_search_list, handler), kMaxJsonBodyBytes,
                    AuditDurability::kWritten, RoutePriority::kLatencyCritical});
}

}  // namespace driftless
