#include "common/files/input_file.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <memory>
#include <optional>

#include "common/files/gzip_decoder.h"
#include "common/text.h"

namespace driftless {
namespace {

constexpr size_t kBlockBytes = size_t{1} << 20;

using FilePointer = std::unique_ptr<FILE, decltype(&std::fclose)>;

Status check_signature(const std::filesystem::path& path, std::string_view first_block) {
  static constexpr auto kUnsupportedFormats = std::to_array<std::pair<std::string_view, std::string_view>>({
      {"\x28\xB5\x2F\xFD", "compressed with zstd"},
      {"\xFD\x37zXZ", "compressed with xz"},
      {"BZh9", "compressed with bzip2"},
      {"PK\x03\x04", "a zip archive or an Office file (`load --documents` reads one that is named .docx)"},
      {"%PDF-", "a PDF (`load --documents` reads one that is named .pdf)"},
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

class PipeWaiter {
 public:
  PipeWaiter(int descriptor, PauseHandler on_pause) : descriptor_(descriptor), on_pause_(on_pause) {}

  // Waits for input or its end. Returns how many bytes to read, which is at least one.
  size_t wait_for_input() {
    using std::chrono::steady_clock;
    pollfd request{.fd = descriptor_, .events = POLLIN};
    if (pause_time_) {
      const auto remaining = std::chrono::ceil<std::chrono::milliseconds>(*pause_time_ - steady_clock::now());
      if (poll(&request, 1, static_cast<int>(std::max<int64_t>(remaining.count(), 0))) == 0) {
        pause_time_.reset();
        on_pause_();
      }
    }
    if (!pause_time_) {
      poll(&request, 1, -1);
      pause_time_ = steady_clock::now() + kPauseDelay;
    }
    int byte_count = 0;
    ioctl(descriptor_, FIONREAD, &byte_count);
    return std::clamp<size_t>(byte_count, 1, kBlockBytes);
  }

 private:
  static constexpr std::chrono::milliseconds kPauseDelay{500};

  const int descriptor_;
  const PauseHandler on_pause_;
  std::optional<std::chrono::steady_clock::time_point> pause_time_;
};

// Visits the content from the file's current position. Writes the bytes as they are stored to copy, if set.
// With a pipe, file must be unbuffered.
Status visit_stream_blocks(const std::filesystem::path& path, FILE* file, FILE* copy, BlockVisitor visitor,
                           PipeWaiter* pipe = nullptr) {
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
  while (const size_t read_bytes =
             std::fread(buffer.data(), 1, pipe != nullptr ? pipe->wait_for_input() : buffer.size(), file)) {
    const std::string_view block(buffer.data(), read_bytes);
    if (file_offset == 0 && block.starts_with(kGzipSignature)) {
      decoder.emplace(path.string());
    }
    if (copy != nullptr &&
        (std::fwrite(buffer.data(), 1, read_bytes, copy) != read_bytes || std::fflush(copy) != 0)) {
      return make_error(ErrorCode::kIoError, "cannot copy {} to a temporary file: {}", path.string(),
                        std::strerror(errno));
    }
    file_offset += read_bytes;
    DRIFTLESS_RETURN_IF_ERROR(decoder ? decoder->decode_block(block, file_offset, visit_content)
                                      : visit_content(block, file_offset));
  }
  if (std::ferror(file) != 0) {
    return make_error(ErrorCode::kIoError, "cannot read {}: {}", path.string(), std::strerror(errno));
  }
  return decoder ? decoder->check_end_of_file() : Status();
}

// Returns a file without a name, or null. Unlike std::tmpfile, it obeys TMPDIR.
FilePointer create_temporary_file() {
  std::string path = std::filesystem::temp_directory_path() / "driftless-XXXXXX";
  const int descriptor = mkstemp(path.data());
  return {descriptor >= 0 && unlink(path.c_str()) == 0 ? fdopen(descriptor, "w+b") : nullptr, std::fclose};
}

// A wrong checksum or a NUL byte may come last, so a first pass verifies the file. A pipe is copied for that.
Status visit_verified_blocks(const std::filesystem::path& path, FILE* file, BlockVisitor visitor) {
  const off_t start_offset = ftello(file);
  const bool is_pipe = start_offset < 0;
  const FilePointer copy = is_pipe ? create_temporary_file() : FilePointer(nullptr, std::fclose);
  if (is_pipe && !copy) {
    return make_error(ErrorCode::kIoError, "cannot create a temporary file for {}: {}", path.string(),
                      std::strerror(errno));
  }
  DRIFTLESS_RETURN_IF_ERROR(
      visit_stream_blocks(path, file, copy.get(), [](std::string_view, uint64_t) { return Status(); }));
  FILE* const verified_file = is_pipe ? copy.get() : file;
  if (fseeko(verified_file, is_pipe ? 0 : start_offset, SEEK_SET) != 0) {
    return make_error(ErrorCode::kIoError, "cannot read {} again: {}", path.string(), std::strerror(errno));
  }
  return visit_stream_blocks(path, verified_file, nullptr, visitor);
}

Result<std::string> collect_text(const std::filesystem::path& path, size_t max_bytes,
                                 absl::FunctionRef<Status(BlockVisitor)> visit_blocks) {
  std::string text;
  DRIFTLESS_RETURN_IF_ERROR(visit_blocks([&](std::string_view block, uint64_t) -> Status {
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

}  // namespace

Status visit_file_blocks(const std::filesystem::path& path, BlockVisitor visitor, PauseHandler on_pause) {
  const FilePointer file(path == "-" ? fdopen(dup(STDIN_FILENO), "rb") : std::fopen(path.c_str(), "rbe"),
                         std::fclose);
  if (!file) {
    return make_error(ErrorCode::kIoError, "cannot open {}: {}", path.string(), std::strerror(errno));
  }
  std::setvbuf(file.get(), nullptr, _IONBF, 0);
  PipeWaiter pipe(fileno(file.get()), on_pause);
  const int first_byte = std::ungetc(std::getc(file.get()), file.get());
  return first_byte == kGzipSignature.front() || ftello(file.get()) >= 0
             ? visit_verified_blocks(path, file.get(), visitor)
             : visit_stream_blocks(path, file.get(), nullptr, visitor, &pipe);
}

Result<std::string> read_text_file(const std::filesystem::path& path, size_t max_bytes) {
  return collect_text(path, max_bytes,
                      [&](BlockVisitor visitor) { return visit_file_blocks(path, visitor); });
}

Result<std::string> decode_text_file(const std::filesystem::path& path, std::string_view bytes,
                                     size_t max_bytes) {
  const FilePointer file(fmemopen(const_cast<char*>(bytes.empty() ? "" : bytes.data()), bytes.size(), "rb"),
                         std::fclose);
  DRIFTLESS_CHECK(file != nullptr);
  return collect_text(path, max_bytes, [&](BlockVisitor visitor) {
    return visit_stream_blocks(path, file.get(), nullptr, visitor);
  });
}

}  // namespace driftless
