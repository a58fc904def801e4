#include "node/node_instance.h"

#include <spdlog/spdlog.h>

#include "common/cluster_version.h"
#include "embedding/model/model_builder.h"
#include "membership/initial_model.h"
#include "migration/moves/stored_state.h"
#include "migration/storage_migration.h"
#include "replica/scan/scan_service.h"

namespace driftless {
namespace {

constexpr Duration kChunkForwardingTimeout = std::chrono::seconds(10);

}  // namespace

NodeInstance::NodeInstance(NodeOptions options, bool is_database_corrupt, FailureHandler on_failure)
    : options_(std::move(options)),
      server_(loop_, options_.credentials, options_.name),
      control_(make_control_options()),
      scan_engine_(options_.scan),
      drift_({.process_name = options_.name,
              .model_directory = options_.data_directory / "models",
              .credentials = options_.credentials,
              .witness_thread_count = options_.scan.thread_count,
              .on_change = [this] { control_.request_heartbeat(); },
              // Nodes get a new model last, and a gateway that needs it may reach only them.
              .forward_chunk_request =
                  [this](const proto::BundleChunkRequest& request,
                         Responder<proto::BundleChunkResponse> respond) {
                    control_.call_controller<proto::BundleChunkResponse>(request, kChunkForwardingTimeout,
                                                                         std::move(respond));
                  }}),
      vector_manager_(drift_, scan_engine_,
                      {.thread_count = options_.scan.thread_count,
                       .is_throttled = options_.is_repair_throttled,
                       .may_copy_vectors = options_.may_copy_vectors,
                       .credentials = options_.credentials,
                       .on_change = [this] { control_.request_heartbeat(); },
                       .has_room_for_upgrade = [this] { return resource_monitor_.has_room_for_upgrade(); }}),
      host_({.name = options_.name,
             .data_directory = options_.data_directory,
             .credentials = options_.credentials,
             .thread_count = options_.scan.thread_count,
             .replication = options_.replication,
             .migration = &get_storage_migration(),
             .restrictions = &wall_source_,
             .open_vectors =
                 [this](std::shared_ptr<ShardStore> store, VectorReplicaHooks hooks) {
                   hooks.hide_rows = hide_moving_rows;
                   return vector_manager_.open_replica(std::move(store), std::move(hooks));
                 },
             .find_unconfirmed_pause = [this] { return pause_monitor_.find_unconfirmed_pause(Clock::now()); },
             .should_throttle_changes =
                 [this] {
                   return !resource_monitor_.has_room_for_bulk_changes() ||
                          vector_manager_.get_layout_memory_state().is_waiting_for_merge;
                 },
             .get_resources = [this] { return resource_monitor_.get_resources(); },
             .on_snapshot_shortage =
                 [this](ShardId shard) { resource_monitor_.record_waiting_snapshot(shard); }},
            loop_, control_.get_view_store(), is_database_corrupt,
            {.on_failure = std::move(on_failure),
             .request_heartbeat = [this] { control_.request_heartbeat(); },
             .on_migrated_database =
                 std::bind_front(&KeyReplica::report_previous_value_rules, &control_.get_keys())}),
      write_service_(host_, loop_, change_runner_, options_.scan.thread_count),
      passage_service_(host_, loop_, options_.scan.thread_count),
      text_workers_(host_, options_.scan.thread_count),
      selection_service_(host_, text_workers_, options_.scan.thread_count),
      schema_service_(host_, options_.scan.thread_count),
      export_service_(host_, control_.get_keys(), loop_, options_.scan.thread_count) {}

// The loop stops last, because the other threads may be waiting for its replies.
NodeInstance::~NodeInstance() {
  SearchDelayMonitor::stop();
  control_.stop();
  erasure_service_.stop();
  migration_service_.stop();
  damaged_passage_service_.stop();
  split_service_.stop();
  host_.stop();
  vector_manager_.stop();
  drift_.stop();
  write_service_.stop();
  change_runner_.stop();
  change_service_.stop();
  passage_service_.stop();
  selection_service_.stop();
  schema_service_.stop();
  export_service_.stop();
  sample_service_.stop();
  field_value_service_.stop();
  scan_engine_.stop();
  text_workers_.stop();
  loop_.stop();
}

Result<std::string> NodeInstance::start() {
  if (should_load_initial_model(options_.model_path, options_.data_directory)) {
    DRIFTLESS_RETURN_IF_ERROR(
        load_model_or_default(options_.model_path).and_then([this](const ModelBundlePointer& bundle) {
          return drift_.add_model(*bundle);
        }));
  }
  if (options_.is_repair_throttled) {
    search_delay_monitor_.start(options_.scan.thread_count);
  }
  control_.register_methods(server_);
  drift_.register_methods(server_);
  vector_manager_.register_methods(server_);
  host_.register_methods(server_);
  write_service_.register_methods(server_);
  change_service_.register_methods(server_);
  passage_service_.register_methods(server_);
  selection_service_.register_methods(server_);
  erasure_service_.register_methods(server_);
  schema_service_.register_methods(server_);
  export_service_.register_methods(server_);
  sample_service_.register_methods(server_);
  floor_service_.register_methods(server_);
  migration_service_.register_methods(server_);
  damaged_passage_service_.register_methods(server_);
  field_value_service_.register_methods(server_);
  server_.register_method<proto::NodeProbeRequest, proto::NodeProbeResponse>(
      [](const proto::NodeProbeRequest&, Responder<proto::NodeProbeResponse> respond) {
        respond(proto::NodeProbeResponse());
      });
  register_scan_methods(server_, loop_, host_, scan_engine_, text_workers_, passage_service_, drift_,
                        vector_manager_.get_vector_cache());
  Result<std::string> address = server_.listen(options_.listen_address);
  DRIFTLESS_RETURN_IF_ERROR(address);
  DRIFTLESS_RETURN_IF_ERROR(
      control_.start(options_.advertised_address.empty() ? *address : options_.advertised_address));
  spdlog::info("{} listens on {}, with {} scan threads on the {} kernel", options_.name, *address,
               options_.scan.thread_count, get_instruction_set_name(options_.scan.instruction_set));
  return address;
}

ControlClientOptions NodeInstance::make_control_options() {
  return {
      .name = options_.name,
      .zone = options_.zone,
      .role = proto::ROLE_NODE,
      .controller_addresses = options_.controller_addresses,
      .data_directory = options_.data_directory,
      .credentials = options_.credentials,
      .collect_report = [this] { return collect_report(); },
      .on_view = [this](const ClusterViewPointer& view,
                        std::span<const ShardId> changed_shards) { apply_view(view, changed_shards); },
      .on_incident_stored = [this](const std::string& id,
                                   uint32_t revision) { drift_.get_incidents().acknowledge(id, revision); },
      .on_connection_change =
          [this](bool is_connected) {
            loop_.post([this, is_connected] { host_.set_controller_connected(is_connected); });
          },
      .on_current_view =
          [this](TimePoint heartbeat_time) {
            handover_.record_current_view(heartbeat_time);
            loop_.post([this, heartbeat_time] { pause_monitor_.record_current_view(heartbeat_time); });
          },
      .on_rebuild_grant = [this] { loop_.post([this] { host_.handle_rebuild_grant(); }); },
  };
}

proto::MemberReport NodeInstance::collect_report() {
  proto::MemberReport report;
  host_.collect_statuses(report);
  const bool is_overloaded = loop_monitor_.detect_overload(Clock::now());
  const bool is_slow = suspension_monitor_.is_slow();
  const proto::NodePhase phase = update_phase(report);
  report.mutable_probes()->set_is_responsive(!is_overloaded);
  for (proto::ReplicaStatus& status : *report.mutable_replicas()) {
    status.set_is_node_overloaded(is_overloaded);
    status.set_is_node_slow(is_slow);
    status.set_node_phase(phase);
    const ReplicaDataPointer data = host_.find_data(ShardId{status.log().shard()});
    status.set_has_unfinished_restore(data && !data->check_restore_finished());
    if (data) {
      status.set_passage_count(count_visible_passages(data->store->get_state()));
    }
  }
  if (has_cluster_version(ClusterVersion::kRelease040)) {
    *report.mutable_resources() = resource_monitor_.get_resources();
    report.mutable_resources()->set_missing_rebuild_memory_bytes(
        vector_manager_.get_layout_memory_state().missing_memory_bytes);
    // An overloaded node has no capacity for the searches of an evicted peer.
    if (const proto::WritePressure pressure = host_.get_write_pressure();
        !is_overloaded || pressure != proto::WRITE_PRESSURE_LOW) {
      report.mutable_resources()->set_write_pressure(pressure);
    }
  }
  floor_service_.add_to_report(report);
  split_service_.add_to_report(report);
  drift_.add_to_report(report);
  return report;
}

proto::NodePhase NodeInstance::update_phase(const proto::MemberReport& report) {
  if (handover_.is_started()) {
    return proto::NODE_PHASE_STOPPING;
  }
  warm_up_tracker_.record_report(report, vector_manager_.get_last_heavy_work_time(), Clock::now());
  if (warm_up_tracker_.is_waiting_for_merges()) {
    vector_manager_.start_deferred_merges();
  }
  return warm_up_tracker_.is_warming_up() ? proto::NODE_PHASE_WARMING_UP : proto::NODE_PHASE_RUNNING;
}

void NodeInstance::apply_view(const ClusterViewPointer& view, std::span<const ShardId> changed_shards) {
  drift_.set_peers(view->list_peer_addresses(options_.name));
  vector_manager_.set_spaces(view->settings.spaces());
  loop_.post([this, view, shards = std::vector(changed_shards.begin(), changed_shards.end())] {
    host_.set_view(view, shards);
    floor_service_.refresh_floors();
    split_service_.refresh_splits();
  });
}

}  // namespace driftless
