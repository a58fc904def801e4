#include "embedding/phrases/required_terms.h"

#include <gtest/gtest.h>

#include <random>
#include <sstream>

#include "embedding/embedder.h"
#include "embedding/model/model_builder.h"
#include "embedding/model/model_contents.h"
#include "embedding/phrases/letter_symbols.h"

namespace driftless {
namespace {

// The fitted model knows the frequent words, stems and compounds of these texts, and not the rare ones.
std::vector<std::string> generate_texts(size_t text_count, uint32_t seed) {
  constexpr std::array kWords{
      "non",    "compete", "coca",      "cola",        "the",          "of",
      "l",      "c",       "10",        "000",         "2b",           "fees12",
      "fees",   "term",    "terminate", "termination", "terminations", "Soci\u00e9t\u00e9",
      "\u5408", "\u540c",  "\u00b9",    "\ufb01nal",   "\u0434\u0430", "\u0663",
      "\u30d1", "\u0e2a",  "\u0e39",    "\u0e34",      "\u0915\u094d", "in"};
  constexpr std::array kSeparators{" ",
                                   " ",
                                   " ",
                                   "-",
                                   "-",
                                   "-\n  ",
                                   ".",
                                   ",",
                                   ". ",
                                   "",
                                   "'",
                                   "/",
                                   "(",
                                   ")(",
                                   "_",
                                   "\u00ad",
                                   "\u00b0",
                                   "-\n",
                                   "-\r\n\n                                                            "};
  std::mt19937 random(seed);
  std::vector<std::string> texts(text_count);
  for (std::string& text : texts) {
    for (size_t word_count = 1 + random() % 40; word_count > 0; --word_count) {
      text.append(kWords[random() % kWords.size()]).append(kSeparators[random() % kSeparators.size()]);
    }
  }
  return texts;
}

Result<TermClauses> find_required_terms(const Embedder& embedder, std::string_view phrase) {
  const std::array phrases{std::string(normalize_words(phrase))};
  const auto embed_passages = [&](std::span<const std::string_view> texts) {
    return embedder.embed_verified(texts, TextRole::kPassage);
  };
  return select_required_terms(*embedder.get_bundle(), phrases, embed_passages);
}

// Returns the words of text, and the concatenations of successive ones that match it as a phrase.
std::vector<std::string> list_matching_words(std::string_view text) {
  std::istringstream stream{std::string(normalize_words(text))};
  const std::vector<std::string> words(std::istream_iterator<std::string>{stream}, {});
  std::vector<std::string> matches = words;
  if (const std::optional<std::string> masked_text = mask_letter_symbols(text)) {
    std::istringstream masked_stream{std::string(normalize_words(*masked_text))};
    matches.insert(matches.end(), std::istream_iterator<std::string>{masked_stream}, {});
  }
  for (size_t first = 0; first < words.size(); ++first) {
    std::string word = words[first];
    for (size_t last = first + 1;
         last < words.size() && TextConditions{{" " + word.append(words[last]) + " "}}.matches_text(text);
         ++last) {
      matches.push_back(word);
    }
  }
  return matches;
}

// Expects that each text has the terms that its words require.
size_t count_checked_terms(const ModelBundlePointer& model, std::span<const std::string> texts) {
  const Embedder embedder(model);
  size_t term_count = 0;
  for (const std::string_view text : texts) {
    CellPassage passage;
    EXPECT_TRUE(decode_cell_passage(embedder.embed_passages({&text, 1})[0],
                                    *model->get_scorer()->find_cell_axes(), passage));
    for (const std::string& word : list_matching_words(text)) {
      const TermClauses clauses = find_required_terms(embedder, word).value();
      for (const std::vector<TermKey>& clause : clauses) {
        EXPECT_TRUE(std::ranges::find_first_of(clause, passage.terms) != clause.end())
            << word << " in " << text;
        ++term_count;
      }
    }
  }
  return term_count;
}

void expect_that_passages_have_the_terms_of_their_words(const ModelBundlePointer& model) {
  EXPECT_GT(count_checked_terms(model, generate_texts(2000, 2)), 2000);
}

TEST(RequiredTermsTest, a_passage_has_the_terms_of_its_words_under_an_unfitted_model) {
  expect_that_passages_have_the_terms_of_their_words(create_seeded_model(1, 3));
}

TEST(RequiredTermsTest, a_passage_has_the_terms_of_its_words_under_a_fitted_model) {
  const std::vector<std::string> texts = generate_texts(2000, 1);
  const std::vector<std::string_view> views(texts.begin(), texts.end());
  expect_that_passages_have_the_terms_of_their_words(fit_model(views, {.format_version = 3}));
}

TEST(RequiredTermsTest, a_passage_has_the_terms_of_the_words_beside_a_symbol) {
  constexpr std::array kParts{"",       " ",      "5",         "-\n",  "\u20a8",
                              "\u2116", "\u00a8", "\u00ad \n", "\x02", "\u0301"};
  std::vector<std::string> texts;
  for (const std::string_view symbol : {"\u20a8", "\ufdfc", "\u2116", "\u337f"}) {
    for (const std::string_view before : kParts) {
      for (const std::string_view after : kParts) {
        texts.push_back(fmt::format("tenant{}{}{}landlord", before, symbol, after));
      }
    }
  }
  EXPECT_GT(count_checked_terms(create_seeded_model(1, 3), texts), texts.size());
}

TEST(RequiredTermsTest, a_tokenizer_with_a_flipped_bit_gives_no_terms) {
  const Embedder embedder(ModelBundle::parse(std::string(get_default_model()->get_bytes())).value());
  const_cast<uint32_t&>(embedder.get_parameters().tokenizer.characters->get_entries()[0x5408]) ^= 2;
  EXPECT_EQ(find_required_terms(embedder, "\u5408").error().code, ErrorCode::kDrifted);
}

TEST(RequiredTermsTest, an_earlier_model_format_requires_no_term) {
  EXPECT_TRUE(find_required_terms(Embedder(create_seeded_model(1, 2)), "coca cola").value().empty());
}

}  // namespace
}  // namespace driftless
