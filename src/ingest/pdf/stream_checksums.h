// Poppler ignores the checksums of compressed streams, and reads damaged ones as other text.
#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

#include "common/result.h"

namespace driftless {

struct PdfStream {
  std::string_view dictionary;
  std::string_view stored_bytes;  // A view of the file.
  std::string_view content;       // Only the start, unless is_complete.
  bool is_compressed = false;
  bool is_complete = true;
};

// Fails with kInvalidArgument if a Flate stream is invalid or fails its checksum. Skips images, which have no
// text, and encrypted files, whose streams it cannot read. Visits each other stream that has this filter or
// none.
[[nodiscard]] Status check_stream_checksums(std::string_view pdf_bytes,
                                            absl::FunctionRef<void(const PdfStream&)> visit_stream);

}  // namespace driftless
