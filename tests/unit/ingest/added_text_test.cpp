// A sync accepts the new text of a document of release 0.3.0 only if it knows where each new character is
// from.
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "ingest/document_file.h"
#include "ingest/docx/docx_reader.h"
#include "ingest/docx/word_package.h"
#include "ingest/pdf/pdf_reader.h"

namespace driftless {
namespace {

// Returns what pdftotext writes for a line whose characters are half as wide as they are high.
std::string format_word_boxes(float left, float top, const std::string& line, float height = 12) {
  std::string xml;
  for (const absl::string_view word : absl::StrSplit(line, ' ')) {
    const float right = left + static_cast<float>(word.size()) * height / 2;
    xml += fmt::format(R"(<word xMin="{}" yMin="{}" xMax="{}" yMax="{}">{}</word>)", left, top, right,
                       top + height, std::string(word));
    left = right + height / 4;
  }
  return xml;
}

StructuredText read_pdf_pages(std::initializer_list<std::string> pages) {
  std::string xhtml;
  for (const std::string& page : pages) {
    xhtml += R"(<page width="612" height="792">)" + page + "</page>";
  }
  return read_word_boxes(xhtml).value().document;
}

TEST(AddedTextTest, has_the_header_of_a_later_table_that_equals_an_earlier_one) {
  const auto format_row = [](float top, const std::string& first, const std::string& second) {
    return format_word_boxes(72, top, first) + format_word_boxes(300, top, second);
  };
  const std::string header = format_row(100, "Goods", "Price");
  const std::string first_table = header + format_row(114, "Timber", "Forty");
  const std::string second_table = header + format_row(114, "Gravel", "Sixty");
  const StructuredText continued = read_pdf_pages({first_table, second_table});
  EXPECT_EQ(continued.text.find("Goods"), continued.text.rfind("Goods"));
  EXPECT_EQ(continued.added_text, "");
  const StructuredText separate = read_pdf_pages(
      {first_table + format_word_boxes(72, 200, "The buyer pays these prices on the delivery of the goods."),
       second_table});
  EXPECT_NE(separate.text.find("Goods"), separate.text.rfind("Goods"));
  EXPECT_EQ(separate.added_text, "Goods Price");
}

TEST(AddedTextTest, has_the_superscript_within_a_footnote_of_a_pdf) {
  const StructuredText document = read_pdf_pages(
      {format_word_boxes(72, 100, "The tenant pays the rent") + format_word_boxes(204, 98, "1", 7) +
       format_word_boxes(72, 114, "on the first day of each month.") + format_word_boxes(72, 698, "1", 6) +
       format_word_boxes(78, 700, "See the annex", 10) + format_word_boxes(138, 698, "7", 6)});
  ASSERT_EQ(document.notes.size(), 1);
  EXPECT_THAT(document.notes.front().text, testing::HasSubstr("7"));
  EXPECT_EQ(document.added_text, "7");
}

TEST(AddedTextTest, has_the_superscript_within_a_note_of_a_word_file) {
  WordParts parts;
  parts.document =
      parse_word_part(
          R"(<document><body><p><r><t>Rent</t><footnoteReference id="2"/></r></p></body></document>)", parts)
          .value();
  parts.footnotes =
      parse_word_part(
          R"(<footnotes><footnote id="2"><p><r><t>See the annex</t></r>)"
          R"(<r><rPr><vertAlign val="superscript"/></rPr><t>7</t></r></p></footnote></footnotes>)",
          parts)
          .value();
  EXPECT_EQ(read_word_document(parts).value().document.added_text, "7");
}

TEST(AddedTextTest, has_the_marked_ligatures) {
  const StructuredText document = read_pdf_pages({format_word_boxes(72, 100, "م\U0010FF27س مس مس مس مس")});
  EXPECT_THAT(document.text, testing::HasSubstr("سلام"));
  EXPECT_EQ(document.added_text, "ل");
  EXPECT_EQ(document.omitted_text, document.added_text);
}

TEST(AddedTextTest, has_the_value_of_a_field_without_a_result) {
  WordParts parts;
  parts.document =
      parse_word_part(R"(<document><body><p><r><t>You </t></r>)"
                      R"(<fldSimple instr="MACROBUTTON NoMacro may not"/>)"
                      R"(<fldSimple instr="REF a"><r><t> go</t></r></fldSimple></p></body></document>)",
                      parts)
          .value();
  const StructuredText document = read_word_document(parts).value().document;
  EXPECT_EQ(document.text, "You may not go");
  EXPECT_EQ(document.added_text, "may not");
}

TEST(AddedTextTest, has_list_labels_and_the_superscripts_that_look_like_note_marks) {
  const FileContents contents =
      convert_document_bytes(
          "a.eml", "Subject: A\nContent-Type: text/html\n\n<ol><li>66 <sup>2</sup>/3 of 10<sup>6</sup></ol>")
          .value();
  EXPECT_EQ(contents.documents.at(0).added_text, "1. 2");
}

}  // namespace
}  // namespace driftless
