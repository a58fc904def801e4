// Reads the text of a PDF in reading order.
#pragma once

#include <string_view>

#include "common/result.h"
#include "ingest/file_text.h"

namespace driftless {

// Fails if most pages have no text outside their margins, as in a scan. An error lists other scanned pages.
// Also fails if the pages are the placeholder of a dynamic form.
[[nodiscard]] Result<FileText> read_pdf(std::string_view file_bytes);

// The same for the XHTML of convert_to_word_boxes(), which does not show scanned pages.
[[nodiscard]] Result<FileText> read_word_boxes(std::string_view xhtml);

}  // namespace driftless
