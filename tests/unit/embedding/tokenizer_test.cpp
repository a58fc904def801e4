#include "embedding/tokenizer.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>
#include <utf8proc.h>

#include <map>

#include "embedding/model_builder.h"
#include "embedding/model_contents.h"

namespace driftless {
namespace {

using RowCounts = std::map<uint16_t, uint32_t>;

const TokenizerSettings& get_settings() {
  return get_default_model()->get_contents().parameters.tokenizer;
}

RowCounts count_text_rows(std::string_view text) {
  RowCounts counts;
  for (const Feature& feature : extract_features(get_settings(), text)) {
    EXPECT_TRUE(counts.emplace(feature.row, feature.occurrence_count).second);
  }
  return counts;
}

RowCounts count_token_rows(const std::vector<std::string>& tokens) {
  RowCounts counts;
  for (const std::string& token : tokens) {
    uint32_t& count = counts[compute_token_row(token)];
    count = std::min(count + 1, kMaxOccurrenceCount);
  }
  return counts;
}

TEST(Tokenizer, folds_case_and_splits_at_punctuation) {
  EXPECT_EQ(count_text_rows("The LESSEE's non-use,\tthe_end"),
            count_token_rows({"the", "lessee", "s", "non", "use", "the", "end"}));
}

TEST(Tokenizer, truncates_words_unless_they_end_with_a_digit) {
  EXPECT_EQ(count_text_rows("termination terminates invoice20240131 обязательство"),
            count_token_rows({"termina", "termina", "invoice20240131", "обязате"}));
}

TEST(Tokenizer, normalizes_accents_and_compatibility_forms) {
  EXPECT_EQ(count_text_rows("“KÜNDIGT” ku\u0308ndigt \uFB01rm Ｌａｗ Maß İLK soft\u00ADly a\u200Bb"),
            count_token_rows({"kundigt", "kundigt", "firm", "law", "mass", "ilk", "softly", "a", "b"}));
}

TEST(Tokenizer, gives_composed_and_decomposed_characters_equal_tokens) {
  for (utf8proc_int32_t code_point = 0x80; code_point < 0x30000; ++code_point) {
    std::string composed(5, 'x');
    composed.resize(1 + utf8proc_encode_char(code_point, reinterpret_cast<utf8proc_uint8_t*>(&composed[1])));
    const std::unique_ptr<utf8proc_uint8_t, decltype(&free)> decomposed(
        utf8proc_NFKD(reinterpret_cast<const utf8proc_uint8_t*>(composed.c_str())), &free);
    if (decomposed != nullptr) {  // Null for surrogates.
      ASSERT_EQ(count_text_rows(composed), count_text_rows(reinterpret_cast<char*>(decomposed.get())))
          << "code_point=" << code_point;
    }
  }
}

TEST(Tokenizer, splits_unspaced_scripts_into_unigrams_and_bigrams) {
  EXPECT_EQ(count_text_rows("合同法，甲abc乙 丙"),
            count_token_rows({"合", "同", "法", "合同", "同法", "甲", "abc", "乙", "丙"}));
}

TEST(Tokenizer, gives_a_text_without_tokens_one_feature) {
  EXPECT_EQ(count_text_rows("").size(), 1);
  EXPECT_EQ(count_text_rows("§§ ---").size(), 1);
  EXPECT_NE(count_text_rows("§§ ---"), count_text_rows("???"));
}

TEST(Tokenizer, treats_invalid_utf8_as_separators) {
  EXPECT_EQ(count_text_rows("one\xFFtwo\xED\xA0\x80six\xE5\x90"), count_token_rows({"one", "two", "six"}));
}

TEST(Tokenizer, handles_the_longest_expansion_repeated) {
  std::string text;
  for (int index = 0; index < 20000; ++index) {
    text += "\uFDFA ";
  }
  RowCounts expected = count_text_rows("\uFDFA");
  for (auto& [row, count] : expected) {
    count = kMaxOccurrenceCount;
  }
  EXPECT_EQ(count_text_rows(text), expected);
}

// Separators of random length move every word across the block boundaries of the vectorized passes.
RC_GTEST_PROP(Tokenizer, finds_each_word_at_any_offset, ()) {
  const std::vector<std::pair<std::string, std::string>> words = {{"a", "a"},
                                                                  {"Seventy", "seventy"},
                                                                  {"INDEMNIFY", "indemni"},
                                                                  {"résumé", "resume"},
                                                                  {"A1B2C3D4E5", "a1b2c3d4e5"},
                                                                  {"法", "法"},
                                                                  {std::string(150, 'z'), "zzzzzzz"}};
  std::string text;
  std::vector<std::string> tokens;
  for (int count = *rc::gen::inRange(1, 200); count > 0; --count) {
    const auto [word, token] = *rc::gen::elementOf(words);
    text += std::string(*rc::gen::inRange(0, 20), '.') + *rc::gen::element<std::string>(" ", "—") + word;
    tokens.push_back(token);
  }
  RC_ASSERT(count_text_rows(text) == count_token_rows(tokens));
}

}  // namespace
}  // namespace driftless
