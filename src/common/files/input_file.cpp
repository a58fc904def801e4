#include "common/files/input_file.h"

#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstring>
#include <memory>
#include <optional>

#include "common/files/gzip_decoder.h"
#include "common/text.h"

namespace driftless {
namespace {

constexpr size_t kBlockBytes = size_t{1} << 20;

Status check_signature(const std::filesystem::path& path, std::string_view first_block) {
  static constexpr auto kUnsupportedFormats = std::to_array<std::pair<std::string_view, std::string_view>>({
      {"\x28\xB5\x2F\xFD", "compressed with zstd"},
      {"\xFD\x37zXZ", "compressed with xz"},
      {"BZh9", "compressed with bzip2"},
      {"PK\x03\x04", "a zip archive or an Office file (convert Word files with pandoc)"},
      {"%PDF-", "a PDF (convert it with pdftotext)"},
      {"PAR1\x15", "in Parquet format"},
      {"\xFF\xFE", "in UTF-16"},
      {"\xFE\xFF", "in UTF-16"},
  });
  for (const auto& [signature, description] : kUnsupportedFormats) {
    if (first_block.starts_with(signature)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{}:1: the file is {}, expected UTF-8 text, plain or gzip", path.string(),
                        description);
    }
  }
  return {};
}

}  // namespace

Status visit_file_blocks(const std::filesystem::path& path, BlockVisitor visitor) {
  const std::unique_ptr<FILE, decltype(&std::fclose)> file(
      path == "-" ? fdopen(dup(STDIN_FILENO), "rb") : std::fopen(path.c_str(), "rbe"), std::fclose);
  if (!file) {
    return make_error(ErrorCode::kIoError, "cannot open {}: {}", path.string(), std::strerror(errno));
  }
  uint64_t content_bytes = 0;
  const auto visit_content = [&](std::string_view block, uint64_t file_offset) -> Status {
    if (content_bytes == 0) {
      DRIFTLESS_RETURN_IF_ERROR(check_signature(path, block));
    }
    // UTF-16 and UTF-32 spell every ASCII character, and so every line break, with one.
    if (const size_t index = block.find('\0'); index != std::string_view::npos) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "{}: the file has a NUL byte at offset {}, so it is UTF-16, UTF-32 or binary; expected "
          "UTF-8 text: convert it with iconv",
          path.string(), content_bytes + index);
    }
    content_bytes += block.size();
    return visitor(block, file_offset);
  };
  std::optional<GzipDecoder> decoder;
  std::string buffer(kBlockBytes, '\0');
  uint64_t file_offset = 0;
  while (const size_t read_bytes = std::fread(buffer.data(), 1, buffer.size(), file.get())) {
    const std::string_view block(buffer.data(), read_bytes);
    if (file_offset == 0 && block.starts_with(kGzipSignature)) {
      decoder.emplace(path.string());
    }
    file_offset += read_bytes;
    DRIFTLESS_RETURN_IF_ERROR(decoder ? decoder->decode_block(block, file_offset, visit_content)
                                      : visit_content(block, file_offset));
  }
  if (std::ferror(file.get()) != 0) {
    return make_error(ErrorCode::kIoError, "cannot read {}: {}", path.string(), std::strerror(errno));
  }
  return decoder ? decoder->check_end_of_file() : Status();
}

Result<std::string> read_text_file(const std::filesystem::path& path, size_t max_bytes) {
  std::string text;
  DRIFTLESS_RETURN_IF_ERROR(visit_file_blocks(path, [&](std::string_view block, uint64_t) -> Status {
    if (text.append(block).size() > max_bytes) {
      return make_error(ErrorCode::kTooLarge, "{}: the text exceeds the limit of {} bytes ({} MiB)",
                        path.string(), max_bytes, max_bytes >> 20);
    }
    return {};
  }));
  size_t line_number = 1;
  for (std::string_view rest = text; !rest.empty();) {
    const int32_t code_point = consume_code_point(rest);
    if (code_point == kInvalidCodePoint) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{}:{}: the text is not valid UTF-8: convert it with iconv", path.string(),
                        line_number);
    }
    line_number += code_point == '\n' ? 1 : 0;
  }
  return text;
}

}  // namespace driftless
