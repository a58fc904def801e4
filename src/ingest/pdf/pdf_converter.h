// Runs Poppler's programs as child processes, so that no PDF can crash or exhaust this one.
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"
#include "ingest/pdf/pdf_catalog.h"

namespace driftless {

struct ConvertedPdf {
  std::string xhtml;  // What parse_word_boxes() reads.
  PdfCatalog catalog;
};

// Fails if the file is encrypted, damaged or a portfolio, or exceeds a limit of file_limits.h, or if
// pdftotext is not on the PATH. Blocks, and may be called from several threads.
[[nodiscard]] Result<ConvertedPdf> convert_to_word_boxes(std::string_view pdf_bytes);

inline constexpr int kPageImageDpi = 36;

// Returns a binary PGM image of each page in the range, which counts from 1. If pdftoppm fails or exceeds a
// limit, it ends early. Blocks, and may be called from several threads.
std::string render_pages(std::string_view pdf_bytes, size_t first_page_number, size_t last_page_number);

}  // namespace driftless
