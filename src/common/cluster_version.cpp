#include "common/cluster_version.h"

#include <spdlog/spdlog.h>

#include <atomic>

#include "common/concurrency/mutex.h"
#include "common/types.h"

namespace driftless {
namespace {

struct VersionState {
  Mutex mutex;
  std::atomic<ClusterVersion> version = ClusterVersion::kInitial;  // Written under mutex.
  std::function<Status(ClusterVersion)> store_version GUARDED_BY(mutex);
};

VersionState& get_state() {
  static auto* const state = new VersionState();  // Never destroyed, because threads outlive main().
  return *state;
}

}  // namespace

Status check_cluster_version(ClusterVersion version, std::string_view owner, const ReleaseInfo& release) {
  if (version >= release.min_version && version <= release.max_version) {
    return {};
  }
  return make_error(ErrorCode::kConflict, "{} has cluster version {}, but release {} supports {} to {}: {}",
                    owner, to_underlying(version), release.name, to_underlying(release.min_version),
                    to_underlying(release.max_version),
                    version > release.max_version
                        ? "a finalized upgrade cannot be rolled back, so install the newer release"
                        : "run an earlier release, and then `driftless cluster finalize-upgrade`");
}

ClusterVersion get_cluster_version() {
  return get_state().version;
}

Status raise_cluster_version(ClusterVersion version) {
  VersionState& state = get_state();
  if (version <= state.version.load()) {
    return {};
  }
  DRIFTLESS_RETURN_IF_ERROR(check_cluster_version(version, "the cluster"));
  const MutexLock lock(state.mutex);
  if (version > state.version.load()) {
    DRIFTLESS_RETURN_IF_ERROR(state.store_version ? state.store_version(version) : Status());
    state.version = version;
    spdlog::info("the cluster version is now {}", to_underlying(version));
  }
  return {};
}

Status set_cluster_version_store(ClusterVersion stored_version,
                                 std::function<Status(ClusterVersion)> store_version) {
  VersionState& state = get_state();
  const MutexLock lock(state.mutex);
  if (stored_version < state.version.load()) {
    DRIFTLESS_RETURN_IF_ERROR(store_version(state.version));
  } else {
    state.version = stored_version;
  }
  state.store_version = std::move(store_version);
  return {};
}

}  // namespace driftless
