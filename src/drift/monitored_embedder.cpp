#include "drift/monitored_embedder.h"

#include <algorithm>

#include "common/hash.h"
#include "common/metrics.h"
#include "embedding/drift/drift_explanation.h"
#include "embedding/model/anchor_tree.h"

namespace driftless {

static_assert(kAnchorCount % MonitoredEmbedder::kProbeAnchorCount == 0);

MonitoredEmbedder::MonitoredEmbedder(Embedder embedder, DriftHandler on_drift)
    : embedder_(std::move(embedder)), on_drift_(std::move(on_drift)) {}

std::shared_ptr<MonitoredEmbedder> MonitoredEmbedder::derive(Embedder embedder, DriftHandler on_drift) const {
  auto derived = std::make_shared<MonitoredEmbedder>(std::move(embedder), std::move(on_drift));
  derived->probe_count_ = probe_count_.load();
  return derived;
}

std::vector<EncodedVector> MonitoredEmbedder::embed(TextSpan texts, Precision precision) {
  std::vector<EncodedVector> vectors = embedder_.embed_passages(texts, precision);
  check_sentinel();
  return vectors;
}

std::vector<uint32_t> MonitoredEmbedder::compute_distances(TextSpan texts, const CellQuery& query) {
  std::vector<uint32_t> distances = embedder_.compute_distances(texts, query);
  check_sentinel();
  return distances;
}

void MonitoredEmbedder::check_sentinel() {
  if (const Status sentinel = embedder_.check_sentinel(); !sentinel) {
    mark_drifted({Detector::kSentinel, sentinel.error().message});
  }
}

Result<std::vector<EncodedVector>> MonitoredEmbedder::embed_verified(TextSpan texts, TextRole role,
                                                                     Detector detector) {
  if (is_drifted_) {
    return make_error(ErrorCode::kDrifted, "the embedder has drifted");
  }
  auto vectors = embedder_.embed_verified(texts, role);
  if (!vectors) {
    mark_drifted({detector, vectors.error().message});
  }
  return vectors;
}

void MonitoredEmbedder::probe() {
  static prometheus::Counter& probed_anchors = get_counter("probed_anchors_total", "Anchors probed.");
  check_anchors(probe_count_++ * kProbeAnchorCount % kAnchorCount);
  probed_anchors.Increment(kProbeAnchorCount);
}

bool MonitoredEmbedder::pass_all_anchors() {
  for (size_t first_anchor = 0; first_anchor < kAnchorCount && !is_drifted_;
       first_anchor += kProbeAnchorCount) {
    check_anchors(first_anchor);
  }
  return !is_drifted_;
}

void MonitoredEmbedder::check_anchors(size_t first_anchor) {
  if (is_drifted_) {
    return;
  }
  // The witness path also finds a changed table row whose effect on the anchor's code rounds to nothing.
  const ModelBundle& bundle = *embedder_.get_bundle();
  const TextSpan texts = bundle.get_anchor_texts().subspan(first_anchor, kProbeAnchorCount);
  const auto vectors = embed_verified(texts, TextRole::kPassage, Detector::kAnchorProbe);
  if (!vectors) {
    return;
  }
  const auto difference = std::ranges::mismatch(*vectors, bundle.get_anchor_digests().subspan(first_anchor),
                                                {}, compute_vector_digest)
                              .in1;
  if (difference != vectors->end()) {
    mark_drifted({Detector::kAnchorProbe, fmt::format("the code of anchor {} differs from the reference",
                                                      first_anchor + (difference - vectors->begin()))});
  }
}

void MonitoredEmbedder::mark_drifted(const DriftEvidence& evidence) {
  if (!is_drifted_.exchange(true) && on_drift_) {
    on_drift_(evidence);
  }
}

SpaceId MonitoredEmbedder::measure_space() {
  std::call_once(measurement_, [&] {
    const ModelBundle& bundle = *embedder_.get_bundle();
    std::vector<EncodedVector> vectors(kAnchorCount);
    for (size_t first_anchor = 0; first_anchor < kAnchorCount; first_anchor += kProbeAnchorCount) {
      const TextSpan texts = bundle.get_anchor_texts().subspan(first_anchor, kProbeAnchorCount);
      std::ranges::move(embedder_.embed_passages(texts, Precision::kExact), &vectors[first_anchor]);
    }
    measured_space_ = compute_space_id(bundle.get_digest(), AnchorTree(vectors).get_root());
  });
  return measured_space_;
}

void MonitoredEmbedder::diagnose(proto::DriftIncident& incident) {
  incident.set_measured_space(to_underlying(measure_space()));
  incident.set_explanation(explain_drift(embedder_));
}

}  // namespace driftless
