#include "gateway/api/key_response.h"

namespace driftless {

HttpResponse make_error_response_with_secret(const Error& error, const boost::json::value& original_body) {
  HttpResponse response = make_error_response(error);
  if (original_body.is_object() && original_body.get_object().contains("secret")) {
    boost::json::value error_body = parse_json(response.body).value();
    error_body.as_object()["secret"] = original_body.at("secret");
    response.body = format_json(error_body);
  }
  return response;
}

}  // namespace driftless
