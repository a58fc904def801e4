#include <fmt/format.h>
#include <gtest/gtest.h>

#include "common/passages/stored_text.h"
#include "unit/words/text_matching.h"
#include "words/text/characters.h"

namespace driftless {
namespace {

std::string join_tokens(std::string_view text) {
  std::string tokens = " ";
  for (const proto::Phrase phrase = tokenize_phrase(text); const proto::PhraseWord& word : phrase.words()) {
    tokens += word.token() + " ";
  }
  return tokens;
}

// Each second part is a margin.
std::string join_with_margins(std::initializer_list<std::string_view> parts) {
  std::string text;
  PassageLayout layout;
  for (size_t index = 0; const std::string_view part : parts) {
    text += part;
    if (index++ % 2 == 1) {
      layout.margins.push_back(
          {static_cast<uint32_t>(text.size() - part.size()), static_cast<uint32_t>(text.size())});
    }
  }
  append_layout(text, layout);
  return text;
}

TEST(TokenizerTest, amounts_and_their_signs_are_tokens) {
  EXPECT_EQ(join_tokens("US$1,000.50, 10% or €2.5m; 1, 2. 3,a v1.2.3. 5‰ ＄７ ₨9"),
            " us $ 1,000.50 10 % or € 2.5m 1 2 3 a v1.2.3 5 ‰ $ 7 rs 9 ");
  const std::string_view text = "The cap is €1,000,000, at 2.5%, payable within 10 days.";
  for (const std::string_view phrase : {"$1,000", "€1,000", "$1,000,000", "10%", "5%", "000"}) {
    EXPECT_FALSE(has_phrase(text, phrase)) << phrase;
  }
  for (const std::string_view phrase : {"€ 1,000,000", "1,000,000", "2.5 %", "10 days"}) {
    EXPECT_TRUE(has_phrase(text, phrase)) << phrase;
  }
}

TEST(TokenizerTest, a_phrase_crosses_no_barrier_unless_it_has_one) {
  const std::string_view text = "the loan\u2063\n\u2063Conditions precedent\u2063";
  EXPECT_FALSE(has_phrase(text, "loan conditions"));
  EXPECT_TRUE(has_phrase(text, "loan\u2063 conditions"));
  EXPECT_TRUE(has_phrase("conditions precedent", "\u2063Conditions precedent\u2063"));
}

TEST(TokenizerTest, a_soft_hyphen_ends_no_word) {
  EXPECT_EQ(join_tokens("con\u00adtrol con\u00ad\n  trol con\u00ad, trol \u00adx"),
            " control control con trol x ");
}

TEST(TokenizerTest, symbols_separate_words) {
  EXPECT_EQ(join_tokens("n° 78 at 25℃ Yes ☒ No 🙂"), " n 78 at 25 c yes no ");
  EXPECT_TRUE(has_phrase("at 25℃ in May", "25 °C in May"));
}

TEST(TokenizerTest, marks_that_are_no_accents_distinguish_words) {
  for (const auto& [first, second] : {std::pair{"ส่ง", "สูง"},
                                      {"ข้าว", "ข่าว"},
                                      {"パン", "ハン"},
                                      {"パ", "ハ"},
                                      {"パン", "バン"},
                                      {"कर्म", "करम"},
                                      {"ລຸງ", "ລູງ"}}) {
    EXPECT_TRUE(has_phrase(first, first) && has_phrase(second, second)) << first;
    EXPECT_FALSE(has_phrase(first, second) || has_phrase(second, first)) << first;
  }
}

TEST(TokenizerTest, equivalent_spellings_of_marks_are_equal) {
  for (const auto& [first, second] : {std::pair{"パン", "ハ\u309aン"},
                                      {"パン", "ﾊﾟﾝ"},
                                      {"ซูabc", "ซู abc"},
                                      {"ผ\u0e39\u0e49", "ผ\u0e49\u0e39"},
                                      {"שָׁלוֹם", "שלום"}}) {
    EXPECT_TRUE(has_phrase(first, second) && has_phrase(second, first)) << first;
  }
}

TEST(TokenizerTest, each_hyphen_at_a_line_end_either_joins_or_separates) {
  const std::string_view text = "a third-\nparty change of con- \r\n    trol, Haftungs-\nbeschrän-\nkung";
  for (const std::string_view phrase :
       {"third party change of control", "con trol", "haftungsbeschrankung"}) {
    EXPECT_TRUE(has_phrase(text, phrase)) << phrase;
  }
  EXPECT_TRUE(has_phrase("change of con-\n™\ntrol", "change of control"));
  EXPECT_FALSE(has_phrase(text, "contro"));
  EXPECT_FALSE(has_phrase("re-sign or re- sign\nit", "resign"));
  EXPECT_FALSE(has_phrase("pages 10-\n20", "1020"));
  const std::string prefix(200, 'x');
  EXPECT_TRUE(has_phrase(prefix + " con-\ntrol", prefix + " control"));
}

TEST(TokenizerTest, a_phrase_skips_a_stored_margin) {
  for (const auto& [before, after] : {std::pair{"change of\n\n", "control"},
                                      {"change of con-\n", "trol"},
                                      {"change of con\u00ad\n\n", "trol"}}) {
    const std::string text = join_with_margins({before, "Page 3\n\n", "", "Acme\u00ad\n", after});
    EXPECT_TRUE(has_phrase(text, "change of control")) << before;
    EXPECT_TRUE(has_phrase(text, "page 3 acme")) << before;
    EXPECT_FALSE(has_phrase(remove_margins(text), "change of control")) << before;
  }
  EXPECT_FALSE(has_phrase(join_with_margins({"SHALL\nNOT\u00ad\n", "7\n", "BE LIABLE"}), "shall be liable"));
}

TEST(TokenizerTest, a_phrase_skips_a_page_label_between_blank_lines) {
  for (const std::string label :
       {"Page 3", "  PAGE 13 OF 120\t", "- 3 -", "-3-", "Page 3 sur 12", "Seite 3", "Seite 3 von 12", "第3页",
        "第 ３ 页 共 12 页", "\u00a0Page 3", "-3-\n\nPage 4"}) {
    for (const std::string gap : {"\n\n", "\f", "\r\n \r\n", "\u2029", "\u2028\u0085"}) {
      EXPECT_TRUE(has_phrase(fmt::format("a change of{0}{1}{0}control", gap, label), "change of control"))
          << label;
      EXPECT_TRUE(has_phrase(fmt::format("a change of con-{0}{1}{0}trol", gap, label), "change of control"))
          << label;
    }
  }
  EXPECT_TRUE(has_phrase("change of\n\nPage 3\n\ncontrol", "of page 3 control"));
  EXPECT_TRUE(
      has_phrase(join_with_margins({"change\n\n-2-\n\nof\n\n", "Page 3\n\nAcme\n\n", "-4-\n\ncontrol"}),
                 "change of control"));
  for (const std::string gap :
       {"\nPage 3\n\n", "\n\nPage 3\n", "\n\npage 3\n\n", "\n\n3\n\n", "\n\nPage 3 of\n\n",
        "\n\nPage 3 applies\n\n", "\n\nSee Page 3\n\n", "\n\nPage 3 4\n\n"}) {
    EXPECT_FALSE(has_phrase("change of" + gap + "control", "change of control")) << gap;
  }
}

TEST(TokenizerTest, a_long_evaluation_stops_at_its_deadline) {
  std::string text;
  while (text.size() < 60'000) {
    text += "a ";
  }
  proto::TextExpression expression;
  *expression.mutable_phrase() = tokenize_phrase(text.substr(0, 4000) + "b");
  const Result<bool> is_match = evaluate_expression(
      expression, text, [](TokenGraph& /*graph*/) -> Result<bool> { return false; },
      []() -> Status { return make_error(ErrorCode::kTimeout, "the deadline has passed"); });
  EXPECT_EQ(is_match.error().code, ErrorCode::kTimeout);
}

TEST(TokenizerTest, a_damaged_character_table_fails_one_request_and_is_replaced) {
  const CharacterTable& characters = get_word_characters();
  ASSERT_TRUE(verify_word_characters(characters));
  const_cast<uint32_t&>(characters.get_entries()[U'约']) ^= 2;
  EXPECT_EQ(verify_word_characters(characters).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(join_tokens("违约"), " 违 约 ");
}

}  // namespace
}  // namespace driftless
