#include "gateway/gateway.h"

#include "gateway/access/wall_converter.h"
#include "gateway/api/routes.h"
#include "gateway/schema/declaration.h"
#include "membership/initial_model.h"
#include "rpc/stream.h"

namespace driftless {
namespace {

std::vector<std::unique_ptr<EventLoop>> create_loops(size_t loop_count) {
  std::vector<std::unique_ptr<EventLoop>> loops;
  loops.reserve(loop_count);
  for (size_t index = 0; index < loop_count; ++index) {
    loops.push_back(std::make_unique<EventLoop>(index == 0 ? "gateway-search" : "gateway-http"));
  }
  return loops;
}

// Returns the loops to which connections are assigned in rotation. They are in the order of their
// destruction, because the first one's pending accept refers to any of the others.
std::vector<EventLoop*> select_http_loops(const std::vector<std::unique_ptr<EventLoop>>& loops) {
  // Four fifths of a search's time are spent on its HTTP loop, so two loops are equally busy when the search
  // loop has a third of the connections. See journal/gateway-time.md.
  if (loops.size() == 2) {
    return {loops[0].get(), loops[1].get(), loops[1].get()};
  }
  std::vector<EventLoop*> http_loops;
  for (size_t index = loops.size() == 1 ? 0 : 1; index < loops.size(); ++index) {
    http_loops.push_back(loops[index].get());
  }
  return http_loops;
}

AccessOptions make_access_options(const GatewayOptions& options, std::vector<EventLoop*> http_loops) {
  const auto address = split_address(options.http_address);
  return {.audit_directory = options.data_directory / "audit",
          .provider_file = options.data_directory / "oidc-keys",
          .http_loops = std::move(http_loops),
          .uses_tls = options.http_tls != nullptr,
          .listens_on_loopback = address && is_loopback_host(address->host),
          .oidc = options.oidc};
}

}  // namespace

Gateway::Gateway(GatewayOptions options)
    : options_(std::move(options)),
      loops_(create_loops(options_.loop_count)),
      workers_("gateway-worker", options_.worker_count),
      search_workers_("search-worker", options_.worker_count),
      search_client_(*loops_.front(), options_.credentials),
      replica_client_(cluster_loop_, options_.credentials),
      write_client_(cluster_loop_, options_.credentials),
      control_client_(make_control_options()),
      drift_({.process_name = options_.name,
              .model_directory = options_.data_directory / "models",
              .credentials = options_.credentials,
              .on_change = [this] { control_client_.request_heartbeat(); }}),
      topology_source_(options_.name, [this] { control_client_.request_heartbeat(); }),
      node_prober_(rpc_loop_, options_.credentials, topology_source_),
      context_{*loops_.front(), cluster_loop_, workers_, search_workers_,  search_client_,
               replica_client_, write_client_, drift_,   topology_source_, control_client_.get_view_store(),
               schema_cache_},
      search_service_(context_, options_.credentials, options_.search, loops_, search_sample_),
      key_cache_(options_.name, rpc_loop_, control_client_, options_.credentials),
      access_control_(make_access_options(options_, select_http_loops(loops_)), key_cache_),
      rpc_server_(rpc_loop_, options_.credentials, options_.name),
      http_server_(select_http_loops(loops_), std::bind_front(&Router::dispatch_request, &router_),
                   options_.http_tls, std::bind_front(&Router::check_head, &router_), &workers_,
                   std::bind_front(&Router::audit_refusal, &router_)) {
  cluster_loop_.post(lower_thread_priority);
  router_.set_authorizer(std::bind_front(&AccessControl::authorize_request, &access_control_));
  router_.set_refusal_auditor(std::bind_front(&AccessControl::create_refusal_record, &access_control_));
  router_.set_credential_refresher(std::bind_front(&AccessControl::refresh_credentials, &access_control_));
  add_key_routes(router_, context_, key_cache_);
  add_wall_routes(router_, context_, key_cache_);
  add_search_routes(router_, context_, search_service_);
  add_passage_routes(router_, context_);
  add_export_routes(router_, context_);
  add_restore_routes(router_, context_);
  add_backup_routes(router_, context_, key_cache_);
  add_bulk_routes(router_, context_);
  add_selection_routes(router_, context_);
  add_schema_routes(router_, context_, key_cache_);
  add_document_routes(router_, context_);
  add_file_routes(router_, context_);
  add_status_routes(router_, context_, control_client_, access_control_);
  add_erasure_routes(router_, context_);
  add_fault_routes(router_, context_);
  add_asset_routes(router_, access_control_.get_identity_provider());
  add_admin_routes(router_, control_client_);
  control_client_.register_methods(rpc_server_);
  drift_.register_methods(rpc_server_);
  topology_source_.register_methods(rpc_server_, rpc_loop_);
  sample_loader_.register_methods(rpc_server_);
  register_fault_method(rpc_server_, context_);
}

Gateway::~Gateway() {
  sample_loader_.stop();
  for (const std::unique_ptr<EventLoop>& loop : loops_) {
    loop->stop();
  }
  rpc_loop_.stop();
  cluster_loop_.stop();
  control_client_.stop();
  drift_.stop();
  workers_.stop();
  search_workers_.stop();
  search_service_.stop();
  access_control_.stop();
}

ControlClientOptions Gateway::make_control_options() {
  return {
      .name = options_.name,
      .zone = options_.zone,
      .role = proto::ROLE_GATEWAY,
      .controller_addresses = options_.controller_addresses,
      .data_directory = options_.data_directory,
      .credentials = options_.credentials,
      .collect_report =
          [this] {
            proto::MemberReport report;
            drift_.add_to_report(report);
            node_prober_.add_to_report(report);
            return report;
          },
      .on_view = [this](const ClusterViewPointer& view, std::span<const ShardId>) { apply_view(view); },
      .on_incident_stored = [this](const std::string& id,
                                   uint32_t revision) { drift_.get_incidents().acknowledge(id, revision); },
      .on_connection_change =
          [this](bool is_connected) { topology_source_.update(control_client_.get_view(), is_connected); },
  };
}

void Gateway::apply_view(const ClusterViewPointer& view) {
  drift_.set_peers(view->list_peer_addresses(options_.name));
  drift_.set_spaces(view->settings.spaces());
  key_cache_.apply_view(view);
  topology_source_.update(view, true);
}

Result<std::string> Gateway::start() {
  if (should_load_initial_model(options_.model_path, options_.data_directory)) {
    const Result<ModelBundlePointer> bundle = ModelBundle::load(options_.model_path);
    DRIFTLESS_RETURN_IF_ERROR(bundle);
    DRIFTLESS_RETURN_IF_ERROR(drift_.add_model(**bundle));
  }
  const Result<std::string> rpc_address = rpc_server_.listen(options_.rpc_address);
  DRIFTLESS_RETURN_IF_ERROR(rpc_address);
  Result<std::string> http_address = http_server_.listen(options_.http_address);
  DRIFTLESS_RETURN_IF_ERROR(http_address);
  DRIFTLESS_RETURN_IF_ERROR(control_client_.start(
      options_.advertised_address.empty() ? *rpc_address : options_.advertised_address));
  node_prober_.start();
  sample_loader_.start();
  spawn_task(cluster_loop_, run_wall_conversions(context_, key_cache_));
  spawn_task(cluster_loop_, watch_schema(context_));
  return http_address;
}

}  // namespace driftless
