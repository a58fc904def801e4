// The requests of /v1/backups.
#pragma once

#include "backup/store/repository_location.h"
#include "cli/client/client_options.h"

namespace driftless {

// Posts request with the field `repository` to /v1/backups/ACTION, with retry_transient_errors.
[[nodiscard]] Result<boost::json::object> send_repository_request(GatewayClient& client,
                                                                  std::string_view action,
                                                                  const proto::RepositoryLocation& location,
                                                                  boost::json::object request);

// Sends the steps of a verification or a restore, and shows their progress. Returns the last reply, with the
// sums of all replies' passage counts.
[[nodiscard]] Result<boost::json::object> run_pack_steps(GatewayClient& client, std::string_view action,
                                                         const proto::RepositoryLocation& location,
                                                         boost::json::object request);

}  // namespace driftless
