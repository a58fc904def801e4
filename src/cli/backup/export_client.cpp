#include "cli/backup/export_client.h"

namespace driftless {
namespace {

Result<HttpResponse> fetch_with_retries(GatewayClient& client, const std::string& target) {
  Result<HttpResponse> response;
  DRIFTLESS_RETURN_IF_ERROR(retry_transient_errors([&] {
    response = client.send({.target = target});
    return response.map([](const HttpResponse& /*success*/) {});
  }));
  return response;
}

}  // namespace

Result<ModelBundlePointer> fetch_active_model(GatewayClient& client) {
  return fetch_with_retries(client, "/v1/export/model").and_then([](HttpResponse response) {
    return ModelBundle::parse(std::move(response.body));
  });
}

Result<ExportPage> fetch_page(GatewayClient& client, const ExportCursor& cursor) {
  Result<HttpResponse> response = fetch_with_retries(
      client, fmt::format("/v1/export/passages?shard={}&after={}", cursor.shard, cursor.after));
  DRIFTLESS_RETURN_IF_ERROR(response);
  ExportPage page{.lines = std::move(response->body)};
  if (const std::string_view after = find_header(response->headers, "Driftless-Next-Cursor");
      !after.empty()) {
    page.next = ExportCursor{cursor.shard, std::string(after)};
  }
  return page;
}

}  // namespace driftless
