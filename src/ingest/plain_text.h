// The structure that plain text and Markdown declare.
#pragma once

#include <string_view>

#include "common/result.h"
#include "ingest/file_text.h"
#include "ingest/structured_text.h"

namespace driftless {

// text is valid UTF-8. A form feed starts a page, and a line that starts with "|" or has a tab beside another
// such line is a table row. Removes a byte order mark, and turns CRLF and CR into LF.
StructuredText read_plain_text(std::string_view text);

// The same for the bytes of a file. Fails unless they are UTF-8, and within kMaxDocumentBytes.
[[nodiscard]] Result<FileText> read_text_bytes(std::string_view bytes);

}  // namespace driftless
