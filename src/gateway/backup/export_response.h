// The form that all replies of /v1/export share.
#pragma once

#include "common/backup_headers.h"
#include "common/hash.h"
#include "gateway/gateway_context.h"
#include "http/message.h"

namespace driftless {

// Returns the error response, or body with its digest and the cluster's ID.
inline HttpResponse make_export_response(const GatewayContext& context, Result<std::string> body,
                                         const char* content_type) {
  const Result<TopologyPointer> topology = context.topology_source.get_topology();
  if (!body || !topology) {
    return make_error_response(body ? topology.error() : body.error());
  }
  HttpResponse response{.body = std::move(*body), .content_type = content_type};
  response.headers.emplace_back(kPageDigestHeader, format_page_digest(hash_bytes(response.body)));
  response.headers.emplace_back(kClusterIdHeader, (*topology)->view->settings.cluster_id());
  return response;
}

}  // namespace driftless
