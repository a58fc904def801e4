// Poppler ignores the checksums of compressed streams, and reads damaged ones as other text.
#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

#include "common/result.h"

namespace driftless {

// Fails with kInvalidArgument if a Flate stream is invalid or fails its checksum. Skips images, which have no
// text, and encrypted files, whose streams it cannot read. Passes the start of each object stream to
// visit_objects.
[[nodiscard]] Status check_stream_checksums(std::string_view pdf_bytes,
                                            absl::FunctionRef<void(std::string_view)> visit_objects);

}  // namespace driftless
