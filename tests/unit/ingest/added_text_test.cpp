// A sync accepts the new text of a document of release 0.3.0 only if it knows where each new character is
// from.
#include <gmock/gmock.h>

#include "ingest/document_file.h"
#include "ingest/docx/docx_reader.h"
#include "ingest/docx/word_package.h"

namespace driftless {
namespace {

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
