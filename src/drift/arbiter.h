// Settles a disagreement about a code. It shares no memory with the embedders that disagree.
#pragma once

#include <memory>
#include <vector>

#include "common/concurrency/mutex.h"
#include "drift/model_store.h"
#include "drift/monitored_embedder.h"

namespace driftless {

// Thread-safe.
class Arbiter {
 public:
  // One drift causes a burst of disputes, which share a bundle for this long after it was loaded.
  static constexpr Duration kMaxBundleAge = std::chrono::seconds(2);

  explicit Arbiter(const ModelStore& store) : store_(store) {}

  // Loads the bundle from its file, checks its digest and all anchors, and embeds on the witness path.
  [[nodiscard]] Result<std::vector<EncodedVector>> compute_vectors(const proto::ModelReference& model,
                                                                   TextSpan texts, TextRole role);

  // Frees the bundle if it is too old to be used.
  void release_expired_bundle();

 private:
  const ModelStore& store_;
  Mutex mutex_;
  std::unique_ptr<MonitoredEmbedder> embedder_ GUARDED_BY(mutex_);
  TimePoint expiry_ GUARDED_BY(mutex_){};
};

}  // namespace driftless
