// Deletes the model files that the cluster no longer uses. A bundle can hold words of erased passages.
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "common/concurrency/event_loop.h"
#include "common/concurrency/mutex.h"
#include "drift/model_store.h"

namespace driftless {

// Thread-safe. A member never receives settings that are older than those on its disk, even after a restore
// of etcd, so a model that its settings omit is either retired or not named yet.
class ModelCollector {
 public:
  // Longer than any request for an upgrade waits for its decision.
  static constexpr Duration kMaxPinDuration = std::chrono::seconds(30);

  // active_copy_path is empty, or a file outside the store that must not hold a retired model either.
  ModelCollector(const ModelStore& store, std::filesystem::path active_copy_path)
      : store_(store), active_copy_path_(std::move(active_copy_path)) {}

  // Returns true if the settings have changed. Does not block on the disk.
  bool set_spaces(const proto::SpaceSettings& settings);
  SpaceId get_active_space() const;

  // Keeps the model until later settings name it, or for kMaxPinDuration. Call it before storing the file.
  void pin_model(const std::string& bundle_digest);

  // Deletes every file that is neither in the settings nor pinned. Blocks on the disk.
  [[nodiscard]] Status delete_retired_models(const ModelBundle& active);

 private:
  const ModelStore& store_;
  const std::filesystem::path active_copy_path_;
  // Held during a deletion, so that a model that is pinned meanwhile is stored after it.
  Mutex deletion_mutex_;
  mutable Mutex mutex_;
  proto::SpaceSettings settings_ GUARDED_BY(mutex_);
  std::map<std::string, TimePoint> pin_expiries_ GUARDED_BY(mutex_);  // By bundle digest.
};

}  // namespace driftless
