#include "embedding/text/tokenizer.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>
#include <utf8proc.h>

#include "embedding/model/model_builder.h"
#include "embedding/model/model_contents.h"

namespace driftless {
namespace {

const TokenizerSettings& get_default_settings() {
  return get_default_model()->get_contents().parameters.tokenizer;
}

std::string spell_tokens(std::string_view text, const TokenizerSettings& settings = get_default_settings()) {
  Tokenizer tokenizer;
  std::vector<std::string_view> spellings;
  for (const Token& token : tokenizer.split_text(settings, text)) {
    spellings.push_back(tokenizer.get_spelling(token));
    EXPECT_EQ(token.key, compute_token_key(spellings.back()));
  }
  return fmt::to_string(fmt::join(spellings, " "));
}

TEST(Tokenizer, folds_case_and_splits_at_punctuation) {
  EXPECT_EQ(spell_tokens("The LESSEE's use,\tand/or termination--end"),
            "the lessee s use and or termination end");
}

TEST(Tokenizer, truncates_words_and_joins_none_with_the_settings_of_format_1) {
  TokenizerSettings settings = get_default_settings();
  settings.max_word_length = 7;
  settings.joins_runs = false;
  EXPECT_EQ(spell_tokens("termination invoice20240131 обязательство non-use 10.2", settings),
            "termina invoice20240131 обязате non use 10 2");
}

TEST(Tokenizer, computes_the_key_of_a_word_of_any_length_on_every_kernel) {
  constexpr std::string_view kWord = "counterindemnification";
  Tokenizer tokenizer;
  for (const EmbeddingKernel kernel : list_embedding_kernels()) {
    for (size_t length = 1; length <= kWord.size(); ++length) {
      const std::string_view word = kWord.substr(0, length);
      const Token token = tokenizer.split_text(get_default_settings(), word, kernel).front();
      EXPECT_EQ(token.key, compute_token_key(word));
      EXPECT_EQ(token.stem_key, compute_token_key(word.substr(0, get_default_settings().stem_length)));
    }
  }
}

TEST(Tokenizer, keeps_section_numbers_and_decimals_whole) {
  EXPECT_EQ(spell_tokens("Sections 10.2, 2.10.1 and 7.1,7.2."), "sections 10.2 2.10.1 and 7.1 7.2");
  EXPECT_EQ(spell_tokens("1.5% or 1,5 % or 5.000% or 2.125"), "1.5 or 1.5 or 5.000 or 2.125");
  EXPECT_EQ(spell_tokens("May 1,2020; 100 200 300"), "may 1 2020 100 200 300");
}

TEST(Tokenizer, gives_every_spelling_of_an_amount_one_token) {
  for (const char* amount : {"$1,250,000", "1,250,000.00", "1.250.000,00 €", "1 250 000", "1’250’000",
                             "1\u202F250\u202F000", "１，２５０，０００"}) {
    EXPECT_EQ(spell_tokens(amount), "1250000") << amount;
  }
  EXPECT_EQ(spell_tokens("USD7,500k"), "usd7500k");
}

TEST(Tokenizer, gives_a_compound_before_its_parts) {
  for (const char* joiner : {"-", "\u2011", "\u2013", "\x1E", "- ", "-\r\n  ", "\u200B"}) {
    EXPECT_EQ(spell_tokens(fmt::format("non{}compete", joiner)), "noncompete non compete");
  }
  EXPECT_EQ(spell_tokens("8.1(b)(ii), 1/2/2020"), "8.1bii 8.1 b ii 1-2-2020 1 2 2020");
  EXPECT_EQ(spell_tokens("fees - 5- 6"), "fees 5 6");
}

TEST(Tokenizer, joins_initials_and_letter_spaced_words) {
  EXPECT_EQ(spell_tokens("R E C I T A L S  of a U.S. L.L.C., parts A B C"),
            "recitals of a us llc parts a b c");
}

TEST(Tokenizer, removes_typesetting_artefacts) {
  EXPECT_EQ(spell_tokens("● Acme™ Widget® soft\u00ADware war\u00AD\n ranty li\x1F"
                         "cense K\u00A8undigung"),
            "acme widget software warranty license kundigung");
  EXPECT_EQ(spell_tokens("damages¹ $500² 1½"), "damages 1 500 2 1 1-2 1 2");
}

TEST(Tokenizer, normalizes_accents_and_compatibility_forms) {
  EXPECT_EQ(spell_tokens("“KÜNDIGT” ku\u0308ndigt \uFB01rm Ｌａｗ Maß İLK"),
            "kundigt kundigt firm law mass ilk");
}

TEST(Tokenizer, gives_composed_and_decomposed_characters_equal_tokens) {
  for (utf8proc_int32_t code_point = 0x80; code_point < 0x30000; ++code_point) {
    std::string composed(5, 'x');
    composed.resize(1 + utf8proc_encode_char(code_point, reinterpret_cast<utf8proc_uint8_t*>(&composed[1])));
    const std::unique_ptr<utf8proc_uint8_t, decltype(&free)> decomposed(
        utf8proc_NFD(reinterpret_cast<const utf8proc_uint8_t*>(composed.c_str())), &free);
    if (decomposed != nullptr) {  // Null for surrogates.
      ASSERT_EQ(spell_tokens(composed), spell_tokens(reinterpret_cast<char*>(decomposed.get())))
          << "code_point=" << code_point;
    }
  }
}

TEST(Tokenizer, splits_unspaced_scripts_into_unigrams_and_bigrams) {
  EXPECT_EQ(spell_tokens("合同法，甲abc乙 丙"), "合 同 合同 法 同法 甲 abc 乙 丙");
}

TEST(Tokenizer, treats_invalid_utf8_as_separators) {
  EXPECT_EQ(spell_tokens("one\xFFtwo\xED\xA0\x80six\xE5\x90"), "one two six");
}

TEST(Tokenizer, handles_the_longest_expansion_repeated) {
  const std::vector<std::string> ligatures(20000, "\uFDFA");
  const std::vector<std::string> expected(ligatures.size(), spell_tokens(ligatures[0]));
  EXPECT_TRUE(spell_tokens(fmt::to_string(fmt::join(ligatures, " "))) ==
              fmt::to_string(fmt::join(expected, " ")));
}

// Separators of random length move every word across the block boundaries of the vectorized passes.
RC_GTEST_PROP(Tokenizer, finds_each_word_at_any_offset, ()) {
  const std::vector<std::pair<std::string, std::string>> words = {
      {"an", "an"},
      {"Seventy", "seventy"},
      {"INDEMNIFY", "indemnify"},
      {"résumé", "resume"},
      {"A1B2C3D4E5", "a1b2c3d4e5"},
      {"法", "法"},
      {std::string(150, 'z'), std::string(150, 'z')},
      {"Co-Op", "coop co op"},
      {"$2,500", "2500"}};
  std::string text;
  std::vector<std::string> tokens;
  for (int count = *rc::gen::inRange(1, 200); count > 0; --count) {
    const auto [word, token] = *rc::gen::elementOf(words);
    text += std::string(*rc::gen::inRange(0, 20), '.') + *rc::gen::element<std::string>(" ", "—") + word;
    tokens.push_back(token);
  }
  RC_ASSERT(spell_tokens(text) == fmt::to_string(fmt::join(tokens, " ")));
}

}  // namespace
}  // namespace driftless
