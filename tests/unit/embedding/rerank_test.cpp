#include "embedding/rerank.h"

#include <gtest/gtest.h>

#include "unit/embedding/test_texts.h"

namespace driftless {
namespace {

std::vector<double> score_texts(const ModelBundlePointer& model, std::string_view query,
                                const std::vector<std::string_view>& texts, uint32_t distance = 0) {
  return compute_rerank_scores(*model, query, texts, std::vector(texts.size(), distance));
}

TEST(Rerank, prefers_the_phrase_then_whole_words_then_stems) {
  const std::vector<std::string_view> texts = {
      "early termination for convenience", "termination, early, for convenience",
      "terminate, early, for convenient", "terminate, early, for breach", "renew, early, for years"};
  for (const ModelBundlePointer& model : {get_fitted_model(), get_default_model()}) {
    const std::vector<double> scores = score_texts(model, "termination for convenience", texts);
    for (size_t index = 1; index < texts.size(); ++index) {
      EXPECT_GT(scores[index - 1], scores[index]) << texts[index];
    }
  }
}

TEST(Rerank, weighs_a_rare_word_above_a_frequent_one) {
  const std::vector<double> scores = score_texts(get_fitted_model(), "zorblax lease", {"zorblax", "lease"});
  EXPECT_GT(scores[0], scores[1]);
}

TEST(Rerank, scores_each_text_independently_of_the_others) {
  const std::vector<std::string_view>& texts = get_training_texts();
  const std::vector<double> scores = score_texts(get_fitted_model(), texts[0], texts);
  for (size_t index = 0; index < texts.size(); index += 20) {
    EXPECT_EQ(score_texts(get_fitted_model(), texts[0], {texts[index]})[0], scores[index]);
  }
}

TEST(Rerank, equals_the_score_of_the_distance_without_a_shared_word) {
  for (const char* query : {"escrow", "???"}) {
    EXPECT_EQ(score_texts(get_fitted_model(), query, {"lease", "..."}, kZeroScoreDistance - 127 * 127),
              std::vector(2, 1.0));
    EXPECT_EQ(score_texts(create_seeded_model(0, 2), query, {"lease", "..."}, 127 * 127),
              std::vector(2, 0.5));
  }
}

}  // namespace
}  // namespace driftless
