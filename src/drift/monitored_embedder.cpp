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

std::vector<Code> MonitoredEmbedder::embed(TextSpan texts, Precision precision) {
  std::vector<Code> codes(texts.size());
  embedder_.embed_batch(texts, codes, precision);
  if (const Status sentinel = embedder_.check_sentinel(); !sentinel) {
    mark_drifted({Detector::kSentinel, sentinel.error().message});
  }
  return codes;
}

Result<std::vector<Code>> MonitoredEmbedder::embed_verified(TextSpan texts, Detector detector) {
  if (is_drifted_) {
    return make_error(ErrorCode::kDrifted, "the embedder has drifted");
  }
  auto codes = compute_verified_codes(embedder_, texts);
  if (!codes) {
    mark_drifted({detector, codes.error().message});
  }
  return codes;
}

void MonitoredEmbedder::probe() {
  static prometheus::Counter& probed_anchors = get_counter("probed_anchors_total", "Anchors probed.");
  check_anchors(probe_count_++ * kProbeAnchorCount % kAnchorCount);
  probed_anchors.Increment(kProbeAnchorCount);
}

bool MonitoredEmbedder::pass_all_anchors(PaceFunction pace) {
  for (size_t first_anchor = 0; first_anchor < kAnchorCount && !is_drifted_;
       first_anchor += kProbeAnchorCount) {
    check_anchors(first_anchor);
    pace();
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
  const auto codes = embed_verified(texts, Detector::kAnchorProbe);
  if (!codes) {
    return;
  }
  const auto difference = std::ranges::mismatch(*codes, bundle.get_anchor_codes().subspan(first_anchor)).in1;
  if (difference != codes->end()) {
    mark_drifted({Detector::kAnchorProbe, fmt::format("the code of anchor {} differs from the reference",
                                                      first_anchor + (difference - codes->begin()))});
  }
}

void MonitoredEmbedder::mark_drifted(const DriftEvidence& evidence) {
  if (!is_drifted_.exchange(true) && on_drift_) {
    on_drift_(evidence);
  }
}

SpaceId MonitoredEmbedder::measure_space(PaceFunction pace) {
  std::call_once(measurement_, [&] {
    const ModelBundle& bundle = *embedder_.get_bundle();
    std::vector<Code> codes(kAnchorCount);
    for (size_t first_anchor = 0; first_anchor < kAnchorCount; first_anchor += kProbeAnchorCount) {
      embedder_.embed_batch(bundle.get_anchor_texts().subspan(first_anchor, kProbeAnchorCount),
                            std::span(codes).subspan(first_anchor, kProbeAnchorCount), Precision::kExact);
      pace();
    }
    measured_space_ = compute_space_id(bundle.get_digest(), AnchorTree(codes).get_root());
  });
  return measured_space_;
}

void MonitoredEmbedder::diagnose(proto::DriftIncident& incident, PaceFunction pace) {
  incident.set_measured_space(to_underlying(measure_space(pace)));
  incident.set_explanation(explain_drift(embedder_, pace));
}

Result<std::vector<Code>> compute_verified_codes(const Embedder& embedder, TextSpan texts) {
  std::vector<Code> codes(texts.size());
  DRIFTLESS_RETURN_IF_ERROR(embedder.embed_verified(texts, codes));
  return codes;
}

std::vector<uint64_t> compute_code_digests(std::span<const Code> codes) {
  std::vector<uint64_t> digests(codes.size());
  std::ranges::transform(codes, digests.begin(), compute_code_digest);
  return digests;
}

}  // namespace driftless
