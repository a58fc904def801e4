#include "words/text/highlighter.h"

#include <gtest/gtest.h>

#include "common/text.h"
#include "unit/words/plain_scan.h"
#include "words/text/match_parser.h"

namespace driftless {
namespace {

// Returns text with each highlight in brackets.
std::string mark_text(std::string_view text, std::string_view match, std::string_view query = "",
                      const std::vector<std::string>& successors = {}) {
  proto::TextConditions conditions;
  if (!match.empty()) {
    *conditions.mutable_expression() = parse_match(match).value();
  }
  const std::vector<TextRange> ranges =
      Highlighter(conditions, query).find_highlights(text, successors).value().ranges;
  std::string marked;
  for (uint32_t offset = 0; !text.empty(); ++offset) {
    const std::string_view rest = text;
    consume_code_point(text);
    marked.append(std::ranges::count(ranges, offset, &TextRange::begin), '[');
    marked += rest.substr(0, rest.size() - text.size());
    marked.append(std::ranges::count(ranges, offset + 1, &TextRange::end), ']');
  }
  return marked;
}

TEST(HighlighterTest, marks_required_terms_and_no_negated_ones) {
  EXPECT_EQ(mark_text("Indemnifies for gross negligence.", "indemnif! /5 negligence NOT gross", "for"),
            "[Indemnifies] for gross [negligence].");
  EXPECT_EQ(mark_text("Sold \"AS-IS\", as it is.", "\"as is\" OR NOT (NOT sold)"),
            "[Sold] \"[AS-IS]\", as it is.");
  EXPECT_EQ(mark_text("a b c d", "\"a b\" \"b c\" d"), "[a b c] [d]");
}

TEST(HighlighterTest, marks_the_query_unless_a_term_is_required) {
  EXPECT_EQ(mark_text("The Notice of rent", "", "the notice"), "The [Notice] of rent");
  EXPECT_EQ(mark_text("The Notice of rent", "NOT fee", "the notice"), "The [Notice] of rent");
}

TEST(HighlighterTest, counts_code_points) {
  EXPECT_EQ(mark_text("😀 Société Ge\u0301ne\u0301rale\u0301's ﬁne", "\"societe generale\" fine"),
            "😀 [Société Ge\u0301ne\u0301rale\u0301]'s [ﬁne]");
  EXPECT_EQ(mark_text("本合同终止。", "合同"), "本[合同]终止。");
  EXPECT_EQ(mark_text("Pay US$ 1,000, or 10.2.", "\"$1,000\" 10.2"), "Pay US[$ 1,000], or [10.2].");
}

TEST(HighlighterTest, follows_hyphens_symbols_and_page_labels) {
  EXPECT_EQ(mark_text("of con-\ntrol.", "control"), "of [con-\ntrol].");
  EXPECT_EQ(mark_text("Lease № 7", "\"lease 7\""), "[Lease № 7]");
  EXPECT_EQ(mark_text("Lease № 7", "7"), "Lease № [7]");
  EXPECT_EQ(mark_text("force\n\nPage 3\n\nmajeure x", "\"force majeure\""), "[force\n\nPage 3\n\nmajeure] x");
}

TEST(HighlighterTest, marks_the_start_of_a_phrase_that_leaves_the_passage) {
  EXPECT_EQ(mark_text("Upon a change of", "\"change of control\"", "", {"control."}), "Upon a [change of]");
  EXPECT_EQ(mark_text("Upon a change of", "\"change of control\"", "", {"law."}), "Upon a change of");
  EXPECT_EQ(mark_text("A change of control or a change", "\"change of control\""),
            "A [change of control] or a change");
}

TEST(HighlighterTest, locates_the_tokens_that_are_matched) {
  TextGenerator generator(1);
  for (int count = 0; count < 4000; ++count) {
    // The tokenizer that locates has no shortcut, so this also tests the other one's blocks of 64 bytes.
    std::string text;
    for (size_t part_count = generator.draw_below(120); part_count > 0; --part_count) {
      constexpr std::array kParts{"a", "Zz",  "7", "09",      ".", ",",    " ",  "\n",
                                  "-", "-\n", "$", "@[`{/:~", "é", "\x7F", "\t", "Abcdefghijklmnopq"};
      text += kParts[generator.draw_below(count % 4 == 0 ? 8 : kParts.size())];
    }
    text = count % 4 == 1 ? generator.draw_passage().stored_text : text;
    TokenGraph expected;
    expected.append_passage(text);
    TokenGraph graph;
    const std::vector<TextRange> ranges = graph.locate_tokens(text);
    ASSERT_EQ(ranges.size(), expected.get_last_node()) << text;
    EXPECT_TRUE(std::ranges::is_sorted(ranges)) << text;
    for (TokenNode node = 0; node < ranges.size(); ++node) {
      EXPECT_EQ(graph.get_token(node), expected.get_token(node)) << text;
    }
  }
}

}  // namespace
}  // namespace driftless
