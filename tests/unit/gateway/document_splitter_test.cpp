#include "gateway/documents/document_splitter.h"

#include <absl/strings/str_join.h>
#include <gmock/gmock.h>

#include <random>

#include "common/text.h"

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
