// The routes that the active controller answers: upgrades, drains and the incident history.
#pragma once

#include "gateway/api/router.h"

namespace driftless {

class ControlClient;

// control_client must outlive the server.
void add_admin_routes(Router& router, ControlClient& control_client);

}  // namespace driftless
