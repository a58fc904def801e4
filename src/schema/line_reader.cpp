#include "schema/line_reader.h"

#include "common/files/input_file.h"
#include "common/json.h"
#include "common/limits.h"

namespace driftless {
namespace {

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

Status visit_file_lines(const std::filesystem::path& path, LineVisitor visitor, PauseHandler on_pause) {
  InputLine line;
  std::string buffer;
  const auto visit_block = [&](std::string_view block, uint64_t file_offset) -> Status {
    line.file_offset = file_offset;
    const size_t complete_bytes = block.rfind('\n') + 1;
    if (complete_bytes != 0) {
      DRIFTLESS_RETURN_IF_ERROR(visit_lines(buffer.append(block, 0, complete_bytes), line, visitor));
      buffer.clear();
    }
    if (buffer.append(block, complete_bytes).size() > kMaxRequestBodyBytes) {
      return make_error(ErrorCode::kTooLarge, "{}:{}: the line is longer than the limit of {} bytes",
                        path.string(), line.number + 1, kMaxRequestBodyBytes);
    }
    return {};
  };
  DRIFTLESS_RETURN_IF_ERROR(visit_file_blocks(path, visit_block, on_pause));
  return visit_lines(buffer, line, visitor);
}

Status visit_passages(std::span<const std::filesystem::path> paths, Callback<Status(Passage)> visitor) {
  for (const auto& path : paths) {
    DRIFTLESS_RETURN_IF_ERROR(visit_file_lines(path, [&](const InputLine& line) -> Status {
      auto parsed = parse_passage_line(line.text, {.ignores_all_extra_fields = true});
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
