// The error response to a request that may have stored an API key.
#pragma once

#include "common/json.h"
#include "http/message.h"

namespace driftless {

// Like make_error_response, but keeps the field secret of original_body, if it has one. Otherwise the only
// admin key could be one whose secret nobody has.
HttpResponse make_error_response_with_secret(const Error& error, const boost::json::value& original_body);

}  // namespace driftless
