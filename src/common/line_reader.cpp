#include "common/line_reader.h"

#include <unistd.h>
#include <zlib.h>

#include <cstring>
#include <memory>

#include "common/json.h"
#include "common/limits.h"

namespace driftless {
namespace {

constexpr size_t kReadBytes = size_t{1} << 20;

// Visits the lines of buffer. line carries the line number and the file offset from call to call.
Status visit_lines(std::string_view buffer, InputLine& line, LineVisitor& visitor) {
  while (!buffer.empty()) {
    const size_t length = std::min(buffer.find('\n'), buffer.size());
    // Concatenated files have a byte order mark on later lines too.
    line.text = remove_byte_order_mark(buffer.substr(0, length - (length > 0 && buffer[length - 1] == '\r')));
    buffer.remove_prefix(std::min(length + 1, buffer.size()));
    ++line.number;
    if (!is_blank(line.text)) {
      DRIFTLESS_RETURN_IF_ERROR(visitor(line));
    }
  }
  return {};
}

}  // namespace

Status visit_buffer_lines(std::string_view buffer, LineVisitor visitor) {
  InputLine line;
  return visit_lines(buffer, line, visitor);
}

Status visit_file_lines(const std::filesystem::path& path, LineVisitor visitor) {
  const std::unique_ptr<gzFile_s, decltype(&gzclose)> file(
      path == "-" ? gzdopen(dup(STDIN_FILENO), "rb") : gzopen(path.c_str(), "rbe"), gzclose);
  if (!file) {
    return make_error(ErrorCode::kIoError, "cannot open {}: {}", path.string(), std::strerror(errno));
  }
  gzbuffer(file.get(), kReadBytes / 4);
  InputLine line;
  std::string buffer;
  while (true) {
    const size_t carried_bytes = buffer.size();
    buffer.resize(carried_bytes + kReadBytes);
    const int read_bytes = gzread(file.get(), buffer.data() + carried_bytes, kReadBytes);
    buffer.resize(carried_bytes + std::max(read_bytes, 0));
    if (read_bytes <= 0) {
      break;
    }
    line.file_offset = gzoffset(file.get());
    const size_t complete_bytes = buffer.rfind('\n') + 1;
    DRIFTLESS_RETURN_IF_ERROR(visit_lines(std::string_view(buffer).substr(0, complete_bytes), line, visitor));
    buffer.erase(0, complete_bytes);
    if (buffer.size() > kMaxRequestBodyBytes) {
      return make_error(ErrorCode::kTooLarge, "{}:{}: the line is longer than the limit of {} bytes",
                        path.string(), line.number + 1, kMaxRequestBodyBytes);
    }
  }
  int error_number = Z_OK;
  const char* message = gzerror(file.get(), &error_number);
  if (error_number != Z_OK) {
    return make_error(ErrorCode::kIoError, "cannot read past line {} of {}", line.number, message);
  }
  return visit_lines(buffer, line, visitor);
}

Status visit_passages(std::span<const std::filesystem::path> paths, Callback<Status(Passage)> visitor) {
  for (const auto& path : paths) {
    DRIFTLESS_RETURN_IF_ERROR(visit_file_lines(path, [&](const InputLine& line) -> Status {
      auto parsed = parse_passage_line(line.text);
      if (!parsed || parsed->is_delete) {
        return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", path.string(), line.number,
                          parsed ? "expected a passage, got a delete" : parsed.error().message);
      }
      return visitor(std::move(parsed->passage));
    }));
  }
  return {};
}

}  // namespace driftless
