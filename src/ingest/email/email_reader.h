// Reads an e-mail in the format of RFC 5322 and MIME, as .eml files have it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "ingest/file_text.h"

namespace driftless {

struct EmailAttachment {
  // Valid UTF-8 without "/" and control characters, and unique within its e-mail. If the sender gave no name,
  // it is "attachment-N" with the extension of its media type.
  std::string name;
  std::string bytes;  // Decoded. A text attachment is converted from its charset to UTF-8, if it can be.
  std::optional<std::string> original_bytes;  // Those that it has as a file, if they differ.
};

struct Email {
  // The subject, the senders, the recipients and the date, and then the body. Plain text is preferred to
  // HTML, and the paragraphs that only another alternative has are notes.
  FileText text;
  std::vector<EmailAttachment> attachments;  // Without the images that the body shows.
};

// A web archive (MHTML) has the format of an e-mail, but shows no header fields, and its texts may have
// names.
enum class MimeFormat : uint8_t { kEmail, kWebArchive };

// Fails if the e-mail is encrypted or truncated. May be called from several threads.
[[nodiscard]] Result<Email> read_email(std::string_view file_bytes, MimeFormat format = MimeFormat::kEmail);

}  // namespace driftless
