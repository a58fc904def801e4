// Reads a user's file into the passages of its documents.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace driftless {

// For messages, as in "skipped a.xlsx, which is not {}".
inline constexpr std::string_view kDocumentExtensions = ".pdf, .docx, .eml, .txt or .md";

struct FileDocument {
  // Empty for the file itself. For an attachment of an e-mail, its file name, after those of the attached
  // e-mails that contain it and a "/" each. It is valid UTF-8, and unique within the file.
  std::string attachment_name;
  // At least one stored text (stored_text.h), in reading order. Only an attachment can have an error here,
  // which names the file and the attachment.
  Result<std::vector<std::string>> passages;
  // Both as in StructuredText.
  std::string omitted_text;
  std::string added_text;
};

// The SHA-256 of the bytes of each attachment that is a document, by FileDocument::attachment_name.
using AttachmentHashes = std::map<std::string, std::string>;

struct FileContents {
  std::vector<FileDocument> documents;  // The file itself, and then its attachments.
  // What was left out, such as an attached spreadsheet. Each names the file.
  std::vector<std::string> warnings;
  // The same for what a document shows and its passages lack, such as a scanned page.
  std::vector<std::string> errors;
  AttachmentHashes attachment_hashes;
};

// Whether path has one of kDocumentExtensions, in any case. ".txt" and ".md" may precede ".gz".
bool is_document_file(const std::filesystem::path& path);

bool is_email_file(const std::filesystem::path& path);

// Increase it with each change that gives some file other passages. A load stores it with each document, and
// a sync reads an unchanged file again if its documents have a lower one. Release 0.3.0 has version 1.
inline constexpr uint32_t kReaderVersion = 2;

// Reads a file or a pipe once. Fails with kTooLarge beyond kMaxFileBytes, and otherwise with kIoError.
[[nodiscard]] Result<std::string> read_document_bytes(const std::filesystem::path& path);

// The extension of path selects the reader. The result depends only on the file's bytes and on the versions
// of the readers. An error names the file and the cause. Blocks, and may be called from several threads.
[[nodiscard]] Result<FileContents> convert_document_bytes(const std::filesystem::path& path,
                                                          std::string_view bytes);

// Returns FileContents::attachment_hashes of an e-mail without converting its attachments.
[[nodiscard]] Result<AttachmentHashes> hash_attachments(std::string_view email_bytes);

// Calls read_document_bytes() and convert_document_bytes().
[[nodiscard]] Result<FileContents> read_document_file(const std::filesystem::path& path);

}  // namespace driftless
