#include "embedding/embedder.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <cmath>
#include <numeric>
#include <set>

#include "embedding/model/anchor_texts.h"
#include "embedding/model/model_contents.h"
#include "embedding/pipeline.h"
#include "unit/embedding/test_texts.h"

namespace driftless {
namespace {

// The documented arithmetic, without vectorization or tiles.
Code compute_reference_code(const ModelParameters& parameters, std::string_view text) {
  std::array<int64_t, kDimensionCount> sum{};
  for (const Feature& feature : extract_features(parameters.tokenizer, text)) {
    for (size_t input = 0; input < kDimensionCount; ++input) {
      sum[input] += int64_t{parameters.frequency_weights[feature.occurrence_count - 1]} *
                    parameters.table->weights[feature.row] * parameters.table->rows[feature.row][input];
    }
  }
  EmbeddingVector projected;
  EmbeddingVector squares;
  for (size_t output = 0; output < kDimensionCount; ++output) {
    int64_t product = 0;
    for (size_t input = 0; input < kDimensionCount; ++input) {
      product += sum[input] * parameters.projection->get_matrix()[input][output];
    }
    projected[output] = static_cast<double>(product);
    squares[output] = projected[output] * projected[output];
  }
  for (size_t half = kDimensionCount / 2; half > 0; half /= 2) {
    for (size_t index = 0; index < half; ++index) {
      squares[index] += squares[index + half];
    }
  }
  Code code;
  std::ranges::transform(projected, code.begin(), [&](double value) {
    return static_cast<int8_t>(std::nearbyint(value * (1 / std::sqrt(squares[0])) * 127));
  });
  return code;
}

TEST(Embedder, every_kernel_and_path_gives_the_reference_codes) {
  for (const ModelBundlePointer& model : {get_default_model(), get_fitted_model()}) {
    std::vector<std::string_view> texts = get_training_texts();
    texts.insert(texts.end(), model->get_anchor_texts().end() - 2000, model->get_anchor_texts().end());
    std::vector<Code> expected;
    expected.reserve(texts.size());
    for (const std::string_view text : texts) {
      expected.push_back(compute_reference_code(model->get_contents().parameters, text));
    }
    for (const EmbeddingKernel kernel : list_embedding_kernels()) {
      const Embedder embedder(model, kernel);
      for (const Precision precision : {Precision::kFast, Precision::kExact}) {
        std::vector<Code> codes(texts.size());
        embedder.embed_batch(texts, codes, precision);
        EXPECT_TRUE(codes == expected);
        EXPECT_TRUE(std::ranges::equal(embedder.embed_anchors(precision), model->get_anchor_codes()));
      }
      EXPECT_TRUE(embedder.embed_verified(texts, TextRole::kPassage).value() ==
                  embedder.embed_passages(texts));
    }
  }
}

RC_GTEST_PROP(Embedder, gives_any_bytes_a_code_of_unit_length, (const std::string& text)) {
  static const Embedder embedder(get_fitted_model());
  const Code code = embedder.embed_text(text);
  RC_ASSERT(code == embedder.embed_text(text, Precision::kExact));
  RC_ASSERT(std::abs(std::sqrt(compute_distance(code, Code{})) - 127) < 6);
}

TEST(Embedder, sums_the_largest_rows_without_overflow) {
  ModelParameters parameters = get_default_model()->get_contents().parameters;
  auto table = std::make_shared<WeightTable>(parameters.table->rows.size());
  std::ranges::fill(table->weights, kMaxRowWeight);
  for (AlignedRow<int8_t>& row : table->rows) {
    row.fill(INT8_MIN);
  }
  parameters.table = table;
  parameters.frequency_weights.fill(kMaxFrequencyWeight);
  std::string text;
  for (const std::string_view anchor : get_default_model()->get_anchor_texts()) {
    text.append(anchor).push_back(' ');
  }
  const Embedder embedder(get_default_model(), parameters, get_fastest_embedding_kernel());
  EXPECT_THAT(embedder.embed_text(text), testing::Each(-11));  // -127 / sqrt(128)
}

TEST(Embedder, projects_extreme_sums_exactly_at_every_row_count) {
  ModelParameters parameters = get_default_model()->get_contents().parameters;
  auto table = std::make_shared<WeightTable>(parameters.table->rows.size());
  std::ranges::fill(table->weights, kMaxRowWeight);
  for (AlignedRow<int8_t>& row : table->rows) {
    row.fill(INT8_MIN);
    row[1] = INT8_MAX;
  }
  ProjectionMatrix matrix;
  for (size_t input = 0; input < kDimensionCount; ++input) {
    matrix[input] = create_seeded_row(1, input);
    matrix[input][0] = INT8_MIN;
  }
  parameters.table = table;
  parameters.projection = std::make_shared<Projection>(matrix);
  parameters.frequency_weights.fill(kMaxFrequencyWeight);
  parameters.tokenizer.stem_length = 0;  // Each word adds at most one row.
  std::vector<std::string> texts = {"w"};
  while (texts.size() < 1200) {
    texts.push_back(fmt::format("{} w{}", texts.back(), texts.size()));
  }
  const std::vector<std::string_view> views(texts.begin(), texts.end());
  const ModelChecksums checksums(parameters);
  std::vector<Code> codes(texts.size());
  for (const EmbeddingKernel kernel : list_embedding_kernels()) {
    EXPECT_TRUE(Pipeline(parameters, kernel).embed_exact(views, codes, &checksums));
    EXPECT_EQ(codes.back(), compute_reference_code(parameters, texts.back()));
  }
}

TEST(Embedder, gives_a_zero_sum_the_first_axis) {
  ModelParameters parameters = get_default_model()->get_contents().parameters;
  parameters.table = std::make_shared<WeightTable>(parameters.table->rows.size());
  EXPECT_EQ(Embedder(get_default_model(), parameters, EmbeddingKernel::kPortable).embed_text("x"), Code{127});
}

TEST(Embedder, witness_detects_a_one_unit_change_only_in_rows_that_it_reads) {
  ModelParameters parameters = get_fitted_model()->get_contents().parameters;
  auto table = std::make_shared<WeightTable>(*parameters.table);
  table->rows[find_word_row(get_fitted_model(), "escrow")][77] ^= 1;
  table->weights[find_word_row(get_fitted_model(), "lien")] += 1;
  parameters.table = table;
  const Embedder embedder(get_fitted_model(), parameters, get_fastest_embedding_kernel());
  const auto verify_text = [&](std::string_view text) {
    return embedder.embed_verified({&text, 1}, TextRole::kPassage);
  };
  EXPECT_TRUE(verify_text("funds held in trust"));
  for (const std::string_view text : {"funds held in escrow", "a lien on the funds"}) {
    const auto status = verify_text(text);
    ASSERT_FALSE(status);
    EXPECT_EQ(status.error().code, ErrorCode::kDrifted);
  }
}

TEST(Anchors, read_every_row) {
  const ModelBundle& model = *get_fitted_model();
  std::set<uint32_t> rows;
  for (const std::string_view text : model.get_anchor_texts().subspan(1, kRowAnchorCount)) {
    for (const Feature& feature : extract_features(model.get_contents().parameters.tokenizer, text)) {
      rows.insert(feature.row);
    }
  }
  EXPECT_EQ(rows.size(), model.get_contents().parameters.table->rows.size());
}

TEST(Anchors, change_their_codes_with_each_vocabulary_row) {
  const ModelBundle& model = *get_fitted_model();
  ModelParameters parameters = model.get_contents().parameters;
  const auto table = std::make_shared<WeightTable>(*parameters.table);
  parameters.table = table;
  const Embedder embedder(get_fitted_model(), parameters, get_fastest_embedding_kernel());
  std::set<uint32_t> detected_rows;
  for (size_t anchor = 1; anchor <= kRowAnchorCount; ++anchor) {
    const std::string_view text = model.get_anchor_texts()[anchor];
    const std::span<const Feature> features = extract_features(parameters.tokenizer, text);
    for (const Feature& feature : std::vector(features.begin(), features.end())) {
      const AlignedRow<int8_t> original = std::exchange(table->rows[feature.row], create_seeded_row(7, 0));
      if (embedder.embed_text(text) != model.get_anchor_codes()[anchor]) {
        detected_rows.insert(feature.row);
      }
      table->rows[feature.row] = original;
    }
  }
  EXPECT_EQ(detected_rows.size(), table->rows.size());
}

TEST(Anchors, change_their_codes_with_each_tokenizer_setting) {
  using Change = void (*)(TokenizerSettings&);
  const std::vector<Change> changes = {
      [](TokenizerSettings& settings) { ++settings.stem_length; },
      [](TokenizerSettings& settings) { settings.max_word_length = 8; },
      [](TokenizerSettings& settings) { settings.joins_runs = false; },
      [](TokenizerSettings& settings) {
        settings.vocabulary =
            Vocabulary::create(settings.vocabulary->get_keys(),
                               settings.vocabulary->get_stop_word_count() - 1, kHashedRowCount)
                .value();
      }};
  for (const Change change : changes) {
    ModelParameters parameters = get_fitted_model()->get_contents().parameters;
    change(parameters.tokenizer);
    const Embedder embedder(get_fitted_model(), parameters, get_fastest_embedding_kernel());
    EXPECT_NE(AnchorTree(embedder.embed_passages(get_fitted_model()->get_anchor_texts())).get_root(),
              get_fitted_model()->get_anchor_tree().get_root());
    EXPECT_FALSE(embedder.embed_verified({}, TextRole::kPassage));
  }
}

TEST(AnchorTree, finds_exactly_the_codes_that_differ) {
  const ModelBundle& model = *get_default_model();
  std::vector<EncodedVector> vectors = Embedder(get_default_model()).embed_passages(model.get_anchor_texts());
  EXPECT_THAT(AnchorTree(vectors).find_differences(model.get_anchor_tree()), testing::IsEmpty());
  const std::vector<uint32_t> changed = {0, 4097, kAnchorCount - 1};
  for (const uint32_t index : changed) {
    vectors[index][5] ^= 1;
  }
  const AnchorTree tree(vectors);
  EXPECT_EQ(tree.find_differences(model.get_anchor_tree()), changed);
  EXPECT_NE(compute_space_id(model.get_digest(), tree.get_root()), model.get_space());
}

}  // namespace
}  // namespace driftless
