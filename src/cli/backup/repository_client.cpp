#include "cli/backup/repository_client.h"

#include "backup/repository_json.h"
#include "cli/client/progress_bar.h"
#include "common/json.h"

namespace driftless {

namespace json = boost::json;

Result<json::object> send_repository_request(GatewayClient& client, std::string_view action,
                                             const proto::RepositoryLocation& location,
                                             json::object request) {
  request["repository"] = format_repository_location(location);
  const HttpRequest post{"POST", fmt::format("/v1/backups/{}", action), format_json(request)};
  return retry_transient_errors([&] { return client.request_json(post); });
}

Result<json::object> run_pack_steps(GatewayClient& client, std::string_view action,
                                    const proto::RepositoryLocation& location, json::object request) {
  ProgressBar progress("passages");
  std::map<std::string_view, uint64_t> sums;
  while (true) {
    Result<json::object> reply = send_repository_request(client, action, location, request);
    if (reply) {
      for (const std::string_view name : {"matched", "restored", "changed", "withheld", "refused"}) {
        reply->at(name) = sums[name] += reply->at(name).to_number<uint64_t>();
      }
    }
    if (!reply || reply->at("finished").as_bool()) {
      progress.clear();
      return reply;
    }
    request["backup"] = reply->at("backup");
    request["cursor"] = reply->at("cursor");
    progress.update(sums["matched"],
                    reply->at("cursor").to_number<double>() / reply->at("pack_count").to_number<double>());
  }
}

}  // namespace driftless
