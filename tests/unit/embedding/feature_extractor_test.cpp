#include "embedding/text/feature_extractor.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "unit/embedding/test_texts.h"

namespace driftless {
namespace {

std::set<Feature> list_features(std::string_view text) {
  const auto features = extract_features(get_fitted_model()->get_contents().parameters.tokenizer, text);
  return {features.begin(), features.end()};
}

TEST(FeatureExtractor, pairs_stems_across_at_most_two_stop_words_of_one_phrase) {
  const Vocabulary& vocabulary = *get_fitted_model()->get_contents().parameters.tokenizer.vocabulary;
  const Feature pair = {
      vocabulary.find_row(compute_pair_key(compute_token_key("termin"), compute_token_key("conven"))), 1};
  for (const char* text :
       {"termination for convenience", "terminate for the convenience", "convenient\ntermination"}) {
    EXPECT_TRUE(list_features(text).contains(pair)) << text;
  }
  for (const char* text : {"termination, for convenience", "termination (convenience)",
                           "termination of the the convenience", "termination lease convenience"}) {
    EXPECT_FALSE(list_features(text).contains(pair)) << text;
  }
}

TEST(FeatureExtractor, reads_only_the_row_of_a_known_compound) {
  EXPECT_EQ(list_features("a non-compete binds"), list_features("a noncompete binds"));
  EXPECT_EQ(list_features("termi-\nnation for con- venience"), list_features("termination for convenience"));
}

TEST(FeatureExtractor, gives_an_unknown_word_the_row_of_its_stem_and_a_hashed_row) {
  const std::set<Feature> features = list_features("terminability");
  EXPECT_EQ(features.size(), 2);
  EXPECT_THAT(list_features("termin"), testing::ElementsAre(*features.begin()));
}

TEST(FeatureExtractor, limits_occurrence_counts) {
  const std::string text = fmt::to_string(fmt::join(std::vector<std::string>(300, "lease"), ", "));
  EXPECT_THAT(list_features(text),
              testing::ElementsAre(Feature{find_word_row(get_fitted_model(), "lease"), kMaxOccurrenceCount}));
}

TEST(FeatureExtractor, gives_a_text_without_tokens_one_feature) {
  EXPECT_EQ(list_features("").size(), 1);
  EXPECT_EQ(list_features("§§ ---").size(), 1);
  EXPECT_NE(list_features("§§ ---"), list_features("???"));
}

TEST(Vocabulary, finds_exactly_its_keys_at_every_size) {
  SplitMix generator(1);
  for (const uint32_t key_count : {0U, 1U, 7U, 8U, 255U, 4096U, kMaxRowCount - 1}) {
    std::vector<uint64_t> keys(key_count);
    std::ranges::generate(keys, [&] { return generator.draw_bits(); });
    const auto vocabulary = Vocabulary::create(keys, 0, 1).value();
    for (uint32_t row = 0; row < key_count; ++row) {
      ASSERT_EQ(vocabulary->find_row(keys[row]), row);
      ASSERT_EQ(vocabulary->find_row(generator.draw_bits()), Vocabulary::kNoRow);
    }
    EXPECT_EQ(vocabulary->find_row(0), Vocabulary::kNoRow);
  }
}

TEST(Vocabulary, rejects_equal_keys) {
  const auto vocabulary = Vocabulary::create({uint64_t{5} << 40, (uint64_t{5} << 40) + 1}, 0, 1);
  ASSERT_FALSE(vocabulary);
  EXPECT_EQ(vocabulary.error().code, ErrorCode::kCorruption);
}

}  // namespace
}  // namespace driftless
