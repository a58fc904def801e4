// Runs Poppler's pdftotext as a child process, so that no PDF can crash or exhaust this one.
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace driftless {

struct ConvertedPdf {
  std::string xhtml;  // What parse_word_boxes() reads.
  bool is_dynamic_form = false;
};

// Fails if the file is encrypted, damaged or a portfolio, or exceeds a limit of file_limits.h, or if
// pdftotext is not on the PATH. Blocks, and may be called from several threads.
[[nodiscard]] Result<ConvertedPdf> convert_to_word_boxes(std::string_view pdf_bytes);

}  // namespace driftless
