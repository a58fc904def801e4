#include "drift/arbiter.h"

#include "common/metrics.h"

namespace driftless {

Result<std::vector<EncodedVector>> Arbiter::compute_vectors(const proto::ModelReference& model,
                                                            TextSpan texts, TextRole role) {
  get_counter("arbitrations_total", "Disagreements that this process has arbitrated.").Increment();
  const MutexLock lock(mutex_);
  if (!embedder_ || Clock::now() >= expiry_ ||
      embedder_->get_embedder().get_bundle()->get_digest() != model.bundle_digest()) {
    const auto bundle = store_.load(model.bundle_digest());
    DRIFTLESS_RETURN_IF_ERROR(bundle);
    embedder_ = std::make_unique<MonitoredEmbedder>(Embedder(*bundle), nullptr);
    embedder_->pass_all_anchors();
    expiry_ = Clock::now() + kMaxBundleAge;
  }
  auto vectors = embedder_->embed_verified(texts, role, Detector::kAnchorProbe);
  if (!vectors) {
    // Not kDrifted, which would accuse the caller.
    return make_error(ErrorCode::kUnavailable, "the arbiter failed its own checks: {}",
                      vectors.error().message);
  }
  return vectors;
}

void Arbiter::release_expired_bundle() {
  if (const MutexLock lock(mutex_, std::try_to_lock); lock && Clock::now() >= expiry_) {
    embedder_.reset();
  }
}

}  // namespace driftless
