#include "membership/view_store.h"

namespace driftless {

ViewStore::ViewStore(const std::filesystem::path& data_directory)
    : file_(data_directory / "view", [this] { return to_update().SerializeAsString(); }) {}

void ViewStore::load(std::string_view cluster_id) {
  proto::ViewUpdate update;
  if (const auto content = file_.load(cluster_id); content && update.ParseFromString(*content)) {
    const MutexLock lock(mutex_);
    view_.apply_update(update);
  }
}

void ViewStore::record_update(const proto::ViewUpdate& update) {
  if (update.has_settings() || !update.members().empty() || !update.assignments().empty() ||
      !update.routes().empty()) {
    const MutexLock lock(mutex_);
    view_.apply_update(update);
    file_.schedule_write();
  }
}

void ViewStore::record_configuration(const proto::ShardConfiguration& configuration) {
  const MutexLock lock(mutex_);
  if (view_.apply_configuration(configuration)) {
    file_.schedule_write();
  }
}

void ViewStore::add_known_decisions(const ClusterView* current_view, proto::HeartbeatRequest& request) const {
  const MutexLock lock(mutex_);
  view_.add_known_decisions(current_view, request);
}

proto::ViewUpdate ViewStore::to_update() const {
  const MutexLock lock(mutex_);
  return view_.to_update();
}

}  // namespace driftless
