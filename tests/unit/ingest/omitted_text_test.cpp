// A sync accepts the new text of a document of release 0.3.0 only if it knows why letters are missing.
#include <gmock/gmock.h>

#include "ingest/document_file.h"
#include "ingest/docx/docx_reader.h"
#include "ingest/docx/word_package.h"

namespace driftless {
namespace {

TEST(OmittedTextTest, has_the_header_that_no_section_shows) {
  WordParts parts;
  parts.document =
      parse_word_part("<document><body><p><r><t>Rent</t></r></p><sectPr/></body></document>", parts).value();
  parts.margins = {parse_word_part("<hdr><p><r><t>Initech</t></r></p></hdr>", parts).value()};
  const StructuredText document = read_word_document(parts).value().document;
  EXPECT_THAT(document.margins, testing::IsEmpty());
  EXPECT_EQ(document.omitted_text, "Initech");
}

TEST(OmittedTextTest, has_struck_text_and_symbols_before_the_header) {
  WordParts parts;
  parts.document = parse_word_part(
                       "<document><body><p><r><rPr><strike/></rPr><t>o\u00ADld</t></r><r><t>Rent</t>"
                       R"(<sym font="Symbol" char="F061"/><sym font="Symbol" char="F0B7"/>)"
                       "</r></p><sectPr/></body></document>",
                       parts)
                       .value();
  parts.margins = {parse_word_part("<hdr><p><r><t>Initech</t></r></p></hdr>", parts).value()};
  const StructuredText document = read_word_document(parts).value().document;
  EXPECT_EQ(document.omitted_text, "old\uF061•Initech");
  EXPECT_EQ(document.added_text, "oldα•");
}

TEST(OmittedTextTest, has_the_label_that_a_text_box_has_advanced) {
  WordParts parts;
  const std::string item = R"(<p><pPr><numPr><numId val="1"/></numPr></pPr><r><t>Rent</t></r></p>)";
  parts.document = parse_word_part("<document><body><p><r><pict><txbxContent>" + item +
                                       "</txbxContent></pict></r></p>" + item + "</body></document>",
                                   parts)
                       .value();
  parts.numbering =
      parse_word_part(R"(<numbering><abstractNum><lvl><start val="1"/><lvlText val="%1."/></lvl>)"
                      R"(</abstractNum><num numId="1"/></numbering>)",
                      parts)
          .value();
  const StructuredText document = read_word_document(parts).value().document;
  EXPECT_EQ(document.omitted_text, "2.");
  EXPECT_EQ(document.added_text, "1.");
}

TEST(OmittedTextTest, has_struck_html_but_no_repeated_header_field) {
  const FileContents contents =
      convert_document_bytes("a.eml", "Subject: A\nSubject: B\nContent-Type: text/html\n\n<s>old</s> new")
          .value();
  EXPECT_EQ(contents.documents.at(0).omitted_text, "old");
  EXPECT_EQ(contents.documents.at(0).added_text, "Subject: Bold");
}

TEST(OmittedTextTest, has_html5_entities_and_the_marks_that_css_raises) {
  const FileContents contents =
      convert_document_bytes("a.eml",
                             "Subject: A\nContent-Type: text/html\n\n<p>&dollar;5 rent<sup>1</sup> "
                             "and tax<i style='vertical-align:super'>2</i>")
          .value();
  EXPECT_EQ(contents.documents.at(0).omitted_text, "&dollar;2");
  EXPECT_EQ(contents.documents.at(0).added_text, "$12");
}

TEST(OmittedTextTest, has_the_markers_of_outlook) {
  const FileContents contents =
      convert_document_bytes("a.eml",
                             "Subject: A\nContent-Type: text/html\n\n<!DOCTYPE html><p>1.<![endif]> Rent")
          .value();
  EXPECT_EQ(contents.documents.at(0).omitted_text, "<![endif]>");
}

}  // namespace
}  // namespace driftless
