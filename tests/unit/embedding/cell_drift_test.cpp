// The anchors, faults and drift explanations of model format 3.
#include <gmock/gmock.h>

#include <set>

#include "common/hash.h"
#include "common/json.h"
#include "embedding/cells/cell_model.h"
#include "embedding/cells/term_model.h"
#include "embedding/drift/drift_explanation.h"
#include "embedding/drift/embedder_fault.h"
#include "embedding/model/cell_anchors.h"
#include "embedding/rerank.h"
#include "embedding/text/key_literal.h"
#include "unit/embedding/test_texts.h"

namespace driftless {
namespace {

const std::array<ModelBundlePointer, 2>& get_cell_models() {
  static const std::array models{fit_model(get_training_texts(), {.seed = 1}), create_seeded_model(0, 3)};
  return models;
}

TEST(CellAnchors, cover_every_cell_and_every_known_term) {
  for (const ModelBundlePointer& model : get_cell_models()) {
    const ModelParameters& parameters = model->get_contents().parameters;
    std::set<size_t> cells;
    std::set<TermKey> terms;
    for (const EncodedVector& vector : Embedder(model).embed_passages(model->get_anchor_texts())) {
      CellPassage passage;
      ASSERT_TRUE(decode_cell_passage(vector, parameters.cells->get_axes(), passage));
      cells.insert(passage.cell);
      terms.insert(passage.terms.begin(), passage.terms.end());
    }
    EXPECT_EQ(cells.size(), parameters.cells->get_centers().size());
    const TermTables& tables = parameters.terms->get_tables();
    for (uint32_t row = parameters.tokenizer.vocabulary->get_stop_word_count();
         row < tables.word_weights.size(); ++row) {
      ASSERT_TRUE(terms.contains(get_word_term_key(row)));
    }
    for (uint32_t index = 0; index < tables.pair_weights.size(); ++index) {
      ASSERT_TRUE(terms.contains(get_pair_term_key(index)));
    }
  }
}

TEST(CellAnchors, reach_each_cell_without_other_anchors) {
  for (const ModelBundlePointer& model : get_cell_models()) {
    const ModelParameters& parameters = model->get_contents().parameters;
    std::vector<std::string> row_texts;
    std::ranges::transform(parameters.tokenizer.vocabulary->get_keys(), std::back_inserter(row_texts),
                           format_key_literal);
    for (int index = 0; index < 2000; ++index) {
      row_texts.push_back(fmt::format("x{}", index));
    }
    const std::vector<std::string> anchors = build_cell_anchors(parameters, row_texts, {});
    ASSERT_EQ(anchors.size(), parameters.cells->get_centers().size());
    const std::vector<std::string_view> texts(anchors.begin(), anchors.end());
    for (size_t cell = 0; const EncodedVector& vector : Embedder(model).embed_passages(texts)) {
      EXPECT_EQ(static_cast<uint8_t>(vector[0]), cell++);
    }
  }
}

TEST(CellAnchors, a_bundle_has_neither_a_fitted_word_nor_its_invertible_key) {
  const std::string_view bytes = get_cell_models()[0]->get_bytes();
  for (const std::string_view word : {"employer", "beneficiary", "topic3word17", "topic"}) {
    const uint64_t key_bits = compute_token_key(word) >> 24;
    EXPECT_EQ(bytes.find(word), std::string_view::npos) << word;
    EXPECT_EQ(bytes.find({reinterpret_cast<const char*>(&key_bits), 5}), std::string_view::npos) << word;
  }
}

TEST(CellDrift, each_fault_is_detected_and_explained) {
  const std::vector<std::pair<const char*, const char*>> cases = {
      {R"({"kind": "cells"})", "cells"},
      {R"({"kind": "cells", "magnitude": 1e-4})", "cells"},
      {R"({"kind": "terms"})", "terms"},
      {R"({"kind": "terms", "magnitude": 0, "seed": 30})", "terms"},
      {R"({"kind": "terms", "variant": "query_weights"})", "terms"},
      {R"({"kind": "weights", "magnitude": 1e-4})", "weights"},
      {R"({"kind": "rare_token", "tokens": ["Zorblax"]})", "weights"},
      {R"({"kind": "tokenizer"})", "tokenizer"},
      {R"({"kind": "tokenizer", "variant": "non_ascii"})", "tokenizer"},
      {R"({"kind": "normalization"})", "normalization"},
      {R"({"kind": "normalization", "variant": "unicode_form"})", "normalization"},
      {R"({"kind": "scale", "magnitude": 1e-4})", "scale"},
      {R"({"kind": "projection"})", "rotation"},
      {R"({"kind": "partial_upgrade"})", "model"}};
  for (const ModelBundlePointer& model : get_cell_models()) {
    for (const auto& [body, cause] : cases) {
      SCOPED_TRACE(body);
      const EmbedderFault fault = parse_embedder_fault(*parse_json(body)).value();
      const Embedder faulty = apply_fault(Embedder(model), fault, std::span(get_training_texts()).first(300));
      EXPECT_EQ(compute_vector_digests(faulty.embed_passages(model->get_anchor_texts())) ==
                    model->get_contents().anchor_digests,
                fault.kind == FaultKind::kQueryWeights);
      EXPECT_FALSE(faulty.embed_verified(model->get_anchor_texts(), TextRole::kPassage));
      EXPECT_EQ(parse_json(explain_drift(faulty)).value().at("cause").as_string(), cause);
    }
  }
}

TEST(CellRerank, a_whole_word_in_a_long_text_outranks_a_repeated_prefix_in_a_short_one) {
  std::string long_text = "The Tenant waives any counterclaim.";
  for (int index = 0; index < 2000; ++index) {
    long_text += " rent";
  }
  const std::vector<std::string_view> texts{long_text, "Counterparts, counterparts and counterparts."};
  for (const ModelBundlePointer& model : get_cell_models()) {
    const std::vector<double> scores =
        compute_rerank_scores(*model, "counterclaim", texts, std::vector<uint32_t>(2, kZeroScoreDistance));
    EXPECT_GT(scores[0], scores[1]);
    EXPECT_GT(scores[1], 0);
  }
}

}  // namespace
}  // namespace driftless
