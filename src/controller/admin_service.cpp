#include "controller/admin_service.h"

#include "controller/planning/lost_nodes.h"
#include "controller/planning/node_removal.h"
#include "controller/planning/release_upgrade.h"
#include "controller/planning/shard_splits.h"
#include "controller/planning/upgrade_plan.h"
#include "embedding/drift/example_texts.h"

namespace driftless {
namespace {

constexpr size_t kMaxQueuedBundleCount = 2;
// Less than the time for which a gateway waits for the reply.
constexpr Duration kBundleCopyTimeout = std::chrono::seconds(10);

// The handler gets the active tenure. A standby refuses.
template <typename Request, typename Response, typename Handler>
void register_tenure_method(RpcServer& server, const TenureFinder& find_tenure, Handler handler) {
  server.register_method<Request, Response>(
      [find_tenure, handler](Request request, Responder<Response> respond) {
        if (const auto tenure = find_tenure()) {
          handler(*tenure, std::move(request), std::move(respond));
        } else {
          respond(tl::unexpected(tenure.error()));
        }
      });
}

// plan(model, request) returns the decision.
template <typename Request, typename Plan>
void register_command(RpcServer& server, const TenureFinder& find_tenure, Plan plan) {
  register_tenure_method<Request, proto::CommandResponse>(
      server, find_tenure,
      [plan](const auto& tenure, Request request, Responder<proto::CommandResponse> respond) {
        tenure->submit_command(
            request.ticket(), [plan, request](const ClusterModel& model) { return plan(model, request); },
            std::move(respond));
      });
}

// The bundle is durable here before the cluster record names it, so that the members can fetch it. Success
// means that some have done so, and the upgrade thus survives the loss of this controller and of etcd.
// Blocks.
Result<proto::CommandResponse> start_upgrade(ActiveTenure& tenure, DriftService& drift,
                                             proto::UpgradeRequest request) {
  const auto target =
      ModelBundle::parse(std::move(*request.mutable_bundle()))
          .map_error([](const Error& error) {
            return Error{ErrorCode::kInvalidArgument, "the body is not a model bundle: " + error.message};
          })
          .and_then([&](const ModelBundlePointer& bundle) { return drift.add_pending_model(*bundle); });
  DRIFTLESS_RETURN_IF_ERROR(target);
  auto response = wait_for_result<proto::CommandResponse>(
      CommandTickets::kLifetime, [&](Responder<proto::CommandResponse> respond) {
        tenure.submit_command(
            request.ticket(),
            [target](const ClusterModel& model) { return plan_upgrade_start(model, *target); },
            std::move(respond));
      });
  if (response && response->spaces().has_target() &&
      !drift.wait_for_model_copies(response->spaces().target(), kBundleCopyTimeout)) {
    return make_error(
        ErrorCode::kUnavailable,
        "the upgrade has started, but no other process has stored its model yet: repeat the request");
  }
  return response;
}

// etcd holds only the anchors' numbers, so their texts disappear with the model.
proto::IncidentListResponse add_anchor_texts(const DriftService& drift,
                                             proto::IncidentListResponse response) {
  for (proto::DriftIncident& incident : *response.mutable_incidents()) {
    const ModelBundlePointer model = drift.find_model(SpaceId{incident.space()});
    incident.set_explanation(replace_example_texts(incident.explanation(), model.get()));
  }
  return response;
}

}  // namespace

void register_admin_methods(RpcServer& server, const TenureFinder& find_tenure, DriftService& drift,
                            ThreadPool& bundle_worker, TakeoverMonitor& takeover_monitor) {
  register_tenure_method<proto::ClusterStateRequest, proto::ClusterStateResponse>(
      server, find_tenure, [](const auto& tenure, const auto& /*request*/, auto respond) {
        tenure->request_cluster_state(std::move(respond));
      });
  register_tenure_method<proto::IncidentListRequest, proto::IncidentListResponse>(
      server, find_tenure, [&drift](const auto& tenure, const auto& request, auto respond) {
        respond(tenure->list_incidents(request).map(std::bind_front(add_anchor_texts, std::cref(drift))));
      });
  server.register_method<proto::CommandTicketRequest, proto::CommandResponse>(
      [find_tenure, &takeover_monitor](const proto::CommandTicketRequest& request,
                                       Responder<proto::CommandResponse> respond) {
        const auto tenure = find_tenure();
        if (tenure) {
          (*tenure)->request_command_ticket(request.node(), std::move(respond));
          return;
        }
        if (!request.relayed_node().empty()) {
          takeover_monitor.record_refused_heartbeat(request.relayed_node(), Clock::now());
        }
        respond(tl::unexpected(tenure.error()));
      });
  register_tenure_method<proto::UpgradeRequest, proto::CommandResponse>(
      server, find_tenure, [&](const auto& tenure, proto::UpgradeRequest request, auto respond) {
        if (bundle_worker.get_queue_length() >= kMaxQueuedBundleCount) {
          respond(make_error(ErrorCode::kOverloaded, "{} other bundles are waiting", kMaxQueuedBundleCount));
          return;
        }
        bundle_worker.submit(
            [&drift, tenure, request = std::move(request), respond = std::move(respond)]() mutable {
              respond(start_upgrade(*tenure, drift, std::move(request)));
            });
      });
  register_command<proto::UpgradeAbortRequest>(
      server, find_tenure,
      [](const ClusterModel& model, const auto& /*request*/) { return plan_upgrade_abort(model); });
  register_command<proto::FinalizeUpgradeRequest>(
      server, find_tenure,
      [](const ClusterModel& model, const auto& /*request*/) { return plan_upgrade_finalization(model); });
  register_command<proto::SplitRequest>(server, find_tenure,
                                        [](const ClusterModel& model, const auto& request) {
                                          return plan_split_target(model, request.target_shard_count());
                                        });
  register_command<proto::DrainRequest>(server, find_tenure,
                                        [](const ClusterModel& model, const auto& request) {
                                          return plan_drain(model, request.node(), request.is_draining());
                                        });
  register_command<proto::NodeRemovalRequest>(
      server, find_tenure, [](const ClusterModel& model, const auto& request) {
        return request.is_lost() ? plan_node_loss(model, request.node())
                                 : plan_node_removal(model, request.node());
      });
}

}  // namespace driftless
