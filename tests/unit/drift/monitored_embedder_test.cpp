#include "drift/monitored_embedder.h"

#include <gtest/gtest.h>

#include "common/json.h"
#include "embedding/drift/embedder_fault.h"
#include "unit/drift/test_process.h"

namespace driftless {
namespace {

Embedder make_faulty_embedder(const std::string& fields) {
  const auto fault = parse_json("{" + fields + "}").and_then(parse_embedder_fault);
  return apply_fault(Embedder(get_default_model()), fault.value());
}

TEST(MonitoredEmbedder, pristine_instance_is_measured_in_the_reference_space) {
  MonitoredEmbedder embedder(Embedder(get_default_model()), nullptr);
  EXPECT_TRUE(embedder.pass_all_anchors());
  EXPECT_EQ(embedder.measure_space(), get_default_model()->get_space());
}

TEST(MonitoredEmbedder, one_rotation_of_probes_finds_every_kind_of_drift_once) {
  for (const std::string& fields : kDriftBodies) {
    int alarm_count = 0;
    MonitoredEmbedder embedder(make_faulty_embedder(fields), [&](const DriftEvidence&) { ++alarm_count; });
    for (size_t probed = 0; probed < kAnchorCount; probed += MonitoredEmbedder::kProbeAnchorCount) {
      embedder.probe();
    }
    EXPECT_EQ(alarm_count, 1) << fields;
    EXPECT_NE(embedder.measure_space(), get_default_model()->get_space()) << fields;
  }
}

TEST(MonitoredEmbedder, equal_faults_have_equal_fingerprints) {
  MonitoredEmbedder first(make_faulty_embedder(R"("kind": "weights", "seed": 1)"), nullptr);
  MonitoredEmbedder second(make_faulty_embedder(R"("kind": "weights", "seed": 1)"), nullptr);
  MonitoredEmbedder other(make_faulty_embedder(R"("kind": "weights", "seed": 2)"), nullptr);
  EXPECT_EQ(first.measure_space(), second.measure_space());
  EXPECT_NE(first.measure_space(), other.measure_space());
}

TEST(MonitoredEmbedder, sentinel_finds_broad_drift_in_the_first_batch) {
  std::optional<Detector> detector;
  MonitoredEmbedder embedder(make_faulty_embedder(R"("kind": "scale", "magnitude": 0.0001)"),
                             [&](const DriftEvidence& evidence) { detector = evidence.detector; });
  embedder.embed(std::vector<std::string_view>{"governing law"});
  EXPECT_EQ(detector, Detector::kSentinel);
}

TEST(MonitoredEmbedder, jitter_raises_no_alarm_and_changes_no_code) {
  MonitoredEmbedder embedder(make_faulty_embedder(R"("kind": "jitter", "magnitude": 0.0001)"), nullptr);
  EXPECT_TRUE(
      std::ranges::equal(compute_vector_digests(embedder.embed(get_default_model()->get_anchor_texts())),
                         get_default_model()->get_anchor_digests()));
  EXPECT_TRUE(embedder.pass_all_anchors());
}

}  // namespace
}  // namespace driftless
