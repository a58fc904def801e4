// A wall follows the bytes of a document, so an attachment must have the hash that it has as a file.
#include <gtest/gtest.h>

#include "common/hash.h"
#include "ingest/document_file.h"

namespace driftless {
namespace {

std::string attach_bytes(const std::string& content_type, const std::string& bytes) {
  return "Subject: Fwd\r\nContent-Type: multipart/mixed; boundary=b\r\n\r\n--b\r\nContent-Type: " +
         content_type + "\r\n\r\n" + bytes + "\r\n--b \r\n\r\nSee above.\r\n--b--\r\n";
}

TEST(AttachmentHashesTest, attached_email_has_the_hash_of_its_file) {
  for (const std::string bytes :
       {"Subject: Bid\r\n\r\nWe bid.\r\n", "Subject: Bid\n\nWe bid.\r\n--bb\nmore",
        "From ann Mon Jan  1 00:00:00 2024\r\nContent-Type: text/plain\r\nSubject: Bid\r\n\r\nWe bid."}) {
    EXPECT_EQ(hash_attachments(attach_bytes("message/rfc822; name=a.eml", bytes)).value().at("a.eml"),
              compute_sha256(bytes))
        << bytes;
    EXPECT_EQ(hash_attachments("Subject: Fwd\nContent-Type: message/rfc822; name=a.eml\n\n" + bytes)
                  .value()
                  .at("a.eml"),
              compute_sha256(bytes));
  }
}

TEST(AttachmentHashesTest, attached_email_without_a_body_is_read) {
  const FileContents contents =
      convert_document_bytes("a.eml", attach_bytes("message/rfc822; name=b.eml", "Subject: Bid")).value();
  EXPECT_TRUE(contents.documents.at(1).passages.has_value());
  EXPECT_EQ(contents.attachment_hashes.at("b.eml"), compute_sha256("Subject: Bid"));
}

TEST(AttachmentHashesTest, body_of_an_attached_email_without_a_header_is_no_preamble) {
  const std::string bytes = "\r\nWe accept.\r\n\r\nFrom: ann@example.com\r\n\r\nPlease confirm.";
  const FileContents contents =
      convert_document_bytes("a.eml", attach_bytes("message/rfc822; name=b.eml", bytes)).value();
  EXPECT_FALSE(contents.documents.at(1).passages.has_value());
}

TEST(AttachmentHashesTest, attached_email_with_a_line_before_its_header_is_read) {
  const std::string bytes = "Microsoft Mail Internet Headers Version 2.0\r\nSubject: Bid\r\n\r\nWe bid.";
  const FileContents contents =
      convert_document_bytes("a.eml", attach_bytes("message/rfc822; name=b.eml", bytes)).value();
  EXPECT_TRUE(contents.documents.at(1).passages.has_value());
  EXPECT_EQ(contents.attachment_hashes.at("b.eml"), compute_sha256(bytes));
}

TEST(AttachmentHashesTest, nested_text_has_the_hash_of_its_bytes_before_their_conversion) {
  const std::string text = "M\xC3\xBCller\r\nbids.\r\n";
  const std::string email = attach_bytes("text/plain; charset=iso-8859-1; name=b.txt", text);
  EXPECT_EQ(hash_attachments(attach_bytes("message/rfc822; name=a.eml", email)).value(),
            (AttachmentHashes{{"a.eml", compute_sha256(email)}, {"a.eml/b.txt", compute_sha256(text)}}));
}

}  // namespace
}  // namespace driftless
