// Runs Poppler's pdftotext as a child process, so that no PDF can crash or exhaust this one.
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace driftless {

// Returns the XHTML that parse_word_boxes() reads. Fails if the file is encrypted, damaged, a portfolio or a
// dynamic form, or exceeds a limit of file_limits.h, or if pdftotext is not on the PATH. Blocks, and may be
// called from several threads.
[[nodiscard]] Result<std::string> convert_to_word_boxes(std::string_view pdf_bytes);

}  // namespace driftless
