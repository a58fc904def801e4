// HTTP requests and responses, independent of the library that parses them.
#pragma once

#include <stop_token>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/concurrency/memory_budget.h"
#include "common/result.h"
#include "rpc/transport_security.h"

namespace driftless {

class Stream;

using HttpHeaders = std::vector<std::pair<std::string, std::string>>;

// Returns the value of the header, ignoring the case of name, or an empty view.
std::string_view find_header(const HttpHeaders& headers, std::string_view name);
// Returns the values of all lines of a header that holds a list, separated by commas.
std::string join_header_values(const HttpHeaders& headers, std::string_view name);

struct HttpRequest {
  std::string method = "GET";
  std::string target;  // Path and query, percent-encoded.
  std::string body;
  HttpHeaders headers;
  PeerCertificate client_certificate = PeerCertificate::kNone;
  // The server requests a stop when the client has closed the connection.
  std::stop_token disconnect;
  // Set by the server. Unlike `disconnect`, it shows a close that the event loop has not processed yet.
  std::weak_ptr<const Stream> connection;
  // A handler grows it as it collects a large response, and must not use it after responding.
  std::shared_ptr<MemoryReservation> response_memory;
};

struct HttpResponse {
  int status = 200;
  std::string body;
  std::string content_type = "application/json";
  HttpHeaders headers;
};

// Returns {"error": {"code", "message"}}. The status is 4xx only for errors that rule out an applied write.
// resource, unless empty, tells clients what a 404 refers to. It must need no escaping.
HttpResponse make_error_response(const Error& error, std::string_view resource = {});
int get_http_status(ErrorCode code);

// The inverse, for clients: the error that a response with a status of 400 or more carries.
Error parse_error_response(const HttpResponse& response);

std::string encode_percent(std::string_view text);
[[nodiscard]] Result<std::string> decode_percent(std::string_view text);

}  // namespace driftless
