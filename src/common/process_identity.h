// Tells processes of this machine apart, and whether they still run.
#pragma once

#include <sys/types.h>

#include <string>

namespace driftless {

// Identifies one process, even after its PID has been reused.
struct ProcessIdentity {
  pid_t pid = 0;
  // The boot ID, and the start time in clock ticks since that boot.
  std::string start_token;
};

// start_token is empty if /proc has no such process.
ProcessIdentity identify_process(pid_t pid);

// A paused process is running, and a zombie is not.
bool is_running(const ProcessIdentity& process);

// Unlike !is_running(process), it is false if /proc hides the process or cannot be read.
bool has_exited(const ProcessIdentity& process);

// Identifies the boot and the namespace in which this process resolves PIDs. Empty if /proc does not tell.
std::string identify_pid_namespace();

}  // namespace driftless
