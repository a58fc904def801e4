#include "common/cluster_version.h"

#include <spdlog/spdlog.h>

#include "common/types.h"

namespace driftless {
namespace {

ClusterVersionState& get_state() {
  // Never destroyed, because threads outlive main().
  static auto* const state = new ClusterVersionState(get_release());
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

Status ClusterVersionState::raise_version(ClusterVersion version) {
  if (version <= version_.load()) {
    return {};
  }
  DRIFTLESS_RETURN_IF_ERROR(check_cluster_version(version, "the cluster", release_));
  const MutexLock lock(mutex_);
  if (version > version_.load()) {
    DRIFTLESS_RETURN_IF_ERROR(store_version_ ? store_version_(version) : Status());
    version_ = version;
    spdlog::info("the cluster version is now {}", to_underlying(version));
  }
  return {};
}

Status ClusterVersionState::set_store(ClusterVersion stored_version,
                                      std::function<Status(ClusterVersion)> store_version) {
  const MutexLock lock(mutex_);
  if (stored_version < version_.load()) {
    DRIFTLESS_RETURN_IF_ERROR(store_version(version_));
  } else {
    version_ = stored_version;
  }
  store_version_ = std::move(store_version);
  return {};
}

ClusterVersion get_cluster_version() {
  return get_state().get_version();
}

Status raise_cluster_version(ClusterVersion version) {
  return get_state().raise_version(version);
}

Status set_cluster_version_store(ClusterVersion stored_version,
                                 std::function<Status(ClusterVersion)> store_version) {
  return get_state().set_store(stored_version, std::move(store_version));
}

}  // namespace driftless
