// The size of the process's table of file descriptors.
#pragma once

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

namespace driftless {

// Call it at start. Linux doubles the table on demand, and each time stalls the threads that open a
// descriptor for an RCU grace period, about 35 ms. That would happen when a slow moment makes clients open
// connections.
inline void reserve_file_descriptors() {
  constexpr rlim_t kDescriptorCount = 32'768;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  close(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC,
              static_cast<int>(std::min(limit.rlim_cur, kDescriptorCount) - 1)));
}

}  // namespace driftless
