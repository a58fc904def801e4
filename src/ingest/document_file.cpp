#include "ingest/document_file.h"

#include <absl/strings/ascii.h>

#include <array>
#include <cstdio>
#include <cstring>
#include <memory>
#include <optional>
#include <span>

#include "common/files/input_file.h"
#include "common/hash.h"
#include "common/limits.h"
#include "common/text.h"
#include "ingest/docx/docx_reader.h"
#include "ingest/email/email_reader.h"
#include "ingest/file_limits.h"
#include "ingest/pdf/pdf_reader.h"
#include "ingest/plain_text.h"
#include "ingest/splitting/document_splitter.h"

namespace driftless {
namespace {

namespace fs = std::filesystem;

enum class FileType : uint8_t { kText, kPdf, kDocx, kEmail };

std::optional<FileType> find_file_type(const fs::path& path) {
  const fs::path name = absl::AsciiStrToLower(path.filename().native());
  const fs::path extension = name.extension();
  if (extension == ".pdf" || extension == ".docx" || extension == ".eml") {
    return extension == ".pdf" ? FileType::kPdf : extension == ".docx" ? FileType::kDocx : FileType::kEmail;
  }
  const fs::path text_extension = extension == ".gz" ? name.stem().extension() : extension;
  return text_extension == ".txt" || text_extension == ".md" ? std::optional(FileType::kText) : std::nullopt;
}

// Collects the documents of one file.
class ContentReader {
 public:
  explicit ContentReader(const fs::path& path, bool converts_attachments = true)
      : file_name_(make_printable(path.native())), converts_attachments_(converts_attachments) {}

  Result<FileContents> read_contents(FileType type, std::string_view bytes) && {
    add_documents(type, bytes, "", 0);
    DRIFTLESS_RETURN_IF_ERROR(limit_status_);
    DRIFTLESS_RETURN_IF_ERROR(contents_.documents.front().passages);
    return std::move(contents_);
  }

 private:
  std::string format_message(std::string_view attachment_name, std::string_view message) const {
    return attachment_name.empty()
               ? fmt::format("{}: {}", file_name_, message)
               : fmt::format("{}, attachment {}: {}", file_name_, attachment_name, message);
  }

  void add_document(const std::string& attachment_name, const Result<FileText>& text) {
    Result<std::vector<std::string>> passages =
        text.map([](const FileText& file) { return split_structured_text(file.document); });
    if (passages && passages->empty()) {
      passages = make_error(ErrorCode::kInvalidArgument, "the file has no text{}",
                            text->errors.empty() ? "" : ": " + text->errors.front());
    }
    if (!passages) {
      passages.error().message = format_message(attachment_name, passages.error().message);
    } else {
      std::ranges::for_each(*passages, [&](const std::string& passage) { text_bytes_ += passage.size(); });
      for (const std::string& warning : text->warnings) {
        contents_.warnings.push_back(format_message(attachment_name, warning));
      }
      for (const std::string& error : text->errors) {
        contents_.errors.push_back(format_message(attachment_name, "its text is incomplete: " + error));
      }
    }
    contents_.documents.push_back({attachment_name, std::move(passages),
                                   text ? text->document.omitted_text : "",
                                   text ? text->document.added_text : ""});
  }

  void add_documents(FileType type, std::string_view bytes, const std::string& attachment_name,
                     size_t depth) {
    if (type != FileType::kEmail) {
      add_document(attachment_name, type == FileType::kPdf    ? read_pdf(bytes)
                                    : type == FileType::kDocx ? read_docx(bytes)
                                                              : read_text_bytes(bytes));
      return;
    }
    Result<Email> email = read_email(bytes);
    add_document(attachment_name, email.map([](Email& parsed) { return std::move(parsed.text); }));
    for (const EmailAttachment& attachment :
         email ? std::span<const EmailAttachment>(email->attachments) : std::span<const EmailAttachment>()) {
      limit_status_ = limit_status_.and_then([&] { return check_email_limits(depth); });
      if (!limit_status_) {
        return;
      }
      const std::string name =
          attachment_name.empty() ? attachment.name : attachment_name + "/" + attachment.name;
      if (const std::optional<FileType> attachment_type = find_file_type(attachment.name)) {
        contents_.attachment_hashes[name] =
            compute_sha256(attachment.original_bytes ? *attachment.original_bytes : attachment.bytes);
        if (converts_attachments_ || attachment_type == FileType::kEmail) {
          add_documents(*attachment_type, attachment.bytes, name, depth + 1);
        }
      } else {
        contents_.warnings.push_back(
            format_message(name, fmt::format("skipped, because it is not {}", kDocumentExtensions)));
      }
    }
  }

  Status check_email_limits(size_t depth) {
    if (++attachment_count_ > kMaxAttachmentCount || depth == kMaxEmailDepth ||
        text_bytes_ > kMaxEmailTextBytes) {
      return make_error(
          ErrorCode::kTooLarge,
          "{}: the e-mail exceeds a limit: {} attachments, {} levels of attached e-mails, or {} MiB of text",
          file_name_, kMaxAttachmentCount, kMaxEmailDepth, kMaxEmailTextBytes >> 20);
    }
    return {};
  }

  const std::string file_name_;
  const bool converts_attachments_;
  FileContents contents_;
  size_t attachment_count_ = 0;
  size_t text_bytes_ = 0;
  Status limit_status_;
};

}  // namespace

bool is_document_file(const fs::path& path) {
  return find_file_type(path).has_value();
}

bool is_email_file(const fs::path& path) {
  return find_file_type(path) == FileType::kEmail;
}

Result<std::string> read_document_bytes(const fs::path& path) {
  const std::unique_ptr<FILE, decltype(&std::fclose)> file(std::fopen(path.c_str(), "rbe"), std::fclose);
  if (!file) {
    return make_error(ErrorCode::kIoError, "cannot open {}: {}", path.native(), std::strerror(errno));
  }
  std::error_code error;
  const uintmax_t file_size = fs::file_size(path, error);
  const uintmax_t expected_size = error ? 0 : file_size;
  std::string bytes;
  bytes.reserve(expected_size <= kMaxFileBytes ? expected_size : 0);
  std::array<char, size_t{64} << 10> block;
  while (const size_t block_size = std::fread(block.data(), 1, block.size(), file.get())) {
    if (const uintmax_t size = std::max<uintmax_t>(expected_size, bytes.size() + block_size);
        size > kMaxFileBytes) {
      return make_error(ErrorCode::kTooLarge, "{}: the file has {} bytes, the limit is {} ({} MiB)",
                        path.native(), size, kMaxFileBytes, kMaxFileBytes >> 20);
    }
    bytes.append(block.data(), block_size);
  }
  if (std::ferror(file.get()) != 0) {
    return make_error(ErrorCode::kIoError, "cannot read {}: {}", path.native(), std::strerror(errno));
  }
  return bytes;
}

Result<FileContents> convert_document_bytes(const fs::path& path, std::string_view bytes) {
  const FileType type = find_file_type(path).value_or(FileType::kText);
  if (type != FileType::kText) {
    return ContentReader(path).read_contents(type, bytes);
  }
  return decode_text_file(path, bytes, kMaxDocumentBytes).and_then([&](const std::string& text) {
    return ContentReader(path).read_contents(type, text);
  });
}

Result<AttachmentHashes> hash_attachments(std::string_view email_bytes) {
  return ContentReader("", /*converts_attachments=*/false)
      .read_contents(FileType::kEmail, email_bytes)
      .map([](FileContents contents) { return std::move(contents.attachment_hashes); });
}

Result<FileContents> read_document_file(const fs::path& path) {
  return read_document_bytes(path).and_then(
      [&](const std::string& bytes) { return convert_document_bytes(path, bytes); });
}

}  // namespace driftless
