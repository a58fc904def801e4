// The operator's requests, which gateways forward to the active controller.
#pragma once

#include <memory>

#include "common/concurrency/thread_pool.h"
#include "controller/active_tenure.h"
#include "controller/takeover_monitor.h"
#include "drift/drift_service.h"

namespace driftless {

// Fails with kNotPrimary on a standby.
using TenureFinder = std::function<Result<std::shared_ptr<ActiveTenure>>()>;

// Serves ClusterStateRequest and the requests of admin.proto. bundle_worker validates and stores uploaded
// bundles.
void register_admin_methods(RpcServer& server, const TenureFinder& find_tenure, DriftService& drift,
                            ThreadPool& bundle_worker, TakeoverMonitor& takeover_monitor);

}  // namespace driftless
