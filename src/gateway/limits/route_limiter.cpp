#include "gateway/limits/route_limiter.h"

#include <algorithm>

#include "common/exception_report.h"
#include "common/hash.h"
#include "gateway/api/array_body.h"
#include "gateway/selection/shard_selection.h"
#include "ingest/splitting/punctuation.h"

namespace driftless {
namespace {

constexpr size_t kLineRouteBudgetBytes = size_t{512} << 20;
constexpr size_t kJsonRouteBudgetBytes = size_t{256} << 20;
// Half of kWriteTimeout, after which a write that has waited is refused anyway.
constexpr std::chrono::seconds kAdmissionTimeout{5};

// What a handler holds beside the body and the response, which the HTTP server accounts for.
constexpr size_t kRequestOverheadBytes = size_t{16} << 10;
constexpr size_t kJsonExpansionFactor = 16;  // "0," becomes a value of 24 bytes.
constexpr size_t kLineExpansionFactor = 2;
constexpr size_t kLineOverheadBytes = 256;

// The splitter holds copies of a text, a record for each punctuation mark, and more for each line of the
// text. It works on one document at a time.
constexpr size_t kSplitterExpansionFactor = 6;
constexpr size_t kSplitterLineBytes = 64;

// The filter bytes that one request may have in flight to shards, and how often a call copies them.
constexpr size_t kMaxFanOutBytes = size_t{2} << 20;
constexpr size_t kFanOutCopyCount = 4;

size_t count_lines(std::string_view body) {
  size_t line_count = 1;
  for (size_t end = body.find('\n'); end != std::string_view::npos; end = body.find('\n', end + 1)) {
    ++line_count;
  }
  return line_count;
}

size_t estimate_splitter_bytes(std::string_view body) {
  size_t line_break_count = 0;  // In a JSON string, each is an escape sequence.
  for (size_t offset = body.find('\\'); offset != std::string_view::npos;
       offset = body.find('\\', offset + 2)) {
    line_break_count += starts_with_any(body.substr(offset + 1), {"n", "r", "f", "u000"}) ? 1 : 0;
  }
  return kSplitterExpansionFactor * std::min(body.size(), kMaxDocumentBytes) +
         kSplitterLineBytes * line_break_count;
}

}  // namespace

RouteLimiter::RouteLimiter(const GatewayContext& context, const Route& route)
    : context_(context),
      has_line_bodies_(route.max_body_bytes > kMaxJsonBodyBytes),
      accepts_json_array_(route.accepts_json_array),
      splits_documents_(route.path == "/v1/documents"),
      route_hash_(hash_bytes(route.method + route.path)),
      admission_(has_line_bodies_ ? kLineRouteBudgetBytes : kJsonRouteBudgetBytes, kAdmissionTimeout) {}

TaskExecutor RouteLimiter::make_executor(const ApiRequest& request) const {
  // A GET is little work, and tools such as netcat close their sending side before they read its response.
  RequestScope scope{
      .disconnect = request.http.method == "GET" ? std::stop_token() : request.http.disconnect,
      .flow = FlowId{hash_bytes(request.caller.key_name, route_hash_)},
      .max_shard_concurrency = std::max<size_t>(1, kMaxFanOutBytes / (count_filter_bytes(request) + 1))};
  return make_scoped_executor(context_.cluster_loop, std::move(scope));
}

Task<HttpResponse> RouteLimiter::run_handler(const ApiHandler& handler, ApiRequest request) {
  const Result<size_t> working_bytes = co_await run_sized_work(
      context_, has_line_bodies_ ? request.http.body.size() : 0,
      [&] { return convert_body(request).map([&] { return estimate_working_bytes(request); }); });
  if (!working_bytes) {
    co_return make_error_response(working_bytes.error());
  }
  if (const Status status = co_await admission_.acquire_memory(*working_bytes); !status) {
    co_return make_error_response(status.error());
  }
  HttpResponse response;
  try {
    Task<HttpResponse> handling = run_api_handler(handler, std::move(request));
    response = co_await std::move(handling);
  } catch (const std::exception& exception) {
    response = make_error_response(report_exception(exception));
  }
  admission_.release_memory(*working_bytes);
  co_return response;
}

Status RouteLimiter::convert_body(ApiRequest& request) const {
  std::string& body = request.http.body;
  if (!accepts_json_array_ || starts_with_json_token(body, '{')) {
    return {};
  }
  request.requires_acknowledged_line = true;
  return starts_with_json_token(body, '[') ? convert_array_to_lines(body) : Status();
}

// Returns an upper bound. Only a POST selects passages by a filter in its body.
size_t RouteLimiter::count_filter_bytes(const ApiRequest& request) const {
  const bool may_have_filter = request.http.method == "POST" && !has_line_bodies_;
  return may_have_filter ? request.http.body.size() + request.caller.mandatory_filter.size() : 0;
}

size_t RouteLimiter::estimate_working_bytes(const ApiRequest& request) const {
  const std::string& body = request.http.body;
  if (has_line_bodies_) {
    return kRequestOverheadBytes + kLineExpansionFactor * body.size() +
           kLineOverheadBytes * count_lines(body) + (splits_documents_ ? estimate_splitter_bytes(body) : 0);
  }
  const size_t fan_out_bytes =
      std::min(kMaxFanOutBytes, count_filter_bytes(request) * kMaxConcurrentReadCount);
  return kRequestOverheadBytes + kJsonExpansionFactor * body.size() + kFanOutCopyCount * fan_out_bytes;
}

}  // namespace driftless
