#include "cli/local_cluster/etcd_peers.h"

#include "cli/client/client_options.h"
#include "common/json.h"

namespace driftless {

Status register_tls_peer_url(const Manifest& manifest, const ProcessEntry& member) {
  namespace json = boost::json;
  constexpr std::chrono::seconds kRequestTimeout{3};
  const auto client = GatewayClient::create(
      {.url = "https://" + member.address, .tls_directory = manifest.options.get_tls_directory()});
  DRIFTLESS_RETURN_IF_ERROR(client);
  const auto status = (*client)->request_json({"POST", "/v3/maintenance/status", "{}"}, kRequestTimeout);
  DRIFTLESS_RETURN_IF_ERROR(status);
  const json::object update{
      {"ID", status->at("header").at("member_id")},
      {"peerURLs", json::array{fmt::format("https://127.0.0.1:{}", member.ports.at(1))}}};
  DRIFTLESS_RETURN_IF_ERROR(
      (*client)->send({"POST", "/v3/cluster/member/update", json::serialize(update)}, kRequestTimeout));
  return {};
}

}  // namespace driftless
