// Splitting changes no token, so a phrase has the same count in a text and in its passages.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <map>
#include <random>

#include "common/passages/stored_text.h"
#include "ingest/splitting/document_splitter.h"
#include "words/text/token_graph.h"

namespace driftless {
namespace {

// Counts the paths of each phrase of one or two words. Longer ones consist of those.
std::map<std::string, size_t> count_phrases(const std::vector<std::string>& passages) {
  TokenGraph graph;
  for (const std::string& passage : passages) {
    graph.append_passage(passage);
  }
  std::map<std::string, size_t> counts;
  for (TokenNode node = 0; node < graph.get_last_node(); ++node) {
    graph.visit_tokens(node, [&](std::string_view first, TokenNode end) {
      ++counts[std::string(first)];
      graph.visit_skip_closure(end, [&](TokenNode next) {
        graph.visit_tokens(next, [&](std::string_view second, TokenNode /*end*/) {
          ++counts[fmt::format("{} {}", first, second)];
        });
      });
    });
  }
  return counts;
}

// Each text has a few kinds of piece, so that some lack spaces, sentences or lines.
std::string generate_text(std::mt19937& random) {
  const std::vector<std::string> words{
      "rent",        "Lessee",       "ex",  "ARTICLE", "обязательство",   "承租人",
      "ค่าเช่า",       "1,000,250.75", "$12", "１．５",  "e\u0301te\u0301", "™",
      "契約12,345円"};
  const std::vector<std::string> separators{" ",
                                            "\u00A0",
                                            "\u3000",
                                            "\t",
                                            "\n",
                                            "\n\n",
                                            "\f",
                                            "-\n",
                                            "\u2010\n",
                                            "\u00AD\n",
                                            "\u00AD ",
                                            "-\n\n",
                                            "-\f",
                                            "- \n  ",
                                            ". ",
                                            ".\n\n",
                                            ", ",
                                            "; ",
                                            "。",
                                            "，",
                                            "/",
                                            ". 1.2\u00A0The ",
                                            ".\n2. ",
                                            "\n\nPage 3 of 12\f",
                                            "\fPage 4\n\n",
                                            "-\f- 3 -\f",
                                            "\nPage 5\n",
                                            ".\n\nPage 6\n",
                                            "\n\n第 7 页\n\n"};
  const auto select_pieces = [&](const std::vector<std::string>& pieces) {
    std::vector<std::string> selection;
    std::ranges::sample(pieces, std::back_inserter(selection), 1 + random() % 4, random);
    return selection;
  };
  std::vector<std::string> text_words = select_pieces(words);
  text_words.emplace_back("due");
  const std::vector<std::string> text_separators = select_pieces(separators);
  std::string text;
  size_t label_count = 0;
  // The tokenizer skips at most 64 labels in one text.
  while (text.size() < 7000 && label_count < 60) {
    const std::string& separator = text_separators[random() % text_separators.size()];
    const bool is_label = separator.find_first_of("34567") != std::string::npos;
    text += text_words[random() % text_words.size()];
    // A plain separator now and then keeps each word shorter than a passage.
    text += random() % 10 == 0 || (is_label && random() % 4 != 0) ? "/" : separator;
    label_count += is_label && text.ends_with(separator) ? 1 : 0;
  }
  return text;
}

TEST(SplitTokensTest, phrase_counts_are_the_same_in_a_text_and_in_its_passages) {
  for (uint32_t seed = 0; seed < 1500; ++seed) {
    std::mt19937 random(seed);
    const std::string text = generate_text(random);
    std::vector<std::string> passages = split_document_for_storage(text);
    for (std::string& passage : passages) {
      passage.resize(remove_margins(passage).size());  // The unsplit text has no recorded margins either.
      ASSERT_LE(passage.size(), kMaxSplitPassageBytes);
    }
    ASSERT_EQ(count_phrases(passages), count_phrases({text})) << "seed=" << seed;
  }
}

TEST(SplitTokensTest, numbers_the_clauses_of_one_line_beyond_nine_with_any_space) {
  for (const char* space : {" ", "\u00A0", "\u3000"}) {
    std::string text;
    std::vector<std::string> expected_clauses;
    for (int number = 1; number <= 12; ++number) {
      expected_clauses.push_back(fmt::format("1.{}", number));
      text += fmt::format("1.{1}{0}The{0}Tenant{0}shall{0}perform{0}this{0}duty{0}at{0}its{0}own{0}cost.{0}",
                          space, number);
    }
    std::vector<std::string> clauses;
    for (const std::string& passage : split_document_for_storage(text)) {
      clauses.push_back(decode_layout(passage).clause);
    }
    EXPECT_EQ(clauses, expected_clauses);
  }
}

}  // namespace
}  // namespace driftless
