// Starts and stops background processes that outlive this one.
#pragma once

#include <filesystem>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "common/process_identity.h"
#include "common/types.h"

namespace driftless {

// Runs argv in a new session. It inherits no descriptor: its input is /dev/null, and its output is appended
// to log_file. argv[0] must be a path.
[[nodiscard]] Result<ProcessIdentity> spawn_detached(const std::vector<std::string>& argv,
                                                     const std::filesystem::path& log_file);

// Returns whether all processes have exited within timeout.
bool wait_for_exit(std::span<const ProcessIdentity> processes, Duration timeout);

// Sends SIGTERM, also to paused processes, and SIGKILL after grace_period. Returns once all have exited.
[[nodiscard]] Status terminate_processes(std::span<const ProcessIdentity> processes, Duration grace_period);

std::filesystem::path get_own_executable();

// Looks beside this executable, where a release archive has it, and then in PATH.
[[nodiscard]] Result<std::filesystem::path> find_etcd_executable();

// Fails if a server could not bind this TCP port on 127.0.0.1.
[[nodiscard]] Status check_port_is_free(uint16_t port);

std::map<std::vector<std::string>, ProcessIdentity> list_processes_by_argv();

}  // namespace driftless
