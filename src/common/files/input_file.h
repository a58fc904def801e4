// Reads a user's text file, plain or gzip.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <filesystem>
#include <string_view>

#include "common/result.h"

namespace driftless {

// file_offset counts the bytes of the file, as stored, that have been read. An error stops the iteration.
using BlockVisitor = absl::FunctionRef<Status(std::string_view block, uint64_t file_offset)>;

// Lets the caller pass on what it has collected, before a wait for further input.
using PauseHandler = absl::FunctionRef<void()>;

inline void ignore_pause() {}

// Visits the whole content, through all gzip members, or fails. "-" is standard input. Nothing is
// visited unless all of it is intact, except that plain text from a pipe is visited as it arrives. on_pause
// then runs once the pipe is empty, and half a second has passed since the first block after its last run.
[[nodiscard]] Status visit_file_blocks(const std::filesystem::path& path, BlockVisitor visitor,
                                       PauseHandler on_pause = ignore_pause);

// Returns the whole content, which must be UTF-8 of at most max_bytes.
[[nodiscard]] Result<std::string> read_text_file(const std::filesystem::path& path, size_t max_bytes);
// The same for the bytes of a file that has been read. path is only for messages.
[[nodiscard]] Result<std::string> decode_text_file(const std::filesystem::path& path, std::string_view bytes,
                                                   size_t max_bytes);

}  // namespace driftless
