// The cluster version, which gates every new format so that two releases can run in one cluster.
//
// To change a stored format, a message or the effect of a log entry:
// 1. Add a ClusterVersion, and make it max_version in release.cpp.
// 2. Read both formats always.
// 3. Write the new format only if has_cluster_version() is true for that version. The effect of a log entry
//    must depend on the entry alone, because the replicas learn the version at different times.
// docs/internals/cluster-version.md has the protocol.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <string_view>

#include "common/concurrency/mutex.h"
#include "common/result.h"

namespace driftless {

// The numbers are stored and sent: append only.
enum class ClusterVersion : uint32_t {
  kInitial = 1,     // The formats of release 0.3.0.
  kRelease040 = 2,  // The formats of release 0.4.0.
};

struct ReleaseInfo {
  std::string_view name;
  ClusterVersion min_version;
  ClusterVersion max_version;
};

// Returns the release of this program.
ReleaseInfo get_release();

// Fails with kConflict unless release supports version. owner names what has that version.
[[nodiscard]] Status check_cluster_version(ClusterVersion version, std::string_view owner,
                                           const ReleaseInfo& release = get_release());

// The highest cluster version that one process knows to be finalized. It never decreases. Thread-safe.
class ClusterVersionState {
 public:
  explicit ClusterVersionState(const ReleaseInfo& release) : release_(release) {}

  ClusterVersion get_version() const { return version_; }

  // Call it before using data of that version, which must be a finalized one of the process's cluster. If it
  // is higher than get_version(), the call blocks until it is durable.
  [[nodiscard]] Status raise_version(ClusterVersion version);

  // Call it once the process has joined a cluster. Its data directory has stored_version, and store_version
  // replaces that durably.
  [[nodiscard]] Status set_store(ClusterVersion stored_version,
                                 std::function<Status(ClusterVersion)> store_version);

 private:
  const ReleaseInfo release_;
  Mutex mutex_;
  std::atomic<ClusterVersion> version_ = ClusterVersion::kInitial;  // Written under mutex_.
  std::function<Status(ClusterVersion)> store_version_ GUARDED_BY(mutex_);
};

// These use the ClusterVersionState of this process.
ClusterVersion get_cluster_version();
inline bool has_cluster_version(ClusterVersion version) {
  return get_cluster_version() >= version;
}
[[nodiscard]] Status raise_cluster_version(ClusterVersion version);
[[nodiscard]] Status set_cluster_version_store(ClusterVersion stored_version,
                                               std::function<Status(ClusterVersion)> store_version);

}  // namespace driftless
