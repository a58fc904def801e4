#include <gtest/gtest.h>

#include "embedding/phrases/text_conditions.h"

namespace driftless {
namespace {

bool has_phrase(std::string_view text, std::string_view phrase) {
  return TextConditions{{std::string(normalize_words(phrase))}}.matches_text(text);
}

TEST(PhraseTextTest, symbols_separate_words) {
  EXPECT_EQ(normalize_words("n° 78 at 25℃ Yes ☒ No 🙂"), " n 78 at 25 c yes no ");
  EXPECT_TRUE(has_phrase("at 25℃ in May", "25 °C in May"));
}

TEST(PhraseTextTest, marks_that_are_no_accents_distinguish_words) {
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

TEST(PhraseTextTest, equivalent_spellings_of_marks_are_equal) {
  for (const auto& [first, second] : {std::pair{"パン", "ハ\u309aン"},
                                      {"パン", "ﾊﾟﾝ"},
                                      {"ซูabc", "ซู abc"},
                                      {"ผ\u0e39\u0e49", "ผ\u0e49\u0e39"},
                                      {"שָׁלוֹם", "שלום"}}) {
    EXPECT_TRUE(has_phrase(first, second) && has_phrase(second, first)) << first;
  }
}

TEST(PhraseTextTest, each_hyphen_at_a_line_end_either_joins_or_separates) {
  const std::string_view text = "a third-\nparty change of con- \r\n    trol, Haftungs-\nbeschrän-\nkung";
  for (const std::string_view phrase :
       {"third party change of control", "con trol", "haftungsbeschrankung"}) {
    EXPECT_TRUE(has_phrase(text, phrase)) << phrase;
  }
  EXPECT_FALSE(has_phrase(text, "contro"));
  EXPECT_FALSE(has_phrase("re-sign or re- sign\nit", "resign"));
  EXPECT_FALSE(has_phrase("pages 10-\n20", "1020"));
  const std::string prefix(200, 'x');
  EXPECT_TRUE(has_phrase(prefix + " con-\ntrol", prefix + " control"));
}

TEST(PhraseTextTest, a_phrase_skips_a_margin_with_a_page_number) {
  const std::string start = "The supplier may terminate upon a change of";
  for (const std::string margin :
       {"\n\n    Page 1 of 2\n\n", "\n\n- 7 -\n\n", "\n\nSeite 12\n\f", "\n\n第 1 页 共 2 页\n\n"}) {
    EXPECT_TRUE(has_phrase(fmt::format("{}{}control of it.", start, margin), "change of control")) << margin;
    EXPECT_TRUE(has_phrase(fmt::format("{} con-{}trol.", start, margin), "change of control")) << margin;
  }
  EXPECT_TRUE(has_phrase(start + "\n\nPage 1 of 2\n\ncontrol.", "page 1 of 2"));
}

TEST(PhraseTextTest, a_phrase_skips_no_words_of_the_contract) {
  for (const std::string_view lines :
       {"7\n\fNOT", "Page 7\n\fNOT", "NOT\n\nPage 7", "NOT\nPage 7", "NOT   Page 7", "Page 7   NOT", "30",
        "10/12/2020", "5/page", "-    30    -", "page 7"}) {
    EXPECT_FALSE(has_phrase(fmt::format("THE SUPPLIER AND ITS AFFILIATES SHALL\n\n{}\n\nBE LIABLE.", lines),
                            "shall be liable"))
        << lines;
  }
  EXPECT_FALSE(has_phrase("The buyer shall pay the price within\n30\ndays.", "within days"));
  EXPECT_FALSE(has_phrase("Term\n\n12\n\nMonths", "term months"));
  EXPECT_FALSE(
      has_phrase("The price shall be paid by the\n\nBuyer under this\n\nagreement.", "the agreement"));
  EXPECT_FALSE(has_phrase("The price shall be paid by the\n\n3\n\nBuyer.\n\nSeller agrees.", "the seller"));
}

TEST(PhraseTextTest, a_damaged_character_table_fails_one_request_and_is_replaced) {
  const CharacterTable& characters = get_phrase_characters();
  ASSERT_TRUE(verify_phrase_characters(characters));
  const_cast<uint32_t&>(characters.get_entries()[U'约']) ^= 2;
  EXPECT_EQ(verify_phrase_characters(characters).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(normalize_words("违约"), " 违 约 ");
}

}  // namespace
}  // namespace driftless
