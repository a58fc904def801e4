#include "http/message.h"

#include <boost/beast/core/string.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/pct_string_view.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

#include "common/json.h"
#include "common/types.h"

namespace driftless {

std::string_view find_header(const HttpHeaders& headers, std::string_view name) {
  for (const auto& [header_name, value] : headers) {
    if (boost::beast::iequals(header_name, name)) {
      return value;
    }
  }
  return {};
}

std::string join_header_values(const HttpHeaders& headers, std::string_view name) {
  std::string values;
  for (const auto& [header_name, value] : headers) {
    if (boost::beast::iequals(header_name, name)) {
      values.append(values.empty() ? "" : ",").append(value);
    }
  }
  return values;
}

int get_http_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return 400;
    case ErrorCode::kUnauthenticated:
      return 401;
    case ErrorCode::kForbidden:
      return 403;
    case ErrorCode::kNotFound:
      return 404;
    case ErrorCode::kConflict:
      return 409;
    case ErrorCode::kPreconditionFailed:
      return 412;
    case ErrorCode::kTooLarge:
      return 413;
    case ErrorCode::kOverloaded:
      return 429;
    case ErrorCode::kNotPrimary:
    case ErrorCode::kSpaceMismatch:
    case ErrorCode::kDrifted:
    case ErrorCode::kUnavailable:
    case ErrorCode::kTimeout:
    case ErrorCode::kClusterMismatch:
      return 503;
    case ErrorCode::kCorruption:
    case ErrorCode::kIoError:
    case ErrorCode::kInternal:
      break;
  }
  return 500;
}

HttpResponse make_error_response(const Error& error, std::string_view resource) {
  HttpResponse response{.status = get_http_status(error.code)};
  response.body = fmt::format(R"({{"error":{{"code":"{}","message":)", get_error_name(error.code));
  append_json_string(response.body, make_printable(error.message));
  response.body += resource.empty() ? "}}" : fmt::format(R"(,"resource":"{}"}}}})", resource);
  if (error.code == ErrorCode::kOverloaded) {
    response.headers.emplace_back("Retry-After", "1");
  } else if (error.code == ErrorCode::kUnauthenticated) {
    response.headers.emplace_back("WWW-Authenticate", "Bearer");
  }
  return response;
}

Error parse_error_response(const HttpResponse& response) {
  // A proxy answers 413 with a page of its own.
  Error error{
      response.status == 413 ? ErrorCode::kTooLarge : ErrorCode::kInternal,
      fmt::format("HTTP {}: {}", response.status, make_printable(abbreviate_text(response.body, 200)))};
  const auto body = parse_json(response.body).value_or(nullptr);
  boost::json::error_code ignored;
  const auto* code = body.find_pointer("/error/code", ignored);
  const auto* message = body.find_pointer("/error/message", ignored);
  if (code == nullptr || message == nullptr || !code->is_string() || !message->is_string()) {
    return error;
  }
  error.message = message->get_string();
  for (uint8_t number = 1; number <= to_underlying(ErrorCode::kLast); ++number) {
    if (get_error_name(ErrorCode{number}) == code->get_string()) {
      error.code = ErrorCode{number};
    }
  }
  return error;
}

std::string encode_percent(std::string_view text) {
  return boost::urls::encode(text, boost::urls::unreserved_chars);
}

Result<std::string> decode_percent(std::string_view text) {
  const auto encoded = boost::urls::make_pct_string_view(text);
  if (!encoded) {
    return make_error(ErrorCode::kInvalidArgument, "invalid percent-encoding in \"{}\"",
                      abbreviate_text(text, 80));
  }
  return encoded->decode();
}

}  // namespace driftless
