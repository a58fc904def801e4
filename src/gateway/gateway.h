// One gateway process: the HTTP API in front of the nodes.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "gateway/access/access_control.h"
#include "gateway/api/router.h"
#include "gateway/routing/node_prober.h"
#include "gateway/sample/sample_loader.h"
#include "gateway/schema/schema_cache.h"
#include "gateway/search/search_service.h"
#include "membership/control_client.h"

namespace driftless {

struct GatewayOptions {
  std::string name;
  std::string zone;  // May be empty.
  std::string http_address;
  std::string rpc_address;
  std::string advertised_address;  // For RPC. Empty means the bound address.
  std::filesystem::path data_directory;
  std::filesystem::path model_path;  // May be empty: a missing model is fetched from a peer.
  std::vector<std::string> controller_addresses;
  RpcCredentials credentials;
  TlsContextPointer http_tls;  // For clients, which need no certificate. Set if RPC uses TLS.
  // Event loops. With more than one, the first runs the searches' calls to nodes and the others serve HTTP.
  // Of two, both do.
  size_t loop_count = 1;
  size_t worker_count = 1;
  SearchOptions search;
  SampleOptions sample;
  OidcOptions oidc;
};

class Gateway {
 public:
  explicit Gateway(GatewayOptions options);
  // Stops all threads. Requests in progress lose their connections.
  ~Gateway();

  // Add routes and set the authorizer before start.
  Router& get_router() { return router_; }
  const GatewayContext& get_context() const { return context_; }

  // Joins the cluster, and returns the bound HTTP address. Requests get 503 until a controller has answered.
  [[nodiscard]] Result<std::string> start();

 private:
  ControlClientOptions make_control_options();
  void apply_view(const ClusterViewPointer& view);

  const GatewayOptions options_;
  std::vector<std::unique_ptr<EventLoop>> loops_;
  // Serves other processes, whose query confirmations must not queue behind this gateway's searches.
  EventLoop rpc_loop_{"gateway-rpc"};
  EventLoop cluster_loop_{"gateway-cluster"};
  WorkQueue workers_;
  WorkQueue search_workers_;
  RpcClient search_client_;
  RpcClient replica_client_;
  RpcClient write_client_;
  ControlClient control_client_;
  DriftService drift_;
  TopologySource topology_source_;
  NodeProber node_prober_;
  SchemaCache schema_cache_;
  GatewayContext context_;
  SearchSample search_sample_{control_client_.get_keys()};
  SampleLoader sample_loader_{context_, options_.name, options_.credentials, options_.sample, search_sample_};
  SearchService search_service_;
  KeyCache key_cache_;
  AccessControl access_control_;
  Router router_{context_};
  RpcServer rpc_server_;
  HttpServer http_server_;
};

}  // namespace driftless
