#include "drift/model_collector.h"

#include <spdlog/spdlog.h>

#include "common/files/file.h"
#include "drift/embedder_registry.h"

namespace driftless {

bool ModelCollector::set_spaces(const proto::SpaceSettings& settings) {
  const MutexLock lock(mutex_);
  if (settings.SerializeAsString() == settings_.SerializeAsString()) {
    return false;
  }
  settings_ = settings;
  pin_expiries_.erase(settings.active().bundle_digest());
  pin_expiries_.erase(settings.target().bundle_digest());
  return true;
}

SpaceId ModelCollector::get_active_space() const {
  const MutexLock lock(mutex_);
  return SpaceId{settings_.active().space()};
}

void ModelCollector::pin_model(const std::string& bundle_digest) {
  const MutexLock deletion_lock(deletion_mutex_);
  const MutexLock lock(mutex_);
  pin_expiries_[bundle_digest] = Clock::now() + kMaxPinDuration;
}

Status ModelCollector::delete_retired_models(const ModelBundle& active) {
  const MutexLock deletion_lock(deletion_mutex_);
  std::vector<std::string> kept_digests = {active.get_digest()};
  {
    const MutexLock lock(mutex_);
    std::erase_if(pin_expiries_, [](const auto& pin) { return pin.second <= Clock::now(); });
    for (const auto& [digest, expiry] : pin_expiries_) {
      kept_digests.push_back(digest);
    }
    for (const proto::ModelReference& model : list_models(settings_)) {
      kept_digests.push_back(model.bundle_digest());
    }
  }
  const auto file_names = store_.list_other_files(kept_digests);
  if (!file_names || file_names->empty()) {
    return file_names.map([](const auto&) {});
  }
  // The copy comes first, so that a crash leaves the file that causes another attempt.
  if (!active_copy_path_.empty()) {
    DRIFTLESS_RETURN_IF_ERROR(write_file_atomically(active_copy_path_, active.get_bytes()));
    remove_temporary_files(active_copy_path_);  // A controller that shares the path repeats its write.
  }
  for (const std::string& file_name : *file_names) {
    DRIFTLESS_RETURN_IF_ERROR(store_.retire_file(file_name));
    spdlog::info("deleted the unused model file {}", file_name);
  }
  return {};
}

}  // namespace driftless
