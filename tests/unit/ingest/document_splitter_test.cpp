#include "ingest/splitting/document_splitter.h"

#include <absl/strings/str_join.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "common/text.h"
#include "ingest/splitting/running_margins.h"

namespace driftless {
namespace {

using testing::ElementsAre;

std::string repeat_text(std::string_view text, size_t count) {
  return absl::StrJoin(std::vector(count, std::string(text)), "");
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
  EXPECT_EQ(split_document(start + "\n\n7\n\n\fEnglish law.").size(), 1);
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

TEST(DocumentSplitterTest, continues_a_sentence_across_page_headers_and_footers) {
  for (const char* page_break :
       {"\n\nPage 3 of 12\n\n\f", "\n\n- 3 -\n\n", "\n3\n\f",
        "\n\nAcme Inc. All rights reserved.\n\niv\n\n\f",
        "\n\nPrivate and confidential\n\nPage 3\n\n\fSUPPLY AGREEMENT\nExecution Version\n\n"}) {
    for (const char* rest : {"thirty days.", "Thirty Days.", "30 days.", "14.2. That applies."}) {
      const std::string text =
          fmt::format("1. {0} It is\nliable as the law sets out in{1}{2} {0}", kSentence, page_break, rest);
      EXPECT_EQ(split_document(text).size(), 1) << page_break << rest;
    }
  }
}

TEST(DocumentSplitterTest, cuts_before_a_clause_that_follows_a_recurring_header) {
  std::string text;
  for (int page = 1; page <= 4; ++page) {
    text += fmt::format("Acme Lease\n{0}. {1}\nSigned copy {0}/4\n\f", page, kSentence);
  }
  const std::vector<std::string> passages = split_document(text);
  ASSERT_EQ(passages.size(), 4);
  EXPECT_THAT(passages[2], testing::StartsWith("3. The Supplier"));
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
       {"| {0}. First. | 4.2 Blue. Sold in boxes. | Last |\n", "  {0}.    First. 4.2 Blue.      12.50 Last\n",
        "  {0}.    First. Sold in      12.50\n         boxes. Blue. Last\n\n", "{0}.\tFirst. Blue.\tLast\n",
        "| {0}. | First. |\n|    | Last |\n+----+--------+\n"}) {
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

TEST(RunningMarginsTest, last_line_of_a_short_page_does_not_repeat_a_lone_combining_mark) {
  const std::string pages =
      "Acme Lease\n\u064D\n\nThe rent is due.\n\fAcme Lease\n\u064D\n\nThe term is one year.\n"
      "\fAcme Lease\nSigned by both parties.\n";
  for (const std::string& document : {pages + "\fThe rooms are listed here.\n", pages}) {
    for (const auto& [begin, end] : find_page_margins(document)) {
      EXPECT_THAT(document.substr(begin, end - begin), testing::Not(testing::HasSubstr("Signed")));
    }
  }
}

}  // namespace
}  // namespace driftless
