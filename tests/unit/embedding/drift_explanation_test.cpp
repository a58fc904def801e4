#include "embedding/drift/drift_explanation.h"

#include <gmock/gmock.h>

#include "common/json.h"
#include "embedding/drift/embedder_fault.h"
#include "embedding/model/model_parameters.h"
#include "unit/embedding/test_texts.h"

namespace driftless {
namespace {

boost::json::value explain_fault(const ModelBundlePointer& model, const EmbedderFault& fault) {
  const Embedder drifted = apply_fault(Embedder(model), fault, std::span(get_training_texts()).first(300));
  const std::string explanation = explain_drift(drifted);
  EXPECT_LT(explanation.size(), 2048);
  return parse_json(explanation).value();
}

TEST(DriftExplanation, names_the_cause_of_each_fault) {
  const std::vector<std::pair<EmbedderFault, std::string>> cases = {
      {{.kind = FaultKind::kWeights}, "weights"},
      {{.kind = FaultKind::kWeights, .magnitude = 1e-5}, "weights"},
      {{.kind = FaultKind::kWeights, .magnitude = 0.5}, "weights"},
      {{.kind = FaultKind::kRareToken, .tokens = {"zorblax"}}, "weights"},
      {{.kind = FaultKind::kRareToken, .tokens = {"convenience"}}, "weights"},
      {{.kind = FaultKind::kRareToken, .tokens = {"合同"}}, "weights"},
      {{.kind = FaultKind::kTokenizer}, "tokenizer"},
      {{.kind = FaultKind::kNonAsciiTokenizer}, "tokenizer"},
      {{.kind = FaultKind::kCaseFolding}, "normalization"},
      {{.kind = FaultKind::kUnicodeForm}, "normalization"},
      {{.kind = FaultKind::kScale, .magnitude = 1e-6}, "scale"},
      {{.kind = FaultKind::kScale, .magnitude = -1}, "scale"},
      {{.kind = FaultKind::kProjection}, "rotation"},
      {{.kind = FaultKind::kPartialUpgrade}, "model"}};
  for (const ModelBundlePointer& model : {get_fitted_model(), get_default_model()}) {
    for (const auto& [fault, cause] : cases) {
      const boost::json::value explanation = explain_fault(model, fault);
      EXPECT_EQ(explanation.at("cause").as_string(), cause) << explanation;
    }
  }
}

TEST(DriftExplanation, recovers_the_scale) {
  const boost::json::value explanation =
      explain_fault(get_fitted_model(), {.kind = FaultKind::kScale, .magnitude = -0.02});
  EXPECT_NEAR(explanation.at("scale").as_double(), 0.98, 1e-12);
  EXPECT_NEAR(explanation.at("unaligned_error").as_double(), 0.02, 1e-12);
  EXPECT_EQ(explanation.at("differing_anchor_count"), kAnchorCount);
}

TEST(DriftExplanation, gives_an_example_that_reads_the_changed_row) {
  const boost::json::value explanation =
      explain_fault(get_fitted_model(), {.kind = FaultKind::kRareToken, .tokens = {"zorblax"}});
  const std::string_view text =
      get_fitted_model()
          ->get_anchor_texts()[explanation.at("examples").at(0).at("anchor").to_number<size_t>()];
  const Embedder reference(get_fitted_model());
  const std::span<const Feature> word = extract_features(reference.get_parameters().tokenizer, "zorblax");
  const std::vector changed(word.begin(), word.end());
  const std::span<const Feature> features = extract_features(reference.get_parameters().tokenizer, text);
  EXPECT_THAT(std::vector(features.begin(), features.end()), testing::Contains(testing::AnyOfArray(changed)));
}

TEST(DriftExplanation, is_empty_for_jitter) {
  EXPECT_EQ(explain_drift(apply_fault(Embedder(get_fitted_model()), {.kind = FaultKind::kJitter})), "");
}

}  // namespace
}  // namespace driftless
