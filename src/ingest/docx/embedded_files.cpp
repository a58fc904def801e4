#include "ingest/docx/embedded_files.h"

#include <absl/strings/ascii.h>
#include <gsf/gsf.h>

#include <algorithm>
#include <filesystem>
#include <memory>
#include <mutex>

#include "common/json.h"
#include "common/text.h"
#include "ingest/docx/docx_reader.h"
#include "ingest/docx/little_endian.h"
#include "ingest/email/charsets.h"
#include "ingest/email/email_reader.h"
#include "ingest/email/html_text.h"
#include "ingest/file_limits.h"
#include "ingest/pdf/pdf_reader.h"
#include "ingest/plain_text.h"
#include "ingest/splitting/punctuation.h"
#include "ingest/text_builder.h"

namespace driftless {
namespace {

struct UnpackedFile {
  std::string name;
  std::string extension;
  std::string bytes;
};

// Returns "" if container has no such stream (MS-CFB).
std::string read_compound_stream(std::string_view container, const char* name) {
  static std::once_flag initialization;
  std::call_once(initialization, gsf_init);
  const auto own_object = [](auto* object) {
    return std::unique_ptr<std::remove_pointer_t<decltype(object)>, decltype(&g_object_unref)>(
        object, g_object_unref);
  };
  const auto input = own_object(gsf_input_memory_new(reinterpret_cast<const guint8*>(container.data()),
                                                     std::ssize(container), /*needs_free=*/FALSE));
  const auto directory = own_object(gsf_infile_msole_new(input.get(), nullptr));
  const auto stream = own_object(directory ? gsf_infile_child_by_name(directory.get(), name) : nullptr);
  if (!stream || std::cmp_greater(gsf_input_size(stream.get()), container.size())) {
    return "";
  }
  std::string bytes(gsf_input_size(stream.get()), '\0');
  return gsf_input_read(stream.get(), bytes.size(), reinterpret_cast<guint8*>(bytes.data())) != nullptr
             ? bytes
             : "";
}

// Acrobat's object has the PDF as a stream. That of the Windows packager has a file with its name.
void unwrap_ole_object(UnpackedFile& file) {
  if (std::string contents = read_compound_stream(file.bytes, "CONTENTS"); contents.starts_with("%PDF-")) {
    file = {file.name, ".pdf", std::move(contents)};
    return;
  }
  // A size, a type, a label and a path, each with a NUL, two flags, and a temporary path and the file, each
  // after its size.
  const std::string stream = read_compound_stream(file.bytes, "\1Ole10Native");
  const size_t label_end = stream.find('\0', 6);
  const size_t path_end = label_end == std::string::npos ? label_end : stream.find('\0', label_end + 1);
  if (read_integer_at<uint16_t>(stream, 4) != 2 || path_end == std::string::npos) {
    return;
  }
  const uint64_t size_offset = path_end + 9 + read_integer_at<uint32_t>(stream, path_end + 5);
  if (const auto size = read_integer_at<uint32_t>(stream, size_offset);
      size_offset + 4 + size <= stream.size()) {
    const std::string path = stream.substr(label_end + 1, path_end - label_end - 1);
    const std::string name = path.substr(path.find_last_of("/\\") + 1);
    file = {name, absl::AsciiStrToLower(std::filesystem::path(name).extension().native()),
            stream.substr(size_offset + 4, size)};
  }
}

Result<FileText> read_html_file(const std::string& file_bytes) {
  const std::string bytes = convert_html_charset(file_bytes);
  if (!is_valid_utf8(bytes)) {
    return make_error(ErrorCode::kInvalidArgument, "the text is not valid UTF-8");
  }
  TextBuilder builder;
  DRIFTLESS_RETURN_IF_ERROR(append_html_text(remove_byte_order_mark(bytes), builder));
  return std::move(builder).finish_text().map(
      [](StructuredText document) { return FileText{std::move(document)}; });
}

Result<FileText> read_mime_file(std::string_view bytes, MimeFormat format) {
  Result<Email> email = read_email(bytes, format);
  DRIFTLESS_RETURN_IF_ERROR(email);
  if (!email->attachments.empty()) {
    email->text.warnings.emplace_back("its attachments are not read: save it as a file of its own");
  }
  return std::move(email->text);
}

bool is_readable_extension(std::string_view extension) {
  const Words extensions{".docx", ".docm", ".dotx", ".pdf", ".htm", ".html", ".mht", ".eml", ".txt", ".md"};
  return std::ranges::count(extensions, extension) != 0;
}

Result<FileText> read_unpacked_file(const UnpackedFile& file, const std::shared_ptr<WordUsage>& usage) {
  if (++usage->embedded_file_count > kMaxEmbeddedFileCount || usage->embedding_depth == kMaxEmbeddingDepth) {
    return make_error(ErrorCode::kTooLarge, "the limit is {} embedded files in {} levels",
                      kMaxEmbeddedFileCount, kMaxEmbeddingDepth);
  }
  if (file.extension.starts_with(".do")) {
    ++usage->embedding_depth;
    Result<FileText> text = read_word_parts(file.bytes, usage).and_then(read_word_document);
    --usage->embedding_depth;
    return text;
  }
  if (file.extension == ".mht" || file.extension == ".eml") {
    return read_mime_file(file.bytes,
                          file.extension == ".mht" ? MimeFormat::kWebArchive : MimeFormat::kEmail);
  }
  return file.extension == ".pdf"             ? read_pdf(file.bytes)
         : file.extension.starts_with(".htm") ? read_html_file(file.bytes)
                                              : read_text_bytes(file.bytes);
}

}  // namespace

EmbeddedFile read_embedded_file(const WordParts& parts, const RelatedFile& file) {
  UnpackedFile unpacked{std::filesystem::path(file.part_name).filename(), file.extension};
  const auto format_name = [&] { return make_printable(abbreviate_text(unpacked.name, 80)); };
  if (is_readable_extension(file.extension) || file.extension == ".bin") {
    Result<std::string> bytes = parts.unpack_file(file.part_name);
    if (!bytes) {
      return {format_name(), make_error(bytes.error().code, "it {}", bytes.error().message)};
    }
    unpacked.bytes = std::move(*bytes);
  }
  if (file.extension == ".bin") {
    unwrap_ole_object(unpacked);
  }
  if (!is_readable_extension(unpacked.extension)) {
    return {format_name()};
  }
  return {format_name(), read_unpacked_file(unpacked, parts.usage)};
}

}  // namespace driftless
