// A gateway lets a file replace a document without a source only if their passages are equal. Another release
// may have split the same text differently, so `load` first gives such a document the file's source.
#pragma once

#include <boost/json/fwd.hpp>
#include <span>
#include <string>

#include "http/message.h"

namespace driftless {

class GatewayClient;

// If the document id has the characters of stored_texts, apart from white space, rewrites its own passages
// with metadata, which the gateway checks like that of any file. A failure has no effect: the file is then
// refused.
void adopt_document(GatewayClient& client, const HttpHeaders& headers, const std::string& id,
                    std::span<const std::string> stored_texts, const boost::json::object& metadata);

}  // namespace driftless
