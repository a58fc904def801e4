#include "ingest/splitting/document_splitter.h"

#include <absl/strings/str_join.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "common/passages/stored_text.h"
#include "common/text.h"

namespace driftless {
namespace {

using testing::ElementsAre;

std::string repeat_text(std::string_view text, size_t count) {
  return absl::StrJoin(std::vector(count, std::string(text)), "");
}

std::vector<std::string> split_document(std::string_view document) {
  std::vector<std::string> passages = split_document_for_storage(document);
  for (std::string& passage : passages) {
    passage.resize(remove_margins(passage).size());
  }
  return passages;
}

std::vector<std::string> list_clauses(std::string_view document) {
  std::vector<std::string> clauses;
  for (const std::string& passage : split_document_for_storage(document)) {
    clauses.push_back(decode_layout(passage).clause);
  }
  return clauses;
}

const std::string kSentence = "The Supplier" + repeat_text(" shall deliver and", 12) + " report.";

TEST(DocumentSplitterTest, cuts_before_clauses_and_keeps_headings_with_their_text) {
  const std::vector<std::string> clauses{"ARTICLE I\n\nDEFINITIONS\n\n1.1 Terms.\n\n" + kSentence,
                                         "1.2\n\n" + kSentence, "## Payment\n\n" + kSentence,
                                         "**2\\. Term.** " + kSentence, "§ 3 Kündigung\n\n" + kSentence};
  for (const char* separator : {"\n", "\n\n", " \r\n\r\n\f"}) {
    EXPECT_EQ(split_document(absl::StrJoin(clauses, separator)), clauses);
  }
}

TEST(DocumentSplitterTest, cuts_at_paragraphs_and_at_clause_numbers_within_a_line) {
  EXPECT_THAT(split_document(kSentence + "\n\n" + kSentence + " 4.2 " + kSentence),
              ElementsAre(kSentence, kSentence, "4.2 " + kSentence));
}

TEST(DocumentSplitterTest, continues_a_sentence_across_a_page_break_and_a_wrapped_reference) {
  const std::string start = kSentence + " It is liable under";
  EXPECT_EQ(split_document(start + "\n\n\fEnglish law.").size(), 1);
  EXPECT_EQ(split_document(start + "\nSection 7 of the Act.").size(), 1);
}

TEST(DocumentSplitterTest, cuts_a_long_paragraph_at_sentences) {
  for (const auto& [sentence, ending] :
       {std::pair{"Acme Inc. Trading pays, e.g. Fees, in full. ", "full."}, {"甲方应当按期付款。", "。"}}) {
    const std::vector<std::string> passages = split_document(repeat_text(sentence, 500));
    EXPECT_GT(passages.size(), 5);
    EXPECT_THAT(passages, testing::Each(testing::EndsWith(ending)));
  }
}

TEST(DocumentSplitterTest, names_the_clause_in_which_each_passage_starts) {
  const std::string text = fmt::format(
      "{0}\n\nARTICLE IV\n\nFEES\n\nSection 4.01 {0}\n\n{0}\n\n## 5. Term\n\n{0}\n\nSIGNATURES\n\n{0}\n\n"
      "EXHIBIT A-1\n\n{0}\n\nSCHEDULE OF FEES\n\n{0}\n\n第十二条 甲方付款。",
      kSentence);
  EXPECT_THAT(list_clauses(text), ElementsAre("", "4.01", "4.01", "5", "", "Exhibit A-1", "", "第十二条"));
}

TEST(DocumentSplitterTest, keeps_a_heading_with_the_indented_list_below_it) {
  const std::string text =
      fmt::format("1.  Services\n\n    1.  {0}\n\n    2.  {0}\n\n2.  Payment\n\n    1.  {0}", kSentence);
  EXPECT_THAT(split_document(text),
              ElementsAre(testing::StartsWith("1.  Services\n\n    1.  The"), "2.  " + kSentence,
                          testing::StartsWith("2.  Payment\n\n    1.  The")));
  EXPECT_THAT(list_clauses(text), ElementsAre("1.1", "1.2", "2.1"));
}

TEST(DocumentSplitterTest, keeps_a_heading_without_a_number_with_the_clause_below_it) {
  const std::vector<std::string> clauses{"15.1 The buyer pays all costs of this agreement.",
                                         "Entire agreement\n\n15.2 " + kSentence};
  EXPECT_EQ(split_document(absl::StrJoin(clauses, "\n\n")), clauses);
  EXPECT_THAT(list_clauses(absl::StrJoin(clauses, "\n\n")), ElementsAre("15.1", "15.2"));
}

TEST(DocumentSplitterTest, counts_pages_only_in_a_text_with_form_feeds) {
  const std::vector<std::string> passages = split_document_for_storage("1. It pays.\n\f\f2. It ends.");
  ASSERT_EQ(passages.size(), 2);
  EXPECT_EQ(decode_layout(passages[0]).page, 1);
  EXPECT_EQ(decode_layout(passages[1]).page, 3);
  EXPECT_EQ(split_document_for_storage(kSentence), std::vector{kSentence});
}

TEST(DocumentSplitterTest, takes_no_amount_date_or_cross_reference_for_a_clause) {
  for (const char* text :
       {"It pays. 1.500 Units are free.", "It pays. 2.5 Million Dollars are due.",
        "It pays.\n12.50 EUR is due.", "It pays. 7.5% Interest accrues.", "It ends.\n31.03.2024 Is the day.",
        "Es endet am\n2. März 2024.", "See cl. 1.2 Payment.", "It pays under clause\n1.2. The rest is free.",
        "It pays. 14.2 Survives.", "It pays.\nSection 7 of the Act applies.",
        "It pays.\nClause 5.2 (Fees) applies.", "Er zahlt.\n§ 433 Absatz 2 gilt entsprechend.",
        "甲方付款。\n第三方不得主张权利。", "甲方付款。\n第五条的规定适用。"}) {
    EXPECT_EQ(split_document("1.1 " + kSentence + " " + text + " It reports.").size(), 1) << text;
  }
}

TEST(DocumentSplitterTest, keeps_a_short_item_in_its_own_clause) {
  for (const char* item : {"(b) a sale of its shares.", "(b) a sale", "Rent is waived."}) {
    const std::vector<std::string> clauses{"13. CONTROL\n\n" + kSentence + "\n\n" + item, "14. Reserved",
                                           "15. Notices\n\n" + kSentence, "16. It is void.",
                                           "17. " + kSentence};
    EXPECT_EQ(split_document(absl::StrJoin(clauses, "\n\n")), clauses);
  }
}

TEST(DocumentSplitterTest, keeps_a_table_of_contents_together) {
  for (const char* page_column : {"", " . . . . . . . . 7"}) {
    std::string contents;
    for (int number = 1; number <= 30; ++number) {
      contents += fmt::format("{}. Payment Terms{}\n", number, page_column);
    }
    EXPECT_LE(split_document(contents).size(), 2);
  }
}

TEST(DocumentSplitterTest, cuts_a_table_only_between_rows) {
  for (const char* row :
       {"| {0}. First. | 4.2 Blue. Sold in boxes. | Last |\n", "{0}.\tFirst. Blue.\tLast\n"}) {
    std::string table;
    for (int number = 1; number <= 200; ++number) {
      table += fmt::format(fmt::runtime(row), number);
    }
    const std::vector<std::string> passages = split_document(table);
    EXPECT_LT(passages.size(), 15) << row;
    for (const std::string& passage : passages) {
      EXPECT_TRUE(passage.find("First") < passage.find("Last") &&
                  passage.rfind("First") < passage.rfind("Last"))
          << passage;
    }
  }
}

TEST(DocumentSplitterTest, keeps_closing_quotes_and_combining_marks_in_unspaced_scripts) {
  for (const char* sentence : {"合同载明：“供方应当按期交付全部货物。”",
                               "料率は１．５％とし，乙は「支払う．」", "（甲方应当按期付款！）"}) {
    EXPECT_THAT(split_document(repeat_text(sentence, 300)), testing::Each(testing::StartsWith(sentence)));
  }
  for (const char* syllable : {"ที่", "เก้", "e\u0301", "👩\u200D💻"}) {
    for (size_t padding = 0; padding < 12; ++padding) {
      const std::vector<std::string> passages =
          split_document(std::string(padding, 'a') + repeat_text(syllable, 2000));
      EXPECT_THAT(passages, testing::Each(testing::EndsWith(syllable)));
    }
  }
}

TEST(DocumentSplitterTest, skips_a_long_run_of_mixed_white_space) {
  const std::string word(90, 'a');
  EXPECT_THAT(split_document(word + repeat_text(" \u00A0", 4'000'000) + "b"),
              testing::ElementsAre(word, "b"));
}

TEST(DocumentSplitterTest, keeps_all_text_within_the_size_limit) {
  const std::vector<std::string_view> pieces{"a",  "Word ", ".",  "\n", " ", "合",
                                             "。", "12. ",  "\"", "# ", "😀", ";"};
  const auto remove_white_space = [](std::string text) {
    std::erase_if(text, [](char character) { return character == ' ' || character == '\n'; });
    return text;
  };
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 300; ++iteration) {
    std::string document;
    for (size_t count = random() % 1000; count > 0; --count) {
      document += repeat_text(pieces[random() % pieces.size()], random() % 100 == 0 ? random() % 3000 : 1);
    }
    const std::vector<std::string> passages = split_document(document);
    for (const std::string& passage : passages) {
      ASSERT_TRUE(is_valid_utf8(passage) && !is_blank(passage));
      ASSERT_LE(passage.size(), kMaxSplitPassageBytes);
    }
    ASSERT_EQ(remove_white_space(absl::StrJoin(passages, "")), remove_white_space(document));
  }
}

}  // namespace
}  // namespace driftless
