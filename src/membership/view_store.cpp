#include "membership/view_store.h"

namespace driftless {

ViewStore::ViewStore(const std::filesystem::path& data_directory)
    : file_(data_directory / "view", [this] { return to_update().SerializeAsString(); }) {}

ViewStore::~ViewStore() {
  if (has_unwritten_commits_) {
    file_.schedule_write();
  }
}

Status ViewStore::load(std::string_view cluster_id) {
  return file_.load(cluster_id).map([this](const std::optional<std::string>& content) {
    if (proto::ViewUpdate update; content && update.ParseFromString(*content)) {
      const MutexLock lock(mutex_);
      view_.apply_update(update);
    }
  });
}

void ViewStore::record_update(const proto::ViewUpdate& update) {
  if (update.has_settings() || !update.members().empty() || !update.assignments().empty() ||
      !update.routes().empty() || !update.commits().empty()) {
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

void ViewStore::record_commit(ShardId shard, LogPoint point) {
  const MutexLock lock(mutex_);
  has_unwritten_commits_ |= view_.apply_commit(shard, point);
}

void ViewStore::retry_write() {
  constexpr std::chrono::seconds kCommitWriteInterval{1};
  file_.retry_write();
  const MutexLock lock(mutex_);
  if (Clock::now() >= next_commit_write_time_ &&
      (std::exchange(has_unwritten_commits_, false) || view_.settings.spaces().has_target())) {
    next_commit_write_time_ = Clock::now() + kCommitWriteInterval;
    file_.schedule_write();
  }
}

void ViewStore::add_known_decisions(const ClusterView* current_view, proto::HeartbeatRequest& request) const {
  const MutexLock lock(mutex_);
  view_.add_known_decisions(current_view, request);
}

std::map<std::string, std::string> ViewStore::list_node_addresses() const {
  const MutexLock lock(mutex_);
  return view_.list_member_addresses(proto::ROLE_NODE);
}

proto::ViewUpdate ViewStore::to_update() const {
  const MutexLock lock(mutex_);
  return view_.to_update();
}

}  // namespace driftless
