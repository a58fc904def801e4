// Reads JSON Lines input as users save it: gzip, a byte order mark, CRLF, blank lines, no final newline.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <filesystem>
#include <span>
#include <string_view>

#include "common/types.h"
#include "schema/passage.h"

namespace driftless {

struct InputLine {
  uint64_t number = 0;       // From 1, counting blank lines too.
  std::string_view text;     // Without its terminator. Valid during the visitor's call.
  uint64_t file_offset = 0;  // Bytes of the file, as stored, consumed so far. For progress reports.
};

// An error from the visitor stops the iteration and is returned.
using LineVisitor = Callback<Status(const InputLine&)>;

// Visits each non-blank line of a buffer.
[[nodiscard]] Status visit_buffer_lines(std::string_view buffer, LineVisitor visitor);

// Visits each non-blank line of a plain or gzip file. "-" is standard input. See visit_file_blocks() for
// on_pause.
[[nodiscard]] Status visit_file_lines(
    const std::filesystem::path& path, LineVisitor visitor, absl::FunctionRef<void()> on_pause = [] {});

// Visits each passage of the files, in order. A bad line is an error that names its file and number.
// It serves commands that store nothing, so it ignores extra fields.
[[nodiscard]] Status visit_passages(std::span<const std::filesystem::path> paths,
                                    Callback<Status(Passage)> visitor);

}  // namespace driftless
