// What the commands for keys and for walls share.
#pragma once

#include <boost/json/fwd.hpp>

#include "cli/commands.h"

namespace driftless {

void add_wall_commands(CLI::App& app);

// response is that of a change of keys or walls.
void warn_of_unconfirmed_gateways(const boost::json::object& response);

}  // namespace driftless
