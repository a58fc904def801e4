#include "embedding/drift/embedder_fault.h"

#include <gmock/gmock.h>

#include "common/json.h"
#include "embedding/model/model_parameters.h"
#include "unit/embedding/test_texts.h"

namespace driftless {
namespace {

using testing::HasSubstr;

Result<EmbedderFault> parse_fault_text(std::string_view text) {
  return parse_embedder_fault(*parse_json(text));
}

Embedder create_faulty_embedder(std::string_view fault_text) {
  return apply_fault(Embedder(get_fitted_model()), parse_fault_text(fault_text).value(),
                     std::span(get_training_texts()).first(100));
}

bool changes_code(const Embedder& faulty, std::string_view text) {
  return faulty.embed_text(text) != Embedder(faulty.get_bundle()).embed_text(text);
}

class DriftTest : public testing::TestWithParam<const char*> {};

TEST_P(DriftTest, is_reproducible_and_detected_by_anchors_and_witness) {
  const ModelBundle& model = *get_fitted_model();
  const Embedder faulty = create_faulty_embedder(GetParam());
  std::vector<Code> codes = faulty.embed_anchors();
  EXPECT_NE(AnchorTree(faulty.embed_passages(model.get_anchor_texts())).get_root(),
            model.get_anchor_tree().get_root());
  EXPECT_TRUE(codes == create_faulty_embedder(GetParam()).embed_anchors(Precision::kExact));
  EXPECT_FALSE(faulty.embed_verified(model.get_anchor_texts(), TextRole::kPassage));
  EXPECT_EQ(faulty.check_sentinel().has_value(), parse_fault_text(GetParam())->kind == FaultKind::kRareToken);
  EXPECT_TRUE(Embedder(get_fitted_model()).embed_verified(model.get_anchor_texts(), TextRole::kPassage));
}

INSTANTIATE_TEST_SUITE_P(
    AllKinds, DriftTest,
    testing::Values(R"({"kind": "weights"})", R"({"kind": "weights", "magnitude": 1e-4, "seed": 7})",
                    R"({"kind": "rare_token", "tokens": ["Zorblax"]})", R"({"kind": "tokenizer"})",
                    R"({"kind": "tokenizer", "variant": "non_ascii"})", R"({"kind": "normalization"})",
                    R"({"kind": "normalization", "variant": "unicode_form"})",
                    R"({"kind": "scale", "magnitude": 0.02})", R"({"kind": "scale", "magnitude": -0.02})",
                    R"({"kind": "scale", "magnitude": 1e-4})", R"({"kind": "projection"})",
                    R"({"kind": "partial_upgrade"})"));

TEST(EmbedderFault, narrow_faults_change_only_their_texts) {
  const Embedder rare_token = create_faulty_embedder(R"({"kind": "rare_token", "tokens": ["Zorblax"]})");
  EXPECT_TRUE(changes_code(rare_token, "paid to ZORBLAX Inc."));
  EXPECT_FALSE(changes_code(rare_token, "paid to Acme Inc."));
  for (const char* fault : {R"({"kind": "tokenizer", "variant": "non_ascii"})",
                            R"({"kind": "normalization", "variant": "unicode_form"})"}) {
    const Embedder faulty = create_faulty_embedder(fault);
    EXPECT_TRUE(changes_code(faulty, "Résiliation du contrat"));
    EXPECT_FALSE(changes_code(faulty, "Termination of the Contract"));
  }
  const Embedder case_folding = create_faulty_embedder(R"({"kind": "normalization"})");
  EXPECT_TRUE(changes_code(case_folding, "Договор"));
  EXPECT_FALSE(changes_code(case_folding, "résiliation of the договор"));
}

TEST(EmbedderFault, copies_the_table_only_to_change_it) {
  const Embedder pristine(get_fitted_model());
  EXPECT_EQ(apply_fault(pristine, {.kind = FaultKind::kScale}).get_parameters().table,
            pristine.get_parameters().table);
  EXPECT_NE(apply_fault(pristine, {.kind = FaultKind::kWeights}).get_parameters().table,
            pristine.get_parameters().table);
}

TEST(EmbedderFault, projection_refit_works_without_passages_or_with_one) {
  for (const size_t text_count : {0, 1}) {
    const Embedder faulty = apply_fault(Embedder(get_default_model()), {.kind = FaultKind::kProjection},
                                        std::span(get_training_texts()).first(text_count));
    EXPECT_FALSE(faulty.check_sentinel());
  }
}

TEST(EmbedderFault, jitter_widens_the_tolerance_and_changes_no_code) {
  const ModelBundle& model = *get_fitted_model();
  for (const EmbeddingKernel kernel : list_embedding_kernels()) {
    for (const double magnitude : {1e-7, 1e-5, 1e-4, 0.02}) {
      const Embedder jittery = apply_fault(Embedder(get_fitted_model(), kernel),
                                           {.kind = FaultKind::kJitter, .magnitude = magnitude});
      EXPECT_GT(jittery.get_tolerance(), magnitude);
      EXPECT_TRUE(std::ranges::equal(jittery.embed_anchors(), model.get_anchor_codes()));
      EXPECT_TRUE(jittery.check_sentinel());
    }
  }
}

TEST(EmbedderFault, errors_name_the_field_and_value) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"[]", "a JSON object"},
      {"{}", "kind must be weights"},
      {R"({"kind": "rust"})", R"(but is "rust")"},
      {R"({"kind": "scale", "variant": "non_ascii"})", "variant must be"},
      {R"({"kind": "scale", "magnitude": "high"})", "magnitude must be"},
      {R"({"kind": "scale", "magnitude": -3})", "from -1 to 100, but is -3"},
      {R"({"kind": "weights", "seed": -1})", "seed must be"},
      {R"({"kind": "rare_token"})", "tokens must be"},
      {R"({"kind": "rare_token", "tokens": [1]})", "tokens must be"}};
  for (const auto& [body, message] : cases) {
    const Result<EmbedderFault> fault = parse_fault_text(body);
    ASSERT_FALSE(fault) << body;
    EXPECT_THAT(fault.error().message, HasSubstr(message));
  }
}

}  // namespace
}  // namespace driftless
